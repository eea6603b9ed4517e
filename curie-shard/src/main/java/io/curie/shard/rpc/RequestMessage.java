package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.Message;

/**
 * A message of the at-most-once call protocol between the request routers of one site. See {@link
 * CallClient} and {@link CallServer}.
 */
public sealed interface RequestMessage extends Message {
  static RequestMessage decode(ByteReader reader) {
    int tag = reader.readByte();
    long id = reader.readLong();
    return switch (tag) {
      case 0 -> new Open(id);
      case 1 -> new Opened(id, reader.readLong());
      case 2 -> new Call(id, reader.readLong(), reader.readLong(), ReplicaRequest.decode(reader));
      case 3 -> new Running(id);
      case 4 -> new Reply(id, ReplicaReply.decode(reader));
      default -> throw new MalformedDataException("request message tag=" + tag + " is unknown");
    };
  }

  /** Asks for a channel for the client that is named {@code clientId} until it restarts. */
  record Open(long clientId) implements RequestMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(0).writeLong(clientId);
    }
  }

  /** Names the only channel on which the server accepts calls from {@code clientId}. */
  record Opened(long clientId, long channelId) implements RequestMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(1).writeLong(clientId).writeLong(channelId);
    }
  }

  /** Starts a call. A client's call ids rise from its {@code clientId}. */
  record Call(long callId, long clientId, long channelId, ReplicaRequest request)
      implements RequestMessage {
    @Override
    public void encode(ByteWriter writer) {
      request.encode(
          writer.writeByte(2).writeLong(callId).writeLong(clientId).writeLong(channelId));
    }
  }

  /** The heartbeat of a slow call. */
  record Running(long callId) implements RequestMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(3).writeLong(callId);
    }
  }

  /** Ends a call. */
  record Reply(long callId, ReplicaReply reply) implements RequestMessage {
    @Override
    public long getHeldBytes() {
      return reply.getSizeBytes();
    }

    @Override
    public void encode(ByteWriter writer) {
      reply.encode(writer.writeByte(4).writeLong(callId));
    }
  }
}
