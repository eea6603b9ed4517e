/** The HTTP API of the node that served the page. Keys travel in bodies only, never in URLs. */

import { parseExactJson } from "./exact-json.js";

/**
 * @typedef {{id: number, zone: string, endpoint: string, state: string, drained: boolean,
 *   disk_full: boolean, recovering: boolean, diverged: boolean, control_member: boolean,
 *   relayed_links: {site: string, node: number}[] | null, rebuild_in_s: number | null,
 *   release: string | null, replica_count: number, leader_count: number | null}} NodeStatus
 * @typedef {{state: string, bytes?: number, percent?: number, remaining_s?: number | null,
 *   slowest_node?: number | null}} CatchUp
 * @typedef {{site: string, link: string, lag_ms: number | null, sending_catch_up: boolean,
 *   catch_up: CatchUp | null, down_nodes: number[] | null,
 *   silent_sites: string[] | null, availability: string | null, outage: Outage | null,
 *   stall: {cause: string, partition_count: number, nodes: number[]} | null}} PeerStatus
 * @typedef {{partitions: number[], nodes_to_start: number[]}} Outage
 * @typedef {{site: string, state: string, coordinator: number | null, nodes: NodeStatus[],
 *   peers: PeerStatus[], awaiting_first_sync: boolean | null, token_role: string,
 *   availability: string, outage: Outage | null, warnings: {message: string}[],
 *   catching_up: {sites: string[], percent: number} | null,
 *   partitions: {count: number, available_count: number | null, moving_count: number,
 *     backlog_bytes: number | null},
 *   scrub: {replica_mismatch_count: number, index_mismatch_count: number} | null}} Status
 * @typedef {{value: unknown, site: string, time: string, id: string,
 *   type?: string}} ConflictValue
 * @typedef {{key: string, fields: Record<string, unknown>,
 *   conflicts: Record<string, ConflictValue[]>, deleted_concurrently: boolean,
 *   surviving_edit?: {site: string, time: string}, context: string}} CurieRecord
 * @typedef {{field: string, before?: unknown, after?: unknown, before_conflicts?: unknown[],
 *   after_conflicts?: unknown[], added?: unknown[], removed?: unknown[]}} FieldChange
 * @typedef {{time: string, site: string, token: string, user: string | null, job: string | null,
 *   operation: string, changes: FieldChange[], values_omitted?: boolean}} HistoryEntry
 * @typedef {{entries: HistoryEntry[], cursor: string | null, pending_sites: string[],
 *   as_of: Record<string, string>}} HistoryPage
 * @typedef {{name: string, fields: string[], state: string}} Index
 * @typedef {{keys: string[], cursor: string | null, records?: CurieRecord[]}} KeyPage
 * @typedef {{groups: {value: unknown, count: unknown}[], suppressed?: boolean}} Counts
 */

const TOKEN_KEY = "curie-token";
const TIMEOUT_MILLIS = 15_000;
const PAGE_SIZE = 50;

/** A node answers a status request within a second, even without its coordinator. */
const POLL_TIMEOUT_MILLIS = 3000;

/** @type {Status | null} */
let latestStatus = null;

export class ApiError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(`${message} (${code})`);
    this.code = code;
    this.isTransient = ["no_quorum", "site_behind", "overloaded"].includes(code);
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Removes the token and all searches. */
export function clearSession() {
  sessionStorage.clear();
}

/**
 * Returns the text of a successful response.
 * @param {string} path
 * @param {RequestInit} options
 */
async function fetchText(path, options = {}) {
  const signal = AbortSignal.timeout(TIMEOUT_MILLIS);
  const response = await fetch(path, { signal, ...options }).catch(() => {
    throw Object.assign(new Error(`${location.host} did not respond`), { isTransient: true });
  });
  const text = await response.text();
  if (!response.ok) {
    throw new ApiError(JSON.parse(text).error);
  }
  return text;
}

/**
 * Sends a GET, or a POST if there is a `body`.
 * @param {string} path
 * @param {object} [body]
 * @param {RequestInit} options
 */
function fetchAuthorized(path, body, options = {}) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!/^[!-~]+$/.test(token)) {
    throw new ApiError({ code: "unauthenticated", message: "the token is malformed" });
  }
  const headers = new Headers({ Authorization: `Bearer ${token}` });
  if (path.endsWith("/bulk")) {
    // A browser may resend a request whose connection ends.
    headers.set("Idempotency-Key", crypto.getRandomValues(new Uint32Array(4)).join("-"));
  }
  return fetchText(
    path,
    body ? { method: "POST", headers, body: JSON.stringify(body) } : { ...options, headers },
  );
}

