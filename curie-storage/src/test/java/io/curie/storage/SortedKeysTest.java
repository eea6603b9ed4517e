package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SortedKeysTest {
  private static final byte[] ALPHABET = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void findsTheSameFloorAsABinarySearchWhileGrowingAndShrinking(int seed) {
    var random = new Random(seed);
    var keys = new SortedKeys();
    var expected = new ArrayList<>(List.of(new byte[0]));
    var copy = keys.copy();
    var expectedCopy = List.copyOf(expected);
    for (int step = 0; step < 12_000; step++) {
      byte[] key = drawKey(random, expected);
      int floor = findFloor(expected, key);
      assertThat(keys.findFloor(key)).isEqualTo(floor);
      assertThat(keys.get(floor)).isEqualTo(expected.get(floor));
      assertThat(copy.findFloor(key)).isEqualTo(findFloor(expectedCopy, key));
      if (random.nextInt(10) < (step / 3000 % 2 == 0 ? 2 : 8) && expected.size() > 1) {
        int index = 1 + random.nextInt(expected.size() - 1);
        keys.remove(index);
        expected.remove(index);
      } else if (!Arrays.equals(expected.get(floor), key)) {
        keys.insert(floor + 1, key);
        expected.add(floor + 1, key);
      }
      if (step % 1000 == 0) {
        copy = keys.copy();
        expectedCopy = List.copyOf(expected);
      }
    }
    assertThat(keys.size()).isEqualTo(expected.size());
  }

  /** Continues a prefix of a present key, so that keys share long prefixes and end in zeros. */
  private static byte[] drawKey(Random random, List<byte[]> present) {
    byte[] base = present.get(random.nextInt(present.size()));
    int keptLength = Math.max(0, base.length - random.nextInt(8));
    byte[] key = Arrays.copyOf(base, keptLength + random.nextInt(random.nextInt(8) == 0 ? 40 : 6));
    for (int index = keptLength; index < key.length; index++) {
      key[index] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return key;
  }

  private static int findFloor(List<byte[]> keys, byte[] key) {
    int index = Collections.binarySearch(keys, key, Arrays::compareUnsigned);
    return index >= 0 ? index : -index - 2;
  }
}
