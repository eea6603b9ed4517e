import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { request } from "node:https";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { text as readText } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const LAUNCHER = fileURLToPath(new URL("../../../../bin/curie", import.meta.url));

/** A local cluster of real processes with TLS, in a temporary directory. */
export class DevCluster {
  #directory = mkdtempSync(join(tmpdir(), "curie-console-"));

  /** @returns {{token: string, ca_certificate: string, sites: {nodes: {http: string}[]}[]}} */
  describe() {
    return JSON.parse(readFileSync(join(this.#directory, "cluster.json"), "utf8"));
  }

  /** @param {string} command the arguments of `curie`, separated by spaces */
  async run(command) {
    const commandArguments = [...command.split(" "), "--directory", this.#directory];
    return (await promisify(execFile)(LAUNCHER, commandArguments)).stdout.trim();
  }

  async close() {
    await this.run("dev down");
    rmSync(this.#directory, { recursive: true });
  }

  /**
   * Sends a request to the first node of `site`, and returns the text of the response.
   * @param {number} site
   * @param {string} method
   * @param {string} path
   * @param {string} [body]
   */
  async send(site, method, path, body) {
    const { token, ca_certificate: caFile, sites } = this.describe();
    const options = {
      method,
      headers: { Authorization: `Bearer ${token}` },
      ca: readFileSync(resolve(this.#directory, caFile)),
    };
    const [response] = await once(
      request(sites[site].nodes[0].http + path, options).end(body),
      "response",
    );
    const text = await readText(response);
    assert.equal(response.statusCode, 200, `${method} ${path}: ${text}`);
    return text.trim();
  }
}

/**
 * Repeats `assertion` until it passes, for up to 30 s.
 * @param {() => Promise<void>} assertion
 */
export async function waitUntil(assertion) {
  const deadlineMillis = Date.now() + 30_000;
  for (;;) {
    try {
      return await assertion();
    } catch (error) {
      if (Date.now() > deadlineMillis) {
        throw error;
      }
      await sleep(100);
    }
  }
}
