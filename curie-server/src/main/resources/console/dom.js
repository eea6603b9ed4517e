/** Builds DOM nodes. Strings always become text nodes; nothing here parses markup. */

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

/**
 * @template {Element} Type
 * @param {Type} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * Returns an element of index.html.
 * @param {string} selector
 */
export function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/**
 * Makes `content` the only child of `parent`. An equal child stays, and so keeps the focus.
 * @param {Element} parent
 * @param {Node} content
 */
export function setContent(parent, content) {
  if (!parent.firstChild?.isEqualNode(content)) {
    parent.replaceChildren(content);
  }
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), ...children);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(headings, rows) {
  /** @type {(tag: "th" | "td", cells: Child[]) => Node} */
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))),
  );
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", {}, text);
}

/**
 * @param {string} text
 * @param {HTMLElement} control
 */
export function createLabel(text, control) {
  return createElement("label", {}, createElement("span", {}, text), control);
}

/**
 * @param {Child} label
 * @param {() => Promise<unknown>} action
 */
export function createButton(label, action) {
  const button = createElement("button", { type: "button" }, label);
  button.addEventListener("click", () => runAction(action));
  return button;
}

/**
 * Keeps the second click of a double click from a button that the first one put under the pointer.
 * @param {HTMLElement} container
 */
export function ignoreRepeatedClicks(container) {
  const filterClick = (/** @type {MouseEvent} */ event) => {
    if (event.detail > 1) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  container.addEventListener("click", filterClick, { capture: true });
}

/**
 * Asks `question` in a modal dialog whose default is Cancel.
 * @param {string} actionLabel
 * @param {Child[]} question
 * @returns {Promise<boolean>}
 */
export function confirmAction(actionLabel, ...question) {
  const dialog = createElement(
    "dialog",
    { class: "card", "aria-label": actionLabel },
    createElement("p", {}, ...question),
    createElement(
      "form",
      { method: "dialog", class: "controls" },
      createElement("button", {}, "Cancel"),
      createElement("button", { value: "confirmed", class: "bad" }, actionLabel),
    ),
  );
  ignoreRepeatedClicks(dialog);
  getElement("#page").append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.addEventListener("close", () => {
      dialog.remove();
      resolve(dialog.returnValue === "confirmed");
    });
  });
}

/** @type {number | null} when the banner began to show an error that a repeated read can end */
let transientErrorMillis = null;

/**
 * Returns whether the banner has shown such an error for `minMillis`.
 * @param {number} minMillis
 */
export function hasTransientError(minMillis) {
  return transientErrorMillis !== null && performance.now() - transientErrorMillis >= minMillis;
}

/**
 * Runs a user's action, and shows its failure at the top of the page.
 * @param {() => Promise<unknown>} action
 */
export async function runAction(action) {
  const banner = getElement("#error");
  banner.textContent = "";
  transientErrorMillis = null;
  try {
    await action();
  } catch (error) {
    banner.textContent = error instanceof Error ? error.message : String(error);
    transientErrorMillis = Object(error).isTransient ? performance.now() : null;
    banner.scrollIntoView({ block: "nearest" });
  }
}
