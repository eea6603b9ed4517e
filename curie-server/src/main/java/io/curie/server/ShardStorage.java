package io.curie.server;

import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.wal.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * The open files of one shard.
 *
 * @param isDamaged whether the store has a block that halted an earlier run
 * @param failedPartitions those whose rows have halted a run on the damaged store
 */
record ShardStorage(
    Store store,
    FileDisk logDisk,
    String fileIdentity,
    LongPredicate isCopiedAfter,
    boolean isDamaged,
    boolean hasInconsistentIndex,
    Set<Integer> failedPartitions,
    RestoreMarker marker,
    ScheduledExecutorService markerTimer)
    implements Closeable {
  private static final int MARKER_PERIOD_SECONDS = 10;

  /** Opens or creates the files, without the checks of {@link ShardOpener}. */
  static ShardStorage open(ShardDirectory directory, RocksStorage rocks, Executor executor)
      throws IOException {
    if (directory.isEmpty()) {
      directory.writeOwner();
    }
    directory.markIfRestored();
    String fileIdentity = directory.readFileIdentity();
    LongPredicate isCopiedAfter = directory.readCopyTimes();
    boolean isDamaged = directory.hasDamageMarker();
    Store store = rocks.openStore(directory.getStorePath(), executor);
    if (isDamaged) {
      store.skipDamagedValueFiles();
    }
    try {
      var logDisk = new FileDisk(directory.getLogPath(), FileDisk.DEFAULT_RESERVE_BYTES, executor);
      RestoreMarker marker = directory.getRestoreMarker();
      marker.replaceFile();
      ScheduledExecutorService timer =
          Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
      var _ =
          timer.scheduleWithFixedDelay(
              marker::replaceFile, MARKER_PERIOD_SECONDS, MARKER_PERIOD_SECONDS, TimeUnit.SECONDS);
      return new ShardStorage(
          store,
          logDisk,
          fileIdentity,
          isCopiedAfter,
          isDamaged,
          directory.hasInconsistentIndex(),
          directory.listFailedPartitions(),
          marker,
          timer);
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (store;
        markerTimer) {
      logDisk.close();
    }
    marker.writeFinalFile();
  }
}
