/** Draws a line plot of the recent traffic samples, with the latest values as its legend. */

import { createElement, createSvgElement } from "./dom.js";
import { formatNumber, UNKNOWN } from "./format.js";
import { WINDOW_MILLIS } from "./traffic.js";

const WIDTH = 500;
const HEIGHT = 110;
const SERIES_CLASSES = ["accent", "warning"];

/** @typedef {import("./traffic.js").Sample} Sample */

/**
 * @param {Sample[]} samples
 * @param {(keyof Sample)[]} seriesNames
 * @param {string} unit
 */
export function createPlot(samples, seriesNames, unit) {
  const values = samples.flatMap((sample) => seriesNames.map((name) => sample[name] ?? 0));
  const maxValue = roundUpAxis(Math.max(1, ...values));
  const axis = [0, 0.5, 1].flatMap((fraction) => {
    const y = HEIGHT * (1 - fraction);
    return [
      createSvgElement("line", { x2: WIDTH, y1: y, y2: y }),
      createLabel(formatNumber(maxValue * fraction), -8, y + 4, "end"),
    ];
  });
  const plot = createSvgElement(
    "svg",
    { class: "plot", viewBox: `-56 -14 ${WIDTH + 60} ${HEIGHT + 34}`, "aria-hidden": "true" },
    ...axis,
    createLabel(`${WINDOW_MILLIS / 60_000} min ago`, 0, HEIGHT + 17, "start"),
    createLabel("now", WIDTH, HEIGHT + 17, "end"),
    ...seriesNames.map((name, index) =>
      createSvgElement("path", {
        class: SERIES_CLASSES[index],
        d: formatPath(samples, name, maxValue),
      }),
    ),
  );
  const legend = seriesNames.map((name, index) => {
    const latest = samples.at(-1)?.[name] ?? null;
    const text = `${name} ${latest === null ? UNKNOWN : formatNumber(latest) + unit}`;
    return createElement("span", { class: `badge ${SERIES_CLASSES[index]}` }, text);
  });
  return createElement("div", {}, createElement("p", { class: "legend" }, ...legend), plot);
}

/**
 * Returns the next number of the series 1, 2, 5, 10, 20 and so on.
 * @param {number} value
 */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10);
}

/** @type {(text: string, x: number, y: number, anchor: string) => Node} */
const createLabel = (text, x, y, anchor) =>
  createSvgElement("text", { x, y, "text-anchor": anchor }, text);

/**
 * Returns path data with a gap for each sample that has no value.
 * @param {Sample[]} samples
 * @param {keyof Sample} name
 * @param {number} maxValue
 */
function formatPath(samples, name, maxValue) {
  const endMillis = samples.at(-1)?.timeMillis ?? 0;
  const segments = samples.map((sample, index) => {
    const value = sample[name];
    if (value === null) {
      return "";
    }
    const x = WIDTH * (1 - (endMillis - sample.timeMillis) / WINDOW_MILLIS);
    const point = `${x} ${HEIGHT * (1 - value / maxValue)}`;
    return (samples[index - 1]?.[name] ?? null) === null ? `M${point}h0` : `L${point}`;
  });
  return segments.join("");
}
