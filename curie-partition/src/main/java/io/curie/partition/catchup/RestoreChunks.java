package io.curie.partition.catchup;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryCoverage;
import io.curie.partition.history.HistoryCoverageCodec;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Partitioner;
import io.curie.records.HistoryRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs the rows that a client restores into one partition. Their keys must ascend. Since format
 * version 5, a {@link HistoryCoverage} follows the rows of the first chunk.
 */
public final class RestoreChunks {
  /** Leaves room for the envelope in a frame between nodes. */
  public static final int MAX_CHUNK_BYTES = 127 << 20;

  // These bound the time for which a chunk blocks a shard.
  private static final int MAX_ROW_COUNT = 128;
  private static final int TARGET_BYTES = 256 << 10;

  private final int partition;
  private final long restoreId;
  private final VersionVector sequences;
  private final boolean isFullSync;
  private final HistoryCoverage coverage;
  private final List<Row> rows = new ArrayList<>();
  private CatchUpMessage.Position position = CatchUpMessage.Position.START;
  private long byteCount;

  /** {@code sequences} is the causal context of the rows. */
  public RestoreChunks(
      int partition,
      long restoreId,
      VersionVector sequences,
      boolean isFullSync,
      HistoryCoverage coverage) {
    this.coverage = coverage;
    this.partition = partition;
    this.restoreId = restoreId;
    this.sequences = sequences;
    this.isFullSync = isFullSync;
  }

  /** Returns a chunk if {@code row} fills one. */
  public CatchUpMessage.@Nullable RowChunk add(Row row) {
    rows.add(row);
    byteCount += row.diff().estimateSize();
    return rows.size() == MAX_ROW_COUNT || byteCount >= TARGET_BYTES ? createChunk(false) : null;
  }

  /** Returns the last chunk, which may be empty. */
  public CatchUpMessage.RowChunk finish() {
    return createChunk(true);
  }

  /**
   * Throws a {@link RuntimeException} unless a site can stage {@code chunk}. A row that cannot be
   * joined would stop every replica, so each one is joined here first.
   */
  public static void checkChunk(CatchUpMessage.RowChunk chunk, int partitionCount) {
    var _ = readCoverage(chunk);
    RecordKey lastKey = chunk.afterKey();
    boolean isValid =
        chunk.rows().length < MAX_CHUNK_BYTES
            && chunk.partition() >= 0
            && chunk.partition() < partitionCount
            && (lastKey == null) == (chunk.pinSequences() != null);
    for (Row row : Row.decodeAll(chunk.rows())) {
      RecordKey key = HistoryRows.getRecordKey(row.key());
      CrdtRecord record =
          CrdtRecord.EMPTY.join(VersionVector.EMPTY, row.diff(), VersionVector.EMPTY);
      if (HistoryRows.isRowKey(row.key()) && !record.isEmpty()) {
        RecordedWrite.fromRow(record).checkEffect();
      }
      isValid &=
          (lastKey == null || lastKey.compareTo(row.key()) < 0)
              && Partitioner.getPartition(key.getTable(), key.getKey(), partitionCount)
                  == chunk.partition()
              && !(record.isEmpty() && chunk.end().isFullSync());
      lastKey = row.key();
    }
    if (!isValid || !Objects.equals(lastKey, chunk.end().lastKey())) {
      throw new MalformedDataException("chunk is not part of a catch-up of its partition");
    }
  }

  /**
   * Returns null unless {@code chunk} is the first one of a restore, or of a rejoin of version 5 or
   * later. An earlier backup records no missing history, and counts as complete.
   */
  public static @Nullable HistoryCoverage readCoverage(CatchUpMessage.RowChunk chunk) {
    if (chunk.afterKey() != null) {
      return null;
    }
    ByteReader reader = Row.skipAll(chunk.rows());
    if (reader.hasRemaining()) {
      return HistoryCoverageCodec.decode(reader);
    }
    VersionVector sequences = chunk.pinSequences();
    return sequences != null && chunk.end().isFullSync()
        ? new HistoryCoverage(sequences, List.of())
        : null;
  }

  /** Returns whether {@code chunk} is a first one of version 5 or later. */
  public static boolean hasCoverage(CatchUpMessage.RowChunk chunk) {
    return Row.skipAll(chunk.rows()).hasRemaining();
  }

  private CatchUpMessage.RowChunk createChunk(boolean isEnd) {
    RecordKey afterKey = position.lastKey();
    position =
        new CatchUpMessage.Position(
            position.rowCount() + rows.size(),
            rows.isEmpty() ? afterKey : rows.getLast().key(),
            isFullSync,
            isEnd);
    byte[] encodedRows = Row.encodeAll(rows);
    if (afterKey == null) {
      var writer = new ByteWriter(encodedRows.length + 256).writeRaw(encodedRows);
      HistoryCoverageCodec.encode(coverage, writer);
      encodedRows = writer.toByteArray();
    }
    rows.clear();
    byteCount = 0;
    return new CatchUpMessage.RowChunk(
        partition,
        /* catchUpId= */ restoreId,
        /* pinId= */ restoreId,
        /* attempt= */ 0,
        afterKey == null ? sequences : null,
        afterKey,
        position,
        /* remainingRowCount= */ -1,
        encodedRows);
  }
}
