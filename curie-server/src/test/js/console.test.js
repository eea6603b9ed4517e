/** Drives the console in Chromium against three sites with TLS, in steps of one scenario. */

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
let screenshotCount = 0;
let contextBeforeHeal = "";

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

/** @param {RegExp} text */
const waitForHeader = (text) => page.locator("#site-summary").filter({ hasText: text }).waitFor();

/** @type {(key: string) => Promise<import("../../main/resources/console/api.js").CurieRecord>} */
const readRecord = async (key) => JSON.parse(await getRecord(0, key)).records[0];

/** @param {string} key */
async function searchKey(key) {
  await page.getByRole("textbox", { name: "Key" }).fill(key);
  await clickButton("Search");
}

/** @param {string} token */
async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await clickButton("Sign in");
}

/**
 * Signs in with `token`, and opens the records.
 * @param {string} token
 */
async function switchToken(token) {
  await clickButton("Sign out");
  await signIn(token);
  await openPage("Records");
}

/**
 * Gives `field` concurrent `values`, of which the last is displayed.
 * @type {(key: string, field: string, values: string[]) => Promise<void>}
 */
async function createConflict(key, field, values) {
  const { context } = await readRecord(key);
  for (const value of values) {
    await updateRecord(0, key, JSON.stringify({ set: { [field]: value }, context }));
  }
}

/**
 * Keeps the value from `site`, and waits until the page shows that conflict no more.
 * @param {string} path
 * @param {string} site
 */
async function keepValue(path, site) {
  await clickButton(`Keep the ${path} from ${site}`);
  await page.getByText(`Conflict in ${path}`, { exact: true }).waitFor({ state: "detached" });
  await waitForText("Field");
  assert.equal(await page.getByText(`Conflict in ${path}`, { exact: true }).count(), 0);
}

/** Also saves a screenshot, if SCREENSHOT_DIRECTORY is set. */
async function assertAccessible() {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.screenshot({
      path: `${process.env.SCREENSHOT_DIRECTORY}/${++screenshotCount}.png`,
      caret: "initial",
    });
  }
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
  await cluster.run("dev up --tls --sites 3 --round-trip-ms 10 --heap-mib 256 --cache-mib 32");
  await cluster.send(0, "PUT", TABLE, "{}");
  await cluster.send(0, "PUT", `${TABLE}/indexes/by_area`, '{"fields": ["postcode", "age"]}');
  const operations = Array.from({ length: 60 }, (_, age) => ({
    key: `case-${age}`,
    set: { postcode: "02134", age },
  }));
  await cluster.send(0, "POST", `${TABLE}/bulk`, JSON.stringify({ operations }));
  for (const site of [1, 2]) {
    await waitUntil(async () => {
      assert.match(
        await cluster.send(site, "POST", `${TABLE}/indexes/by_area/count`),
        /"count":60/,
      );
    });
  }

  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath });
  // DevCluster.send verifies the same certificate against the cluster's authority.
  page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.on("request", (request) => requestedUrls.push(request.url()));
  page.on("request", (request) => {
    if (request.url().endsWith("/bulk") && !request.headers()["idempotency-key"]) {
      pageErrors.push("a write has no idempotency key");
    }
  });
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
  await waitForHeader(/healthy$/);
  assert.match(page.url(), /^https:/);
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

test("reload and Back restore the search and the selected record", async () => {
  await page.reload();
  await waitForText("Matches: 3");
  await openPage("Overview");
  await waitForText("3 of 3");
  await page.goBack();
  await waitForText("Matches: 3");
  await waitForRow(/^age 58$/);
  assert.equal(await page.getByLabel("postcode").inputValue(), "02134");
  await page.goBack();
  await waitForText("Select a key.");
  await waitForText("Matches: 3");
  await page.goBack();
  await page.goBack();
  await waitForRow(/^age 7$/);
});

