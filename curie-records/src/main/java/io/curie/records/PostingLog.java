package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjLongConsumer;

/**
 * The recent changes of one {@link PostingTree}, from which it recovers those that its blocks lack.
 * A position is a byte offset. The log is stored in chunks, keyed by their start positions.
 */
final class PostingLog {
  private static final int CHUNK_BYTES = 16 << 10;

  private record Chunk(long startPosition, long endPosition) {}

  private final Store store;
  private final byte[] keyPrefix;
  private final Queue<Chunk> storedChunks = new ArrayDeque<>();
  private final ByteWriter openChunk = new ByteWriter();
  private long openChunkPosition;

  /** Opens the log, which ends at {@code minimumPosition} if all of it has been truncated. */
  PostingLog(Store store, byte[] keyPrefix, long minimumPosition) {
    this.store = store;
    this.keyPrefix = keyPrefix;
    openChunkPosition = minimumPosition;
  }

  /** Passes each stored change and its position to {@code visitor}. Must be the first call. */
  void replay(ObjLongConsumer<Posting> visitor) {
    try (StoreCursor rows = store.openPrefixCursor(StoreTable.POSTINGS, keyPrefix)) {
      while (rows.next()) {
        long start = new ByteReader(rows.getKey(), keyPrefix.length, Long.BYTES).readLong();
        long position = start;
        for (var change = new BlockReader(rows.getValue()); change.isValid(); change.advance()) {
          visitor.accept(change.toPosting(), position);
          position = start + change.getEndOffset();
        }
        storedChunks.add(new Chunk(start, position));
        openChunkPosition = position;
      }
    }
  }

  long getEndPosition() {
    return openChunkPosition + openChunk.size();
  }

  /** Appends the result of {@link Posting#encode}. */
  void append(ByteWriter entry) {
    openChunk.writeRaw(entry.array(), 0, entry.size());
    if (openChunk.size() >= CHUNK_BYTES) {
      flush();
    }
  }

  /** Writes all appended changes to the store. */
  void flush() {
    if (openChunk.size() > 0) {
      store.insert(StoreTable.POSTINGS, encodeKey(openChunkPosition), openChunk.toByteArray());
      storedChunks.add(new Chunk(openChunkPosition, getEndPosition()));
      openChunkPosition = getEndPosition();
      openChunk.truncate(0);
    }
  }

  /** Deletes the stored chunks that have no change from {@code position} on. */
  void truncate(long position) {
    while (!storedChunks.isEmpty() && storedChunks.element().endPosition() <= position) {
      store.delete(StoreTable.POSTINGS, encodeKey(storedChunks.remove().startPosition()));
    }
  }

  private byte[] encodeKey(long position) {
    return new ByteWriter().writeRaw(keyPrefix).writeLong(position).toByteArray();
  }
}
