package io.curie.shard;

import io.curie.runtime.Message;

/**
 * The envelope of every message within a site. Node ids outlive a site's rebuild, so only {@code
 * actor} shows that a message is from a previous incarnation.
 *
 * @param actor the sender's incarnation, or {@link #NO_ACTOR} until it has a layout
 */
public record LocalMessage(int actor, Message content) implements Message {
  public static final int NO_ACTOR = -1;

  @Override
  public boolean isBulk() {
    return content.isBulk();
  }

  @Override
  public long getHeldBytes() {
    return content.getHeldBytes();
  }
}
