package io.curie.server;

import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.wal.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open files of one shard. */
record ShardStorage(
    Store store,
    FileDisk logDisk,
    String fileIdentity,
    LongPredicate isCopiedAfter,
    RestoreMarker marker,
    ScheduledExecutorService markerTimer)
    implements AutoCloseable {
  private static final int MARKER_PERIOD_SECONDS = 10;
  private static final Logger LOG = LoggerFactory.getLogger(ShardStorage.class);

  /** Opens the shard's files. If they are corrupt it starts empty, and its peers then refill it. */
  static ShardStorage open(
      ShardDirectory directory, int shard, RocksStorage rocks, Executor executor)
      throws IOException {
    String damage = directory.findDamage();
    if (damage == null) {
      try {
        return openFiles(directory, rocks, executor);
      } catch (StoreCorruptedException e) {
        damage = e.getMessage();
      }
    }
    Path quarantinePath = directory.quarantine();
    LOG.error(
        "shard {} is corrupt ({}); it restarts empty and its files are now in {}",
        shard,
        damage,
        quarantinePath);
    return openFiles(directory, rocks, executor);
  }

  private static ShardStorage openFiles(
      ShardDirectory directory, RocksStorage rocks, Executor executor) throws IOException {
    if (directory.isEmpty()) {
      directory.writeOwner();
    }
    directory.markIfRestored();
    String fileIdentity = directory.readFileIdentity();
    LongPredicate isCopiedAfter = directory.readCopyTimes();
    Store store = rocks.openStore(directory.getStorePath(), executor);
    try {
      var logDisk = new FileDisk(directory.getLogPath(), FileDisk.DEFAULT_RESERVE_BYTES, executor);
      RestoreMarker marker = directory.getRestoreMarker();
      marker.replaceFile();
      ScheduledExecutorService timer =
          Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
      var _ =
          timer.scheduleWithFixedDelay(
              marker::replaceFile, MARKER_PERIOD_SECONDS, MARKER_PERIOD_SECONDS, TimeUnit.SECONDS);
      return new ShardStorage(store, logDisk, fileIdentity, isCopiedAfter, marker, timer);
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
    marker.replaceFile();
  }
}
