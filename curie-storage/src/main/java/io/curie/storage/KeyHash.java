package io.curie.storage;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The hash of the in-memory tables. It is never stored. */
final class KeyHash {
  private static final Hasher64 FUNCTION = Hashing.wyhashFinal4();

  private KeyHash() {}

  static long compute(byte[] key) {
    return FUNCTION.hashBytesToLong(key);
  }
}
