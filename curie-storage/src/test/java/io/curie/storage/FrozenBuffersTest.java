package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each snapshot freezes a write buffer, and no checkpoint removes them. */
final class FrozenBuffersTest {
  private static final StoreTable TABLE = StoreTable.RECORDS;
  private static final int KEY_COUNT = 100;

  private final MemoryStorage storage = new MemoryStorage();
  private final Store store = storage.openStore(Runnable::run);
  private final NavigableMap<Integer, byte[]> model = new TreeMap<>();
  private final Random random = new Random(1);

  @Test
  void buffersStayFewAndKeepEveryWrite() {
    for (int step = 1; step <= 20_000; step++) {
      writeRandomly();
      store.openSnapshot().close();
      assertThat(store.getBufferCount()).isLessThan(32);
      if (step % 50 == 0) {
        verifyValues(store);
      }
      if (step % 5000 == 0) {
        store.checkpoint(() -> {});
        assertThat(store.getBufferedBytes()).isZero();
        verifyValues(storage.copy().openStore(Runnable::run));
      }
    }
  }

  private void writeRandomly() {
    int number = random.nextInt(KEY_COUNT);
    byte[] key = {(byte) number};
    byte[] value = {(byte) random.nextInt()};
    int choice = random.nextInt(20);
    if (choice == 0) {
      store.deleteRange(TABLE, key, new byte[] {(byte) (number + 3)});
      model.subMap(number, number + 3).clear();
    } else if (choice < 4) {
      store.delete(TABLE, key);
      model.remove(number);
    } else if (choice < 8) {
      store.putDeferred(TABLE, key, () -> value, 1, model.put(number, value) == null);
    } else if (choice < 16 && model.containsKey(number) && store.tryAppend(TABLE, key, value)) {
      model.merge(number, value, StoreKeys::concatenate);
    } else {
      store.put(TABLE, key, value, model.put(number, value) == null);
    }
  }

  private void verifyValues(StoreReader reader) {
    for (int number = 0; number < KEY_COUNT; number++) {
      assertThat(reader.get(TABLE, new byte[] {(byte) number})).isEqualTo(model.get(number));
    }
  }
}
