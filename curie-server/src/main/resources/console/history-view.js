/** Shows who changed a record, when, in which site and from what. */

import { fetchHistory, getLatestStatus } from "./api.js";
import { createButton, createElement, createTable } from "./dom.js";
import { createKey } from "./key-text.js";
import { createValue } from "./value-view.js";

/** @type {Record<string, string>} */
const OPERATION_LABELS = {
  create: "Created",
  update: "Updated",
  delete: "Deleted",
  revert: "Reverted",
};

/** An idle link has a lag of up to 2 s. */
const MAX_LAG_MILLIS = 5000;

export class HistoryView {
  element = createElement("section", { class: "history", "aria-label": "History" });
  #table;
  #key;
  #entries = createElement("ol");
  #footer = createElement("div");
  #showsCreation = false;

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
        this.#showFooter(page, await getLatestStatus());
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
      const status = await getLatestStatus();
      this.#entries.append(...page.entries.map(createEntry));
      this.#showsCreation ||= page.entries.some(({ operation }) => operation === "create");
      this.#showFooter(page, status);
    } catch (error) {
      this.#footer.replaceChildren(...previousFooter);
      throw error;
    }
  }

  /**
   * @param {import("./api.js").HistoryPage} page
   * @param {import("./api.js").Status} status
   */
  #showFooter({ cursor, pending_sites: pendingSites, as_of: asOf }, status) {
    this.#footer.replaceChildren();
    for (const { site } of status.peers.filter(isLagging)) {
      const text = `The writes in ${site}${asOf[site] ? ` after ${asOf[site]}` : ""} have not arrived.`;
      this.#footer.append(createElement("p", { class: "warning" }, text));
    }
    if (pendingSites.length > 0) {
      const text = `This site is still receiving, or has lost, the history of ${pendingSites.join(", ")}.`;
      this.#footer.append(createElement("p", { class: "warning" }, text));
    }
    if (cursor !== null) {
      this.#footer.append(createButton("Show older writes", () => this.#loadPage(cursor)));
    } else if (!this.#entries.hasChildNodes()) {
      const text =
        status.token_role === "admin"
          ? "This record has no history."
          : "This record has no history that your token may see.";
      this.#footer.append(createElement("p", { class: "muted" }, text));
    } else if (!this.#showsCreation) {
      const text = "Earlier writes were not recorded, have expired, or are hidden from your token.";
      this.#footer.append(createElement("p", { class: "muted" }, text));
    }
  }
}

/** @param {import("./api.js").PeerStatus} peer */
function isLagging({ link, lag_ms: lagMillis, stall, outage, catch_up: catchUp }) {
  return (
    link !== "retired" &&
    (link !== "up" || Boolean(stall || outage || catchUp) || (lagMillis ?? 0) > MAX_LAG_MILLIS)
  );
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
    createKey(change.field),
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
