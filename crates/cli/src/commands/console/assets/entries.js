// The table of entries, the search, and the dialog of one entry.

import { formatAddress, pushState, readState, returnToState } from "./address.js";
import { TransientError, createButton, createElement, downloadFile, fetchJson, formatNumber, getElement, setBanner, setText } from "./page.js";

const PLACEHOLDERS = { trade: "Trade id", stream: "NAME or @MEMBER/NAME", request: "Request UUID, and optionally the client key", position: "Position" };
const ENCRYPTION_DESCRIPTIONS = {
  decrypted: "Encrypted on the ledger, and decrypted with this console's key",
  encrypted: "Encrypted. Only the --encryption-key of a recipient decrypts it",
  unattributed: "The member of its signer is not proven, which its decryption needs",
  undecryptable: "Its sender encrypted it wrongly, or copied it from another record",
};
const TABLE_PREVIEW_CHARACTERS = 160;
const MAX_SEARCH_CHARACTERS = 1024;
/** The server's `PAGE_ENTRY_COUNT`. */
const PAGE_ENTRY_COUNT = 128;
/** The latest entries stand still this long after input in their table, so that a row can be chosen. */
const PAUSE_MS = 3000;
/** An open dialog reads the searched stream at this interval. After the timeout it shows the state as unknown. */
const STREAM_POLL_INTERVAL_MS = 1000;
const STREAM_TIMEOUT_MS = 4000;
const LATEST_NOTE = "Each is verified against a certified head";

/** What the table shows. It is replaced at each change, which cancels the reads for the previous one. */
let view = null;
let pausedUntilMs = 0;
let entryCount = null;
/** The entry in the open dialog, or in the last one. */
let dialogEntry = null;
let hasEntryReadFailed = false;
/** The current version and writers of the searched stream, while a dialog is open. */
let streamState = null;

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
  handleClick("older-entries", () => getLedgerPage(view.oldestPosition));
  handleClick("oldest-entries", () => getLedgerPage(PAGE_ENTRY_COUNT));
  handleClick("newer-entries", () => getLedgerPage(view.newestPosition + 1 + PAGE_ENTRY_COUNT));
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

/** Takes the ledger's length from each overview. The first overview also makes the table visible. */
export function updateEntryCount(count) {
  if (entryCount === null && view.isSearch) getElement("entries-panel").scrollIntoView();
  entryCount = count;
  renderPageButtons();
  refreshLatestEntries();
}

async function refreshLatestEntries() {
  const [ownView, end] = [view, entryCount];
  if (view.isSearch || view.isLoading || end === null) return;
  if (entryCount === view.entryCount) return setText("entries-note", LATEST_NOTE);
  if (performance.now() < pausedUntilMs) return setText("entries-note", "Paused while you use the table. There are newer entries");
  view.isLoading = true;
  const page = await fetchPage(`api/entries-before/${end}`);
  if (view !== ownView) return;
  view.isLoading = false;
  if (page.error) return setText("entries-note", `There are newer entries: ${page.error.message}`);
  view.entryCount = end;
  if (page.entries.some((entry) => entry.kind === "governance")) dispatchEvent(new Event("governance-entry"));
  renderTable("Latest entries", LATEST_NOTE, page.entries);
}

export function repeatFailedReads() {
  if (view.hasFailed) fetchResults(readState());
  if (hasEntryReadFailed) renderDialog(readState().entry);
}

export function showEntryAt(position) {
  pushState({ ...readState(), entry: position });
}

function getLedgerPage(end) {
  return { field: "before", text: String(end) };
}

function renderState() {
  const state = readState();
  const address = formatAddress({ ...state, entry: null });
  if (address !== view?.address) {
    const isFiltered = Object.hasOwn(PLACEHOLDERS, state.field);
    view = { address, isFiltered, isSearch: isFiltered || state.field === "before", pageIndex: state.starts.length, nextStart: null };
    pausedUntilMs = 0;
    if (view.isSearch) startSearch(state);
    else renderTable("Latest entries", "Loading", []);
    refreshLatestEntries();
  }
  setBanner("entry-error", "");
  renderDialog(state.entry);
}

function fetchPage(path) {
  return fetchJson(path).catch((error) => ({ entries: [], error }));
}

