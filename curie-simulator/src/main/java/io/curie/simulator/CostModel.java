package io.curie.simulator;

/**
 * The simulated time for which work occupies a shard's thread. It depends only on counted
 * operations, so a seed still replays exactly.
 *
 * @param messageNanos per request, response and message, sent or received
 * @param kibibyteNanos per KiB of a received message
 * @param storeWriteNanos per write to the store; it stands for the merge that caused the write
 * @param diskReadNanos per row that the shard's thread reads from the store's files
 * @param frameNanos per other node that one flush writes to; it stands for both ends
 */
record CostModel(
    long messageNanos,
    long kibibyteNanos,
    long storeWriteNanos,
    long diskReadNanos,
    long frameNanos) {
  static final CostModel FREE = new CostModel(0, 0, 0, 0);

  CostModel(long messageNanos, long kibibyteNanos, long storeWriteNanos, long diskReadNanos) {
    this(messageNanos, kibibyteNanos, storeWriteNanos, diskReadNanos, /* frameNanos= */ 0);
  }

  CostModel withFrameNanos(long nanos) {
    return new CostModel(messageNanos, kibibyteNanos, storeWriteNanos, diskReadNanos, nanos);
  }

  /** Returns the costs on a machine that is {@code slowdown} times slower than a server's core. */
  static CostModel of(long slowdown) {
    return new CostModel(3000 * slowdown, 1000 * slowdown, 8000 * slowdown, 10_000 * slowdown);
  }
}
