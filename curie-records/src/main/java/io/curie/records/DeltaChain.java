package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A record's row: an earlier version, followed by the deltas that were applied since. Appending a
 * delta spares flushes and compactions the rest of the record; see journal/delta-chains.md.
 *
 * <pre>
 * row = bytes(record) bytes(delta)*
 * </pre>
 *
 * @param record the result of the deltas
 * @param weight the approximate size of the row, which stands for the cost of reading it
 */
record DeltaChain(CrdtRecord record, int weight) {
  /** A row may outweigh its record by this fraction, which is about four edits of 2 KB. */
  private static final int RECORD_TO_EXCESS_RATIO = 3;

  private static final int MAX_EXCESS_WEIGHT = 6 << 10;

  /** Returns the chain of a row that has only {@code record}. */
  static DeltaChain of(CrdtRecord record) {
    return new DeltaChain(record, record.getSizeBytes());
  }

  /** Decodes {@code row}, which is null for an empty record. */
  static DeltaChain decode(byte @Nullable [] row) {
    if (row == null) {
      return of(CrdtRecord.EMPTY);
    }
    var reader = new ByteReader(row);
    DeltaChain chain = of(CrdtRecord.fromBytes(reader.readBytes()));
    // The store may repeat deltas. Those of one actor have increasing sequences.
    VersionVector applied = VersionVector.EMPTY;
    while (reader.hasRemaining()) {
      Delta delta = Delta.fromBytes(reader.readBytes());
      if (!delta.getDot().isCoveredBy(applied)) {
        applied = applied.with(delta.getDot().actor(), delta.getDot().sequence());
        chain = new DeltaChain(chain.record.apply(delta), chain.weight + delta.estimateSize());
      }
    }
    return chain;
  }

  static byte[] encodeRow(CrdtRecord record) {
    return prependLength(record.toBytes());
  }

  static byte[] encodeSuffix(Delta delta) {
    return prependLength(delta.toBytes());
  }

  /** Returns whether to replace the row by the record alone, for speed or to drop erased data. */
  boolean needsReplacement() {
    int recordBytes = record.getSizeBytes();
    return record.isErased()
        || weight - recordBytes > Math.min(recordBytes / RECORD_TO_EXCESS_RATIO, MAX_EXCESS_WEIGHT);
  }

  private static byte[] prependLength(byte[] bytes) {
    int length = ByteWriter.getVarLongLength(bytes.length) + bytes.length;
    return new ByteWriter(length).writeBytes(bytes).array();
  }
}
