/**
 * The user's search and selection for each entry of the tab's history. An entry holds only an id.
 * The state is in session storage, so keys stay out of URLs and end with the session.
 */

/**
 * @typedef {{table: string, index?: string, texts?: string[], grouping?: string, key?: string,
 *   pageCount?: number, scrollTop?: number}} ViewState
 */

const LAST_TABLE_KEY = "curie-table";

/** @returns {ViewState} */
export function getViewState() {
  const text = sessionStorage.getItem(`curie-view-${history.state}`);
  return text === null ? { table: sessionStorage.getItem(LAST_TABLE_KEY) ?? "" } : JSON.parse(text);
}

/**
 * Replaces the state of the current history entry.
 * @param {ViewState} state
 */
export function replaceViewState(state) {
  history.replaceState(history.state ?? Math.random(), "");
  sessionStorage.setItem(`curie-view-${history.state}`, JSON.stringify(state));
  sessionStorage.setItem(LAST_TABLE_KEY, state.table);
}

/**
 * Adds a history entry with `state`.
 * @param {ViewState} state
 */
export function pushViewState(state) {
  history.pushState(null, "");
  replaceViewState(state);
}
