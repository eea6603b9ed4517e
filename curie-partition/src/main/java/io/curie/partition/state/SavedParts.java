package io.curie.partition.state;

import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.ChangeIndexSavedCodec;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsSavedCodec;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.history.HistoryLogSavedCodec;
import io.curie.partition.migration.PartitionMigration;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.DeltaLogSavedCodec;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored fields of a {@link PartitionState}: one row in {@link StoreTable#METADATA}, with a
 * separately versioned value per part.
 */
@Encoded
record SavedParts(Map<String, byte[]> partsByName) {
  static final StoredFormat<PartitionState.Saved> EPOCH =
      new StoredFormat<>(
          "epoch",
          4,
          PartitionStateSavedCodec::encode,
          PartitionStateSavedCodec::decode,
          Map.of(3, PartitionMigration::convertEpoch));
  static final StoredFormat<DeltaLog.Saved> DELTAS =
      new StoredFormat<>("deltas", 3, DeltaLogSavedCodec::encode, DeltaLogSavedCodec::decode);
  static final StoredFormat<ChangeIndex.Saved> CHANGES =
      new StoredFormat<>(
          "changes",
          4,
          ChangeIndexSavedCodec::encode,
          ChangeIndexSavedCodec::decode,
          Map.of(3, PartitionMigration::convertChanges));
  static final StoredFormat<StagedRows.Saved> CATCH_UP =
      new StoredFormat<>(
          "catch_up",
          4,
          StagedRowsSavedCodec::encode,
          StagedRowsSavedCodec::decode,
          Map.of(3, PartitionMigration::convertCatchUp));
  static final StoredFormat<AdmittedDeltas.Saved> ADMITTED_DELTAS =
      new StoredFormat<>(
          "admitted_deltas", 4, AdmittedDeltasSavedCodec::encode, AdmittedDeltasSavedCodec::decode);
  static final StoredFormat<AdmissionListing.Saved> LISTING =
      new StoredFormat<>(
          "listing", 5, AdmissionListingSavedCodec::encode, AdmissionListingSavedCodec::decode);
  static final StoredFormat<LocalWrites.Saved> WRITES =
      new StoredFormat<>("writes", 3, LocalWritesSavedCodec::encode, LocalWritesSavedCodec::decode);
  static final StoredFormat<IdempotencyTable.Saved> IDEMPOTENCY =
      new StoredFormat<>(
          "idempotency", 3, IdempotencyTableSavedCodec::encode, IdempotencyTableSavedCodec::decode);
  static final StoredFormat<ChangeFeed.Saved> FEED =
      new StoredFormat<>("feed", 3, ChangeFeedSavedCodec::encode, ChangeFeedSavedCodec::decode);

  static final StoredFormat<FeedMarks.Saved> FEED_MARKS =
      new StoredFormat<>("feed_marks", 4, FeedMarksSavedCodec::encode, FeedMarksSavedCodec::decode);

  static final StoredFormat<BatchTable.Saved> BATCHES =
      new StoredFormat<>(
          "batches",
          5,
          BatchTableSavedCodec::encode,
          BatchTableSavedCodec::decode,
          Map.of(4, PartitionMigration::convertBatches));

  static final StoredFormat<HistoryLog.Saved> HISTORY =
      new StoredFormat<>(
          "history",
          5,
          HistoryLogSavedCodec::encode,
          HistoryLogSavedCodec::decode,
          Map.of(4, PartitionMigration::convertHistory));

  SavedParts() {
    this(new LinkedHashMap<>());
  }

  /** The prefix also covers the row of earlier releases. */
  static byte[] getKeyPrefix(int partition) {
    return new ByteWriter().writeByte('p').writeShort(partition).toByteArray();
  }

  private static byte[] getRowKey(int partition) {
    return new ByteWriter().writeRaw(getKeyPrefix(partition)).writeByte('s').toByteArray();
  }

  /** Reads the partition's row, after converting that of an earlier release. */
  static SavedParts read(Store store, int partition) {
    byte[] row = store.get(StoreTable.METADATA, getRowKey(partition));
    if (row != null) {
      return SavedPartsCodec.decode(new ByteReader(row));
    }
    var converted = new SavedParts(PartitionMigration.takeParts(store, partition));
    if (!converted.partsByName.isEmpty()) {
      converted.write(store, partition);
    }
    return converted;
  }

  void write(Store store, int partition) {
    byte[] row = SavedPartsCodec.encode(this, new ByteWriter()).toByteArray();
    store.put(StoreTable.METADATA, getRowKey(partition), row);
  }

  /** Returns null if the part was never saved, so that it starts empty. */
  <T> @Nullable T find(StoredFormat<T> format) {
    byte[] bytes = partsByName.get(format.getName());
    return bytes == null ? null : format.fromBytes(bytes);
  }

  <T> void put(StoredFormat<T> format, T part) {
    partsByName.put(format.getName(), format.toBytes(part));
  }
}
