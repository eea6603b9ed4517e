package io.curie.storage;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;

/** The hash of the in-memory tables. It is never stored. */
final class KeyHash {
  private static final HashFunction FUNCTION = Hashing.farmHashFingerprint64();

  private KeyHash() {}

  static long compute(byte[] key) {
    return FUNCTION.hashBytes(key).asLong();
  }
}
