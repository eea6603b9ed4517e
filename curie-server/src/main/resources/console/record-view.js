/** Shows one record, and lets the user resolve its conflicts. */

import { ApiError, canWrite, fetchRecord, writeRecord } from "./api.js";
import {
  confirmAction,
  createButton,
  createCode,
  createElement,
  createTable,
  ignoreRepeatedClicks,
} from "./dom.js";
import { createValue } from "./value-view.js";

/** @typedef {import("./api.js").CurieRecord} CurieRecord */

/** After a write, the next conflict's buttons move under the pointer. */
const DOUBLE_CLICK_MILLIS = 600;

const CHANGED_MESSAGE = "That value was changed meanwhile. The record is shown as it is now.";

export class RecordView {
  element = createElement("section", { class: "card record", "aria-label": "Record" });
  #table;
  #onWritten;
  #requestCount = 0;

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
    this.#requestCount++;
    const heading = createElement("h2", { tabindex: -1 }, createCode(key));
    const content = createElement("fieldset", { disabled: "" }, "Loading…");
    ignoreRepeatedClicks(content);
    this.element.replaceChildren(heading, content);
    heading.focus();
    try {
      const [record, isWritable] = await Promise.all([fetchRecord(this.#table, key), canWrite()]);
      content.replaceChildren(
        ...(record ? this.#createSections(record, isWritable) : ["This record does not exist."]),
      );
      setTimeout(() => content.removeAttribute("disabled"), disabledMillis);
      return record;
    } catch (error) {
      content.replaceChildren("This record could not be read.");
      throw error;
    }
  }

  /**
   * @param {CurieRecord} record
   * @param {boolean} isWritable
   */
  #createSections(record, isWritable) {
    const sections = [
      ...(record.deleted_concurrently ? [this.#createDeletionChoice(record, isWritable)] : []),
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
      .map((name) => [createCode(name), createValue(record.fields[name])]);
    return [...sections, createTable(["Field", "Value"], fields)];
  }

  /**
   * @param {CurieRecord} record
   * @param {boolean} isWritable
   */
  #createDeletionChoice(record, isWritable) {
    const { site, time } = record.surviving_edit ?? {};
    const edit = site ? `the edit from ${site} at ${time}` : "the edit";
    const deleteRecord = async () => {
      if (
        await confirmAction(
          "Delete",
          "Delete ",
          createCode(record.key),
          ` in all sites, with ${edit}?`,
        )
      ) {
        await this.#applyOperation(record, { delete: true });
      }
    };
    const controls = createElement(
      "p",
      { class: "controls" },
      createButton("Keep the record", () => this.#applyOperation(record, { keep: true })),
      createButton("Delete the record", deleteRecord),
    );
    return createElement(
      "div",
      { class: "conflict" },
      createElement("p", {}, `This record was deleted, but the delete did not see ${edit}.`),
      ...(isWritable ? [controls] : []),
    );
  }

  /**
   * @param {CurieRecord} record
   * @param {string} path
   * @param {boolean} isWritable
   */
  #createValueChoice(record, path, isWritable) {
    const candidates = record.conflicts[path];
    const rows = candidates.map(({ value, site, time, id }) => {
      const button = createButton("Keep", async () => {
        const otherIds = candidates.map((other) => other.id).filter((otherId) => otherId !== id);
        const result = await this.#applyOperation(record, { discard: { [path]: otherIds } });
        if (result && !hasValue(result, path, value)) {
          throw new Error(CHANGED_MESSAGE);
        }
      });
      button.ariaLabel = `Keep the ${path} from ${site}`;
      return [createValue(value), site, time, ...(isWritable ? [button] : [])];
    });
    const table = createTable(
      ["Value", "Site", "Written", ...(isWritable ? ["Choice"] : [])],
      rows,
    );
    table.createCaption().append("Conflict in ", createCode(path));
    return createElement("div", { class: "conflict" }, table);
  }

  /**
   * Returns the record after the write, if it exists and is still selected.
   * @param {CurieRecord} record the one that is shown
   * @param {object} operation
   */
  async #applyOperation(record, operation) {
    const requestCount = this.#requestCount;
    this.element.querySelector("fieldset")?.setAttribute("disabled", "");
    let result = null;
    try {
      await writeRecord(this.#table, record, operation);
    } catch (error) {
      throw error instanceof ApiError && error.code === "precondition_failed"
        ? new Error(CHANGED_MESSAGE)
        : error;
    } finally {
      if (requestCount === this.#requestCount) {
        result = await this.show(record.key, DOUBLE_CLICK_MILLIS);
      }
    }
    await this.#onWritten();
    return result;
  }
}

/**
 * Returns whether `value` is one of the values of the field with the dotted name `path`.
 * @param {CurieRecord} record
 * @param {string} path
 * @param {unknown} value
 */
function hasValue({ fields, conflicts }, path, value) {
  /** @type {any} */
  let displayed = fields;
  for (const [, name] of `${path}.`.matchAll(/((?:\\[.\\]|[^.])*)\./g)) {
    displayed = displayed?.[name.replace(/\\([.\\])/g, "$1")];
  }
  const candidates = Object.hasOwn(conflicts, path) ? conflicts[path] : [{ value: displayed }];
  return candidates.some((other) => JSON.stringify(other.value) === JSON.stringify(value));
}
