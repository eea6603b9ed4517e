package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import org.jspecify.annotations.Nullable;

/**
 * The latest set of {@link PreparedRecords} of one partition. Its row in {@link
 * StoreTable#METADATA} has the key {@code 'v' + partition}, so a snapshot of the store includes it.
 *
 * @param isPublished whether it was published, which its tags need to know after it is complete
 * @param writeBackPosition the last store key that has been written back, or empty
 */
record Revision(long number, Phase phase, boolean isPublished, byte[] writeBackPosition) {
  /** The names are stored. */
  enum Phase {
    /** No record has two versions. */
    COMPLETE,
    PREPARING,
    /** The prepared versions are visible, and are being written back. */
    PUBLISHED,
    /** The prepared versions stay hidden, and are being removed. */
    DISCARDED
  }

  static final byte[] KEY_PREFIX = {'v'};
  static final Revision INITIAL = new Revision(0, Phase.COMPLETE, false, new byte[0]);

  static byte[] encodeKey(int partition) {
    return new ByteWriter().writeRaw(KEY_PREFIX).writeShort(partition).toByteArray();
  }

  static Revision read(StoreReader reader, int partition) {
    return fromBytes(reader.get(StoreTable.METADATA, encodeKey(partition)));
  }

  static Revision fromBytes(byte @Nullable [] row) {
    if (row == null) {
      return INITIAL;
    }
    var reader = new ByteReader(row);
    return new Revision(
        reader.readVarLong(),
        Phase.valueOf(reader.readString()),
        reader.readBoolean(),
        reader.readBytes());
  }

  byte[] toBytes() {
    return new ByteWriter()
        .writeVarLong(number)
        .writeString(phase.name())
        .writeBoolean(isPublished)
        .writeBytes(writeBackPosition)
        .toByteArray();
  }

  /** Returns the number of the last revision whose changes readers see. */
  long getVisibleNumber() {
    return phase == Phase.PREPARING || phase == Phase.DISCARDED ? number - 1 : number;
  }

  boolean isWritingBack() {
    return phase == Phase.PUBLISHED || phase == Phase.DISCARDED;
  }

  Revision withPhase(Phase next) {
    return new Revision(
        next == Phase.PREPARING ? number + 1 : number,
        next,
        next == Phase.PUBLISHED || (next == Phase.COMPLETE && isPublished),
        new byte[0]);
  }

  Revision withWriteBackPosition(byte[] position) {
    return new Revision(number, phase, isPublished, position);
  }
}
