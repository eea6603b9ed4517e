/** The text that stands for a key in lists and in the search form. */

import { createCode } from "./dom.js";

/**
 * These are invisible, look like a space, reorder their neighbors, or cannot be entered in a text
 * input.
 */
const CONTROLS = /[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}]|[^\S ]/gu;

const QUOTED_TEXT = /^=".*"$/s;

/**
 * Replaces the control characters in the content of a JSON string by their escapes.
 * @param {string} json
 */
export function escapeControls(json) {
  const escapeUnit = (/** @type {string} */ unit) =>
    `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return json.replace(CONTROLS, (control) => control.split("").map(escapeUnit).join(""));
}

/**
 * Returns "=" and `text` as a JSON string without control characters.
 * @param {string} text
 */
export function quoteText(text) {
  return `=${escapeControls(JSON.stringify(text))}`;
}

/**
 * Quotes a key or a field name that would look like another one.
 * @param {string} key
 */
export function createKey(key) {
  const isAmbiguous = key.search(CONTROLS) >= 0 || key !== key.trim() || QUOTED_TEXT.test(key);
  return createCode(isAmbiguous ? quoteText(key) : key);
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
