/** Shows one record, and lets the user resolve its conflicts. */

import { ApiError, fetchRecord, getPermissions, hasHistory, writeRecord } from "./api.js";
import {
  confirmAction,
  createButton,
  createElement,
  createTable,
  ignoreRepeatedClicks,
} from "./dom.js";
import { HistoryView } from "./history-view.js";
import { createKey } from "./key-text.js";
import { createValue } from "./value-view.js";

/** @typedef {import("./api.js").CurieRecord} CurieRecord */
/** @typedef {import("./api.js").Permissions} Permissions */

/** After a write, the next conflict's buttons move under the pointer. */
const DOUBLE_CLICK_MILLIS = 600;

const CHANGED_MESSAGE =
  "The record was changed meanwhile, so nothing was written. It is shown as it is now.";

const ABSENT_MESSAGE = "This record does not exist.";

export class RecordView {
  element = createElement("section", { class: "card record", "aria-label": "Record" });
  #table;
  #onWritten;
  #requestCount = 0;
  /** @type {{key: string, content: string | null} | null} */
  #shown = null;
  /** @type {HistoryView | null} */
  #history = null;
  #notice = createElement("p", { class: "controls", role: "status" });

  /**
   * @param {string} table
   * @param {() => Promise<void>} onWritten
   */
  constructor(table, onWritten) {
    this.#table = table;
    this.#onWritten = onWritten;
    this.element.append(createElement("p", { class: "muted" }, "Select a key."));
  }

