package io.curie.partition.migration;

import io.curie.control.api.EpochCodec;
import io.curie.control.migration.Version3Epoch;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryGapCodec;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.history.JobSet;
import io.curie.partition.history.JobSetCodec;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.List;
import java.util.Map;

/** Converts a partition of an earlier format version when it is first opened. */
public final class PartitionMigration {
  private PartitionMigration() {}

  /**
   * Deletes the partition's old row, and returns its parts by name, each with version 3. The result
   * is empty if there is no such row. The caller must store the parts before the next checkpoint.
   */
  public static Map<String, byte[]> takeParts(Store store, int partition) {
    byte[] key = new ByteWriter().writeByte('p').writeShort(partition).toByteArray();
    byte[] row = store.get(StoreTable.METADATA, key);
    if (row == null) {
      return Map.of();
    }
    Map<String, byte[]> parts = Version3Parts.splitRow(row);
    store.delete(StoreTable.METADATA, key);
    return parts;
  }

  /** Converts the part {@code epoch}: the current epoch, a flag, and the pending advance. */
  public static void convertEpoch(ByteReader source, ByteWriter target) {
    target.writeNullable(source.readNullable(Version3Epoch::decode), EpochCodec::encode);
    target.writeBoolean(source.readBoolean());
    target.writeNullable(source.readNullable(Version3Epoch::decode), EpochCodec::encode);
    target.writeRaw(source.readRaw(source.remaining()));
  }

  /** Converts the part {@code catch_up}, which has no deferred work and does not list erasures. */
  public static void convertCatchUp(ByteReader source, ByteWriter target) {
    target
        .writeRaw(source.readRaw(source.remaining()))
        .writeVarInt(0)
        .writeVarInt(0)
        .writeBoolean(false);
  }

  /** Version 5 appends the number of original commits that the partition has recorded. */
  public static void convertBatches(ByteReader source, ByteWriter target) {
    target.writeRaw(source.readRaw(source.remaining())).writeVarLong(0);
  }

  /** Converts the part {@code history}. Each gap is a missing range, and no restore is staged. */
  public static void convertHistory(ByteReader source, ByteWriter target) {
    target.writeVarInt(source.readVarInt());
    List<HistoryGap> gaps = source.readList(HistoryGapCodec::decode);
    target.writeList(gaps, HistoryGapCodec::encode).writeVarInt(gaps.size());
    for (HistoryGap gap : gaps) {
      HistoryGapCodec.encode(gap, target);
      target.writeVarInt(0).writeVarInt(HistoryIndex.NO_DAY);
      JobSetCodec.encode(JobSet.ALL, target);
    }
    target.writeBoolean(false).writeList(gaps, (gap, output) -> output.writeInt(gap.actor()));
    target.writeVarInt(0); // An aborted restore may have left rows of any day.
  }

  /** Converts the part {@code changes}, which gains an empty list of runs. */
  public static void convertChanges(ByteReader source, ByteWriter target) {
    target.writeRaw(source.readRaw(source.remaining())).writeVarInt(0);
  }
}
