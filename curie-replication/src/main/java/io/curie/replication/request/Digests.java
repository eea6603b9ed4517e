package io.curie.replication.request;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Collision-resistant digests. */
final class Digests {
  private Digests() {}

  static byte[] computeSha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
