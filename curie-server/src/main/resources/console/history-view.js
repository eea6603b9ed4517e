/** Shows who changed a record, when, in which site and from what. */

import { fetchHistory } from "./api.js";
import { createButton, createCode, createElement, createTable } from "./dom.js";
import { createValue } from "./value-view.js";

/** @type {Record<string, string>} */
const OPERATION_LABELS = {
  create: "Created",
  update: "Updated",
  delete: "Deleted",
  revert: "Reverted",
};

export class HistoryView {
  element = createElement("section", { class: "history", "aria-label": "History" });
  #table;
  #key;
  #entries = createElement("ol");
  #footer = createElement("div");

  /**
   * Reads nothing until the user asks, because each read is audited.
   * @param {string} table
   * @param {string} key
   */
  constructor(table, key) {
    this.#table = table;
    this.#key = key;
    this.#footer.append(createButton("Show the history", () => this.#loadPage(null)));
    this.element.append(this.#entries, this.#footer);
  }

  /** Removes the entries from the page if the record was erased. */
  async checkForErasure() {
    if (this.#entries.hasChildNodes()) {
      const page = await fetchHistory(this.#table, this.#key, null, 1);
      if (page.entries.length === 0 && page.cursor === null) {
        this.#entries.replaceChildren();
        this.#showFooter(page);
      }
    }
  }

  /** @param {string | null} cursor */
  async #loadPage(cursor) {
    // Without its button, no page is loaded twice.
    const previousFooter = [...this.#footer.childNodes];
    this.#footer.replaceChildren("Loading…");
    try {
      const page = await fetchHistory(this.#table, this.#key, cursor);
      this.#entries.append(...page.entries.map(createEntry));
      this.#showFooter(page);
    } catch (error) {
      this.#footer.replaceChildren(...previousFooter);
      throw error;
    }
  }

  /** @param {import("./api.js").HistoryPage} page */
  #showFooter({ cursor, pending_sites: pendingSites }) {
    this.#footer.replaceChildren();
    if (pendingSites.length > 0) {
      const text = `This site is still receiving, or has lost, the history of ${pendingSites.join(", ")}.`;
      this.#footer.append(createElement("p", { class: "warning" }, text));
    }
    if (cursor !== null) {
      this.#footer.append(createButton("Show older writes", () => this.#loadPage(cursor)));
    } else if (!this.#entries.hasChildNodes()) {
      this.#footer.append(createElement("p", { class: "muted" }, "This record has no history."));
    }
  }
}

/** @param {import("./api.js").HistoryEntry} entry */
function createEntry(entry) {
  const heading = createElement("h3", {}, `${OPERATION_LABELS[entry.operation]} by `);
  heading.append(createElement("bdi", {}, entry.user ?? `token ${entry.token}`));
  const details = [
    `${entry.time} in ${entry.site}`,
    ...(entry.user === null ? [] : [`token ${entry.token}`]),
    ...(entry.job === null ? [] : [`job ${entry.job}`]),
    ...(entry.values_omitted ? ["the values were too large to keep"] : []),
  ];
  const rows = entry.changes.map((change) => [
    createCode(change.field),
    createCell(change.before, change.before_conflicts, "removed ", change.removed),
    createCell(change.after, change.after_conflicts, "added ", change.added),
  ]);
  return createElement(
    "li",
    {},
    heading,
    createElement("p", { class: "muted" }, details.join(", ")),
    ...(rows.length > 0 ? [createTable(["Field", "Before", "After"], rows)] : []),
  );
}

/**
 * @param {unknown} value undefined if the field was absent or is a set
 * @param {unknown[] | undefined} conflicts
 * @param {string} elementLabel
 * @param {unknown[] | undefined} elements
 */
function createCell(value, conflicts, elementLabel, elements) {
  const cell = createElement("div", {}, ...(value === undefined ? [] : [createValue(value)]));
  for (const other of conflicts ?? []) {
    cell.append(createElement("div", {}, "or ", createValue(other)));
  }
  if (elements) {
    cell.append(createElement("div", {}, elementLabel, createValue(elements)));
  }
  return cell.hasChildNodes() ? cell : "–";
}
