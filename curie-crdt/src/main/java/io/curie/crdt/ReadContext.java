package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** What a read of one record observed. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReadContext {
  public VersionVector getFrontier() {
    throw new UnsupportedOperationException();
  }

  public void encode(ByteWriter writer) {
    throw new UnsupportedOperationException();
  }

  public static ReadContext decode(ByteReader reader) {
    throw new UnsupportedOperationException();
  }
}