async function startSearch(state) {
  const [ownView, form, focused] = [view, getElement("search-form"), document.activeElement];
  if (view.isFiltered) [form.field.value, form.text.value, form.text.placeholder] = [state.field, state.text, PLACEHOLDERS[state.field]];
  view.title = view.isFiltered ? `Search by ${state.field}: ${state.text.slice(0, TABLE_PREVIEW_CHARACTERS)}` : "Ledger";
  renderTable(view.title, "Searching", []);
  await fetchResults(state);
  if (view !== ownView) return;
  getElement("entries-panel").scrollIntoView();
  // A button loses the focus while it is hidden.
  if (focused.matches(".page-button")) (focused.hidden ? getElement("entries-title") : focused).focus();
}

/** The error of an earlier attempt stays visible until this one ends. */
async function fetchResults({ field, text, starts }) {
  const [ownView, startTime] = [view, new Date()];
  view.hasFailed = false;
  if (text.length > MAX_SEARCH_CHARACTERS) return renderTable(view.title, `Expected at most ${MAX_SEARCH_CHARACTERS} characters.`, []);
  const page = await fetchPage(`api/search/${field}?${new URLSearchParams({ text, start: starts.at(-1) ?? 0 })}`);
  if (view !== ownView) return;
  view.nextStart = page.next_start ?? null;
  view.streamId = page.stream?.id;
  if (dialogEntry) renderEntryFields(dialogEntry);
  view.hasFailed = page.error instanceof TransientError;
  view.readTime = startTime.toISOString().slice(0, 19).replace("T", " ");
  renderTable(view.title, page.error?.message ?? [page.stream?.state, describePage(page.entries)].filter(Boolean).join(". "), page.entries);
}

function describePage(entries) {
  const [count, earlierCount] = [entries.length, view.pageIndex * PAGE_ENTRY_COUNT];
  if (count === 0) return "No entry found";
  if (!view.isFiltered) return `Verified positions ${formatNumber(entries.at(-1).position)} to ${formatNumber(entries[0].position)}`;
  if (earlierCount === 0 && view.nextStart === null) return `${count} verified ${count === 1 ? "entry" : "entries"}`;
  const [first, last] = [earlierCount + 1, earlierCount + count].map(formatNumber);
  return `Verified entries ${first} to ${last}${view.nextStart === null ? ` of ${last}` : ". More follow"}`;
}

function renderTable(title, note, entries) {
  setText("entries-title", title);
  setText("entries-note", note);
  setText("entries-time", view.readTime ? `As of ${view.readTime} UTC` : "");
  [view.newestPosition, view.oldestPosition] = view.isFiltered ? [] : [entries[0]?.position, entries.at(-1)?.position];
  renderPageButtons();
  const body = getElement("entries");
  const focusedLabel = body.querySelector(":focus")?.textContent;
  body.replaceChildren(...entries.map(createRow));
  if (focusedLabel) focusRow(focusedLabel);
}

function renderPageButtons() {
  getElement("clear-search").hidden = !view.isSearch;
  getElement("search-pages").hidden = !view.isFiltered;
  getElement("previous-page").hidden = view.pageIndex === 0;
  getElement("next-page").hidden = view.nextStart === null;
  getElement("ledger-pages").hidden = view.isFiltered;
  getElement("newer-entries").hidden = !(view.isSearch && view.newestPosition + 1 < entryCount);
  for (const id of ["older-entries", "oldest-entries"]) getElement(id).hidden = !(view.oldestPosition > 0);
}

/** `label` is a formatted position. Its row may have left the table. */
function focusRow(label) {
  const buttons = [...getElement("entries").querySelectorAll("button")];
  const button = buttons.find((button) => button.textContent === label) ?? buttons.at(-1);
  (button ?? getElement("entries-title")).focus({ preventScroll: true });
}

/** The browser returns the focus only to an element that still exists. */
function closeDialog() {
  const dialog = getElement("entry-dialog");
  if (!dialog.open) return;
  dialog.close();
  if (!document.activeElement.closest("header, main")) focusRow(formatNumber(dialogEntry.position));
}

async function renderDialog(position) {
  hasEntryReadFailed = false;
  closeDialog();
  if (position === null) return;
  const [page, state] = await Promise.all([fetchPage(`api/search/position?${new URLSearchParams({ text: position })}`), fetchStreamState()]);
  if (readState().entry !== position) return;
  streamState = state;
  hasEntryReadFailed = page.error instanceof TransientError;
  if (page.entries.length > 0) showEntry(page.entries[0]);
  else setBanner("entry-error", page.error?.message ?? `There is no entry ${position}.`);
}

