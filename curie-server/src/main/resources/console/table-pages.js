/** The pages that browse one table: by key or index, and by conflict. */

import {
  canRead,
  countMatches,
  listConflicts,
  listIndexes,
  listTables,
  queryKeys,
  scanKeys,
} from "./api.js";
import { createCountChart, listGroupings } from "./count-chart.js";
import { createCard, createElement, createLabel, runAction } from "./dom.js";
import { parseExactJson } from "./exact-json.js";
import { KeyBrowser } from "./key-browser.js";
import { parseKey, quoteText } from "./key-text.js";
import { getViewState, pushViewState, replaceViewState } from "./view-state.js";

/** @typedef {import("./api.js").Index} Index */

const NAME_FUNCTION = /\.\$(fold|phonetic)1$/;
const FOLD_SUFFIX = ".$fold1";

export function createConflictsPage() {
  return createTablePage(async (table, _controls, results) => {
    const browser = new KeyBrowser(
      table,
      async () => "Unresolved conflicts",
      (cursor) => listConflicts(table, cursor),
      { isLive: true },
    );
    results.replaceChildren(browser.element);
    await browser.load();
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
    const chartSelect = createElement("select", { "aria-label": "Chart" });
    const form = createElement(
      "form",
      { class: "controls" },
      createLabel("Find by", indexSelect),
      filters,
      chartSelect,
      createElement("button", { class: "primary" }, "Search"),
    );
    /** @type {() => Index | undefined} */
    const getIndex = () => indexes[indexSelect.selectedIndex - 1];
    const showFilters = (/** @type {string[]} */ texts) => {
      filters.replaceChildren(
        ...(getIndex()?.fields ?? ["Key"]).map((name, position) =>
          createFilter(name, getIndex(), texts[position] ?? ""),
        ),
      );
      chartSelect.hidden = !getIndex();
      chartSelect.replaceChildren(
        new Option("No chart", ""),
        ...[...listGroupings(getIndex()).keys()].map((name) => new Option(name, name)),
      );
    };
    const getTexts = () => [...filters.querySelectorAll("input")].map((input) => input.value);
    const search = () => {
      const index = getIndex();
      return index
        ? searchIndex(table, index, getTexts(), chartSelect.value, results)
        : listRecords(table, results);
    };
    indexSelect.addEventListener("change", () => showFilters([]));
    form.addEventListener("input", () => form.classList.add("edited"));
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      form.classList.remove("edited");
      const [index, texts] = [getIndex()?.name, getTexts()];
      pushViewState({
        table,
        index,
        texts,
        grouping: chartSelect.value,
        key: index ? undefined : parseKey(texts[0]),
      });
      runAction(search);
    });
    controls.replaceChildren(form);
    const state = getViewState();
    indexSelect.selectedIndex = 1 + indexes.findIndex(({ name }) => name === state.index);
    showFilters(getIndex()?.name === state.index ? (state.texts ?? []) : []);
    chartSelect.value = listGroupings(getIndex()).has(state.grouping ?? "")
      ? String(state.grouping)
      : "";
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
  select.selectedIndex = Math.max(0, tables.indexOf(getViewState().table));
  const label = createLabel("Table", select);
  const toolbar = createElement("div", { class: "card controls" }, label);
  const page = createElement("div", { class: "stack" }, toolbar);
  const showSelectedTable = () => {
    // New containers keep a late response for the previous table out of the page.
    const controls = createElement("div", { class: "controls" });
    const results = createElement("div");
    label.nextSibling?.remove();
    toolbar.nextSibling?.remove();
    label.after(controls);
    toolbar.after(results);
    runAction(() => showTable(select.value, controls, results));
  };
  select.addEventListener("change", () => {
    pushViewState({ table: select.value });
    showSelectedTable();
  });
  const state = getViewState();
  replaceViewState(state.table === select.value ? state : { table: select.value });
  showSelectedTable();
  return page;
}

