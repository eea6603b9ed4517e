package io.curie.partition.scrub;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** The sum of the hashes of some of a table's records, and the number of those that are present. */
public record TableDigest(String table, long digest, long recordCount) {
  public TableDigest add(TableDigest other) {
    return new TableDigest(table, digest + other.digest, recordCount + other.recordCount);
  }

  public void encode(ByteWriter writer) {
    writer.writeString(table).writeLong(digest).writeVarLong(recordCount);
  }

  public static TableDigest decode(ByteReader reader) {
    return new TableDigest(reader.readString(), reader.readLong(), reader.readVarLong());
  }
}
