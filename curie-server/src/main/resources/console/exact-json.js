/** JSON whose numbers keep their text, which a double would lose: 1.00, or 2^63 - 1. */

/** TypeScript's library does not declare source text access yet. */
const sourceJson = /** @type {{
  parse(text: string, reviver: (key: string, value: unknown, context: {source: string}) => unknown): any,
  rawJSON(text: string): unknown,
}} */ (/** @type {unknown} */ (JSON));

export const isExactJsonSupported = "rawJSON" in JSON;

/**
 * Parses `text`. Each number becomes an object that `JSON.stringify` writes as the original text.
 * @param {string} text
 */
export function parseExactJson(text) {
  return sourceJson.parse(text, (_key, value, context) =>
    typeof value === "number" ? sourceJson.rawJSON(context.source) : value,
  );
}
