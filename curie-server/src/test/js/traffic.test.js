import assert from "node:assert/strict";
import { test } from "node:test";
import { Traffic } from "../../main/resources/console/traffic.js";

/** @param {Record<string, number[]>} countsByOperation cumulative, up to 1 ms, 11 ms and infinity */
function formatMetrics(countsByOperation) {
  const lines = Object.entries(countsByOperation).flatMap(([operation, counts]) =>
    ["0.001", "0.011", "+Inf"].map(
      (bound, index) =>
        `curie_request_duration_seconds_bucket{operation="${operation}",le="${bound}"} ${counts[index]}`,
    ),
  );
  return lines.join("\n");
}

test("rates and quantiles describe the requests between two scrapes", () => {
  const traffic = new Traffic();
  traffic.addScrape(formatMetrics({ get: [7, 7, 9], update: [0, 0, 0], changes: [0, 0, 0] }), 0);
  traffic.addScrape(
    formatMetrics({ get: [57, 87, 89], update: [0, 20, 20], changes: [0, 0, 50] }),
    2000,
  );
  assert.deepEqual(traffic.samples, [
    { timeMillis: 2000, reads: 40, writes: 10, p50: 1, p99: 10.8 },
  ]);
});

test("a restart gives no sample, and an idle node has no latency", () => {
  const traffic = new Traffic();
  traffic.addScrape(formatMetrics({ get: [5, 5, 5] }), 0);
  traffic.addScrape(formatMetrics({ get: [1, 1, 1] }), 1000);
  traffic.addScrape(formatMetrics({ get: [1, 1, 1] }), 2000);
  assert.deepEqual(traffic.samples, [
    { timeMillis: 2000, reads: 0, writes: 0, p50: null, p99: null },
  ]);
});
