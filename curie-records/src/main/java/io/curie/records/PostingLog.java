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

  private record Chunk(long startPosition, long endPosition, int taggedBytes) {}

  private final Store store;
  private final byte[] keyPrefix;
  private final Queue<Chunk> storedChunks = new ArrayDeque<>();
  private final ByteWriter openChunk = new ByteWriter();
  private long openChunkPosition;
  private int openTaggedBytes;
  private long storedTaggedBytes;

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
        int taggedBytes = 0;
        for (var change = new BlockReader(rows.getValue()); change.isValid(); change.advance()) {
          visitor.accept(change.toPosting(), position);
          long endPosition = start + change.getEndOffset();
          taggedBytes += change.hasTag() ? (int) (endPosition - position) : 0;
          position = endPosition;
        }
        addChunk(new Chunk(start, position, taggedBytes));
        openChunkPosition = position;
      }
    }
  }

  long getEndPosition() {
    return openChunkPosition + openChunk.size();
  }

  /** Returns the size of the changes with a tag, in the chunks that have not been truncated. */
  long getTaggedBytes() {
    return storedTaggedBytes + openTaggedBytes;
  }

  /** Appends results of {@link Posting#encode}, of which {@code taggedBytes} have a tag. */
  void append(ByteWriter entries, int taggedBytes) {
    openChunk.writeRaw(entries.array(), 0, entries.size());
    openTaggedBytes += taggedBytes;
    if (openChunk.size() >= CHUNK_BYTES) {
      flush();
    }
  }

  /** Writes all appended changes to the store. */
  void flush() {
    if (openChunk.size() > 0) {
      store.insert(StoreTable.POSTINGS, encodeKey(openChunkPosition), openChunk.toByteArray());
      addChunk(new Chunk(openChunkPosition, getEndPosition(), openTaggedBytes));
      openTaggedBytes = 0;
      openChunkPosition = getEndPosition();
      openChunk.truncate(0);
    }
  }

  /** Deletes the stored chunks that have no change from {@code position} on. */
  void truncate(long position) {
    while (!storedChunks.isEmpty() && storedChunks.element().endPosition() <= position) {
      Chunk chunk = storedChunks.remove();
      storedTaggedBytes -= chunk.taggedBytes();
      store.delete(StoreTable.POSTINGS, encodeKey(chunk.startPosition()));
    }
  }

  private void addChunk(Chunk chunk) {
    storedChunks.add(chunk);
    storedTaggedBytes += chunk.taggedBytes();
  }

  private byte[] encodeKey(long position) {
    return new ByteWriter().writeRaw(keyPrefix).writeLong(position).toByteArray();
  }
}
