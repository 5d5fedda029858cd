// Element construction and calls to the console's server. Data reaches the page only as text
// nodes; the content security policy makes every HTML sink throw.

const TOKEN_STORAGE_KEY = "kiravale-console-token";

/** The failure of a call that may succeed later. */
export class TransientError extends Error {}

export const getElement = (id) => document.getElementById(id);

export const formatNumber = (value) => Math.round(value).toLocaleString("en-US");

/** Keeps two significant digits of a rate or a duration below 10, so that only zero is shown as 0. */
export const formatMeasurement = (value) => (value < 10 ? value.toLocaleString("en-US", { maximumSignificantDigits: 2 }) : formatNumber(value));

/** Makes control, invisible and bidirectional characters visible, so that no text imitates another. */
export function escapeText(text) {
  return text.replace(/[^\P{C}\n\t]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}

/** `children` are elements, or strings that become text nodes. */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children.map((child) => (typeof child === "string" ? escapeText(child) : child)));
  return element;
}

export function createButton(className, label, handleClick) {
  const button = createElement("button", className, label);
  button.addEventListener("click", handleClick);
  return button;
}

export function setText(id, text) {
  getElement(id).textContent = escapeText(text);
}

/** Shows `message` in the banner `id`, or hides the banner for "". */
export function setBanner(id, message) {
  setText(id, message);
  getElement(id).hidden = !message;
}

/**
 * Moves the session token from the URL, where the history would keep it, to the storage that all tabs
 * of this origin share. Only a token that the server accepts replaces the stored one.
 */
export async function storeSessionToken() {
  const token = location.hash.slice(1);
  if (!/^[0-9a-f]{64}$/.test(token)) return;
  history.replaceState(null, "", location.pathname + location.search);
  await fetchResponse("api/session", { token }).then(
    () => localStorage.setItem(TOKEN_STORAGE_KEY, token),
    () => {},
  );
}

async function fetchResponse(path, { token = localStorage.getItem(TOKEN_STORAGE_KEY), signal } = {}) {
  const response = await fetch(path, { headers: { authorization: `Bearer ${token}` }, signal }).catch(() => {
    if (signal?.aborted) throw new TransientError("The read timed out.");
    throw new TransientError("`kiravale console` does not answer. Start it again and open the URL that it prints.");
  });
  const isTransient = response.status >= 500 || response.status === 401;
  if (!response.ok) throw new (isTransient ? TransientError : Error)(await response.text());
  return response;
}

export async function fetchJson(path, signal) {
  return (await fetchResponse(path, { signal })).json();
}

/** Saves the response unparsed, so that the file has the exact bytes. */
export async function downloadFile(path, fileName) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await (await fetchResponse(path)).blob());
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}
