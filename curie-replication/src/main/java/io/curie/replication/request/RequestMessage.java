package io.curie.replication.request;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.replication.runtime.Message;

/** A message of the at-most-once call protocol between the request routers of one site. */
public sealed interface RequestMessage extends Message {
  static RequestMessage decode(ByteReader reader) {
    int tag = reader.readByte();
    long callId = reader.readLong();
    return switch (tag) {
      case 2 -> new Running(callId);
      default -> throw new MalformedDataException("request message tag=" + tag + " is unknown");
    };
  }

  /** The call is still running. */
  record Running(long callId) implements RequestMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(2).writeLong(callId);
    }
  }
}