  /**
   * Reads and shows the record. The previous record and its buttons disappear at once.
   * @param {string} key
   * @param {number} disabledMillis how long the buttons ignore clicks
   */
  async show(key, disabledMillis = 0) {
    const requestCount = ++this.#requestCount;
    this.#shown = null;
    this.#history = null;
    this.#notice.replaceChildren();
    const heading = createElement("h2", { tabindex: -1 }, createKey(key));
    const content = createElement("fieldset", { disabled: "" }, "Loading…");
    ignoreRepeatedClicks(content);
    this.element.replaceChildren(heading, content, this.#notice);
    heading.focus();
    try {
      const [record, permissions, showsHistory] = await Promise.all([
        fetchRecord(this.#table, key),
        getPermissions(this.#table),
        hasHistory(this.#table),
      ]);
      content.replaceChildren(
        ...(record ? this.#createSections(record, permissions) : [ABSENT_MESSAGE]),
      );
      setTimeout(() => content.removeAttribute("disabled"), disabledMillis);
      if (requestCount === this.#requestCount) {
        this.#shown = { key, content: formatContent(record) };
        if (showsHistory) {
          this.#history = new HistoryView(this.#table, key);
          content.after(this.#history.element);
        }
      }
    } catch (error) {
      content.replaceChildren("This record could not be read.");
      throw error;
    }
  }

  /** Says whether the record has changed, and removes it from the page if it is gone. */
  async checkForChanges() {
    await this.#history?.checkForErasure();
    const shown = this.#shown;
    const current = shown && (await fetchRecord(this.#table, shown.key));
    if (!shown || shown !== this.#shown) {
      return;
    }
    if (!current) {
      this.element.querySelector("fieldset")?.replaceChildren(ABSENT_MESSAGE);
    }
    if (formatContent(current) === shown.content) {
      this.#notice.replaceChildren();
      return;
    }
    if (!current) {
      // No later version is the one that the page has shown.
      shown.content = null;
    }
    if (!this.#notice.hasChildNodes()) {
      // It follows the record, so that it moves no button under the pointer.
      this.#notice.append(
        "This record has changed since it was read.",
        createButton("Show the current record", () => this.show(shown.key)),
      );
    }
  }

  /**
   * @param {CurieRecord} record
   * @param {Permissions} permissions
   */
  #createSections(record, permissions) {
    const isWritable = permissions.canWrite;
    const sections = [
      ...(record.deleted_concurrently ? [this.#createDeletionChoice(record, permissions)] : []),
      ...Object.keys(record.conflicts).map((path) =>
        this.#createValueChoice(record, path, isWritable),
      ),
    ];
    if (sections.length > 0 && !isWritable) {
      sections.push(
        createElement(
          "p",
          { class: "muted" },
          "Resolving a conflict needs a token with role write.",
        ),
      );
    }
    const fields = Object.keys(record.fields)
      .sort()
      .map((name) => [createKey(name), createValue(record.fields[name])]);
    return [...sections, createTable(["Field", "Value"], fields)];
  }

  /**
   * @param {CurieRecord} record
   * @param {Permissions} permissions
   */
  #createDeletionChoice(record, { canWrite, canDelete }) {
    const { site, time } = record.surviving_edit ?? {};
    const edit = site ? `the edit from ${site} at ${time}` : "the edit";
    const deleteRecord = async () => {
      if (
        await confirmAction(
          "Delete",
          "Delete ",
          createKey(record.key),
          ` in all sites, with ${edit}?`,
        )
      ) {
        await this.#applyOperation(record, () =>
          writeRecord(this.#table, record, { delete: true, require: "unchanged" }),
        );
      }
    };
    const controls = createElement(
      "p",
      { class: "controls" },
      createButton("Keep the record", () =>
        this.#applyOperation(record, () => writeRecord(this.#table, record, { keep: true })),
      ),
      canDelete
        ? createButton("Delete the record", deleteRecord)
        : "A token with hidden fields cannot delete it.",
    );
    return createElement(
      "div",
      { class: "conflict" },
      createElement("p", {}, `This record was deleted, but the delete did not see ${edit}.`),
      createElement(
        "p",
        {},
        "Only the concurrently edited fields below survive. Keeping the record does not restore the others.",
      ),
      ...(canWrite ? [controls] : []),
    );
  }

  /**
   * @param {CurieRecord} record
   * @param {string} path
   * @param {boolean} isWritable
   */
  #createValueChoice(record, path, isWritable) {
    const candidates = record.conflicts[path];
    const rows = candidates.map((candidate) => {
      const { value, site, time, id } = candidate;
      const button = createButton("Keep", () =>
        this.#applyOperation(record, () => this.#keepValue(record, path, id)),
      );
      button.ariaLabel = `Keep the ${path} from ${site}`;
      return [
        createValue(value),
        site,
        time,
        describeType(candidate),
        ...(isWritable ? [button] : []),
      ];
    });
    const table = createTable(
      ["Value", "Site", "Written", "Type", ...(isWritable ? ["Choice"] : [])],
      rows,
    );
    table.createCaption().append("Conflict in ", createKey(path));
    const hasSeveralTypes = new Set(candidates.map(({ type }) => type)).size > 1;
    const warning =
      "The field keeps the type that you choose. Only a set accepts later adds, and only a counter increments.";
    return createElement(
      "div",
      { class: "conflict" },
      table,
      ...(hasSeveralTypes ? [createElement("p", {}, warning)] : []),
    );
  }

  /**
   * Discards the other values of `path`, unless it now has other values than those shown.
   * @param {CurieRecord} record the one that is shown
   * @param {string} path
   * @param {string} keptId
   */
  async #keepValue(record, path, keptId) {
    const current = await fetchRecord(this.#table, record.key);
    const ids = listValueIds(record, path);
    if (!current || listValueIds(current, path).join() !== ids.join()) {
      throw new Error(CHANGED_MESSAGE);
    }
    // A value keeps its id when it is edited.
    const listOthers = (/** @type {CurieRecord} */ { conflicts }) =>
      JSON.stringify(conflicts[path].filter(({ id }) => id !== keptId));
    if (listOthers(current) !== listOthers(record)) {
      throw new Error(CHANGED_MESSAGE);
    }
    const discard = { [path]: ids.filter((id) => id !== keptId) };
    await writeRecord(this.#table, current, { discard, require: "unchanged" });
  }

  /**
   * Runs `write`, and shows the record again if it is still selected.
   * @param {CurieRecord} record the one that is shown
   * @param {() => Promise<void>} write
   */
  async #applyOperation(record, write) {
    const requestCount = this.#requestCount;
    this.element.querySelector("fieldset")?.setAttribute("disabled", "");
    const showAgain = async () => {
      if (requestCount === this.#requestCount) {
        await this.show(record.key, DOUBLE_CLICK_MILLIS);
      }
    };
    try {
      await write();
    } catch (error) {
      // The record's section reports a failed read, which must not replace this error.
      await Promise.allSettled([showAgain()]);
      throw createWriteError(/** @type {Error} */ (error));
    }
    await showAgain();
    await this.#onWritten();
  }
}

/**
 * Returns an error that is not transient, because a recovery does not repeat a write.
 * @param {Error} cause
 */
function createWriteError(cause) {
  if (
    cause.message === CHANGED_MESSAGE ||
    (cause instanceof ApiError && cause.code === "precondition_failed")
  ) {
    return new Error(CHANGED_MESSAGE);
  }
  return new Error(`Your choice may not have been saved: ${cause.message}`, { cause });
}

/**
 * @param {CurieRecord} record
 * @param {string} path
 */
function listValueIds({ conflicts }, path) {
  return Object.hasOwn(conflicts, path) ? conflicts[path].map(({ id }) => id).sort() : [];
}

/** @param {import("./api.js").ConflictValue} candidate */
function describeType({ type, value }) {
  // The page holds an exact number as an object.
  const plain = JSON.parse(JSON.stringify(value));
  return type ?? (Array.isArray(plain) ? "array" : plain === null ? "null" : typeof plain);
}

/** @param {CurieRecord | null} record */
function formatContent(record) {
  return JSON.stringify(record && [record.fields, record.conflicts, record.deleted_concurrently]);
}
