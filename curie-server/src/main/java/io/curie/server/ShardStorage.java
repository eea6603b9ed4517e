package io.curie.server;

import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.wal.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open files of one shard. */
record ShardStorage(Store store, FileDisk logDisk) implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStorage.class);

  /** Opens the shard's files. If they are corrupt it starts empty, and its peers then refill it. */
  static ShardStorage open(
      DataDirectory directory, int shard, RocksStorage rocks, Executor executor)
      throws IOException {
    String fault = "a checksum failed during the previous run";
    if (!directory.isMarkedCorrupt(shard)) {
      try {
        return openFiles(directory.createShardDirectory(shard), rocks, executor);
      } catch (StoreCorruptedException e) {
        fault = String.valueOf(e.getMessage());
      }
    }
    LOG.error(
        "shard {} is corrupt ({}); it restarts empty and its files are now in {}",
        shard,
        fault,
        directory.quarantineShard(shard));
    return openFiles(directory.createShardDirectory(shard), rocks, executor);
  }

  private static ShardStorage openFiles(Path directory, RocksStorage rocks, Executor executor)
      throws IOException {
    Store store = rocks.openStore(directory.resolve("store"), executor);
    try {
      return new ShardStorage(
          store, new FileDisk(directory.resolve("log"), FileDisk.DEFAULT_RESERVE_BYTES, executor));
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (store) {
      logDisk.close();
    }
  }
}
