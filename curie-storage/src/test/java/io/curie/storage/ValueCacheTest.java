package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ValueCacheTest {
  @Test
  void neverReturnsAStaleValue() {
    for (int seed = 0; seed < 30; seed++) {
      var random = new Random(seed);
      var cache = new ValueCache(random.nextInt(1, 20_000), random.nextInt(16, 512));
      Map<Integer, byte[]> expected = new HashMap<>();
      for (int step = 0; step < 20_000; step++) {
        int keyIndex = random.nextInt(1 + random.nextInt(300));
        byte[] key = getKey(keyIndex);
        switch (random.nextInt(8)) {
          case 0 -> {
            cache.remove(key);
            expected.remove(keyIndex);
          }
          case 1, 2, 3 -> {
            var value = new byte[random.nextInt(1 + random.nextInt(600))];
            random.nextBytes(value);
            cache.put(key, value);
            expected.put(keyIndex, value);
          }
          default -> {
            byte[] value = cache.get(key);
            if (value != null) {
              assertThat(value).as("seed=%d step=%d", seed, step).isEqualTo(expected.get(keyIndex));
            }
          }
        }
      }
    }
  }

  @Test
  void findsTheMissingKeysOfABatch() {
    var cache = new ValueCache(64 << 10, 32);
    List<byte[]> keys = IntStream.range(0, Long.SIZE).mapToObj(ValueCacheTest::getKey).toList();
    long cachedKeys = new Random(1).nextLong();
    BitSet.valueOf(new long[] {cachedKeys}).stream()
        .forEach(index -> cache.put(keys.get(index), new byte[700]));

    assertThat(cache.findMissing(keys)).isEqualTo(~cachedKeys);
  }

  @Test
  void keepsAFrequentlyReadKeyWhileOthersAreEvicted() {
    var cache = new ValueCache(64 << 10, 32);
    cache.put(getKey(0), new byte[] {7});
    for (int keyIndex = 1; keyIndex < 10_000; keyIndex++) {
      cache.put(getKey(keyIndex), new byte[100]);
      assertThat(cache.get(getKey(0))).containsExactly(7);
    }
    assertThat(cache.get(getKey(1))).isNull();
    assertThat(cache.get(getKey(9_900))).hasSize(100);
  }

  @Test
  void nativeMemoryExtendsTheCapacity() {
    var cache = new ValueCache(8 << 20, 32 << 20, 256);
    int keyCount = 20_000;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      cache.put(getKey(keyIndex), Arrays.copyOf(getKey(keyIndex), 4096));
    }
    assertThat(cache.get(getKey(0))).isNull();
    for (int keyIndex = keyCount - 6000; keyIndex < keyCount; keyIndex++) {
      assertThat(cache.get(getKey(keyIndex))).isEqualTo(Arrays.copyOf(getKey(keyIndex), 4096));
    }
  }

  private static byte[] getKey(int keyIndex) {
    return new ByteWriter().writeInt(keyIndex).toByteArray();
  }
}
