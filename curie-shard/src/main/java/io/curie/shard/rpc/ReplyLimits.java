package io.curie.shard.rpc;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Environment;
import io.curie.runtime.memory.MemoryBudget;
import java.util.BitSet;

/** The sizes at which a shard ends a response, or its part of one. */
public record ReplyLimits(MemoryBudget memory, int partitionCount) {
  private static final long MIN_SLICE_BYTES = 256 << 10;
  private static final long MAX_SLICE_BYTES = 4 << 20;

  /** Returns the limits for the heap of {@code environment}'s shard. */
  public static ReplyLimits of(Environment environment) {
    return new ReplyLimits(
        environment.tuning().getMemory(), environment.cluster().partitionCount());
  }

  public long maxResponseBytes() {
    return memory.getMaxResponseBytes();
  }

  /**
   * Returns the size at which a shard ends its part of a page, after which the gateway asks again.
   * It follows the share of {@code partitions}, so that a round does not grow with the site.
   */
  public long getMaxSliceBytes(BitSet partitions) {
    long shareBytes = maxResponseBytes() / 2 * partitions.cardinality() / partitionCount;
    return Math.clamp(shareBytes, MIN_SLICE_BYTES, MAX_SLICE_BYTES);
  }

  public Failure createTooLargeFailure() {
    return new Failure(
        ErrorCode.TOO_LARGE,
        "the response exceeds "
            + maxResponseBytes()
            + " bytes; ask for fewer records, fields or groups");
  }
}
