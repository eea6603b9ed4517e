package io.curie.shard;

import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.util.List;

/**
 * A message of {@link RelayNetwork}.
 *
 * @param route the sender, the shards that forward the message, and its destination
 */
public record RelayMessage(List<Address> route, Message content) implements Message {
  /** The content that tests a route. */
  enum Probe implements Message {
    PING,
    PONG
  }

  @Override
  public boolean isBulk() {
    return content.isBulk();
  }

  @Override
  public long getHeldBytes() {
    return content.getHeldBytes();
  }
}