/**
 * @param {string} name
 * @param {Index | undefined} index
 * @param {string} value
 */
function createFilter(name, index, value) {
  const placeholder = name.endsWith(FOLD_SUFFIX)
    ? "similar name, or prefix*"
    : index
      ? "text, or =JSON"
      : "all records";
  const input = createElement("input", { placeholder, value, autocomplete: "off" });
  // The browser would replace each line break by a space.
  const keepLineBreaks = (/** @type {Event} */ event, /** @type {DataTransfer | null} */ data) => {
    const text = data?.getData("text") ?? "";
    if (/[\r\n]./.test(text) && !(index && `${input.value}${text}`.startsWith("="))) {
      event.preventDefault();
      input.value = quoteText(text);
    }
  };
  input.addEventListener("paste", (event) => keepLineBreaks(event, event.clipboardData));
  input.addEventListener("drop", (event) => keepLineBreaks(event, event.dataTransfer));
  return createLabel(name, input);
}

/**
 * @param {string} table
 * @param {Element} results
 */
async function listRecords(table, results) {
  if (!(await canRead())) {
    results.replaceChildren(createCard("Counts only", "Choose an index to count its matches."));
    return;
  }
  const browser = new KeyBrowser(
    table,
    async () => "All records",
    (cursor) => scanKeys(table, cursor),
  );
  results.replaceChildren(browser.element);
  await browser.load();
}

/**
 * @param {string} table
 * @param {Index} index
 * @param {string[]} texts the user's input for each of the index's fields
 * @param {string} grouping the chart's name, or empty for none
 * @param {Element} results
 */
async function searchIndex(table, index, texts, grouping, results) {
  results.replaceChildren();
  const where = Object.fromEntries(
    index.fields.flatMap((field, position) =>
      texts[position] === ""
        ? []
        : [
            [
              field,
              parseCondition(field, texts[position], texts.slice(position + 1).join("") === ""),
            ],
          ],
    ),
  );
  const loadTitle = async () => `Matches: ${await countMatches(table, index.name, where)}`;
  // The matches of a name search differ from its text, so the list shows their indexed values.
  const fields = index.fields.some((field) => NAME_FUNCTION.test(field))
    ? index.fields.map((field) => field.replace(NAME_FUNCTION, ""))
    : undefined;
  const stack = createElement("div", { class: "stack" });
  results.replaceChildren(stack);
  /** @type {Element | null} */
  let chart = null;
  const loadChart = async () => {
    // An outdated chart must not stay if the count fails.
    const loaded = await createCountChart(table, index, where, grouping).finally(() =>
      chart?.remove(),
    );
    chart = loaded;
    stack.prepend(loaded);
  };
  const onWritten = grouping ? loadChart : undefined;
  const loadMatches = async () => {
    if (!(await canRead())) {
      stack.append(
        createCard(await loadTitle(), "This token can count records, but not read them."),
      );
      return;
    }
    const browser = new KeyBrowser(
      table,
      loadTitle,
      (cursor) => queryKeys(table, index.name, { where, fields, omit_context: true }, cursor),
      { onWritten },
    );
    stack.append(browser.element);
    await browser.load();
  };
  await Promise.all([loadMatches(), grouping && loadChart()]);
}

/**
 * Types are never guessed, so that 02134 stays a string. Text that starts with "=" is JSON.
 * @param {string} field
 * @param {string} text
 * @param {boolean} isLast whether no later field has a condition, so that this one may be inexact
 */
function parseCondition(field, text, isLast) {
  if (field.endsWith(FOLD_SUFFIX) && !text.startsWith("=")) {
    return text.endsWith("*") ? { prefix: text.slice(0, -1) } : isLast ? { similar: text } : text;
  }
  try {
    return text.startsWith("=") ? parseExactJson(text.slice(1)) : text;
  } catch {
    throw new Error(`${field}: the text after "=" is not JSON, such as =42 or ={"gte": 65}`);
  }
}