test("right-to-left text does not reorder an array", async () => {
  const names = ["\u05d0\u05d1", "\u2069\u202e\u05d2\u05d3", "\u0639\u0644\u064a", "4"];
  await updateRecord(0, "case-7", JSON.stringify({ set: { names } }));
  await clickButton("Search");
  await waitForRow(/^names/);
  const offsets = await page
    .getByRole("row", { name: /^names/ })
    .locator("bdi")
    .evaluateAll((strings) => strings.map((string) => string.getBoundingClientRect().left));
  assert.equal(offsets.length, names.length);
  assert.deepEqual(
    offsets,
    offsets.toSorted((left, right) => left - right),
  );
  await assertAccessible();
});

test("the overview shows a split and its heal", async () => {
  await openPage("Overview");
  await cluster.run("dev cut 0 1");
  await waitForHeader(/^site0link to site1 down$/);
  await cluster.run("dev cut 2");
  await waitForHeader(/^site0cut off$/);
  await assertAccessible();
  for (const site of [0, 1, 2]) {
    await updateRecord(
      site,
      "three-way",
      JSON.stringify({ set: { lab: `lab${site}`, ward: `ward${site}` } }),
    );
  }
  await updateRecord(1, "nested", '{"set": {"visit": {"ward": "B"}}}');
  await updateRecord(0, "nested", '{"set": {"visit": {"ward": "A", "bed": 1}}}');
  await updateRecord(0, "nested", '{"increment": {"visit.days": 2}, "add": {"visit.tags": ["a"]}}');
  await updateRecord(2, "nested", '{"set": {"visit.bed": 2}}');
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
  await updateRecord(
    0,
    "mixed",
    '{"increment": {"visits": 2}, "add": {"signs": ["cough", "fever"]}}',
  );
  await updateRecord(1, "mixed", '{"set": {"visits": "many", "signs": "none"}}');
  await updateRecord(0, "case-3", '{"set": {"status": "open"}}');
  contextBeforeHeal = (await readRecord("case-3")).context;
  await updateRecord(1, "case-3", '{"set": {"status": "closed"}}');
  for (const key of ["case-1", "case-2"]) {
    await cluster.send(0, "DELETE", `${TABLE}/records/${key}?overwrite=true`);
    await updateRecord(1, key, '{"set": {"status": "closed"}}');
  }
  await waitForRow(/^site1 down/);
  await cluster.run("dev heal");
  await waitForRow(/^site1 up/);
  await waitUntil(async () => {
    assert.equal(JSON.parse(await cluster.send(0, "GET", `${TABLE}/conflicts`)).keys.length, 7);
    assert.equal((await readRecord("three-way")).conflicts.ward.length, 3);
    assert.equal(Object.keys((await readRecord("nested")).conflicts).length, 2);
  });
});

test("a token with role read is offered no write", async () => {
  await openPage("Conflicts");
  await clickButton("Sign out");
  await signIn(await cluster.run("token create auditor --role read"));
  for (const key of ["case-1", "three-way"]) {
    await clickButton(key);
    await waitForText(/needs a token with role write/);
    assert.equal(await page.locator(".record button").count(), 0);
  }
  await assertAccessible();
  await clickButton("Sign out");
  await signIn(cluster.describe().token);
});

test("a failed read leaves no button of the previous record", async () => {
  await clickButton("three-way");
  await waitForText("Conflict in lab");
  await page.route("**/multi-get", (route) => route.abort(), { times: 1 });
  await clickButton("nested");
  await waitForText("This record could not be read.");
  assert.equal(await page.locator(".record button").count(), 0);
});

test("a double click resolves one three-way conflict, and not the next", async () => {
  await clickButton("three-way");
  await waitForText("Conflict in lab");
  await assertAccessible();
  await clickButton("Keep the lab from site1");
  await page.getByText("Conflict in lab").waitFor({ state: "detached" });
  await page.getByRole("button", { name: "Keep the ward from site1" }).hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await keepValue("ward", "site0");
  await waitForText("6 keys");
  assert.deepEqual((await readRecord("three-way")).fields, { lab: "lab1", ward: "ward0" });
});

