// The table of entries, the search, and the dialog of one entry.

import { createButton, createElement, downloadFile, fetchJson, formatNumber, getElement, setBanner, setText } from "./page.js";

const PLACEHOLDERS = { trade: "Trade id", request: "Request UUID, and optionally the client key", position: "Position" };
const TABLE_PREVIEW_CHARACTERS = 160;

/** The active search, or `null` while the table follows the ledger. */
let search = null;
let shownEntryCount = null;
let isRefreshing = false;

export function installSearch() {
  const form = getElement("search-form");
  form.field.addEventListener("change", () => (form.text.placeholder = PLACEHOLDERS[form.field.value]));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runSearch({ field: form.field.value, text: form.text.value });
  });
  getElement("more-entries").addEventListener("click", () => runSearch({ ...search, start: search.nextStart }));
  getElement("clear-search").addEventListener("click", () => {
    [search, shownEntryCount] = [null, null];
    renderTable("Latest entries", "Loading", []);
  });
  getElement("close-entry").addEventListener("click", () => getElement("entry-dialog").close());
}

/** The table stands still while the pointer or the keyboard is in it, so that a row can be chosen. */
export async function refreshLatestEntries(entryCount) {
  const isInUse = getElement("entries").matches(":hover, :has(:focus-visible)");
  if (search || isRefreshing || isInUse || entryCount === shownEntryCount) return;
  isRefreshing = true;
  try {
    const page = await fetchJson(`api/entries-before/${entryCount}`);
    if (search) return;
    shownEntryCount = entryCount;
    renderTable("Latest entries", "Each is verified against a certified head", page.entries);
  } catch (error) {
    if (!search) setText("entries-note", error.message);
  } finally {
    isRefreshing = false;
  }
}

export async function showEntryAt(position) {
  const [entry] = await runSearch({ field: "position", text: String(position) });
  if (entry) showEntry(entry);
}

async function runSearch(newSearch) {
  search = { ...newSearch, nextStart: null };
  const ownSearch = search;
  const title = `Search by ${search.field}: ${search.text}`;
  renderTable(title, "Searching", []);
  getElement("entries-title").scrollIntoView({ block: "nearest" });
  const parameters = new URLSearchParams({ text: search.text, start: search.start ?? 0 });
  const page = await fetchJson(`api/search/${search.field}?${parameters}`).catch((error) => ({ entries: [], error }));
  if (search !== ownSearch) return [];
  search.nextStart = page.next_start ?? null;
  const count = page.entries.length;
  const summary = count === 0 ? "No entry found" : `${count} verified ${count === 1 ? "entry" : "entries"}`;
  renderTable(title, page.error?.message ?? summary, page.entries);
  return page.entries;
}

function renderTable(title, note, entries) {
  setText("entries-title", title);
  setText("entries-note", note);
  getElement("clear-search").hidden = !search;
  getElement("more-entries").hidden = (search?.nextStart ?? null) === null;
  getElement("entries").replaceChildren(...entries.map(createRow));
}

function createRow(entry) {
  const preview = entry.payload_preview?.slice(0, TABLE_PREVIEW_CHARACTERS);
  return createElement(
    "tr",
    "",
    createElement("td", "", createButton("quiet", formatNumber(entry.position), () => showEntry(entry))),
    createElement("td", "muted", entry.time.replace("T", " ").replace("Z", "")),
    createElement("td", "", createElement("span", entry.kind === "evidence" ? "badge bad" : "badge", entry.kind.replaceAll("_", " "))),
    createElement("td", "", entry.trade_id),
    createElement("td", "", entry.member ?? (/^0+$/.test(entry.client) ? "" : `key ${entry.client.slice(0, 8)}`)),
    createElement("td", "code muted", preview ?? `(${formatNumber(entry.payload_length)} bytes)`),
  );
}

function showEntry(entry) {
  setText("entry-title", `Entry ${formatNumber(entry.position)}`);
  const fields = [
    ["Time", entry.time],
    ["Block height", formatNumber(entry.height)],
    ["Kind", entry.kind],
    ["Trade", entry.trade_id],
    ["Member", entry.member],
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
  const files = [["certificate", "json"], ["payload", "bin"], ...(entry.kind === "evidence" ? [["evidence", "json"]] : [])];
  const buttons = files.map(([name, extension]) =>
    createButton("", `Download ${name}`, () =>
      downloadFile(`api/entries/${entry.position}/${name}`, `${name}-${entry.position}.${extension}`).catch((error) =>
        setBanner("download-error", error.message),
      ),
    ),
  );
  getElement("entry-downloads").replaceChildren(...buttons);
  setBanner("download-error", "");
  getElement("entry-dialog").showModal();
}
