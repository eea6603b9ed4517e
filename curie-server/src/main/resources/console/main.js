/** Signs the user in, switches between the pages and polls the status. */

import { ApiError, clearSession, fetchMetrics, fetchStatus, hasToken, saveToken } from "./api.js";
import { createElement, getElement, hasTransientError, runAction, setContent } from "./dom.js";
import { isExactJsonSupported } from "./exact-json.js";
import { createBadge } from "./format.js";
import { Overview } from "./overview.js";
import { createSiteSummary } from "./site-summary.js";
import { createConflictsPage, createRecordsPage } from "./table-pages.js";
import { Traffic } from "./traffic.js";

const POLL_INTERVAL_MILLIS = 1000;
const RETRY_DELAY_MILLIS = 3000;
const SIGN_OUT_REASON_KEY = "curie-sign-out-reason";

const overview = new Overview();
const traffic = new Traffic();

/** @type {Map<string, () => Promise<Node>>} */
const PAGE_FACTORIES = new Map([
  ["#overview", async () => overview.element],
  ["#records", createRecordsPage],
  ["#conflicts", createConflictsPage],
]);

async function showPage() {
  const hash = PAGE_FACTORIES.has(location.hash) ? location.hash : "#overview";
  for (const link of getElement("nav").querySelectorAll("a")) {
    link.ariaCurrent = link.hash === hash ? "page" : null;
  }
  const container = createElement("div");
  getElement("#page").replaceChildren(container);
  container.append((await PAGE_FACTORIES.get(hash)?.()) ?? "");
}

async function pollStatus() {
  const banner = getElement("#connection-error");
  try {
    const [status, metrics] = await Promise.all([fetchStatus(), fetchMetrics()]);
    traffic.addScrape(metrics, performance.now());
    overview.update(status, traffic.samples);
    setContent(getElement("#site-summary"), createSiteSummary(status));
    banner.replaceChildren();
    // A retry rebuilds the page, which would lose the input that the user has not submitted.
    if (hasTransientError(RETRY_DELAY_MILLIS) && !document.querySelector("form.edited")) {
      runAction(showPage);
    }
  } catch (error) {
    if (error instanceof ApiError && error.code === "unauthenticated") {
      signOut("You were signed out, because your token has expired or was revoked.");
      return;
    }
    const lacksMajority = error instanceof ApiError && error.code === "no_quorum";
    const message = error instanceof Error ? error.message : error;
    const reason = lacksMajority
      ? `${location.host} runs, but reaches no majority of its site. Start the site's other nodes.`
      : message;
    overview.markStale();
    setContent(
      getElement("#site-summary"),
      createBadge(lacksMajority ? "no_majority" : "no_status"),
    );
    setContent(banner, new Text(`The status is out of date: ${reason}`));
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

function startSession() {
  getElement("#sign-in").hidden = true;
  getElement("nav").hidden = false;
  getElement("#sign-out").hidden = false;
  addEventListener("popstate", () => runAction(showPage));
  runAction(showPage);
  pollStatus();
}

async function signIn() {
  const input = /** @type {HTMLInputElement} */ (getElement("#token"));
  saveToken(input.value.trim());
  input.value = "";
  try {
    await fetchStatus();
  } catch (error) {
    clearSession();
    throw error;
  }
  startSession();
}

/**
 * Reloading drops every record that the page holds.
 * @param {string} reason shown above the sign-in form
 */
function signOut(reason) {
  clearSession();
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  location.reload();
}

getElement("#sign-out").addEventListener("click", () => signOut(""));
getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  runAction(signIn);
});
if (!isExactJsonSupported) {
  getElement("#error").textContent =
    "This browser cannot keep numbers exact. The console needs one that has JSON.rawJSON.";
} else if (hasToken()) {
  startSession();
} else {
  getElement("#error").textContent = sessionStorage.getItem(SIGN_OUT_REASON_KEY);
  clearSession();
  getElement("#sign-in").hidden = false;
  getElement("#token").focus();
}