/**
 * @param {string} table
 * @param {string} path
 * @param {object} [body]
 */
async function callTable(table, path, body) {
  return parseExactJson(await fetchAuthorized(`/v1/tables/${table}${path}`, body));
}

/** @param {string | null} cursor */
function formatPageQuery(cursor) {
  return `?limit=${PAGE_SIZE}${cursor === null ? "" : `&cursor=${cursor}`}`;
}

export function fetchMetrics() {
  return fetchText("/metrics", { signal: AbortSignal.timeout(POLL_TIMEOUT_MILLIS) });
}

/** @returns {Promise<Status>} */
export async function fetchStatus() {
  const signal = AbortSignal.timeout(POLL_TIMEOUT_MILLIS);
  const status = JSON.parse(await fetchAuthorized("/v1/status", undefined, { signal }));
  latestStatus = status;
  return status;
}

/** Returns the status of the last successful poll. */
export async function getLatestStatus() {
  return latestStatus ?? (await fetchStatus());
}

export async function canRead() {
  return (await getLatestStatus()).token_role !== "count";
}

/** @typedef {{canWrite: boolean, canDelete: boolean}} Permissions */

/** @type {(table: string) => Promise<Permissions>} */
export async function getPermissions(table) {
  const role = (await getLatestStatus()).token_role;
  if (role !== "write") {
    return { canWrite: role === "admin", canDelete: role === "admin" };
  }
  const status = JSON.parse(await fetchAuthorized("/v1/admin/status", { table }));
  return { canWrite: true, canDelete: status.token_can_delete === true };
}

export async function listTables() {
  /** @type {{tables: {name: string}[]}} */
  const { tables } = JSON.parse(await fetchAuthorized("/v1/tables"));
  return tables.map((table) => table.name);
}

/** @type {(table: string) => Promise<Index[]>} */
export const listIndexes = async (table) => (await callTable(table, "/indexes")).indexes;

/** @type {(table: string, cursor: string | null) => Promise<KeyPage>} */
export const listConflicts = (table, cursor) =>
  callTable(table, `/conflicts${formatPageQuery(cursor)}`);

/**
 * @param {string} table
 * @param {string | null} cursor
 * @returns {Promise<KeyPage>}
 */
export async function scanKeys(table, cursor) {
  /** @type {{records: CurieRecord[], cursor: string | null}} */
  const page = await callTable(table, `/records${formatPageQuery(cursor)}`);
  return { keys: page.records.map((record) => record.key), cursor: page.cursor };
}

/** @type {(table: string, index: string, query: object, cursor: string | null) => Promise<KeyPage>} */
export const queryKeys = (table, index, query, cursor) =>
  callTable(table, `/indexes/${index}/query`, { ...query, limit: PAGE_SIZE, cursor });

/** @type {(table: string, index: string, query: object) => Promise<Counts>} */
export const countGroups = (table, index, query) =>
  callTable(table, `/indexes/${index}/count`, query);

/** @type {(table: string, index: string, where: object) => Promise<string>} */
export const countMatches = async (table, index, where) =>
  JSON.stringify((await callTable(table, `/indexes/${index}/count`, { where })).count);

/** @type {(table: string, key: string) => Promise<CurieRecord | null>} */
export const fetchRecord = async (table, key) =>
  (await callTable(table, "/multi-get", { keys: [key] })).records[0];

/** @type {(table: string) => Promise<boolean>} */
export const hasHistory = async (table) => "history_days" in (await callTable(table, ""));

/** @type {(table: string, key: string, cursor: string | null, limit?: number) => Promise<HistoryPage>} */
export const fetchHistory = (table, key, cursor, limit = PAGE_SIZE) =>
  callTable(table, "/history", { key, cursor, limit });

/**
 * Applies `operation` with the context of `record`, so it replaces only what that read saw.
 * @param {string} table
 * @param {CurieRecord} record
 * @param {object} operation
 */
export async function writeRecord(table, { key, context }, operation) {
  const operations = [{ key, context, ...operation }];
  const [result] = (await callTable(table, "/bulk", { operations })).results;
  if (result.error) {
    throw new ApiError(result.error);
  }
}
