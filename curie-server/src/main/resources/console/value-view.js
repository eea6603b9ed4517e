/** Shows a stored value as JSON, so that "1" and 1 look different. */

import { createElement } from "./dom.js";

const STRING_LITERAL = /"([^"\\]*(?:\\.[^"\\]*)*)"/;

/** These would reorder the text around them, even from inside an isolate. */
const BIDI_CONTROLS = /[\u0085\u2029\u202a-\u202e\u2066-\u2069]/g;

/**
 * Each string is isolated, so that right-to-left text cannot reorder elements or members.
 * @param {unknown} value
 */
export function createValue(value) {
  const text = JSON.stringify(value, null, Array.isArray(value) ? 0 : 2).replace(
    BIDI_CONTROLS,
    (control) => `\\u${control.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
  const code = createElement("code");
  for (const [index, part] of text.split(STRING_LITERAL).entries()) {
    code.append(...(index % 2 === 0 ? [part] : ['"', createElement("bdi", {}, part), '"']));
  }
  return code;
}
