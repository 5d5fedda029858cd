// The table of entries, the search, and the dialog of one entry.

import { formatAddress, pushState, readState, returnToState } from "./address.js";
import { TransientError, createButton, createElement, downloadFile, fetchJson, formatNumber, getElement, setBanner, setText } from "./page.js";

const PLACEHOLDERS = { trade: "Trade id", stream: "NAME or @MEMBER/NAME", request: "Request UUID, and optionally the client key", position: "Position" };
const TABLE_PREVIEW_CHARACTERS = 160;
/** The server's `TIMELINE_PAGE_ENTRY_COUNT`. */
const PAGE_ENTRY_COUNT = 128;
/** The latest entries stand still this long after input in their table, so that a row can be chosen. */
const PAUSE_MS = 3000;
const LATEST_NOTE = "Each is verified against a certified head";

/** What the table shows. It is replaced at each change, which cancels the reads for the previous one. */
let view = null;
let pausedUntilMs = 0;
let hasEntryReadFailed = false;

export function installSearch() {
  const form = getElement("search-form");
  form.field.addEventListener("change", () => (form.text.placeholder = PLACEHOLDERS[form.field.value]));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    view = null;
    pushState({ field: form.field.value, text: form.text.value });
  });
  const handleClick = (id, getState) => getElement(id).addEventListener("click", () => pushState(getState(readState())));
  handleClick("next-page", (state) => ({ ...state, starts: [...state.starts, view.nextStart] }));
  handleClick("previous-page", (state) => ({ ...state, starts: state.starts.slice(0, -1) }));
  handleClick("clear-search", () => ({}));
  const closeEntry = () => returnToState({ ...readState(), entry: null });
  getElement("close-entry").addEventListener("click", closeEntry);
  getElement("entry-dialog").addEventListener("cancel", closeEntry);
  for (const type of ["pointermove", "keydown"]) {
    getElement("entries").addEventListener(type, () => (pausedUntilMs = performance.now() + PAUSE_MS));
  }
  addEventListener("popstate", renderState);
  renderState();
}

export async function refreshLatestEntries(entryCount) {
  const ownView = view;
  if (view.isSearch || view.isLoading) return;
  if (entryCount === view.entryCount) return setText("entries-note", LATEST_NOTE);
  if (performance.now() < pausedUntilMs) return setText("entries-note", "Paused while you use the table. There are newer entries");
  view.isLoading = true;
  const page = await fetchPage(`api/entries-before/${entryCount}`);
  if (view !== ownView) return;
  view.isLoading = false;
  if (page.error) return setText("entries-note", `There are newer entries: ${page.error.message}`);
  view.entryCount = entryCount;
  renderTable("Latest entries", LATEST_NOTE, page.entries);
}

export function repeatFailedReads() {
  if (view.hasFailed) runSearch(readState());
  if (hasEntryReadFailed) renderDialog(readState().entry);
}

export function showEntryAt(position) {
  pushState({ ...readState(), entry: position });
}

function renderState() {
  const state = readState();
  const address = formatAddress({ ...state, entry: null });
  if (address !== view?.address) {
    view = { address, isSearch: Object.hasOwn(PLACEHOLDERS, state.field), pageIndex: state.starts.length, nextStart: null };
    if (view.isSearch) startSearch(state);
    else renderTable("Latest entries", "Loading", []);
  }
  renderDialog(state.entry);
}

function fetchPage(path) {
  return fetchJson(path).catch((error) => ({ entries: [], error }));
}

async function startSearch(state) {
  const [ownView, form, focused] = [view, getElement("search-form"), document.activeElement];
  [form.field.value, form.text.value, form.text.placeholder] = [state.field, state.text, PLACEHOLDERS[state.field]];
  await runSearch(state);
  if (view !== ownView) return;
  getElement("entries-panel").scrollIntoView();
  // A button loses the focus while it is hidden.
  if (focused.matches(".page-button")) (focused.hidden ? getElement("entries-title") : focused).focus();
}

async function runSearch({ field, text, starts }) {
  const [ownView, title, startTime] = [view, `Search by ${field}: ${text}`, new Date()];
  view.hasFailed = false;
  renderTable(title, "Searching", []);
  const page = await fetchPage(`api/search/${field}?${new URLSearchParams({ text, start: starts.at(-1) ?? 0 })}`);
  if (view !== ownView) return;
  view.nextStart = page.next_start ?? null;
  view.hasFailed = page.error instanceof TransientError;
  view.readTime = startTime.toISOString().slice(0, 19).replace("T", " ");
  renderTable(title, page.error?.message ?? describePage(page.entries.length), page.entries);
}

