package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Priority;

final class RocksStorageTest {
  private static final int STORE_COUNT = 8;

  @Test
  void storesOfAllNodesInAProcessHaveTheirOwnThreads(@TempDir Path directory) {
    List<Store> stores = new ArrayList<>();
    try (var first = new RocksStorage(1 << 20);
        var second = new RocksStorage(1 << 20)) {
      for (int index = 0; index < STORE_COUNT; index++) {
        RocksStorage storage = index % 2 == 0 ? first : second;
        stores.add(storage.openStore(directory.resolve("store" + index), Runnable::run));
      }
      stores.forEach(Store::close);
    }

    assertThat(Env.getDefault().getBackgroundThreads(Priority.HIGH))
        .isGreaterThanOrEqualTo(STORE_COUNT);
    assertThat(Env.getDefault().getBackgroundThreads(Priority.LOW))
        .isGreaterThanOrEqualTo(2 * STORE_COUNT);
  }
}
