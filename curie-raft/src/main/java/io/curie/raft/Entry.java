package io.curie.raft;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;

/** One log entry. Its index is implied by its position. */
@Encoded
public record Entry(long term, Type type, byte[] data) {
  /** The meaning of {@code data}. The ordinals are part of the disk and wire formats. */
  public enum Type {
    COMMAND,
    NO_OP,
    MEMBERSHIP
  }

  private static final int OVERHEAD_BYTES = 64;

  static Entry createNoOp(long term) {
    return new Entry(term, Type.NO_OP, new byte[0]);
  }

  static Entry createMembership(long term, Membership membership) {
    var writer = new ByteWriter();
    MembershipCodec.encode(membership, writer);
    return new Entry(term, Type.MEMBERSHIP, writer.toByteArray());
  }

  /** Returns the approximate heap size. */
  public int getSizeBytes() {
    return OVERHEAD_BYTES + data.length;
  }
}
