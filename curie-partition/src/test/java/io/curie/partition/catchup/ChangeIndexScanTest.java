package io.curie.partition.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLog;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import org.junit.jupiter.api.Test;

final class ChangeIndexScanTest {
  @Test
  void scanOfCoveredKeysAdvancesInBoundedSteps() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    var index = new ChangeIndex(store, 0, Tuning.DEFAULT, new DeltaLog(store, 0, 256, null), null);
    VersionVector known = VersionVector.EMPTY.with(1, 1);
    for (int number = 0; number < 3000; number++) {
      index.recordJoin(createKey(number), 1, known);
    }
    index.recordJoin(createKey(3000), 2, known.with(1, 2));
    try (KeyCursor keys = ChangeIndex.openKeys(store, 0, null, known)) {
      assertThat(keys.listNext(10))
          .containsExactly(createKey(1024), createKey(2049), createKey(3000));
    }
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of("cases", "case-" + (10_000 + number));
  }
}
