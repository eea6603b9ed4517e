package io.curie.partition.scrub;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/** The sum of the hashes of some of a table's records, and the number of those that are present. */
@Encoded
public record TableDigest(String table, @Fixed long digest, long recordCount) {
  public TableDigest add(TableDigest other) {
    return new TableDigest(table, digest + other.digest, recordCount + other.recordCount);
  }
}
