/** A paged list of keys beside the selected record. */

import { createButton, createCode, createElement, setContent } from "./dom.js";
import { RecordView } from "./record-view.js";
import { getViewState, replaceViewState } from "./view-state.js";

/** @typedef {(cursor: string | null) => Promise<import("./api.js").KeyPage>} PageLoader */

const REFRESH_INTERVAL_MILLIS = 5000;

export class KeyBrowser {
  #list = createElement("ul", { class: "keys" });
  #summary = createElement("p", { class: "muted", role: "status" });
  #moreButton = createButton("Load more", () => this.#enqueueLoad(() => this.#loadNextPage()));
  /** @type {Map<string, HTMLElement>} */
  #buttonsByKey = new Map();
  /** @type {string | null} */
  #cursor = null;
  #pageCount = 0;
  #selectedKey = getViewState().key;
  #lastLoad = Promise.resolve();
  #pageLoader;
  #recordView;

  /**
   * @param {string} table
   * @param {string} title
   * @param {PageLoader} pageLoader
   * @param {{isLive?: boolean}} options a live list is read again periodically and after a write
   */
  constructor(table, title, pageLoader, { isLive = false } = {}) {
    this.#pageLoader = pageLoader;
    this.#recordView = new RecordView(table, async () => (isLive ? this.#refresh() : undefined));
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
    if (isLive) {
      this.#scheduleRefresh();
    }
  }

  /** Loads the first page, and the record that this history entry had selected. */
  async load() {
    await Promise.all([
      this.#enqueueLoad(() => this.#loadNextPage()),
      this.#selectedKey && this.#recordView.show(this.#selectedKey),
    ]);
  }

  #scheduleRefresh() {
    setTimeout(async () => {
      if (this.element.isConnected) {
        if (!document.hidden) {
          await this.#refresh();
        }
        this.#scheduleRefresh();
      }
    }, REFRESH_INTERVAL_MILLIS);
  }

  #refresh() {
    return this.#enqueueLoad(() => this.#reloadPages()).catch((error) => {
      setContent(this.#summary, new Text(`This list is out of date: ${error.message}`));
    });
  }

  /**
   * Runs loads one at a time, because each continues from the cursor of the previous one.
   * @param {() => Promise<void>} load
   */
  #enqueueLoad(load) {
    this.#lastLoad = this.#lastLoad.then(load, load);
    return this.#lastLoad;
  }

  async #loadNextPage() {
    this.#appendPage(await this.#pageLoader(this.#cursor));
    this.#pageCount++;
  }

  /** Keys that remain keep their positions, and new ones follow them. */
  async #reloadPages() {
    let page = await this.#pageLoader(null);
    const keys = [...page.keys];
    for (let count = 1; count < this.#pageCount && page.cursor !== null; count++) {
      page = await this.#pageLoader(page.cursor);
      keys.push(...page.keys);
    }
    const currentKeys = new Set(keys);
    for (const [key, button] of this.#buttonsByKey) {
      if (!currentKeys.has(key)) {
        button.parentElement?.remove();
        this.#buttonsByKey.delete(key);
      }
    }
    this.#appendPage({ ...page, keys });
  }

  /** @param {import("./api.js").KeyPage} page */
  #appendPage({ keys, cursor }) {
    for (const key of new Set(keys.filter((key) => !this.#buttonsByKey.has(key)))) {
      const button = createButton(createCode(key), () => this.#selectKey(key));
      button.ariaCurrent = key === this.#selectedKey ? "true" : null;
      this.#buttonsByKey.set(key, button);
      this.#list.append(createElement("li", {}, button));
    }
    this.#cursor = cursor;
    this.#moreButton.hidden = cursor === null;
    const keyCount = this.#buttonsByKey.size;
    const suffix = cursor === null ? "" : " so far";
    setContent(this.#summary, new Text(`${keyCount} ${keyCount === 1 ? "key" : "keys"}${suffix}`));
  }

  /** @param {string} key */
  async #selectKey(key) {
    this.#selectedKey = key;
    replaceViewState({ ...getViewState(), key });
    for (const [otherKey, button] of this.#buttonsByKey) {
      button.ariaCurrent = otherKey === key ? "true" : null;
    }
    await this.#recordView.show(key);
  }
}
