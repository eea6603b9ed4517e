package io.curie.replication.group;

import io.curie.protocol.ByteReader;
import io.curie.replication.runtime.Message;

/** A message between the group hosts of two shards with the same index in one site. */
public interface GroupMessage extends Message {
  static GroupMessage decode(ByteReader reader) {
    throw new UnsupportedOperationException();
  }
}
