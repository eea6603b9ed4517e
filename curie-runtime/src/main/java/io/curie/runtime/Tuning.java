package io.curie.runtime;

import io.curie.protocol.Limits;
import java.time.Duration;

/**
 * Size bounds of one shard. The simulator shrinks them to reach every overflow path.
 *
 * @param checkpointBytes log bytes or buffered store bytes that start a checkpoint
 * @param retainedLogBytes applied log bytes kept for lagging replicas before they need a snapshot
 * @param backlogBytes bytes of applied deltas kept, per partition and origin, for a site that is
 *     cut off; the bounds for connected sites and for staged deltas are multiples of it
 * @param changeIndexWriteCount writes to a partition's change index after which it is dropped, so
 *     that lagging sites need a full sync
 * @param changeFeedBytes bytes of change feed kept per partition
 * @param chunkBytes target size of a snapshot, stream or catch-up chunk
 * @param retainedEpochCount epoch vectors kept per origin for lagging sites
 * @param requestBytes the heap for requests in flight, and again for replies that are being
 *     collected
 * @param scrubPeriod the time between two scrub passes over a replica or an index
 */
public record Tuning(
    long checkpointBytes,
    long retainedLogBytes,
    long backlogBytes,
    long changeIndexWriteCount,
    long changeFeedBytes,
    int chunkBytes,
    int retainedEpochCount,
    long requestBytes,
    Duration scrubPeriod) {
  public static final Tuning DEFAULT =
      new Tuning(
          32 << 20,
          32 << 20,
          256 << 10,
          1 << 28,
          16 << 20,
          64 << 10,
          100_000,
          128 << 20,
          Duration.ofDays(1));

  /**
   * A longer interval between checkpoints coalesces more writes, and lengthens the replay after a
   * crash.
   */
  private static final long MAX_CHECKPOINT_BYTES = 192 << 20;

  /** Lets a response hold two of the largest records. */
  private static final long MIN_REQUEST_BYTES = 5L * Limits.MAX_RECORD_BYTES;

  /** Returns the size of the term directory's filter, which needs about two bytes per term. */
  public long getTermFilterBytes() {
    return checkpointBytes / 4;
  }

  /** Returns the bounds of a shard that has {@code heapBytes} of heap. */
  public static Tuning forHeap(long heapBytes, Duration scrubPeriod) {
    long checkpointBytes = Math.min(heapBytes / 10, MAX_CHECKPOINT_BYTES);
    return new Tuning(
        checkpointBytes,
        checkpointBytes / 2,
        DEFAULT.backlogBytes,
        DEFAULT.changeIndexWriteCount,
        DEFAULT.changeFeedBytes,
        DEFAULT.chunkBytes,
        DEFAULT.retainedEpochCount,
        Math.max(heapBytes / 10, MIN_REQUEST_BYTES),
        scrubPeriod);
  }

  /** Returns the bound on a shard's unapplied entries, which its log and network buffers copy. */
  public long getUnappliedBytes() {
    return requestBytes / 3;
  }
}
