package io.curie.server.peer;

import io.curie.runtime.Address;
import io.curie.runtime.Message;

/** A message on the connection of two shards with index {@code linkShard}. */
record Relay(Address source, Address destination, int linkShard, Message content)
    implements Message {
  @Override
  public long getHeldBytes() {
    return content.getHeldBytes();
  }
}
