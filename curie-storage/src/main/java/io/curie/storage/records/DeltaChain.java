package io.curie.storage.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * A stored record, followed by the deltas that were applied to it since.
 *
 * <pre>
 * row = [byte(0) bytes(record)] (byte(1) bytes(delta))*
 * </pre>
 */
final class DeltaChain {
  /** One delta in this many ends its chain, so that no writer has to know a chain's length. */
  private static final int MEAN_LENGTH = 4;

  private DeltaChain() {}

  static boolean mayAppend(Delta delta, int recordBytes) {
    return (delta.getDot().sequence() * 0x9E3779B97F4A7C15L >>> 40) % MEAN_LENGTH != 0
        && !delta.isErasure()
        && delta.estimateSize() < recordBytes / 4;
  }

  static byte[] encodeRecord(byte[] record) {
    return encode(0, record);
  }

  static byte[] encodeDelta(Delta delta) {
    return encode(1, delta.toBytes());
  }

  /** Skips repeated deltas, which a reader sees while a checkpoint is being written. */
  static CrdtRecord decode(byte[] row) {
    CrdtRecord record = CrdtRecord.EMPTY;
    VersionVector applied = VersionVector.EMPTY;
    for (var reader = new ByteReader(row); reader.hasRemaining(); ) {
      if (reader.readByte() == 0) {
        record = CrdtRecord.fromBytes(reader.readBytes());
        continue;
      }
      Delta delta = Delta.fromBytes(reader.readBytes());
      if (!delta.getDot().isCoveredBy(applied)) {
        applied = applied.with(delta.getDot().actor(), delta.getDot().sequence());
        record = record.apply(delta);
      }
    }
    return record;
  }

  private static byte[] encode(int tag, byte[] bytes) {
    int length = 1 + ByteWriter.getVarLongLength(bytes.length) + bytes.length;
    return new ByteWriter(length).writeByte(tag).writeBytes(bytes).array();
  }
}