function describePage(count) {
  const earlierCount = view.pageIndex * PAGE_ENTRY_COUNT;
  if (count === 0) return "No entry found";
  if (earlierCount === 0 && view.nextStart === null) return `${count} verified ${count === 1 ? "entry" : "entries"}`;
  const [first, last] = [earlierCount + 1, earlierCount + count].map(formatNumber);
  return `Verified entries ${first} to ${last}${view.nextStart === null ? ` of ${last}` : ". More follow"}`;
}

function renderTable(title, note, entries) {
  setText("entries-title", title);
  setText("entries-note", note);
  setText("entries-time", view.readTime ? `As of ${view.readTime} UTC` : "");
  getElement("clear-search").hidden = !view.isSearch;
  getElement("previous-page").hidden = !view.isSearch || view.pageIndex === 0;
  getElement("next-page").hidden = view.nextStart === null;
  const body = getElement("entries");
  const focusedLabel = body.querySelector(":focus")?.textContent;
  body.replaceChildren(...entries.map(createRow));
  const buttons = [...body.querySelectorAll("button")];
  if (focusedLabel) (buttons.find((button) => button.textContent === focusedLabel) ?? buttons.at(-1))?.focus({ preventScroll: true });
}

async function renderDialog(position) {
  hasEntryReadFailed = false;
  setBanner("entry-error", "");
  getElement("entry-dialog").close();
  if (position === null) return;
  const page = await fetchPage(`api/search/position?${new URLSearchParams({ text: position })}`);
  if (readState().entry !== position) return;
  hasEntryReadFailed = page.error instanceof TransientError;
  if (page.entries.length > 0) showEntry(page.entries[0]);
  else setBanner("entry-error", page.error?.message ?? `There is no entry ${position}.`);
}

function createRow(entry) {
  const preview = entry.payload_preview?.slice(0, TABLE_PREVIEW_CHARACTERS);
  const signer = entry.member ?? (/^0+$/.test(entry.client) ? "" : `key ${entry.client.slice(0, 8)}`);
  return createElement(
    "tr",
    "",
    createElement("td", "", createButton("quiet", formatNumber(entry.position), () => showEntryAt(entry.position))),
    createElement("td", "muted", entry.time.replace("T", " ").replace("Z", "")),
    createElement("td", "", createElement("span", ["evidence", "rejection"].includes(entry.kind) ? "badge bad" : "badge", entry.kind.replaceAll("_", " "))),
    createElement("td", "trade-id", entry.trade_id),
    createElement("td", "", entry.kind === "evidence" && signer ? `reported by ${signer}` : signer),
    createElement("td", "code muted", preview ?? `(${formatNumber(entry.payload_length)} bytes)`),
  );
}

function showEntry(entry) {
  setText("entry-title", `Entry ${formatNumber(entry.position)}`);
  getElement("entry-link").href = formatAddress({ entry: entry.position });
  const fields = [
    ["Time", entry.time],
    ["Block height", formatNumber(entry.height)],
    ["Kind", entry.kind],
    ["Trade", entry.trade_id],
    [entry.kind === "evidence" ? "Reported by" : "Member", entry.member],
    ...entry.streams.map((text) => ["Stream", text, "code"]),
    ["Request id", entry.request_id, "code"],
    ["Signer's key", entry.client, "code"],
    ["Payload", `${formatNumber(entry.payload_length)} bytes${entry.is_preview_complete ? "" : ", of which the start is shown"}`],
    ["Payload SHA-256", entry.payload_digest, "code"],
  ];
  const items = fields
    .filter(([, value]) => value)
    .flatMap(([name, value, className]) => [createElement("dt", "", name), createElement("dd", className ?? "", value)]);
  getElement("entry-fields").replaceChildren(...items);
  setText("entry-payload", entry.payload_preview?.replaceAll("\r\n", "\n") ?? "(binary)");
  const files = [["certificate", "json"], ...(entry.kind === "rejection" ? [] : [["payload", "bin"]]), ...(entry.kind === "evidence" ? [["evidence", "json"]] : [])];
  const buttons = files.map(([name, extension]) =>
    createButton("", `Download ${name}`, () =>
      downloadFile(`api/entries/${entry.position}/${name}`, `${name}-${entry.position}.${extension}`).then(
        () => setBanner("download-error", ""),
        (error) => setBanner("download-error", error.message),
      ),
    ),
  );
  getElement("entry-downloads").replaceChildren(...buttons);
  setBanner("download-error", "");
  getElement("entry-dialog").showModal();
}
