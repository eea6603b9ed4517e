/** The pages that browse one table: by key or index, and by conflict. */

import {
  countMatches,
  listConflicts,
  listIndexes,
  listTables,
  queryKeys,
  scanKeys,
} from "./api.js";
import { createCard, createElement, createLabel, runAction } from "./dom.js";
import { parseExactJson } from "./exact-json.js";
import { KeyBrowser } from "./key-browser.js";

/** @typedef {import("./api.js").Index} Index */

/** The user's last choice, which both pages share. */
let selectedTable = "";

export function createConflictsPage() {
  return createTablePage(async (table, _controls, results) => {
    const browser = new KeyBrowser(
      table,
      "Unresolved conflicts",
      (cursor) => listConflicts(table, cursor),
      { removesResolvedKeys: true },
    );
    results.replaceChildren(browser.element);
    await browser.loadPage();
  });
}

export function createRecordsPage() {
  return createTablePage(async (table, controls, results) => {
    const indexes = await listIndexes(table);
    const indexSelect = createElement(
      "select",
      {},
      new Option("Key"),
      ...indexes.map(
        ({ name, state }) => new Option(state === "ready" ? name : `${name} (${state})`),
      ),
    );
    const filters = createElement("div", { class: "controls" });
    const form = createElement(
      "form",
      { class: "controls" },
      createLabel("Find by", indexSelect),
      filters,
      createElement("button", { class: "primary" }, "Search"),
    );
    /** @type {() => Index | undefined} */
    const getIndex = () => indexes[indexSelect.selectedIndex - 1];
    const showFilters = () =>
      filters.replaceChildren(
        ...(getIndex()?.fields ?? ["Key"]).map((name) => createFilter(name, getIndex())),
      );
    const search = () => {
      const texts = [...filters.querySelectorAll("input")].map((input) => input.value);
      const index = getIndex();
      return index
        ? searchIndex(table, index, texts, results)
        : searchKey(table, texts[0], results);
    };
    indexSelect.addEventListener("change", showFilters);
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      runAction(search);
    });
    controls.replaceChildren(form);
    showFilters();
    await search();
  });
}

/**
 * Returns a page with a table selector.
 * @param {(table: string, controls: Element, results: Element) => Promise<void>} showTable
 */
async function createTablePage(showTable) {
  const tables = await listTables();
  if (tables.length === 0) {
    return createCard("No tables", "Create one with curie table create.");
  }
  const select = createElement("select", {}, ...tables.map((table) => new Option(table)));
  select.selectedIndex = Math.max(0, tables.indexOf(selectedTable));
  const label = createLabel("Table", select);
  const toolbar = createElement("div", { class: "card controls" }, label);
  const page = createElement("div", { class: "stack" }, toolbar);
  const showSelectedTable = () => {
    selectedTable = select.value;
    // New containers keep a late response for the previous table out of the page.
    const controls = createElement("div", { class: "controls" });
    const results = createElement("div");
    label.nextSibling?.remove();
    toolbar.nextSibling?.remove();
    label.after(controls);
    toolbar.after(results);
    runAction(() => showTable(selectedTable, controls, results));
  };
  select.addEventListener("change", showSelectedTable);
  showSelectedTable();
  return page;
}

/**
 * @param {string} name
 * @param {Index | undefined} index
 */
function createFilter(name, index) {
  const placeholder = index ? "text, or =JSON" : "all records";
  return createLabel(name, createElement("input", { placeholder, autocomplete: "off" }));
}

/**
 * Shows the record `key`, or lists all records if `key` is empty.
 * @param {string} table
 * @param {string} key
 * @param {Element} results
 */
async function searchKey(table, key, results) {
  const browser = new KeyBrowser(table, "All records", (cursor) => scanKeys(table, cursor));
  results.replaceChildren(browser.element);
  await Promise.all([browser.loadPage(), key && browser.selectKey(key)]);
}

/**
 * @param {string} table
 * @param {Index} index
 * @param {string[]} texts the user's input for each of the index's fields
 * @param {Element} results
 */
async function searchIndex(table, index, texts, results) {
  const placeholder = createElement("div");
  results.replaceChildren(placeholder);
  const where = Object.fromEntries(
    index.fields.flatMap((field, position) =>
      texts[position] === "" ? [] : [[field, parseCondition(field, texts[position])]],
    ),
  );
  const matchCount = await countMatches(table, index.name, where);
  const browser = new KeyBrowser(table, `Matches: ${matchCount}`, (cursor) =>
    queryKeys(table, index.name, where, cursor),
  );
  placeholder.replaceWith(browser.element);
  await browser.loadPage();
}

/**
 * Types are never guessed, so that 02134 stays a string. Text that starts with "=" is JSON.
 * @param {string} field
 * @param {string} text
 */
function parseCondition(field, text) {
  try {
    return text.startsWith("=") ? parseExactJson(text.slice(1)) : text;
  } catch {
    throw new Error(`${field}: the text after "=" is not JSON, such as =42 or ={"gte": 65}`);
  }
}
