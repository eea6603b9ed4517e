/** Shows a stored value as JSON, so that "1" and 1 look different. */

import { createElement } from "./dom.js";
import { escapeControls } from "./key-text.js";

const STRING_LITERAL = /"([^"\\]*(?:\\.[^"\\]*)*)"/;

/**
 * Each string is isolated, so that right-to-left text cannot reorder elements or members.
 * @param {unknown} value
 */
export function createValue(value) {
  const text = JSON.stringify(value, null, Array.isArray(value) ? 0 : 2);
  const code = createElement("code");
  for (const [index, part] of text.split(STRING_LITERAL).entries()) {
    code.append(
      ...(index % 2 === 0 ? [part] : ['"', createElement("bdi", {}, escapeControls(part)), '"']),
    );
  }
  return code;
}
