package io.curie.crdt;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * SipHash-2-4 (Aumasson and Bernstein) of a whole array. Guava has it only as a stream, which keeps
 * the state in fields and is several times slower; see journal/flat-profile.md.
 */
final class SipHash {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long firstKey;
  private final long secondKey;

  SipHash(long firstKey, long secondKey) {
    this.firstKey = firstKey;
    this.secondKey = secondKey;
  }

  /** Returns the MAC of the first {@code length} of {@code bytes}. */
  long computeMac(byte[] bytes, int length) {
    long v0 = firstKey ^ 0x736f6d6570736575L;
    long v1 = secondKey ^ 0x646f72616e646f6dL;
    long v2 = firstKey ^ 0x6c7967656e657261L;
    long v3 = secondKey ^ 0x7465646279746573L;
    int wordCount = length / Long.BYTES;
    long lastWord = (long) length << (Long.SIZE - Byte.SIZE);
    for (int index = wordCount * Long.BYTES; index < length; index++) {
      lastWord |= (bytes[index] & 0xFFL) << (index % Long.BYTES * Byte.SIZE);
    }
    // The four final rounds are those of two words of zeros.
    for (int index = 0; index <= wordCount + 2; index++) {
      long word =
          index < wordCount
              ? (long) LONG_VIEW.get(bytes, index * Long.BYTES)
              : index == wordCount ? lastWord : 0;
      v2 ^= index == wordCount + 1 ? 0xFF : 0;
      v3 ^= word;
      for (int round = 0; round < 2; round++) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= word;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }
}
