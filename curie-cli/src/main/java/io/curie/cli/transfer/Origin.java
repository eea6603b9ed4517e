package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/** One table of one cluster. */
record Origin(long secret, long clusterSecret) {
  Origin(String clusterFingerprint, String table) {
    this(hashText(clusterFingerprint + "/" + table), hashText(clusterFingerprint));
  }

  /** Returns a name that does not disclose the secrets. */
  String getId() {
    return Long.toHexString(hashText(secret + "/" + clusterSecret));
  }

  /** Returns a hash that identifies the record {@code key} of this table. */
  long hashRecord(String key) {
    return Hashing.sipHash24(secret, clusterSecret).hashString(key, UTF_8).asLong();
  }

  private static long hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }
}
