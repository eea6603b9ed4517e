package io.curie.partition.migration;

import static io.curie.storage.StoredFormat.copyValue;

import com.google.common.collect.Maps;
import io.curie.control.migration.Version3Epoch;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.migration.Version3Admission.Listing;
import io.curie.partition.migration.Version3Admission.Unloaded;
import io.curie.partition.stream.KeySketch;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Splits a partition's row of format version 1, 2 or 3, which has no version and interleaves its
 * parts. The result defines version 3 of each part, so a new layout leaves this class unchanged.
 */
final class Version3Parts {
  private static final int VERSION = 3;

  /** Stands where format version 1 has the change index's number of writes, which it ends with. */
  private static final long SKETCH_MARKER = Long.MAX_VALUE;

  @Encoded
  record Deltas(VersionVector applied, VersionVector gapEnd, List<@Fixed Integer> actors) {}

  @Encoded
  record Tip(@Fixed int actor, long sequence, @Fixed long branchId) {}

  @Encoded
  record Changes(VersionVector horizon, VersionVector indexed, VersionVector newestChange) {}

  @Encoded
  record Progress(
      @Fixed long pinId,
      Coverage coverage,
      Position position,
      VersionVector sequences,
      boolean isFullSync,
      long earlierRowCount,
      long byteCount,
      boolean isAdmitted,
      long appliedKeyCount,
      long joinBatchCount) {}

  record Coverage(List<Range> ranges, VersionVector sequences, @Nullable Scan fullSync) {}

  record Range(RecordKey lastKey, VersionVector sequences) {}

  @Encoded
  record Scan(VersionVector sequences, @Nullable RecordKey lastKey) {}

  @Encoded
  record Position(long rowCount, @Nullable RecordKey lastKey, boolean isFullSync, boolean isEnd) {}

  @Encoded
  record Sweep(boolean isRunning, Scan scan) {}

  @Encoded
  record Step(List<Join> remainingJoins, int remainingKeyCount) {}

  record Join(RecordKey key, VersionVector local, byte[] diff, VersionVector remote) {}

  @Encoded
  record Restarts(Map<Long, Long> epochsBySequence) {}

  @Encoded
  record Admission(Map<RecordKey, List<byte[]>> deltasByKey, List<Unloaded> unloaded) {}

  private final ByteReader row;
  private final Map<String, ByteWriter> parts = new TreeMap<>();
  private final ByteWriter epoch = addPart("epoch");
  private final ByteWriter deltas = addPart("deltas");
  private final ByteWriter changes = addPart("changes");
  private final ByteWriter catchUp = addPart("catch_up");
  private final ByteWriter admission = addPart("admission");
  private final ByteWriter writes = addPart("writes");
  private final ByteWriter idempotency = addPart("idempotency");
  private final ByteWriter feed = addPart("feed");

  private Version3Parts(ByteReader row) {
    this.row = row;
  }

  static Map<String, byte[]> splitRow(byte[] row) {
    var splitter = new Version3Parts(new ByteReader(row));
    splitter.copyFields();
    return new TreeMap<>(Maps.transformValues(splitter.parts, ByteWriter::toByteArray));
  }

  private ByteWriter addPart(String name) {
    return parts.computeIfAbsent(name, _ -> new ByteWriter().writeByte(VERSION));
  }

  private void copyFields() {
    copyValue(row, Version3PartsDeltasCodec::decode, deltas);
    copyChangeIndex();
    copyCatchUp();
    long period = row.readVarLong();
    idempotency
        .writeVarLong(period)
        .writeBoolean(row.readBoolean())
        .writeBoolean(row.readBoolean());
    writes.writeVarLong(row.readVarLong()).writeVarLong(row.readVarLong());
    copyValue(row, input -> input.readNullable(Version3Epoch::decode), epoch);
    // Each later format version appended its fields to the row.
    feed.writeVarLong(row.hasRemaining() ? row.readVarLong() : 0);
    if (row.hasRemaining()) {
      copyValue(row, Version3PartsRestartsCodec::decode, writes);
      copyValue(row, input -> input.readList(Version3PartsTipCodec::decode), deltas);
    } else {
      writes.writeVarInt(0);
      deltas.writeVarInt(0);
    }
    if (row.hasRemaining()) {
      copyUnfinishedCommand();
      idempotency.writeVarLong(row.readVarLong());
    } else {
      writeFinishedCommand();
      // The outcomes of format versions 1 and 2 expire with the second rotation.
      idempotency.writeVarLong(period + 2);
    }
  }

