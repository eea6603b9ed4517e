/** Drives the console in Chromium against two real sites. The tests are steps of one scenario. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { DevCluster, waitUntil } from "./dev-cluster.js";

const TABLE = "/v1/tables/cases";
const MARKUP = "<img src=x onerror=alert(1)><b>bold</b>";
const MARKUP_KEY = "<i>a/b?c</i>";

const cluster = new DevCluster();
/** @type {string[]} */
const requestedUrls = [];
/** @type {string[]} */
const pageErrors = [];
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;

/** @type {(site: number, key: string, update: string) => Promise<string>} */
const updateRecord = (site, key, update) =>
  cluster.send(site, "PATCH", `${TABLE}/records/${encodeURIComponent(key)}`, update);

/** @type {(site: number, key: string) => Promise<string>} */
const getRecord = (site, key) =>
  cluster.send(site, "POST", `${TABLE}/multi-get`, JSON.stringify({ keys: [key] }));

/** @param {string} name */
const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();

/** @param {string} name */
const openPage = (name) => page.getByRole("link", { name }).click();

/** @param {string | RegExp} text */
const waitForText = (text) => page.getByText(text, { exact: true }).first().waitFor();

/** @param {RegExp} name */
const waitForRow = (name) => page.getByRole("row", { name }).waitFor();

/** @param {string} token */
async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await clickButton("Sign in");
}

/**
 * Keeps the value from `site`, and waits until the page shows that conflict no more.
 * @param {string} path
 * @param {string} site
 */
async function keepValue(path, site) {
  await clickButton(`Keep the ${path} from ${site}`);
  await page.getByText(`Conflict in ${path}`).waitFor({ state: "detached" });
}

async function assertAccessible() {
  await page.evaluate(axe.source);
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    /** @type {axe.AxeResults} */
    const { violations } = await page.evaluate("axe.run({ preload: false })");
    assert.deepEqual(
      violations.map(({ id, nodes }) => `${id}: ${nodes[0].html}`),
      [],
    );
  }
}

before(async () => {
  await cluster.run("dev up --sites 2 --round-trip-ms 10 --heap-mib 256 --cache-mib 32");
  await cluster.send(0, "PUT", TABLE, "{}");
  await cluster.send(0, "PUT", `${TABLE}/indexes/by_area`, '{"fields": ["postcode", "age"]}');
  const operations = Array.from({ length: 60 }, (_, age) => ({
    key: `case-${age}`,
    set: { postcode: "02134", age },
  }));
  await cluster.send(0, "POST", `${TABLE}/bulk`, JSON.stringify({ operations }));
  await waitUntil(async () => {
    assert.match(await cluster.send(1, "POST", `${TABLE}/indexes/by_area/count`), /"count":60/);
  });

  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage();
  page.on("request", (request) => requestedUrls.push(request.url()));
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) {
      pageErrors.push(message.text());
    }
  });
});

after(async () => {
  await browser?.close();
  await cluster.close();
});

test("a wrong token is refused, and the right one opens the overview", async () => {
  const response = await page.goto(cluster.describe().sites[0].nodes[0].http);
  assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none'/);
  await signIn("wrong");
  await waitForText(/unauthenticated/);
  await assertAccessible();
  await signIn(cluster.describe().token);
  await waitForRow(/^site1 up/);
  await waitForText("3 of 3");
  await waitUntil(async () => {
    await getRecord(0, "case-0");
    assert.ok(await page.getByText(/^p99 [\d.]+ ms$/).isVisible());
  });
  await assertAccessible();
});

test("records are found by scan, key and index", async () => {
  await openPage("Records");
  await waitForText("50 keys so far");
  await clickButton("Load more");
  await waitForText("60 keys");
  await page.getByRole("textbox", { name: "Key" }).fill("case-7");
  await clickButton("Search");
  await waitForRow(/^age 7$/);

  await page.getByLabel("Find by").selectOption("by_area");
  await page.getByLabel("postcode").fill("02134");
  await page.getByLabel("age", { exact: true }).fill("={");
  await clickButton("Search");
  await waitForText(/^age: .* is not JSON/);
  await page.getByLabel("age", { exact: true }).fill('={"gte": 57}');
  await clickButton("Search");
  await waitForText("Matches: 3");
  await clickButton("case-58");
  await waitForRow(/^postcode "02134"$/);
  await assertAccessible();
});

