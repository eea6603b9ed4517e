/** Derives throughput and latency from successive scrapes of the node's metrics. */

export const WINDOW_MILLIS = 120_000;

const BUCKET_LINE = /^curie_request_duration_seconds_bucket\{operation="(\w+)",le="(.+)"\} (.+)$/gm;
const WRITE_OPERATIONS = ["update", "delete", "bulk", "erase"];

/** The change feed's long polls and the console's own status requests are left out. */
const READ_OPERATIONS = ["get", "multi_get", "query", "count", "scan", "conflicts"];

/**
 * @typedef {Map<number, number>} Histogram cumulative counts by ascending bound in milliseconds
 * @typedef {{timeMillis: number, reads: number, writes: number, p50: number | null,
 *   p99: number | null}} Sample rates per second, and latencies in milliseconds
 */

export class Traffic {
  /** @type {Sample[]} */
  samples = [];

  /** @type {{timeMillis: number, readCount: number, histogram: Histogram} | null} */
  #previous = null;

  /**
   * @param {string} metrics Prometheus text
   * @param {number} timeMillis
   */
  addScrape(metrics, timeMillis) {
    const histogram = parseHistogram(metrics, [...READ_OPERATIONS, ...WRITE_OPERATIONS]);
    const readCount = getTotalCount(parseHistogram(metrics, READ_OPERATIONS));
    const previous = this.#previous;
    this.#previous = { timeMillis, readCount, histogram };
    if (previous === null) {
      return;
    }
    const increase = new Map(
      [...histogram].map(([bound, count]) => [bound, count - (previous.histogram.get(bound) ?? 0)]),
    );
    const readIncrease = readCount - previous.readCount;
    const writeIncrease = getTotalCount(increase) - readIncrease;
    if (readIncrease < 0 || writeIncrease < 0) {
      return; // The node has restarted.
    }
    const seconds = (timeMillis - previous.timeMillis) / 1000;
    this.samples = this.samples.filter((sample) => sample.timeMillis > timeMillis - WINDOW_MILLIS);
    this.samples.push({
      timeMillis,
      reads: readIncrease / seconds,
      writes: writeIncrease / seconds,
      p50: estimateQuantile(increase, 0.5),
      p99: estimateQuantile(increase, 0.99),
    });
  }
}

/**
 * @param {string} metrics
 * @param {string[]} operations
 */
function parseHistogram(metrics, operations) {
  /** @type {Histogram} */
  const histogram = new Map();
  for (const [, operation, seconds, count] of metrics.matchAll(BUCKET_LINE)) {
    if (operations.includes(operation)) {
      const bound = seconds === "+Inf" ? Infinity : 1000 * Number(seconds);
      histogram.set(bound, (histogram.get(bound) ?? 0) + Number(count));
    }
  }
  return histogram;
}

/** @param {Histogram} histogram */
function getTotalCount(histogram) {
  return histogram.get(Infinity) ?? 0;
}

/**
 * Interpolates within a bucket, as Prometheus does. Returns null for an empty histogram.
 * @param {Histogram} histogram
 * @param {number} quantile
 */
function estimateQuantile(histogram, quantile) {
  const rank = quantile * getTotalCount(histogram);
  let lowerBound = 0;
  let lowerCount = 0;
  for (const [bound, count] of histogram) {
    if (count > 0 && count >= rank) {
      const fraction = (rank - lowerCount) / (count - lowerCount);
      return bound === Infinity ? lowerBound : lowerBound + fraction * (bound - lowerBound);
    }
    lowerBound = bound;
    lowerCount = count;
  }
  return null;
}
