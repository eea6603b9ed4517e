package io.curie.replication.control;

import io.curie.protocol.ByteReader;
import io.curie.replication.runtime.Message;

/** A message between control planes. */
public interface ControlMessage extends Message {
  static ControlMessage decode(ByteReader reader) {
    return new Unknown(reader.readByte());
  }

  /** Placeholder for the message types. */
  record Unknown(int tag) implements ControlMessage {
    @Override
    public void encode(io.curie.protocol.ByteWriter writer) {
      writer.writeByte(tag);
    }
  }
}
