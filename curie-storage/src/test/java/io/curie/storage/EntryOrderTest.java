package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class EntryOrderTest {
  private static final byte[] KEY_BYTES = {0, 0, 1, (byte) 0xFF};

  /** Few distinct bytes give long shared prefixes, and abbreviations that tie. */
  @Test
  void seekFindsTheNeighborsOfAnyKey() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var entries = new EntryTable();
      var order = new EntryOrder(entries);
      NavigableSet<byte[]> expected = new TreeSet<>(Arrays::compareUnsigned);
      for (int step = 0; step < 5000; step++) {
        byte[] key = createKey(random, expected);
        assertThat(findFirst(entries, order.openCursor(new KeyRange(key, null), false)))
            .as("seed=%d", seed)
            .isEqualTo(expected.ceiling(key));
        assertThat(findFirst(entries, order.openCursor(new KeyRange(new byte[0], key), true)))
            .as("seed=%d", seed)
            .isEqualTo(expected.lower(key));

        boolean isShrinking = step % 2500 > 1500;
        byte[] ceiling = expected.ceiling(key);
        if (isShrinking && ceiling != null) {
          expected.remove(ceiling);
          order.remove(ceiling);
        } else if (expected.add(key)) {
          order.add(key, entries.put(key, KeyHash.compute(key), ByteBuffer.wrap(new byte[0]), 0));
        }
      }
    }
  }

  private static byte[] findFirst(EntryTable entries, EntryOrder.Cursor cursor) {
    int location = cursor.next();
    return location == EntryTable.NO_ENTRY ? null : entries.copyKey(location);
  }

  private static byte[] createKey(Random random, NavigableSet<byte[]> keys) {
    byte[] template = keys.isEmpty() || random.nextBoolean() ? new byte[0] : keys.last();
    byte[] key = Arrays.copyOf(template, random.nextInt(20));
    for (int index = random.nextInt(key.length + 1); index < key.length; index++) {
      key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }
}