  private void copyChangeIndex() {
    copyValue(row, Version3PartsChangesCodec::decode, changes);
    long writeCount = row.readVarLong();
    if (writeCount == SKETCH_MARKER) {
      changes.writeBytes(row.readBytes()).writeBoolean(row.readBoolean());
      return;
    }
    var keySketch = new KeySketch();
    if (writeCount > 0) {
      // The keys of version 1 count as one, so that they are deleted with the others.
      keySketch.add(RecordKey.of("", ""));
    }
    changes.writeBytes(keySketch.toBytes()).writeBoolean(false);
  }

  private void copyCatchUp() {
    String version1Phase = row.readString();
    long catchUpId = row.readLong();
    catchUp.writeLong(catchUpId).writeLong(row.readLong());
    if (version1Phase.isEmpty()) {
      copyValue(row, Version3PartsProgressCodec::decode, catchUp);
      catchUp.writeNullable(
          row.readNullable(Version3Parts::readVersion1Rows), Version3PartsScanCodec::encode);
      copyValue(row, Version3PartsSweepCodec::decode, catchUp);
    } else {
      convertVersion1CatchUp(catchUpId, version1Phase.equals("APPLYING"));
    }
  }

  /** In format version 1, a catch-up had one pin, with the id {@code catchUpId}. */
  private void convertVersion1CatchUp(long catchUpId, boolean isAdmitted) {
    Position position = Version3PartsPositionCodec.decode(row);
    long byteCount = row.readVarLong();
    VersionVector sequences = VersionVector.decode(row);
    Scan rows = readVersion1Rows(row);
    boolean isFullSync = position.isFullSync();
    var coverage =
        new Coverage(List.of(), VersionVector.EMPTY, isFullSync ? new Scan(sequences, null) : null);
    Version3PartsProgressCodec.encode(
        new Progress(
            catchUpId, coverage, position, sequences, isFullSync, 0, byteCount, isAdmitted, 0, 0),
        catchUp);
    catchUp.writeNullable(byteCount == 0 ? null : rows, Version3PartsScanCodec::encode);
    Version3PartsSweepCodec.encode(new Sweep(false, new Scan(VersionVector.EMPTY, null)), catchUp);
  }

  private static Scan readVersion1Rows(ByteReader reader) {
    Scan rows = Version3PartsScanCodec.decode(reader);
    if (rows.lastKey() != null) {
      reader.readVarLong(); // The number of passed keys, which nothing uses.
    }
    return rows;
  }

  private void copyUnfinishedCommand() {
    epoch.writeBoolean(row.readBoolean());
    Admission admitted = Version3PartsAdmissionCodec.decode(row);
    writeAdmission(
        admitted,
        admitted.unloaded().isEmpty()
            ? null
            : row.readNullable(Version3AdmissionListingCodec::decode));
    boolean hasPendingAdvance = row.readBoolean();
    epoch.writeBoolean(hasPendingAdvance);
    if (hasPendingAdvance) {
      copyValue(row, Version3Epoch::decode, epoch);
      epoch.writeVarInt(row.readVarInt());
      copyValue(row, VersionVector::decode, epoch);
    }
    copyValue(row, Version3PartsStepCodec::decode, catchUp);
  }

  /** Before format version 3, a checkpoint finished the running command. */
  private void writeFinishedCommand() {
    epoch.writeBoolean(false).writeBoolean(false);
    writeAdmission(new Admission(Map.of(), List.of()), null);
    Version3PartsStepCodec.encode(new Step(List.of(), 0), catchUp);
  }

  private void writeAdmission(Admission admitted, @Nullable Listing listing) {
    Version3PartsAdmissionCodec.encode(admitted, admission)
        .writeNullable(listing, Version3AdmissionListingCodec::encode);
  }
}
