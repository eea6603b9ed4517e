package io.curie.bench.oracle;

/**
 * The writes that a site certainly held when an operation started there.
 *
 * @param horizonNanos for each other site, a time before which all its acknowledged writes had
 *     arrived; never modified
 */
public record View(int site, long startNanos, long[] horizonNanos) {
  boolean includes(Write write) {
    int origin = write.getSite();
    return write.isAcknowledgedBefore(origin == site ? startNanos : horizonNanos[origin]);
  }
}