test("the overview shows a split and its heal", async () => {
  await openPage("Overview");
  await cluster.run("dev cut 0 1");
  await updateRecord(
    0,
    MARKUP_KEY,
    `{"set": {"note": "${MARKUP}", "id": 9223372036854775807, "a\\\\.b": 1.00}}`,
  );
  await updateRecord(
    1,
    MARKUP_KEY,
    '{"set": {"note": "plain", "id": 9223372036854775806, "a\\\\.b": 1}}',
  );
  await updateRecord(0, "mixed", '{"increment": {"visits": 2}, "add": {"signs": ["fever"]}}');
  await updateRecord(1, "mixed", '{"set": {"visits": "many", "signs": "none"}}');
  await updateRecord(0, "case-3", '{"set": {"status": "open"}}');
  await updateRecord(1, "case-3", '{"set": {"status": "closed"}}');
  for (const key of ["case-1", "case-2"]) {
    await cluster.send(0, "DELETE", `${TABLE}/records/${key}`);
    await updateRecord(1, key, '{"set": {"status": "closed"}}');
  }
  await waitForRow(/^site1 down/);
  await cluster.run("dev heal");
  await waitForRow(/^site1 up/);
  await waitUntil(async () => {
    assert.equal(JSON.parse(await cluster.send(0, "GET", `${TABLE}/conflicts`)).keys.length, 5);
  });
});

test("a chosen value is shown and written exactly, and markup stays text", async () => {
  await openPage("Conflicts");
  await clickButton(MARKUP_KEY);
  for (const text of [`"${MARKUP}"`, "9223372036854775807", "9223372036854775806", "1.00"]) {
    await waitForText(text);
  }
  assert.equal(await page.locator("main :is(img, b, i)").count(), 0);
  await assertAccessible();
  for (const path of ["note", "id", "a\\.b"]) {
    await keepValue(path, "site0");
  }
  await waitForText("4 keys");
  const expectedMembers = [
    '"a.b":1.00',
    '"id":9223372036854775807',
    `"note":"${MARKUP}"`,
    '"conflicts":{}',
  ];
  await waitUntil(async () => {
    const actual = await getRecord(1, MARKUP_KEY);
    assert.ok(
      expectedMembers.every((member) => actual.includes(member)),
      actual,
    );
  });
});

test("a kept counter and a kept set keep their types", async () => {
  await clickButton("mixed");
  await keepValue("visits", "site0");
  await keepValue("signs", "site0");
  await waitForText("3 keys");
  await updateRecord(0, "mixed", '{"increment": {"visits": 1}, "add": {"signs": ["rash"]}}');
  const [record] = JSON.parse(await getRecord(0, "mixed")).records;
  assert.deepEqual(record.fields, { signs: ["fever", "rash"], visits: 3 });
});

test("a choice does not replace a value that the page has not shown", async () => {
  await clickButton("case-3");
  await waitForRow(/^"open" site0/);
  await updateRecord(0, "case-3", '{"set": {"status": "reopened"}}');
  await clickButton("Keep the status from site1");
  await waitForRow(/^"reopened" site0/);
  await page
    .getByRole("row", { name: /^"reopened"/ })
    .getByRole("button")
    .click();
  await waitForText("2 keys");
});

test("a concurrently deleted record is kept or deleted", async () => {
  await clickButton("case-1");
  await page.getByRole("heading", { name: "case-1" }).waitFor();
  await clickButton("Keep the record");
  await waitForText("1 key");
  await clickButton("case-2");
  await clickButton("Delete the record");
  await waitForText("0 keys");
  assert.match(await getRecord(0, "case-1"), /"deleted_concurrently":false/);
  assert.equal(await getRecord(0, "case-2"), '{"records":[null]}');
});

test("a limited token gets a clear error, and its revocation signs the user out", async () => {
  const token = await cluster.run("token create dashboard --role count");
  await clickButton("Sign out");
  await signIn(token);
  await waitForText(/\(forbidden\)$/);
  await cluster.run("token revoke dashboard");
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.evaluate("sessionStorage.length"), 0);
});

test("the overview shows a failed node, and says when it is out of date", async () => {
  await signIn(cluster.describe().token);
  await openPage("Overview");
  await cluster.run("dev kill --site 0 --node 2");
  await waitForRow(/^2 down/);
  await waitForText("degraded");
  await cluster.run("dev kill --site 0 --node 0");
  await waitForText(/^The status is out of date/);
});

test("no request left the node or had a token or key in its URL, and no script failed", () => {
  const { token, sites } = cluster.describe();
  const isAllowed = (/** @type {string} */ url) =>
    url.startsWith(`${sites[0].nodes[0].http}/`) && !url.includes(token) && !url.includes("case-");
  assert.deepEqual(
    requestedUrls.filter((url) => !isAllowed(url)),
    [],
  );
  assert.deepEqual(pageErrors, []);
});
