package io.curie.multiraft;

import io.curie.runtime.Environment;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;

/**
 * Accounts for the disk space of all {@link LogSpool}s of a shard. A deleted chunk keeps its space
 * until a checkpoint and a compaction remove it, so this class requests both.
 */
final class SpoolSpace {
  private static final byte[] KEY_PREFIX = {LogSpool.KEY_TAG};

  /** A compaction also copies the live chunks, so it waits for this fraction of their bound. */
  private static final int GARBAGE_DIVISOR = 4;

  private enum Phase {
    IDLE,
    CHECKPOINTING,
    COMPACTING
  }

  private final Store store;
  private final ShardLog log;
  private final Tuning tuning;
  private final int shardCount;
  private Phase phase = Phase.IDLE;
  private long liveBytes;
  private long garbageBytes;

  /** Unless it is 0, this many first snapshots of the store have kept deleted chunks on disk. */
  private long retainingSnapshotCount;

  SpoolSpace(Environment environment, Store store, ShardLog log) {
    this.store = store;
    this.log = log;
    tuning = environment.tuning();
    shardCount = environment.cluster().shardCount();
  }

  /** Deletes the chunks that an earlier process has left. */
  void deleteAbandonedChunks() {
    try (var cursor = store.openPrefixCursor(StoreTable.METADATA, KEY_PREFIX)) {
      garbageBytes = cursor.next() ? getMaxBytes() : 0;
    }
    store.deletePrefix(StoreTable.METADATA, KEY_PREFIX);
  }

  void recordWrite(long sizeBytes) {
    liveBytes += sizeBytes;
  }

  void recordDeletion(long sizeBytes) {
    liveBytes -= sizeBytes;
    garbageBytes += sizeBytes;
  }

  /**
   * Returns whether the spools exceed their bound, or the disk would be full if every shard
   * compacted as many.
   */
  boolean isExceeded() {
    return liveBytes > Math.min(getMaxBytes(), log.getSpareBytes() / shardCount);
  }

  /** Returns whether a snapshot of {@code stateBytes} is worth sending instead of {@code spool}. */
  boolean isSnapshotSmaller(LogSpool spool, long stateBytes) {
    return spool.getSizeBytes() > Math.max(stateBytes, getMaxBytes() / GARBAGE_DIVISOR);
  }

  /** Returns the size of the store's files without the spools. */
  long estimateDataBytes() {
    return Math.max(0, store.getDiskBytes() - liveBytes - garbageBytes);
  }

  /** Returns whether a store snapshot that opened now would keep many deleted chunks on disk. */
  boolean isDeletionPending() {
    return !store.isOutOfSpace() && (phase == Phase.CHECKPOINTING || isReclamationDue());
  }

  /** Starts to free the space of the deleted chunks, if that is due. */
  void reclaimIfDue() {
    if (phase != Phase.IDLE) {
      return;
    }
    if (isReclamationDue()) {
      garbageBytes = 0;
      phase = Phase.CHECKPOINTING;
      log.requestCheckpoint(
          () -> {
            long snapshotCount = store.getOpenedSnapshotCount();
            retainingSnapshotCount =
                store.hasOpenSnapshotAmongFirst(snapshotCount) ? snapshotCount : 0;
            compactChunks();
          });
    } else if (retainingSnapshotCount > 0
        && !store.hasOpenSnapshotAmongFirst(retainingSnapshotCount)) {
      retainingSnapshotCount = 0;
      compactChunks();
    }
  }

  private boolean isReclamationDue() {
    long minBytes = liveBytes == 0 ? tuning.retainedLogBytes() : getMaxBytes() / GARBAGE_DIVISOR;
    return phase == Phase.IDLE && garbageBytes > (log.getSpareBytes() == 0 ? 0 : minBytes);
  }

  private void compactChunks() {
    phase = Phase.COMPACTING;
    store.compactRange(
        StoreTable.METADATA,
        KEY_PREFIX,
        StoreKeys.getPrefixEnd(KEY_PREFIX),
        () -> phase = Phase.IDLE);
  }

  /** A shard that spools nothing for lagging members still needs spools during transfers. */
  private long getMaxBytes() {
    return tuning.spooledLogBytes() == 0 ? tuning.heapBytes() : tuning.spooledLogBytes();
  }
}
