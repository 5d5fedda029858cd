// Polls the overview while the tab is visible, and marks it once it is out of date.

import { updateCharts } from "./charts.js";
import { installSearch, repeatFailedReads, updateEntryCount } from "./entries.js";
import { renderOverview, renderPendingChanges, renderUnknownMode } from "./overview.js";
import { fetchJson, formatNumber, setBanner, storeSessionToken } from "./page.js";

const POLL_INTERVAL_MS = 1000;
const GOVERNANCE_INTERVAL_MS = 10_000;
/** An older overview is out of date, even if no call has failed: one may hang. */
const MAX_AGE_MS = 4000;

const main = document.querySelector("main");
/** When the shown overview was requested. The wall clock also counts the time that the machine slept. */
let requestedAtMs = Date.now();
let errorMessage = "";
let governanceRequestedAtMs = 0;

async function refreshPage() {
  const startMs = Date.now();
  const overview = await fetchJson("api/overview");
  if (!overview.status) throw new Error(`No validator gives its status: ${overview.validators[0].error}`);
  requestedAtMs = startMs;
  main.hidden = false;
  renderOverview(overview);
  updateCharts(overview);
  updateEntryCount(overview.status.entry_count);
  repeatFailedReads();
  if (Math.abs(startMs - governanceRequestedAtMs) >= GOVERNANCE_INTERVAL_MS) {
    governanceRequestedAtMs = startMs;
    fetchJson("api/pending-changes").then(renderPendingChanges, (error) => renderPendingChanges([error.message]));
  }
}

function renderAge() {
  const ageMs = Math.abs(Date.now() - requestedAtMs);
  const isOutOfDate = ageMs > MAX_AGE_MS || (main.hidden && errorMessage !== "");
  const cause = isOutOfDate ? errorMessage || "Waiting for `kiravale console` to answer." : "";
  const time = new Date(requestedAtMs).toISOString().slice(11, 19);
  const age = main.hidden ? "" : `Out of date: this is the state at ${time} UTC, ${formatNumber(ageMs / 1000)} s ago. `;
  setBanner("connection-error", cause && age + cause);
  main.classList.toggle("stale", cause !== "");
  if (cause) renderUnknownMode();
}

// It may have opened or passed a proposal.
addEventListener("governance-entry", () => (governanceRequestedAtMs = 0));
addEventListener("hashchange", storeSessionToken);
document.addEventListener("visibilitychange", renderAge);
setInterval(renderAge, POLL_INTERVAL_MS);
await storeSessionToken();
installSearch();
for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  if (!document.hidden) {
    errorMessage = await refreshPage().then(() => "", (error) => error.message);
    renderAge();
  }
  await interval;
}
