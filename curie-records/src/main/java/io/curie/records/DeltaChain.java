package io.curie.records;

import com.google.common.math.IntMath;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A record's row: an earlier version, followed by the changes that were applied since. Appending a
 * change spares flushes and compactions the rest of the record; see journal/delta-chains.md.
 *
 * <p>A reader skips the prepared changes of a {@link Revision} that is not visible. The deltas
 * apply to both versions of the record.
 *
 * <pre>
 * row      = bytes(record) (bytes(delta) | prepared)*
 * prepared = 0x00 varlong(revision) varlong(sequence) (0x00 bytes(record) | 0x01 bytes(join))
 * </pre>
 *
 * @param record the result of the visible changes
 * @param weight the approximate size of the row, which stands for the cost of reading it
 * @param preparedCount the number of prepared changes
 * @param hasHiddenChange whether a prepared change was skipped
 */
record DeltaChain(CrdtRecord record, int weight, int preparedCount, boolean hasHiddenChange) {
  /** A row may outweigh its record by this fraction, which is about four edits of 2 KB. */
  private static final int RECORD_TO_EXCESS_RATIO = 3;

  private static final int MAX_EXCESS_WEIGHT = 6 << 10;

  /** Each join decodes and encodes the whole record. */
  private static final int MAX_RETAINED_JOIN_COUNT = 2;

  /** Identifies a prepared change. The ids in a row increase, except where the store repeats. */
  private record ChangeId(long revision, long sequence) {
    boolean follows(ChangeId other) {
      return revision == other.revision ? sequence > other.sequence : revision > other.revision;
    }
  }

  /** Returns the chain of a row that has only {@code record}. */
  static DeltaChain of(CrdtRecord record) {
    return new DeltaChain(record, record.getSizeBytes(), 0, false);
  }

  /** Decodes the version of {@code row} that is visible in {@code reader}. */
  static DeltaChain decode(StoreReader reader, byte[] storeKey, byte @Nullable [] row) {
    return decode(
        row, () -> Revision.read(reader, StoreKeys.readPartition(storeKey, 0)).getVisibleNumber());
  }

  /** Like {@link #decode(StoreReader, byte[], byte[])}, with the version that may be published. */
  static RecordVersions decodeVersions(StoreReader reader, byte[] storeKey, byte[] row) {
    DeltaChain chain = decode(reader, storeKey, row);
    boolean isPrepared =
        chain.hasHiddenChange()
            && Revision.read(reader, StoreKeys.readPartition(storeKey, 0)).phase()
                == Revision.Phase.PREPARING;
    return new RecordVersions(chain.record(), (isPrepared ? decodePrepared(row) : chain).record());
  }

  /** Decodes {@code row} with all its changes, also the hidden ones. */
  static DeltaChain decodePrepared(byte @Nullable [] row) {
    return decode(row, () -> Long.MAX_VALUE);
  }

  /** Decodes {@code row}, which is null for an empty record. */
  static DeltaChain decode(byte @Nullable [] row, LongSupplier visibleRevision) {
    if (row == null) {
      return of(CrdtRecord.EMPTY);
    }
    var reader = new ByteReader(row);
    DeltaChain chain = of(CrdtRecord.fromBytes(reader.readBytes()));
    // The store may repeat changes. The deltas of one actor have increasing sequences.
    VersionVector applied = VersionVector.EMPTY;
    var lastId = new ChangeId(0, 0);
    List<Delta> deltas = new ArrayList<>();
    while (reader.hasRemaining()) {
      byte[] encodedDelta = reader.readBytes();
      if (encodedDelta.length == 0) {
        var id = new ChangeId(reader.readVarLong(), reader.readVarLong());
        boolean isJoin = reader.readBoolean();
        byte[] content = reader.readBytes();
        if (id.follows(lastId)) {
          lastId = id;
          chain =
              chain
                  .addDeltas(deltas)
                  .addPreparedChange(id.revision > visibleRevision.getAsLong(), isJoin, content);
          deltas.clear();
        }
        continue;
      }
      Delta delta = Delta.fromBytes(encodedDelta);
      if (!delta.getDot().isCoveredBy(applied)) {
        applied = applied.with(delta.getDot().actor(), delta.getDot().sequence());
        deltas.add(delta);
      }
    }
    return chain.addDeltas(deltas);
  }

