package io.curie.raft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;

/** One log entry. Its index is implied by its position. */
public record Entry(long term, Type type, byte[] data) {
  /** The meaning of {@code data}. The ordinals are part of the disk and wire formats. */
  public enum Type {
    COMMAND,
    NO_OP,
    MEMBERSHIP
  }

  private static final Type[] TYPES = Type.values();
  private static final int OVERHEAD_BYTES = 64;

  static Entry createNoOp(long term) {
    return new Entry(term, Type.NO_OP, new byte[0]);
  }

  static Entry createMembership(long term, Membership membership) {
    var writer = new ByteWriter();
    membership.encode(writer);
    return new Entry(term, Type.MEMBERSHIP, writer.toByteArray());
  }

  /** Returns the approximate heap size. */
  public int getSizeBytes() {
    return OVERHEAD_BYTES + data.length;
  }

  @SuppressWarnings("EnumOrdinal")
  void encode(ByteWriter writer) {
    writer.writeVarLong(term).writeByte(type.ordinal()).writeBytes(data);
  }

  static Entry decode(ByteReader reader) {
    long term = reader.readVarLong();
    int type = reader.readByte();
    if (type >= TYPES.length) {
      throw new MalformedDataException("entry type=" + type + " is unknown");
    }
    return new Entry(term, TYPES[type], reader.readBytes());
  }
}
