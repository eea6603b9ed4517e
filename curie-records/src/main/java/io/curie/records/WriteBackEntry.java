package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;

/**
 * What the write-back of one prepared record must do, so that it need not read the record. It is
 * the row of {@link io.curie.storage.StoreTable#STAGING} with the record's store key. All replicas
 * have the same keys, but not the same values.
 *
 * @param needsRewrite whether the row must lose its earlier version once it is published
 */
@Encoded
record WriteBackEntry(boolean needsRewrite, Visibility conflict, Visibility orphanFloor) {
  static WriteBackEntry withoutTags(boolean needsRewrite) {
    return new WriteBackEntry(needsRewrite, Visibility.NEITHER, Visibility.NEITHER);
  }

  static WriteBackEntry fromBytes(byte[] bytes) {
    return WriteBackEntryCodec.decode(new ByteReader(bytes));
  }

  byte[] toBytes() {
    return WriteBackEntryCodec.encode(this, new ByteWriter(3)).toByteArray();
  }
}
