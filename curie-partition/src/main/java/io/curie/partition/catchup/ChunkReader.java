package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.history.JobSetCodec;
import io.curie.protocol.ByteWriter;
import io.curie.records.KeyedRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads the chunks that answer one request from a pinned state. It waits for the disk, so it runs
 * on the store's reader threads, on one at a time. The source's {@link PinnedState#readJobs} follow
 * the rows of the first chunk.
 */
final class ChunkReader {
  /** Bounds the time that the receiver needs to stage a chunk. */
  private static final int MAX_CHUNK_ROW_COUNT = 128;

  /** Keys counted per chunk, for the receiver's estimate of the time left. */
  private static final int COUNTED_KEYS_PER_CHUNK = 16 * MAX_CHUNK_ROW_COUNT;

  private final PinnedState state;
  private final RowRequest request;
  private final int chunkBytes;
  private final boolean isFullSync;
  private final KeyCursor sentKeys;
  private final KeyCursor countedKeys;
  private final Iterator<KeyedRecord> records;
  private Position position;
  private long totalRowCount;
  private boolean isCounted;

  ChunkReader(
      PinnedState state,
      RowRequest request,
      Supplier<KeyCursor> keys,
      boolean isFullSync,
      int chunkBytes) {
    this.state = state;
    this.request = request;
    this.isFullSync = isFullSync;
    this.chunkBytes = chunkBytes;
    position = request.position();
    sentKeys = keys.get();
    countedKeys = keys.get();
    records = state.readRecords(sentKeys);
    totalRowCount = position.rowCount();
  }

  /** Returns at least one chunk, and ends with the last one or the one that reaches the limit. */
  List<RowChunk> readChunks(long maxBytes) {
    List<RowChunk> chunks = new ArrayList<>();
    long byteCount = 0;
    do {
      countKeys();
      chunks.add(readChunk());
      byteCount += chunks.getLast().rows().length;
    } while (byteCount < maxBytes && !position.isEnd());
    return chunks;
  }

  void close() {
    sentKeys.close();
    countedKeys.close();
  }

  private void countKeys() {
    if (!isCounted) {
      int keyCount = countedKeys.listNext(COUNTED_KEYS_PER_CHUNK).size();
      totalRowCount += keyCount;
      isCounted = keyCount < COUNTED_KEYS_PER_CHUNK;
    }
  }

  private RowChunk readChunk() {
    RecordKey afterKey = position.lastKey();
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    while (records.hasNext() && rows.size() < MAX_CHUNK_ROW_COUNT && byteCount < chunkBytes) {
      KeyedRecord next = records.next();
      VersionVector known = request.sequences().max(request.coverage().getSequences(next.key()));
      rows.add(new Row(next.key(), next.record().diff(known)));
      byteCount += rows.getLast().diff().estimateSize();
    }
    position =
        new Position(
            position.rowCount() + rows.size(),
            rows.isEmpty() ? afterKey : rows.getLast().key(),
            isFullSync,
            !records.hasNext());
    byte[] encodedRows = Row.encodeAll(rows);
    if (afterKey == null) {
      var writer = new ByteWriter(encodedRows.length + 64).writeRaw(encodedRows);
      encodedRows = JobSetCodec.encode(state.readJobs(), writer).toByteArray();
    }
    return new RowChunk(
        request.partition(),
        request.catchUpId(),
        request.pinId(),
        request.attempt(),
        afterKey == null ? state.getSequences() : null,
        afterKey,
        position,
        isCounted ? totalRowCount - position.rowCount() : -1,
        encodedRows);
  }
}
