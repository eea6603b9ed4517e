/** A paged list of keys beside the selected record. */

import { createButton, createCode, createElement } from "./dom.js";
import { RecordView } from "./record-view.js";

/** @typedef {(cursor: string | null) => Promise<import("./api.js").KeyPage>} PageLoader */

export class KeyBrowser {
  #list = createElement("ul", { class: "keys" });
  #summary = createElement("p", { class: "muted", role: "status" });
  #moreButton = createButton("Load more", () => this.loadPage());
  /** @type {Map<string, HTMLElement>} */
  #buttonsByKey = new Map();
  /** @type {string | null} */
  #cursor = null;
  #pageLoader;
  #recordView;

  /**
   * @param {string} table
   * @param {string} title
   * @param {PageLoader} pageLoader
   * @param {{removesResolvedKeys?: boolean}} options
   */
  constructor(table, title, pageLoader, { removesResolvedKeys = false } = {}) {
    this.#pageLoader = pageLoader;
    this.#recordView = new RecordView(table, (key) => {
      if (removesResolvedKeys) {
        this.#buttonsByKey.get(key)?.parentElement?.remove();
        this.#buttonsByKey.delete(key);
        this.#updateSummary();
      }
    });
    this.#moreButton.hidden = true;
    const heading = createElement("h2", {}, title);
    this.element = createElement(
      "div",
      { class: "browser" },
      createElement(
        "section",
        { class: "card" },
        heading,
        this.#summary,
        this.#list,
        this.#moreButton,
      ),
      this.#recordView.element,
    );
  }

  async loadPage() {
    const page = await this.#pageLoader(this.#cursor);
    for (const key of page.keys.filter((key) => !this.#buttonsByKey.has(key))) {
      const button = createButton(createCode(key), () => this.selectKey(key));
      this.#buttonsByKey.set(key, button);
      this.#list.append(createElement("li", {}, button));
    }
    this.#cursor = page.cursor;
    this.#moreButton.hidden = page.cursor === null;
    this.#updateSummary();
  }

  /** @param {string} key */
  async selectKey(key) {
    for (const [otherKey, button] of this.#buttonsByKey) {
      button.ariaCurrent = otherKey === key ? "true" : null;
    }
    await this.#recordView.show(key);
  }

  #updateSummary() {
    const keyCount = this.#buttonsByKey.size;
    const suffix = this.#cursor === null ? "" : " so far";
    this.#summary.textContent = `${keyCount} ${keyCount === 1 ? "key" : "keys"}${suffix}`;
  }
}
