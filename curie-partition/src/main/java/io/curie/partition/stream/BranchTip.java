package io.curie.partition.stream;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * The last delta of {@code actor} that a partition has applied or staged.
 *
 * @param branchId the id of the leadership that wrote it, or {@link #UNKNOWN_BRANCH}
 */
public record BranchTip(int actor, long sequence, long branchId) {
  public static final long UNKNOWN_BRANCH = 0;

  void encode(ByteWriter writer) {
    writer.writeInt(actor).writeVarLong(sequence).writeLong(branchId);
  }

  static BranchTip decode(ByteReader reader) {
    return new BranchTip(reader.readInt(), reader.readVarLong(), reader.readLong());
  }
}
