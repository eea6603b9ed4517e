/** Shows one record, and lets the user resolve its conflicts. */

import { ApiError, fetchRecord, writeRecord } from "./api.js";
import { createButton, createCode, createElement, createTable } from "./dom.js";

/** @typedef {import("./api.js").CurieRecord} CurieRecord */

export class RecordView {
  element = createElement("section", { class: "card record", "aria-label": "Record" });
  #table;
  #onResolved;
  #requestCount = 0;

  /**
   * @param {string} table
   * @param {(key: string) => void} onResolved called when a write leaves no conflict in a record
   */
  constructor(table, onResolved) {
    this.#table = table;
    this.#onResolved = onResolved;
    this.element.append(createElement("p", { class: "muted" }, "Select a key."));
  }

  /**
   * Reads and shows the record, unless another is requested meanwhile.
   * @param {string} key
   */
  async show(key) {
    const requestNumber = ++this.#requestCount;
    const record = await fetchRecord(this.#table, key);
    if (requestNumber === this.#requestCount) {
      const heading = createElement("h2", { tabindex: -1 }, createCode(key));
      this.element.replaceChildren(
        heading,
        ...(record ? this.#createSections(record) : ["This record does not exist."]),
      );
      heading.focus();
    }
    return record;
  }

  /** @param {CurieRecord} record */
  #createSections(record) {
    const fields = Object.keys(record.fields)
      .sort()
      .map((name) => [createCode(name), createValue(record.fields[name])]);
    return [
      ...(record.deleted_concurrently ? [this.#createDeletionChoice(record)] : []),
      ...Object.keys(record.conflicts).map((path) => this.#createValueChoice(record, path)),
      createTable(["Field", "Value"], fields),
    ];
  }

  /** @param {CurieRecord} record */
  #createDeletionChoice(record) {
    /** @type {(label: string, operation: object) => Node} */
    const createChoice = (label, operation) =>
      this.#createWriteButton(label, record, () => writeRecord(this.#table, record, operation));
    return createElement(
      "div",
      { class: "conflict" },
      createElement(
        "p",
        {},
        "This record was deleted and edited concurrently. Only the edit remains.",
      ),
      createElement(
        "p",
        { class: "controls" },
        createChoice("Keep the record", { keep: true }),
        createChoice("Delete the record", { delete: true }),
      ),
    );
  }

  /**
   * @param {CurieRecord} record
   * @param {string} path
   */
  #createValueChoice(record, path) {
    const rows = record.conflicts[path].map(({ value, site, time }, index) => {
      const button = this.#createWriteButton("Keep", record, () =>
        keepValue(this.#table, record, path, index),
      );
      button.ariaLabel = `Keep the ${path} from ${site}`;
      return [createValue(value), site, time, button];
    });
    const table = createTable(["Value", "Site", "Written", "Choice"], rows);
    table.createCaption().append("Conflict in ", createCode(path));
    return createElement("div", { class: "conflict" }, table);
  }

  /**
   * @param {string} label
   * @param {CurieRecord} record
   * @param {() => Promise<void>} write
   */
  #createWriteButton(label, { key }, write) {
    return createButton(label, async () => {
      // A second choice with the same context would not replace the first, but conflict with it.
      this.element.inert = true;
      try {
        await write();
        this.element.replaceChildren();
      } finally {
        this.element.inert = false;
      }
      const record = await this.show(key);
      if (!record?.deleted_concurrently && Object.keys(record?.conflicts ?? {}).length === 0) {
        this.#onResolved(key);
      }
    });
  }
}

/** @param {unknown} value shown as JSON, so that "1" and 1 look different */
function createValue(value) {
  return createCode(JSON.stringify(value, null, Array.isArray(value) ? 0 : 2));
}

/**
 * Resolves the conflict at `path` in favor of its value number `index`.
 * @param {string} table
 * @param {CurieRecord} record
 * @param {string} path
 * @param {number} index
 */
async function keepValue(table, record, path, index) {
  const { value } = record.conflicts[path][index];
  const edit = index === 0 ? findTypedEdit(path, value) : null;
  try {
    if (edit !== null) {
      return await writeRecord(table, record, edit);
    }
  } catch (error) {
    if (!(error instanceof ApiError && ["type_mismatch", "invalid_request"].includes(error.code))) {
      throw error;
    }
  }
  await writeRecord(table, record, { set: { [path]: value } });
}

/**
 * A displayed array or integer may be a set or a counter, which `set` would turn into a register.
 * Returns an edit that keeps it as it is, and which a register refuses.
 * @param {string} path
 * @param {unknown} value
 */
function findTypedEdit(path, value) {
  if (Array.isArray(value) && value.length > 0) {
    return { add: { [path]: [value[0]] } };
  }
  return /^-?\d+$/.test(JSON.stringify(value)) ? { increment: { [path]: 0 } } : null;
}