/** Returns null unless the page shows a search by stream. */
async function fetchStreamState() {
  const { field, text } = readState();
  if (field !== "stream") return null;
  const read = fetchJson(`api/stream?${new URLSearchParams({ text })}`, AbortSignal.timeout(STREAM_TIMEOUT_MS));
  return read.then((stream) => stream?.state, (error) => `Unknown. ${error.message}`);
}

/** The fields are replaced only when the state changes, so that selected text stays selected. */
async function pollStreamState(entry) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, STREAM_POLL_INTERVAL_MS));
    const state = document.hidden ? streamState : await fetchStreamState();
    if (dialogEntry !== entry || !getElement("entry-dialog").open) return;
    if (state === streamState) continue;
    streamState = state;
    renderEntryFields(entry);
  }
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
    createElement("td", "code muted", preview ?? `(${formatNumber(entry.payload_length)} bytes${entry.encryption ? `, ${entry.encryption}` : ""})`),
  );
}

/** An entry shows a stream as of its own position, and only a search knows the stream's current writers. */
function listStreamFields(entry) {
  return entry.streams.flatMap((text) => {
    const isSearched = view.streamId && text.startsWith(view.streamId);
    const field = [`${isSearched ? "Searched stream" : "Stream"} at this entry`, text, "code"];
    return isSearched ? [field, ["Searched stream now", streamState]] : [field];
  });
}

function listPayloadFields(entry) {
  const createFields = (name, length, digest, note = "") => [[name, `${formatNumber(length)} bytes${note}`], [`${name} SHA-256`, digest, "code"]];
  const previewNote = entry.is_preview_complete ? "" : ", of which the start is shown";
  if (entry.kind === "rejection") return createFields("Unrecorded payload", entry.payload_length, entry.payload_digest);
  if (!entry.encryption) return createFields("Payload", entry.payload_length, entry.payload_digest, previewNote);
  const plaintextFields = entry.plaintext ? createFields("Plaintext", entry.plaintext.length, entry.plaintext.digest, previewNote) : [];
  return [...plaintextFields, ...createFields("Ciphertext", entry.payload_length, entry.payload_digest)];
}

function renderEntryFields(entry) {
  const fields = [
    ["Time", entry.time],
    ["Block height", formatNumber(entry.height)],
    ["Kind", entry.kind],
    ["Trade", entry.trade_id],
    [entry.kind === "evidence" ? "Reported by" : "Member", entry.member],
    ...listStreamFields(entry),
    ["Request id", entry.request_id, "code"],
    ["Signer's key", entry.client, "code"],
    ...listPayloadFields(entry),
    ["Encryption", ENCRYPTION_DESCRIPTIONS[entry.encryption]],
  ];
  const items = fields
    .filter(([, value]) => value)
    .flatMap(([name, value, className]) => [createElement("dt", "", name), createElement("dd", className ?? "", value)]);
  getElement("entry-fields").replaceChildren(...items);
}

function showEntry(entry) {
  dialogEntry = entry;
  setBanner("entry-error", "");
  getElement("ledger-link").href = formatAddress(getLedgerPage(entry.position + 1));
  setText("entry-title", `Entry ${formatNumber(entry.position)}`);
  getElement("entry-link").href = formatAddress({ entry: entry.position });
  getElement("entry-rejection").hidden = entry.kind !== "rejection";
  getElement("entry-proof").classList.toggle("good", entry.kind !== "rejection");
  renderEntryFields(entry);
  setText("entry-payload", entry.payload_preview?.replaceAll("\r\n", "\n") ?? (["encrypted", "unattributed", "undecryptable"].includes(entry.encryption) ? `(${entry.encryption})` : "(binary)"));
  const payloadName = entry.encryption && !entry.plaintext ? "ciphertext" : "payload";
  const files = [["certificate", "json"], ...(entry.kind === "rejection" ? [] : [[payloadName, "bin", "payload"]]), ...(entry.kind === "evidence" ? [["evidence", "json"]] : [])];
  const buttons = files.map(([name, extension, route = name]) =>
    createButton("", `Download ${name}`, () =>
      downloadFile(`api/entries/${entry.position}/${route}`, `${name}-${entry.position}.${extension}`).then(
        () => setBanner("download-error", ""),
        (error) => setBanner("download-error", error.message),
      ),
    ),
  );
  getElement("entry-downloads").replaceChildren(...buttons);
  setBanner("download-error", "");
  getElement("entry-dialog").showModal();
  pollStreamState(entry);
}
