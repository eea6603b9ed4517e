package io.curie.shard;

import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.util.List;

/**
 * A message of {@link RelayNetwork}.
 *
 * @param route the sender, the shards that forward the message, and its destination
 * @param processId tells apart two processes that act as the sender
 */
public record RelayMessage(List<Address> route, long processId, Message content)
    implements Message {
  /** A ping that tests a route, or its reply. {@code sendNanos} is by the pinging shard's clock. */
  record Probe(boolean isReply, long sendNanos) implements Message {}

  @Override
  public boolean isBulk() {
    return content.isBulk();
  }

  @Override
  public long getHeldBytes() {
    return content.getHeldBytes();
  }
}
