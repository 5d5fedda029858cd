// The page's state, which lives in the query string so that reloads, the history and links keep it.

/**
 * `field` is that of a search, or "before" for the page of the ledger that ends before the position `text`.
 * `starts` has the first position of each page of a search after its first, up to the shown one.
 */
export function readState() {
  const parameters = new URLSearchParams(location.search);
  return {
    field: parameters.get("field"),
    text: parameters.get("text") ?? "",
    starts: parameters.getAll("start"),
    entry: parameters.get("entry"),
  };
}

export function formatAddress({ field = null, text, starts = [], entry = null }) {
  const pairs = field === null ? [] : [["field", field], ["text", text], ...starts.map((start) => ["start", start])];
  if (entry !== null) pairs.push(["entry", entry]);
  return pairs.length === 0 ? location.pathname : `?${new URLSearchParams(pairs)}`;
}

/** Adds `state` to the history, and notifies the listeners of `popstate`. */
export function pushState(state) {
  const address = formatAddress(state);
  if (address !== formatAddress(readState())) history.pushState({ previousAddress: formatAddress(readState()) }, "", address);
  dispatchEvent(new PopStateEvent("popstate"));
}

/** Leaves the current state for `state`, so that the back button does not return to it. */
export function returnToState(state) {
  const address = formatAddress(state);
  const isPrevious = address === history.state?.previousAddress;
  history.replaceState(null, "", address);
  dispatchEvent(new PopStateEvent("popstate"));
  if (isPrevious) history.back();
}
