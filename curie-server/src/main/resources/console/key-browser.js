/** A paged list of keys beside the selected record. */

import { ApiError } from "./api.js";
import { createButton, createElement, setContent } from "./dom.js";
import { createKey } from "./key-text.js";
import { RecordView } from "./record-view.js";
import { createValue } from "./value-view.js";
import { getViewState, pushViewState, replaceViewState } from "./view-state.js";

/** @typedef {(cursor: string | null) => Promise<import("./api.js").KeyPage>} PageLoader */

const REFRESH_INTERVAL_MILLIS = 5000;

export class KeyBrowser {
  #list = createElement("ul", { class: "keys" });
  #summary = createElement("p", { class: "muted", role: "status" });
  #moreButton = createButton("Load more", async () => {
    await this.#enqueueLoad(() => this.#loadNextPage());
    this.#savePosition();
  });
  /** @type {Map<string, HTMLElement>} */
  #buttonsByKey = new Map();
  /** @type {string | null} */
  #cursor = null;
  #pageCount = 0;
  #selectedKey = getViewState().key;
  #lastLoad = Promise.resolve();
  #heading = createElement("h2");
  #titleLoader;
  #pageLoader;
  #recordView;

  /**
   * @param {string} table
   * @param {() => Promise<string>} titleLoader
   * @param {PageLoader} pageLoader
   * @param {{isLive?: boolean, onWritten?: () => Promise<void>}} options a live list is read again
   *   periodically, and any list after a write
   */
  constructor(table, titleLoader, pageLoader, { isLive = false, onWritten } = {}) {
    this.#titleLoader = titleLoader;
    this.#pageLoader = pageLoader;
    this.#recordView = new RecordView(table, async () => {
      await Promise.all([this.#refresh(), onWritten?.()]);
    });
    this.#moreButton.hidden = true;
    this.#list.addEventListener("scrollend", () => this.#savePosition());
    this.element = createElement(
      "div",
      { class: "browser" },
      createElement(
        "section",
        { class: "card" },
        this.#heading,
        this.#summary,
        this.#list,
        this.#moreButton,
      ),
      this.#recordView.element,
    );
    this.#scheduleRefresh(isLive);
  }

  /** Loads the pages and the record that this history entry had shown. */
  async load() {
    await Promise.all([
      this.#loadTitle(),
      this.#enqueueLoad(() => this.#restorePages()),
      this.#selectedKey && this.#recordView.show(this.#selectedKey),
    ]);
  }

  async #restorePages() {
    const { pageCount = 1, scrollTop = 0 } = getViewState();
    for (let count = 0; count < pageCount; count++) {
      await this.#loadNextPage();
    }
    this.#list.scrollTop = scrollTop;
  }

  #savePosition() {
    // A list that has left the page belongs to another history entry.
    if (this.element.isConnected) {
      replaceViewState({
        ...getViewState(),
        pageCount: Math.max(1, this.#pageCount),
        scrollTop: this.#list.scrollTop,
      });
    }
  }

  async #loadTitle() {
    setContent(this.#heading, new Text(await this.#titleLoader()));
  }

  /** @param {boolean} isLive */
  #scheduleRefresh(isLive) {
    setTimeout(async () => {
      if (this.element.isConnected) {
        if (!document.hidden) {
          // The header reports a node that does not answer.
          await Promise.allSettled([this.#recordView.checkForChanges(), isLive && this.#refresh()]);
        }
        this.#scheduleRefresh(isLive);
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
    if (this.#pageCount > 0 && this.#cursor === null) {
      return;
    }
    try {
      this.#appendPage(await this.#pageLoader(this.#cursor));
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "cursor_expired")) {
        throw error;
      }
      await this.#reloadPages(this.#pageCount + 1);
    }
    this.#pageCount++;
  }

  /** Keys that remain keep their positions, and new ones follow them. */
  async #reloadPages(pageCount = this.#pageCount) {
    let page = await this.#pageLoader(null);
    const keys = [...page.keys];
    const records = [...(page.records ?? [])];
    for (let count = 1; count < pageCount && page.cursor !== null; count++) {
      page = await this.#pageLoader(page.cursor);
      keys.push(...page.keys);
      records.push(...(page.records ?? []));
    }
    const currentKeys = new Set(keys);
    for (const [key, button] of this.#buttonsByKey) {
      if (!currentKeys.has(key)) {
        button.parentElement?.remove();
        this.#buttonsByKey.delete(key);
      }
    }
    this.#appendPage({ ...page, keys, records });
    await this.#loadTitle();
  }

  /** @param {import("./api.js").KeyPage} page */
  #appendPage({ keys, cursor, records = [] }) {
    for (const key of new Set(keys.filter((key) => !this.#buttonsByKey.has(key)))) {
      const button = createButton(createKey(key), () => this.#selectKey(key));
      button.ariaCurrent = key === this.#selectedKey ? "true" : null;
      this.#buttonsByKey.set(key, button);
      this.#list.append(createElement("li", {}, button));
    }
    for (const { key, fields } of records) {
      const button = this.#buttonsByKey.get(key);
      button?.nextSibling?.remove();
      button?.after(createValue(Object.values(fields)));
    }
    this.#cursor = cursor;
    this.#moreButton.hidden = cursor === null;
    const keyCount = this.#buttonsByKey.size;
    const suffix = cursor === null ? "" : " so far";
    setContent(this.#summary, new Text(`${keyCount} ${keyCount === 1 ? "key" : "keys"}${suffix}`));
  }

  /** @param {string} key */
  async #selectKey(key) {
    this.#savePosition();
    // Back from a record returns to its list.
    const saveViewState = this.#selectedKey ? replaceViewState : pushViewState;
    this.#selectedKey = key;
    saveViewState({ ...getViewState(), key });
    for (const [otherKey, button] of this.#buttonsByKey) {
      button.ariaCurrent = otherKey === key ? "true" : null;
    }
    await this.#recordView.show(key);
  }
}
