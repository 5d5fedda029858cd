// The summary cards and the validators.

import { showEntryAt } from "./entries.js";
import { createButton, createElement, formatNumber, getElement, setText } from "./page.js";

/** A validator that lags by this much is about to cause a mode switch. */
const WARNING_LAG_MS = 1000;
const MAX_BLOCKER_COUNT = 2;

export function renderOverview(overview) {
  const { status, validators } = overview;
  document.title = `${overview.name} · Kiravale console`;
  setText("ledger-name", overview.name);
  setText("ledger-id", overview.ledger_id);
  renderMode(overview);
  setText("entry-count", formatNumber(status.entry_count));
  setText("ledger-detail", `Height ${formatNumber(status.height)} · ${formatBytes(status.ledger_bytes)}`);
  const { votingCount, unknownCount } = countVoters(validators);
  const unknownText = unknownCount > 0 ? `, and ${unknownCount} more may: only their peers reach them` : "";
  setText("quorum-detail", `${votingCount} of ${validators.length} validators vote${unknownText}. A commit needs ${overview.quorum}.`);
  const list = getElement("validators");
  validators.forEach((row, index) => updateTile(list, index, row, status));
  [...list.children].slice(validators.length).forEach((tile) => tile.remove());
}

export function renderPendingChanges(lines) {
  renderList("governance", "pending-changes", lines);
}

/** The list is replaced only when it changes, so that selected text stays selected. */
function renderList(containerId, listId, lines) {
  const list = getElement(listId);
  getElement(containerId).hidden = lines.length === 0;
  if (list.textContent !== lines.join("")) list.replaceChildren(...lines.map((line) => createElement("li", "", line)));
}

export function renderUnknownMode() {
  getElement("mode").className = "figure";
  setText("mode", "Unknown");
  getElement("further-blockers").hidden = true;
  ["mode-detail", "mode-reason", "quorum-detail"].forEach((id) => setText(id, ""));
}

/** A validator's phase is unknown if its peers hear from it, and the console does not. */
function countVoters(validators) {
  const countPhase = (phase) => validators.filter((row) => row.is_alive && row.phase === phase).length;
  return { votingCount: countPhase("voting"), unknownCount: countPhase(null) };
}

function renderMode({ status, validators, last_abort: abort, blockers, unconfirmed_blockers, quorum }) {
  const getName = (index) => validators[index]?.member ?? `validator ${index}`;
  const isOptimistic = status.mode !== "bft";
  const { votingCount, unknownCount } = countVoters(validators);
  const hasQuorum = votingCount + unknownCount >= quorum;
  getElement("mode").className = `figure ${hasQuorum ? (isOptimistic ? "good" : "warning") : "bad"}`;
  setText("mode", hasQuorum ? (isOptimistic ? "Optimistic" : "BFT") : "No quorum");
  const round = isOptimistic ? `sequencer ${getName(status.leader)}` : `view ${formatNumber(status.view)}`;
  setText("mode-detail", `Epoch ${status.epoch} · ${round}`);
  let reasons;
  if (!hasQuorum) {
    const names = validators.filter((row) => !row.is_alive || ![null, "voting"].includes(row.phase)).map((row) => row.member);
    reasons = [`Nothing commits until ${quorum} validators vote. Not voting: ${names.join(", ")}.`];
  } else if (isOptimistic) {
    reasons = ["Entered because all ledgers matched.", abort && `Last abort: ${abort}.`];
  } else {
    const blockerText = blockers.slice(0, MAX_BLOCKER_COUNT).join("; ");
    const cause = abort ? `Entered because ${abort}.` : status.epoch === 0 && "A ledger starts in this mode.";
    reasons = [cause, blockerText && `It stays because ${blockerText}.`];
  }
  setText("mode-reason", reasons.filter(Boolean).join(" "));
  const furtherBlockers = hasQuorum && !isOptimistic ? [...blockers.slice(MAX_BLOCKER_COUNT), ...unconfirmed_blockers] : [];
  setText("blocker-count", `${furtherBlockers.length} more`);
  renderList("further-blockers", "blockers", furtherBlockers);
}

/** Returns the tone and the label of a validator's state. */
function classifyValidator(row, isSequencer) {
  if (row.is_flagged) return ["bad", "flagged"];
  if (row.is_suspended) return ["bad", "suspended"];
  if (!row.is_alive) return ["bad", "silent"];
  if (row.error) return ["warning", "no API"];
  if (row.phase !== "voting") return ["warning", row.phase];
  if (row.lag_ms >= WARNING_LAG_MS) return ["warning", "lagging"];
  return ["good", isSequencer ? "sequencer" : ""];
}

/** A tile's button is replaced only when it changes, so that it keeps the focus. */
function updateTile(list, index, row, status) {
  const tile = list.children[index] ?? list.appendChild(createElement("li", "", createElement("div", "")));
  const [tone, label] = classifyValidator(row, status.mode.optimistic?.sequencer === index);
  tile.className = tone;
  tile.title = row.error ?? row.member;
  const lag = row.lag_ms >= 10_000 ? `${formatNumber(row.lag_ms / 1000)} s` : `${formatNumber(row.lag_ms)} ms`;
  // The lag of a silent validator is out of date.
  const progress = row.is_alive ? `lag ${lag}` : `height ${row.height === null ? "unknown" : formatNumber(row.height)}`;
  tile.firstChild.replaceChildren(
    createElement("div", "name", createElement("span", "muted", `${index} `), row.member),
    createElement("div", "state", createElement("span", "muted", progress), label && createElement("span", "badge", label)),
  );
  if (tile.dataset.evidence !== String(row.evidence_position)) {
    tile.dataset.evidence = row.evidence_position;
    tile.children[1]?.remove();
    if (row.evidence_position !== null) {
      const label = `Evidence at ${formatNumber(row.evidence_position)}`;
      tile.append(createButton("quiet", label, () => showEntryAt(row.evidence_position)));
    }
  }
}

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["bytes", "kB", "MB", "GB", "TB"][exponent]}`;
}
