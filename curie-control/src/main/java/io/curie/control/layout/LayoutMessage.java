package io.curie.control.layout;

import io.curie.control.api.ControlMessage;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** The messages that create a site, distribute its layout and restore its preferred leaders. */
public sealed interface LayoutMessage extends ControlMessage {
  /**
   * Sent by a shard that has no layout.
   *
   * @param nonce changes when the shard restarts or accepts a {@link BootstrapProposal}
   * @param preparedActor the actor of the last proposal that it durably accepted, or -1
   */
  record LayoutRequest(long nonce, int preparedActor) implements LayoutMessage {
    public static final int TAG = 3;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(nonce).writeInt(preparedActor);
    }

    public static LayoutRequest decode(ByteReader reader) {
      return new LayoutRequest(reader.readLong(), reader.readInt());
    }
  }

  /** Invites the shard that sent {@code nonce} to found the incarnation {@code actor}. */
  record BootstrapProposal(long nonce, int actor) implements LayoutMessage {
    public static final int TAG = 4;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(nonce).writeInt(actor);
    }

    public static BootstrapProposal decode(ByteReader reader) {
      return new BootstrapProposal(reader.readLong(), reader.readInt());
    }
  }

  /** Answers the request with {@code nonce}, or, with nonce 0, updates an outdated shard. */
  record LayoutReply(long nonce, SiteLayout layout) implements LayoutMessage {
    public static final int TAG = 5;

    @Override
    public void encode(ByteWriter writer) {
      layout.encode(writer.writeByte(TAG).writeLong(nonce));
    }

    public static LayoutReply decode(ByteReader reader) {
      return new LayoutReply(reader.readLong(), SiteLayout.decode(reader));
    }
  }

  /** Asks the leader of {@code partition} to transfer leadership to the sender. */
  record LeadershipRequest(int partition) implements LayoutMessage {
    public static final int TAG = 6;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(partition);
    }

    public static LeadershipRequest decode(ByteReader reader) {
      return new LeadershipRequest(reader.readVarInt());
    }
  }
}
