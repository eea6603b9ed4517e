package io.curie.runtime.memory;

import io.curie.protocol.Limits;

/**
 * Divides the heap of one shard. From 256 MiB on, the shares on the heap add up to less than {@code
 * heapBytes}. Socket buffers are in direct memory, whose default limit equals the heap.
 */
public record MemoryBudget(long heapBytes) {
  /** The system property with the number of nodes that share the heap, as in a benchmark. */
  public static final String NODE_COUNT_PROPERTY = "curie.process.nodeCount";

  private static final long KIB = 1 << 10;
  private static final long MIB = 1 << 20;

  /** The most that waits for one socket or one partition. */
  private static final long MAX_QUEUE_BYTES = 32 * MIB;

  /**
   * An ordinary request or response is at most this large, and is not refused because of others.
   */
  private static final long SMALL_BYTES = 16 * KIB;

  /** Returns the budget of one of a node's {@code shardCount} shards. */
  public static MemoryBudget forShard(int shardCount) {
    return new MemoryBudget(Runtime.getRuntime().maxMemory() / getProcessNodeCount() / shardCount);
  }

  public static int getProcessNodeCount() {
    return Integer.getInteger(NODE_COUNT_PROPERTY, 1);
  }

  /** A small heap needs most of its space for the uses that have a minimum. */
  public long getCacheBytes() {
    return Math.max(heapBytes / 4, heapBytes - 128 * MIB) * 40 / 100;
  }

  /** Bounds the request that is being decoded to a quarter of the heap, at 64 bytes per token. */
  public int getMaxTokenCount() {
    return (int) getShare(4 * 64, Limits.MAX_TOKEN_COUNT / 2, Limits.MAX_TOKEN_COUNT);
  }

  /**
   * Returns the size of one of the store's three write buffers. A larger one coalesces more writes,
   * and lengthens the replay after a crash.
   */
  public long getWriteBufferBytes() {
    return getShare(10, 0, 192 * MIB);
  }

  /** Returns the size of the applied log entries that are kept for lagging replicas. */
  public long getRetainedLogBytes() {
    return getWriteBufferBytes() / 2;
  }

  /** Returns the encoded size of the admitted deltas that are held in memory for their merge. */
  public long getAdmittedDeltaBytes() {
    return heapBytes / 16;
  }

  /** Returns the size of the latest changes of terms, which spare short queries the disk. */
  public long getTermHistoryCacheBytes() {
    return getShare(128, 0, 16 * MIB);
  }

  /** Returns the size of the sorted addresses of older changes, which only old cursors fill. */
  public long getSortedHistoryBytes() {
    return getShare(64, 4 * MIB, 256 * MIB);
  }

  /** Returns what the snapshots of clients may retain of the indexes, unless there is only one. */
  public long getReadSnapshotBytes() {
    return heapBytes / 8;
  }

  /** Returns the size of the log records that may wait for a slow or stalled disk. */
  public long getMaxUnsyncedLogBytes() {
    return getShare(12, 24 * MIB, 64 * MIB);
  }

  /** Returns the size of the largest response, which holds at least two of the largest records. */
  public long getMaxResponseBytes() {
    return getShare(20, 5L * Limits.MAX_RECORD_BYTES / 2, 64 * MIB);
  }

  /** Returns how many client connections may be open. An idle one occupies up to 8 KiB. */
  public long getMaxConnectionCount() {
    return heapBytes / (64 * KIB);
  }

  /** Returns the memory of large HTTP request heads and pipelined requests that wait. */
  public long getHttpInputBytes() {
    return getShare(64, MIB, 256 * MIB);
  }

  /** Bounds the encoded requests that are being received or served, by connection. */
  public MemoryLimit getClientInputLimit() {
    return MemoryLimit.of(getShare(64, 3L * Limits.MAX_BODY_BYTES / 2, 256 * MIB), SMALL_BYTES / 2);
  }

  /** Bounds the responses that clients have not read, by connection. Direct memory. */
  public MemoryLimit getClientOutputLimit() {
    return MemoryLimit.of(getShare(16, MAX_QUEUE_BYTES, Long.MAX_VALUE), SMALL_BYTES)
        .withMaxAccountBytes(MAX_QUEUE_BYTES)
        .withCappedCharges();
  }

  /** Bounds the decoded requests in flight, by request. */
  public MemoryLimit getRequestLimit() {
    return MemoryLimit.of(getShare(20, 20 * MIB, Long.MAX_VALUE), SMALL_BYTES / 2);
  }

  /** Bounds the replies that a gateway holds while it waits for more, by read. */
  public MemoryLimit getGatewayReadLimit() {
    return MemoryLimit.of(getMaxResponseBytes(), 2 * SMALL_BYTES).withCappedTotal();
  }

  /** Bounds the hits and groups that a replica holds between steps, by read. */
  public MemoryLimit getIndexReadLimit() {
    return MemoryLimit.of(getMaxResponseBytes() / 2, 2 * SMALL_BYTES).withCappedTotal();
  }

  /** Returns what a replica's scans and other reads in several steps may reserve for records. */
  public long getReplicaReadBytes() {
    return getShare(32, 9 * MIB, Long.MAX_VALUE);
  }

  /**
   * Returns what the plan of a revert may hold of one record's history. It is reserved like a
   * replica's read, and so runs alone if it exceeds {@link #getReplicaReadBytes}.
   */
  public long getRevertPlanBytes() {
    return getShare(4, 32 * MIB, 512 * MIB);
  }

  /**
   * Returns the size of the chunks of a restore that are being assembled, unless there is only one.
   */
  public long getRestoreUploadBytes() {
    return getShare(32, 9 * MIB, Long.MAX_VALUE);
  }

  /** Returns the size of the largest chunk of a restore. Staging it takes at least four copies. */
  public long getMaxRestoredChunkBytes() {
    return heapBytes / 4;
  }

  /** Bounds the snapshots of the index reads that take more than one step. */
  public MemoryLimit getIndexSnapshotLimit() {
    return MemoryLimit.of(getShare(128, 4 * MIB, Long.MAX_VALUE), 0).withCappedCharges();
  }

  /**
   * Bounds the replies that a replica sends in one iteration. They are a part of the peer and
   * sibling output, and at most half of either, so that a burst is refused instead of dropped.
   */
  public MemoryLimit getReplyLimit() {
    return MemoryLimit.of(getShare(64, 8 * MIB, MAX_QUEUE_BYTES / 2), SMALL_BYTES);
  }

  /** Bounds the log entries that are not applied yet, by partition. */
  public MemoryLimit getUnappliedLimit() {
    return MemoryLimit.of(getShare(32, 6 * MIB, Long.MAX_VALUE), 64 * KIB)
        .withMaxAccountBytes(MAX_QUEUE_BYTES);
  }

  /** Bounds the messages that wait for a socket to another node, by link. Direct memory. */
  public MemoryLimit getPeerOutputLimit() {
    return MemoryLimit.of(getShare(4, MAX_QUEUE_BYTES, 2 * MAX_QUEUE_BYTES), MIB)
        .withMaxAccountBytes(MAX_QUEUE_BYTES);
  }

  /** Bounds the messages that wait for the node's other shards. */
  public MemoryLimit getSiblingOutputLimit() {
    return MemoryLimit.of(getShare(32, 16 * MIB, 2 * MAX_QUEUE_BYTES), SMALL_BYTES);
  }

  private long getShare(int divisor, long minBytes, long maxBytes) {
    return Math.clamp(heapBytes / divisor, minBytes, maxBytes);
  }
}