  static byte[] encodeRow(CrdtRecord record) {
    return prependLength(record.toBytes());
  }

  /** As above, as a view of {@code writer}, whose content it replaces. */
  static ByteBuffer encodeRow(CrdtRecord record, ByteWriter writer) {
    ByteBuffer encoded = record.toByteBuffer();
    writer.truncate(0);
    writer.writeVarInt(encoded.remaining());
    writer.writeRaw(encoded.array(), encoded.arrayOffset(), encoded.remaining());
    return ByteBuffer.wrap(writer.array(), 0, writer.size());
  }

  static byte[] encodeRow(RecordVersions versions, long revision) {
    byte[] prepared = encodePreparedChange(revision, 0, false, versions.prepared().toBytes());
    return StoreKeys.concatenate(encodeRow(versions.current()), prepared);
  }

  /** Returns a view of {@code writer}, whose content it replaces. */
  static ByteBuffer encodeSuffix(List<Delta> deltas, ByteWriter writer) {
    writer.truncate(0);
    for (int index = 0; index < deltas.size(); index++) {
      deltas.get(index).encodeWithLength(writer);
    }
    return ByteBuffer.wrap(writer.array(), 0, writer.size());
  }

  /**
   * {@code sequence} must be positive, and exceed those of the row's earlier joins in {@code
   * revision}.
   */
  static byte[] encodeSuffix(RecordJoin join, long revision, long sequence) {
    var content = new ByteWriter(join.diff().length + 128);
    join.encode(content);
    return encodePreparedChange(revision, sequence, true, content.toByteArray());
  }

  /** Returns whether to replace the row by the record alone, for speed or to drop erased data. */
  boolean needsReplacement() {
    int recordBytes = record.getSizeBytes();
    return record.isErased()
        || weight - recordBytes > Math.min(recordBytes / RECORD_TO_EXCESS_RATIO, MAX_EXCESS_WEIGHT);
  }

  /** Like {@link #needsReplacement}, for a write-back, which would have to read the row first. */
  boolean needsRewrite() {
    return !record.isPresent()
        || record.isFragmented()
        || preparedCount > MAX_RETAINED_JOIN_COUNT
        || weight > 2 * record.getSizeBytes();
  }

  private DeltaChain addDeltas(List<Delta> deltas) {
    return deltas.isEmpty()
        ? this
        : new DeltaChain(
            record.applyAll(deltas), addWeights(weight, deltas), preparedCount, hasHiddenChange);
  }

  static int addWeights(int weight, List<Delta> deltas) {
    int sum = weight;
    for (int index = 0; index < deltas.size(); index++) {
      sum = IntMath.saturatedAdd(sum, deltas.get(index).estimateSize());
    }
    return sum;
  }

  private DeltaChain addPreparedChange(boolean isHidden, boolean isJoin, byte[] content) {
    if (isHidden) {
      return new DeltaChain(record, weight, preparedCount + 1, true);
    }
    CrdtRecord after =
        isJoin
            ? RecordJoin.decode(new ByteReader(content)).applyTo(record)
            : CrdtRecord.fromBytes(content);
    return new DeltaChain(after, weight + content.length, preparedCount + 1, false);
  }

  private static byte[] encodePreparedChange(
      long revision, long sequence, boolean isJoin, byte[] content) {
    var writer = new ByteWriter(content.length + 16).writeByte(0).writeVarLong(revision);
    return writer.writeVarLong(sequence).writeBoolean(isJoin).writeBytes(content).toByteArray();
  }

  private static byte[] prependLength(byte[] bytes) {
    int length = ByteWriter.getVarLongLength(bytes.length) + bytes.length;
    return new ByteWriter(length).writeBytes(bytes).array();
  }
}