test("a kept object keeps its sets, counters and inner conflict", async () => {
  await clickButton("nested");
  await keepValue("visit", "site0");
  await updateRecord(0, "nested", '{"increment": {"visit.days": 1}, "add": {"visit.tags": ["b"]}}');
  await keepValue("visit.bed", "site0");
  await waitForText("5 keys");
  assert.deepEqual((await readRecord("nested")).fields, {
    visit: { bed: 1, days: 3, tags: ["a", "b"], ward: "A" },
  });
});

test("a chosen value is shown and kept exactly, and markup stays text", async () => {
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

test("a kept counter and a kept set keep their types, and a removed element stays removed", async () => {
  await clickButton("mixed");
  await waitForRow(/^2 site0 \S+ counter/);
  await waitForRow(/"fever" ?\] site0 \S+ set/);
  await waitForRow(/^"none" site1 \S+ string/);
  await waitForText(/Only a set accepts later adds/);
  await assertAccessible();
  await keepValue("visits", "site0");
  await updateRecord(0, "mixed", '{"remove": {"signs": ["cough"]}}');
  await keepValue("signs", "site0");
  await waitForText("3 keys");
  await updateRecord(0, "mixed", '{"increment": {"visits": 1}, "add": {"signs": ["rash"]}}');
  const [record] = JSON.parse(await getRecord(0, "mixed")).records;
  assert.deepEqual(record.fields, { signs: ["fever", "rash"], visits: 3 });
});

test("a choice does not replace a value that the page has not shown", async () => {
  await clickButton("case-3");
  await waitForRow(/^"open" site0/);
  const update = { set: { status: "reopened" }, context: contextBeforeHeal };
  await updateRecord(0, "case-3", JSON.stringify(update));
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
  await waitForText(/^Only the concurrently edited fields below survive/);
  await clickButton("Keep the record");
  await waitForText("1 key");
  await clickButton("case-2");
  await waitForText(/the edit from site1 at \d{4}-/);
  await clickButton("Delete the record");
  await assertAccessible();
  await clickButton("Cancel");
  assert.notEqual(await readRecord("case-2"), null);
  await clickButton("Delete the record");
  await clickButton("Delete");
  await waitForText("0 keys");
  assert.match(await getRecord(0, "case-1"), /"deleted_concurrently":false/);
  assert.equal(await getRecord(0, "case-2"), '{"records":[null]}');
});

test("the list shows a new conflict, and a value that was replaced cannot be kept", async () => {
  const { context } = await readRecord("case-4");
  await updateRecord(0, "case-4", JSON.stringify({ set: { lab: "negative" }, context }));
  await updateRecord(1, "case-4", JSON.stringify({ set: { lab: "positive" }, context }));
  await clickButton("case-4");
  await waitForText("Conflict in lab");
  const record = await readRecord("case-4");
  const discardedIds = record.conflicts.lab
    .filter(({ site }) => site === "site1")
    .map(({ id }) => id);
  await updateRecord(
    0,
    "case-4",
    JSON.stringify({ discard: { lab: discardedIds }, context: record.context }),
  );
  await keepValue("lab", "site1");
  await waitForText(/^The record was changed meanwhile/);
  await waitForRow(/^lab "negative"$/);
  await waitForText("0 keys");
});

test("a choice on an outdated page discards nothing", async () => {
  const { context } = await readRecord("case-5");
  await updateRecord(0, "case-5", JSON.stringify({ set: { lab: "negative" }, context }));
  const earlier = await readRecord("case-5");
  await updateRecord(1, "case-5", JSON.stringify({ set: { lab: "positive" }, context }));
  await clickButton("case-5");
  await waitForText("Conflict in lab");
  await updateRecord(
    0,
    "case-5",
    JSON.stringify({ set: { lab: "void" }, context: earlier.context }),
  );
  await clickButton("Keep the lab from site0");
  await waitForText(/changed meanwhile/);
  assert.equal((await readRecord("case-5")).conflicts.lab?.length, 2);
});

test("a choice of an object discards no later edit of another object", async () => {
  const { context } = await readRecord("case-4");
  for (const address of [{ city: "Aston", phone: "old" }, { city: "Boston" }]) {
    await updateRecord(0, "case-4", JSON.stringify({ set: { address }, context }));
  }
  await clickButton("case-4");
  await waitForText("Conflict in address");
  const shown = await readRecord("case-4");
  const edit = { set: { "address.phone": "new" }, context: shown.context };
  await updateRecord(0, "case-4", JSON.stringify(edit));
  const button = page.getByRole("row", { name: /Aston/ }).getByRole("button", { name: /^Keep/ });
  await button.click();
  await page.getByText(/"new"/).first().waitFor();
  assert.equal((await readRecord("case-4")).conflicts.address?.length, 2);
  await button.click();
  await page.getByText("Conflict in address", { exact: true }).waitFor({ state: "detached" });
});

test("a delete on an outdated page removes nothing", async () => {
  const { context } = await readRecord("case-6");
  await cluster.send(0, "DELETE", `${TABLE}/records/case-6?overwrite=true`);
  await updateRecord(0, "case-6", JSON.stringify({ set: { lab: "positive" }, context }));
  await clickButton("case-6");
  await clickButton("Delete the record");
  await updateRecord(0, "case-6", '{"keep": true, "set": {"name": "Ann"}}');
  await clickButton("Delete");
  await waitForRow(/^name "Ann"$/);
  assert.deepEqual((await readRecord("case-6")).fields, { lab: "positive", name: "Ann" });
  await waitForText(/changed meanwhile/);
});

test("a double click on the last Load more ends the list", async () => {
  await openPage("Records");
  await waitForText("50 keys so far");
  await page.getByRole("button", { name: "Load more" }).evaluate((button) => {
    button.dispatchEvent(new Event("click"));
    button.dispatchEvent(new Event("click"));
  });
  await waitForText(/^\d+ keys$/);
  await clickButton("case-8");
  await waitForRow(/^age 8$/);
  assert.equal(await page.getByRole("button", { name: "Load more" }).count(), 0);
});

test("an erased record leaves the page", async () => {
  await searchKey("case-8");
  await waitForRow(/^age 8$/);
  await cluster.send(0, "POST", `${TABLE}/records/case-8/erase`);
  await waitForText("This record does not exist.");
});

test("a deleted record shows its history in pages, until it is erased", async () => {
  await cluster.send(0, "PUT", TABLE, '{"history_days": 1}');
  const operations = Array.from({ length: 50 }, () => ({ key: "..", increment: { visits: 1 } }));
  await cluster.send(0, "POST", `${TABLE}/bulk`, JSON.stringify({ operations }));
  await cluster.run("update cases .. --set note=<b>x</b> --user <i>Zoë</i> --job recode");
  await cluster.run("delete cases .. --overwrite");
  await searchKey("..");
  await clickButton("Show the history");
  await page.getByRole("heading", { name: "Updated by <i>Zoë</i>" }).waitFor();
  await waitForText(/in site0, token \S+, job recode$/);
  await waitForRow(/^note "<b>x<\/b>" –$/);
  await waitForRow(/^visits 49 50$/);
  await assertAccessible();
  await clickButton("Show older writes");
  await waitForRow(/^visits – 1$/);
  assert.equal(await page.locator(".history li").count(), 52);
  await cluster.run("erase cases .. --yes --allow-absent --wait 0");
  await waitForText("This record has no history.");
  assert.equal(await page.locator(".history li").count(), 0);
  await cluster.send(0, "PUT", TABLE, '{"history_days": 0}');
});

test("keys with control characters are shown and found as themselves", async () => {
  for (const [number, key] of ["a b", "a\nb", "\u202eba"].entries()) {
    await updateRecord(0, key, JSON.stringify({ set: { number } }));
  }
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.evaluate(() => navigator.clipboard.writeText("a\nb"));
  await page.getByRole("textbox", { name: "Key" }).clear();
  await page.keyboard.press("Control+V");
  await clickButton("Search");
  await waitForRow(/^number 1$/);
  await searchKey("\u202eba");
  await page.getByRole("heading", { name: '="\\u202eba"' }).waitFor();
});

test("a result list follows the user's own choice", async () => {
  const { context } = await readRecord("case-9");
  for (const postcode of ["30019", "30020"]) {
    await updateRecord(0, "case-9", JSON.stringify({ set: { postcode }, context }));
  }
  await page.getByLabel("Find by").selectOption("by_area");
  await page.getByLabel("postcode").fill("30020");
  await clickButton("Search");
  await waitForText("Matches: 1");
  await clickButton("case-9");
  await page
    .getByRole("row", { name: /^"30019"/ })
    .getByRole("button")
    .click();
  await waitForText("0 keys");
  await waitForText("Matches: 0");
});

test("a search starts over if its cursor expires", async () => {
  const responses = [
    { json: { keys: ["case-1"], cursor: "old" } },
    { status: 410, json: { error: { code: "cursor_expired", message: "cursor has expired" } } },
    { json: { keys: ["case-2"], cursor: "new" } },
    { json: { keys: ["case-1", "case-3"], cursor: null } },
  ];
  await page.route("**/query", (route) => route.fulfill(responses.shift()), { times: 4 });
  await clickButton("Search");
  await waitForText("1 key so far");
  await clickButton("Load more");
  await waitForText("3 keys");
});

test("Back restores the loaded pages and the list's position", async () => {
  await page.getByLabel("Find by").selectOption("Key");
  await clickButton("Search");
  await clickButton("Load more");
  await waitForText(/^\d\d keys$/);
  const list = page.locator(".keys");
  await list.getByRole("button").last().click();
  await waitForText("Field");
  const expected = await list.getByRole("button").count();
  await openPage("Overview");
  await waitForText("3 of 3");
  await page.goBack();
  await waitForText(`${expected} keys`);
  await waitUntil(async () => assert.ok((await list.evaluate((keys) => keys.scrollTop)) > 500));
});

test("a mistyped name is found, and an open record says that it has changed", async () => {
  await cluster.send(
    0,
    "PUT",
    `${TABLE}/indexes/by_name`,
    '{"fields": ["family.$fold1", "onset"]}',
  );
  for (const [number, family] of ["Müller", "Muller", "Mulder"].entries()) {
    await updateRecord(
      0,
      `case-2${number}`,
      JSON.stringify({ set: { family, onset: `2027-01-0${number + 2}` } }),
    );
  }
  await page.reload();
  await page.getByLabel("Find by").selectOption({ index: 2 });
  await page.getByRole("textbox", { name: "family" }).fill("Mulelr");
  await clickButton("Search");
  await waitForText("Matches: 2");
  await waitForText('["Müller","2027-01-02"]');
  await clickButton("case-20");
  await waitForRow(/^age 20$/);
  await updateRecord(0, "case-20", '{"set": {"ward": "B"}}');
  await waitForText(/^This record has changed/);
  await assertAccessible();
  await clickButton("Show the current record");
  await waitForRow(/^ward "B"$/);
  assert.equal(await page.getByText(/^This record has changed/).count(), 0);
});

test("a chart counts the matches by week", async () => {
  await page.getByRole("textbox", { name: "family" }).fill("mul*");
  await page.getByLabel("Chart").selectOption("Count by MMWR week of onset");
  await clickButton("Search");
  await waitForRow(/^"2026-W52" 1/);
  await waitForRow(/^"2027-W01" 2/);
  const widths = await page
    .locator(".count-chart rect")
    .evaluateAll((bars) => bars.map((bar) => bar.getAttribute("width")));
  assert.deepEqual(widths, ["50%", "100%"]);
  await assertAccessible();
});

test("a chart follows the user's own choice", async () => {
  await createConflict("case-20", "onset", ["2027-02-01", "2027-01-02"]);
  await clickButton("Search");
  await waitForRow(/^"2026-W52" 1/);
  await clickButton("case-20");
  await page
    .getByRole("row", { name: /^"2027-02-01"/ })
    .getByRole("button")
    .click();
  await waitForRow(/^"2027-W05" 1/);
  assert.equal(await page.getByRole("row", { name: /^"2026-W52"/ }).count(), 0);
});

test("a chart of many periods keeps the matches without a date", async () => {
  const periods = Array.from({ length: 401 }, (_, number) => `period-${number}`);
  const json = { count: 402, groups: [null, ...periods].map((value) => ({ value, count: 1 })) };
  await page.route("**/count", (route) => route.fulfill({ json }), { times: 2 });
  await clickButton("Search");
  await waitForText(/^Only the 400 latest periods are shown/);
  await waitForRow(/^null 1/);
});

test("the error of a read clears once the read succeeds", async () => {
  await page.route("**/query", (route) => route.abort(), { times: 1 });
  await clickButton("Search");
  await waitForText(/did not respond$/);
  await waitForText("3 keys");
  assert.equal(await page.locator("#error").textContent(), "");
});

test("the retry of a read keeps what the user has typed since", async () => {
  const input = page.getByRole("textbox", { name: "family" });
  await page.route("**/query", (route) => route.abort(), { times: 1 });
  await clickButton("Search");
  await waitForText(/did not respond$/);
  await input.fill("Mulder");
  // These polls span the delay of a retry.
  for (let count = 0; count < 6; count++) {
    await page.waitForResponse("**/v1/status");
  }
  assert.equal(await input.inputValue(), "Mulder");
  await page.getByLabel("Find by").selectOption("Key");
});

test("the page says that an open record was created or deleted", async () => {
  await searchKey("new");
  await waitForText("This record does not exist.");
  await updateRecord(0, "new", '{"set": {"ward": "C"}}');
  await clickButton("Show the current record");
  await waitForRow(/^ward "C"$/);
  await cluster.send(0, "DELETE", `${TABLE}/records/new?overwrite=true`);
  await waitForText("This record does not exist.");
  await waitForText(/^This record has changed/);
});

test("invisible characters of keys, names and values are shown", async () => {
  await updateRecord(0, "a ", JSON.stringify({ set: { "\u202eeman": "a\u200bb" } }));
  await searchKey("a ");
  await page.getByRole("heading", { name: '="a "' }).waitFor();
  await waitForText('="\\u202eeman"');
  await waitForText('"a\\u200bb"');
});

test("a conflict fits a narrow window", async () => {
  await createConflict("case-30", "lab", ["negative", "positive"]);
  await page.setViewportSize({ width: 360, height: 720 });
  await searchKey("case-30");
  await waitForText("Conflict in lab");
  const overflowingTexts = await page
    .locator(".conflict td")
    .evaluateAll((cells) =>
      cells
        .filter(
          (cell) =>
            cell.scrollWidth > cell.clientWidth || cell.getBoundingClientRect().right > innerWidth,
        )
        .map((cell) => cell.textContent),
    );
  await page.setViewportSize({ width: 1280, height: 720 });
  assert.deepEqual(overflowingTexts, []);
});

test("the error of a choice stays after the site recovers", async () => {
  const json = { error: { code: "no_quorum", message: "the site has no majority" } };
  await page.route("**/multi-get", (route) => route.fulfill({ status: 503, json }));
  await page
    .getByRole("row", { name: /^"positive"/ })
    .getByRole("button")
    .click();
  await waitForText("This record could not be read.");
  await page.unroute("**/multi-get");
  for (let count = 0; count < 6; count++) {
    await page.waitForResponse("**/v1/status");
  }
  await waitForText(/^Your choice may not have been saved: .*no_quorum/);
});

test("a history says which writes it lacks", async () => {
  await cluster.send(0, "PUT", TABLE, '{"history_days": 1}');
  await updateRecord(0, "case-31", '{"set": {"ward": "D"}}');
  await cluster.run("dev cut 2");
  try {
    await waitForHeader(/^site0site2 unreachable$/);
    await searchKey("case-31");
    await clickButton("Show the history");
    await waitForText(/^The writes in site2 after \d{4}-\S+ have not arrived/);
    await waitForText(/^Earlier writes were not recorded/);
    await openPage("Overview");
    await waitForText(/No connected site hears site2/);
  } finally {
    await cluster.run("dev heal");
  }
  await waitForHeader(/healthy$/);
});

test("a token is offered only what it may do", async () => {
  const { context } = await readRecord("case-32");
  await cluster.send(0, "DELETE", `${TABLE}/records/case-32?overwrite=true`);
  await updateRecord(0, "case-32", JSON.stringify({ set: { lab: "positive" }, context }));
  await switchToken(await cluster.run("token create clerk --role write --table cases --hide age"));
  await searchKey("case-32");
  await page.getByRole("button", { name: "Keep the record" }).waitFor();
  assert.equal(await page.getByRole("button", { name: "Delete the record" }).count(), 0);
  await searchKey("case-33");
  await clickButton("Show the history");
  await waitForText("This record has no history that your token may see.");

  await switchToken(await cluster.run("token create charts --role count"));
  await page.getByLabel("Find by").selectOption("by_area");
  await page.getByLabel("Chart").selectOption("Count by postcode");
  await clickButton("Search");
  await waitForRow(/^"02134" \d+/);
  await waitForText(/^Matches: \d+$/);
  assert.equal(await page.locator("#error").textContent(), "");
  await switchToken(cluster.describe().token);
});

test("the header shows a cut between two other sites", async () => {
  await cluster.run("dev cut 1 2");
  try {
    await waitUntil(async () =>
      assert.match(await cluster.send(1, "GET", "/v1/status"), /"link":"down"/),
    );
    await page
      .locator("#site-summary")
      .filter({ hasText: "link between site1 and site2 down", hasNotText: "healthy" })
      .waitFor();
    await openPage("Overview");
    await waitForRow(/^site1 up from site2 down/);
  } finally {
    await cluster.run("dev heal");
  }
});

test("the overview locates outages, stalls and the problems of nodes", async () => {
  const status = JSON.parse(await cluster.send(0, "GET", "/v1/status"));
  status.state = "degraded";
  status.nodes[0].relayed_links = [{ site: "site1", node: 2 }];
  status.nodes[1].recovering = true;
  status.nodes[2].diverged = true;
  status.peers[0].outage = { partitions: [1, 2, 3, 7], nodes_to_start: [4, 5] };
  status.peers[1].stall = { cause: "stream", partition_count: 2, nodes: [1] };
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await waitForText(/site1 does not replicate, because its partitions 1-3, 7 .* its nodes 4, 5/);
  await waitForText(/Nothing arrives from site2, because 2 partitions on node 1/);
  await waitForText(/has a cut or slow link to node 2 of site1/);
  await waitForRow(/^1.* recovering/);
  await waitForRow(/^2.* diverged/);
  await waitForRow(/^site1 stalled/);
  await assertAccessible();

  const error = { code: "no_quorum", message: "the node is not ready to check tokens" };
  await page.route("**/v1/status", (route) => route.fulfill({ status: 503, json: { error } }));
  await waitForText(/reaches no majority of its site/);
  await waitForHeader(/^no majority$/);
  await page.unroute("**/v1/status");
});

test("a limited token gets a clear error, and its revocation signs the user out", async () => {
  await openPage("Conflicts");
  const token = await cluster.run("token create dashboard --role count");
  await clickButton("Sign out");
  await signIn(token);
  await waitForText(/\(forbidden\)$/);
  await cluster.run("token revoke dashboard");
  await waitForText(/^You were signed out/);
  assert.equal(await page.evaluate("sessionStorage.length"), 0);
});

test("the overview shows a failed node, and says when it is out of date", async () => {
  await signIn(cluster.describe().token);
  await openPage("Overview");
  await cluster.run("dev kill --site 2 --node 1");
  await waitForRow(/^site2 up node 1 down/);
  await waitForHeader(/^site0site2 degraded$/);
  await waitForText(/site2 gets no response from its node 1/);
  await assertAccessible();
  await cluster.run("dev kill --site 0 --node 2");
  await waitForRow(/^2 down/);
  await waitForText("degraded");
  await cluster.run("dev kill --site 0 --node 0");
  await waitForText(/^The status is out of date/);
  await waitForHeader(/^no status$/);
  await assertAccessible();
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
