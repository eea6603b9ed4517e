/** Formats measurements and states for display. */

import { createElement } from "./dom.js";

export const UNKNOWN = "–";

const NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

/** @type {Record<string, string>} */
const CLASSES_BY_STATE = {
  healthy: "good",
  up: "good",
  degraded: "warning",
  catching_up: "warning",
  drained: "warning",
  recovering: "warning",
  relayed: "warning",
  warning: "warning",
  retired: "muted",
  one_way: "warning",
  unknown: "muted",
};

/** @param {number} value */
export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

/** @param {number | null} millis */
export function formatDuration(millis) {
  if (millis === null) {
    return UNKNOWN;
  }
  const minutes = Math.floor(millis / 60_000);
  if (minutes < 2) {
    return `${(millis / 1000).toFixed(1)} s`;
  }
  return minutes < 120 ? `${minutes} min` : `${(minutes / 60).toFixed(1)} h`;
}

/** @param {number | null} byteCount */
export function formatBytes(byteCount) {
  if (byteCount === null) {
    return UNKNOWN;
  }
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {string} state of a site, node or link */
export function formatState(state) {
  return state.replaceAll("_", " ");
}

/** @param {string} state of a site, node or link */
export function getStateClass(state) {
  return CLASSES_BY_STATE[state] ?? "bad";
}

/**
 * @param {string} state of a site, node or link
 * @param {string} prefix
 */
export function createBadge(state, prefix = "") {
  return createElement(
    "span",
    { class: `badge ${getStateClass(state)}` },
    prefix + formatState(state),
  );
}
