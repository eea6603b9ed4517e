/** The text that stands for a key in lists and in the search form. */

import { createCode } from "./dom.js";

/** These are invisible, reorder their neighbors, or cannot be entered in a text input. */
const CONTROLS = /[\p{Cc}\p{Cf}\u2028\u2029]/gu;

const QUOTED_TEXT = /^=".*"$/s;

/**
 * Returns "=" and `text` as a JSON string without control characters.
 * @param {string} text
 */
export function quoteText(text) {
  const escapeUnit = (/** @type {string} */ unit) =>
    `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return `=${JSON.stringify(text).replace(CONTROLS, (control) => control.split("").map(escapeUnit).join(""))}`;
}

/**
 * Quotes a key that would look like another one.
 * @param {string} key
 */
export function createKey(key) {
  return createCode(key.search(CONTROLS) >= 0 || QUOTED_TEXT.test(key) ? quoteText(key) : key);
}

/**
 * Returns the key for which `createKey` shows `text`.
 * @param {string} text
 * @returns {string}
 */
export function parseKey(text) {
  try {
    return QUOTED_TEXT.test(text) ? JSON.parse(text.slice(1)) : text;
  } catch {
    return text;
  }
}
