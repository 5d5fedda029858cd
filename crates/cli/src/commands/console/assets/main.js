// Polls the overview while the tab is visible.

import { updateCharts } from "./charts.js";
import { installSearch, refreshLatestEntries } from "./entries.js";
import { renderOverview } from "./overview.js";
import { fetchJson, setBanner, storeSessionToken } from "./page.js";

const POLL_INTERVAL_MS = 1000;

async function refreshPage() {
  const overview = await fetchJson("api/overview");
  if (!overview.status) throw new Error(`No validator gives its status: ${overview.validators[0].error}`);
  renderOverview(overview);
  updateCharts(overview);
  refreshLatestEntries(overview.status.entry_count);
}

storeSessionToken();
addEventListener("hashchange", storeSessionToken);
installSearch();
const main = document.querySelector("main");
for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  if (!document.hidden) {
    const message = await refreshPage().then(() => "", (error) => error.message);
    setBanner("connection-error", message);
    main.classList.toggle("stale", message !== "");
    main.hidden &&= message !== "";
  }
  await interval;
}
