/** A bar chart of a search's matches by one field. */

import { countGroups } from "./api.js";
import { createCard, createElement, createSvgElement, createTable } from "./dom.js";
import { createValue } from "./value-view.js";

const MAX_VALUE_COUNT = 30;
const MAX_PERIOD_COUNT = 400;
const PERIOD_NAMES = { day: "day", week: "ISO week", mmwr_week: "MMWR week", month: "month" };

/**
 * Returns the `group_by` of each chart of `index`, by its name.
 * @param {import("./api.js").Index | undefined} index
 */
export function listGroupings(index) {
  /** @type {Map<string, {field: string, bucket?: string}>} */
  const groupings = new Map();
  for (const field of index?.fields.filter((name) => !name.endsWith(".$phonetic1")) ?? []) {
    groupings.set(`Count by ${field}`, { field });
    for (const [bucket, period] of Object.entries(PERIOD_NAMES)) {
      groupings.set(`Count by ${period} of ${field}`, { field, bucket });
    }
  }
  return groupings;
}

/**
 * Counts the matches of `where`, and charts the largest groups or the latest periods.
 * @param {string} table
 * @param {import("./api.js").Index} index
 * @param {object} where
 * @param {string} name one of `listGroupings`
 */
export async function createCountChart(table, index, where, name) {
  const grouping = listGroupings(index).get(name);
  const top = grouping?.bucket ? undefined : MAX_VALUE_COUNT + 1;
  const { groups, suppressed } = await countGroups(table, index.name, {
    where,
    group_by: grouping,
    top,
  });
  // The matches without a date are no period, so their group always stays.
  const shown = top
    ? groups.slice(0, MAX_VALUE_COUNT)
    : groups.filter(
        ({ value }, position) => value === null || position >= groups.length - MAX_PERIOD_COUNT,
      );
  const counts = shown.map(({ count }) => Number(JSON.stringify(count)));
  const maxCount = Math.max(...counts);
  const rows = shown.map(({ value }, position) => [
    createValue(value),
    String(counts[position]),
    createBar(counts[position] / maxCount),
  ]);
  const notes = [
    shown.length < groups.length &&
      `Only the ${top ? `${MAX_VALUE_COUNT} largest groups` : `${MAX_PERIOD_COUNT} latest periods`} are shown.`,
    !top && "Periods without a match are omitted.",
    suppressed &&
      "Groups of under 5 records, or the records of a group that may only count, are omitted.",
  ];
  const chart = createTable(["Group", "Records", "Relative size"], rows);
  return createCard(
    name,
    createElement(
      "div",
      { class: "count-chart", tabindex: 0, role: "group", "aria-label": name },
      chart,
    ),
    createElement("p", { class: "muted" }, notes.filter(Boolean).join(" ")),
  );
}

/** @param {number} fraction */
function createBar(fraction) {
  return createSvgElement(
    "svg",
    { width: "100%", height: 14, "aria-hidden": "true" },
    createSvgElement("rect", { width: `${100 * fraction}%`, height: "100%", rx: 2 }),
  );
}
