package io.curie.runtime;

import io.curie.runtime.memory.MemoryBudget;
import java.time.Duration;

/**
 * Size bounds of one shard. The simulator shrinks them to reach every overflow path.
 *
 * @param checkpointBytes log bytes or buffered store bytes that start a checkpoint
 * @param retainedLogBytes applied log bytes kept for lagging replicas before they need a snapshot
 * @param backlogBytes bytes of applied deltas kept, per partition and origin, for a site that is
 *     cut off; the bounds for connected sites and for staged deltas are multiples of it
 * @param changeIndexKeyCount keys in a partition's change index beyond which it is dropped, so that
 *     lagging sites need a full sync
 * @param changeFeedBytes bytes of change feed kept per partition, however old
 * @param chunkBytes target size of a snapshot, stream or catch-up chunk
 * @param retainedEpochCount epoch vectors kept per origin for lagging sites
 * @param heapBytes the heap that {@link #getMemory} divides
 * @param scrubPeriod the time between two scrub passes over a replica or an index
 * @param statusesPerRound the leaders of a shard that may repeat their status in one round of
 *     heartbeats; with more busy leaders, epochs also get longer
 * @param feedRetention the time for which the change feed keeps more than {@code changeFeedBytes}
 * @param spooledLogBytes log bytes beyond {@code retainedLogBytes} that leaders keep on disk for
 *     lagging replicas
 * @param largeSiteNodeCount the node count from which a site bundles queries and shares counts
 * @param queryTurnMicros the length of a shard's turn to collect queries, or 0 to adapt it
 * @param backlogTimeout the silence after which a site's backlog shrinks to {@code backlogBytes}
 */
public record Tuning(
    long checkpointBytes,
    long retainedLogBytes,
    long backlogBytes,
    long changeIndexKeyCount,
    long changeFeedBytes,
    int chunkBytes,
    int retainedEpochCount,
    long heapBytes,
    Duration scrubPeriod,
    int statusesPerRound,
    Duration feedRetention,
    long spooledLogBytes,
    int largeSiteNodeCount,
    int queryTurnMicros,
    Duration backlogTimeout) {
  /** A shorter silence does not count as a cut. */
  public static final Duration MIN_BACKLOG_TIMEOUT = Duration.ofSeconds(3);

  private static final int DEFAULT_LARGE_SITE_NODE_COUNT = 7;
  private static final int DEFAULT_STATUSES_PER_ROUND = 8;
  private static final int SPOOLED_PER_RETAINED_LOG_BYTE = 16;

  public static final Tuning DEFAULT =
      new Tuning(
          32 << 20,
          32 << 20,
          256 << 10,
          1 << 26,
          16 << 20,
          64 << 10,
          100_000,
          1280 << 20,
          Duration.ofDays(1),
          DEFAULT_STATUSES_PER_ROUND,
          Duration.ofHours(12),
          SPOOLED_PER_RETAINED_LOG_BYTE * (32L << 20),
          DEFAULT_LARGE_SITE_NODE_COUNT,
          /* queryTurnMicros= */ 0,
          Duration.ofSeconds(30));

  /**
   * Creates bounds with the default {@code statusesPerRound}, a short {@code feedRetention} and
   * {@code backlogTimeout}, and no {@code spooledLogBytes}.
   */
  public Tuning(
      long checkpointBytes,
      long retainedLogBytes,
      long backlogBytes,
      long changeIndexKeyCount,
      long changeFeedBytes,
      int chunkBytes,
      int retainedEpochCount,
      long heapBytes,
      Duration scrubPeriod) {
    this(
        checkpointBytes,
        retainedLogBytes,
        backlogBytes,
        changeIndexKeyCount,
        changeFeedBytes,
        chunkBytes,
        retainedEpochCount,
        heapBytes,
        scrubPeriod,
        DEFAULT_STATUSES_PER_ROUND,
        Duration.ofSeconds(10),
        /* spooledLogBytes= */ 0,
        DEFAULT_LARGE_SITE_NODE_COUNT,
        /* queryTurnMicros= */ 0,
        MIN_BACKLOG_TIMEOUT);
  }

  public Tuning withStatusesPerRound(int count) {
    return copyWith(count, spooledLogBytes, largeSiteNodeCount, queryTurnMicros, backlogTimeout);
  }

  public Tuning withSpooledLogBytes(long sizeBytes) {
    return copyWith(
        statusesPerRound, sizeBytes, largeSiteNodeCount, queryTurnMicros, backlogTimeout);
  }

  public Tuning withLargeSiteNodeCount(int count) {
    return copyWith(statusesPerRound, spooledLogBytes, count, queryTurnMicros, backlogTimeout);
  }

  public Tuning withQueryTurnMicros(int micros) {
    return copyWith(statusesPerRound, spooledLogBytes, largeSiteNodeCount, micros, backlogTimeout);
  }

  public Tuning withBacklogTimeout(Duration timeout) {
    return copyWith(
        statusesPerRound, spooledLogBytes, largeSiteNodeCount, queryTurnMicros, timeout);
  }

  private Tuning copyWith(
      int newStatusesPerRound,
      long newSpooledLogBytes,
      int newLargeSiteNodeCount,
      int newQueryTurnMicros,
      Duration newBacklogTimeout) {
    return new Tuning(
        checkpointBytes,
        retainedLogBytes,
        backlogBytes,
        changeIndexKeyCount,
        changeFeedBytes,
        chunkBytes,
        retainedEpochCount,
        heapBytes,
        scrubPeriod,
        newStatusesPerRound,
        feedRetention,
        newSpooledLogBytes,
        newLargeSiteNodeCount,
        newQueryTurnMicros,
        newBacklogTimeout);
  }

  /** Returns the size up to which a partition's received deltas may wait for a shared append. */
  public int getSmallRunBytes() {
    return chunkBytes / 4;
  }

  /** Returns the size of a shard's term filters, which need about two bytes per term. */
  public long getTermFilterBytes() {
    return checkpointBytes / 4;
  }

  /**
   * Returns the size of the former terms that each index keeps in each partition. Fewer partitions
   * each get more of the writes; see journal/term-history-log.md.
   */
  public long getTermHistoryBytes(int partitionCount) {
    return changeFeedBytes * Math.clamp(Math.ceilDiv(1024, partitionCount), 1, 4);
  }

  /** Returns the bounds of a shard that has {@code heapBytes} of heap. */
  public static Tuning forHeap(long heapBytes, Duration scrubPeriod, Duration feedRetention) {
    var memory = new MemoryBudget(heapBytes);
    return new Tuning(
        memory.getWriteBufferBytes(),
        memory.getRetainedLogBytes(),
        DEFAULT.backlogBytes,
        DEFAULT.changeIndexKeyCount,
        DEFAULT.changeFeedBytes,
        DEFAULT.chunkBytes,
        DEFAULT.retainedEpochCount,
        heapBytes,
        scrubPeriod,
        DEFAULT_STATUSES_PER_ROUND,
        feedRetention,
        SPOOLED_PER_RETAINED_LOG_BYTE * memory.getRetainedLogBytes(),
        DEFAULT_LARGE_SITE_NODE_COUNT,
        /* queryTurnMicros= */ 0,
        DEFAULT.backlogTimeout);
  }

  public MemoryBudget getMemory() {
    return new MemoryBudget(heapBytes);
  }
}
