package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs the rows that a client restores into one partition. Their keys must ascend. */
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
  private final List<Row> rows = new ArrayList<>();
  private CatchUpMessage.Position position = CatchUpMessage.Position.START;
  private long byteCount;

  /** {@code sequences} is the causal context of the rows. */
  public RestoreChunks(int partition, long restoreId, VersionVector sequences, boolean isFullSync) {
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

  private CatchUpMessage.RowChunk createChunk(boolean isEnd) {
    RecordKey afterKey = position.lastKey();
    position =
        new CatchUpMessage.Position(
            position.rowCount() + rows.size(),
            rows.isEmpty() ? afterKey : rows.getLast().key(),
            isFullSync,
            isEnd);
    byte[] encodedRows = Row.encodeAll(rows);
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
