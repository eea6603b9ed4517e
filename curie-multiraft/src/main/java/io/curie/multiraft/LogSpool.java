package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.protocol.ByteWriter;
import io.curie.raft.Entry;
import io.curie.raft.RaftLog;
import io.curie.raft.RaftMessage;
import io.curie.raft.RaftMessageCodec;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Applied entries that a member lacks, queued on the leader's disk: those after a snapshot in
 * transfer, or those of a {@link LagSpools lagging member}. The log in memory can then be compacted
 * as usual.
 *
 * <p>Row {@code 'l' + group + sequence} in {@link StoreTable#METADATA} is a {@link
 * RaftMessage.Append}. No row outlives its process.
 */
final class LogSpool {
  static final byte KEY_TAG = 'l';

  private final Store store;
  private final SpoolSpace space;
  private final GroupReplica<?> replica;
  private final long term;
  private final int chunkBytes;
  private final long startIndex;
  private final Queue<Integer> unreadChunkSizes = new ArrayDeque<>();
  private long lastIndex;
  private long sizeBytes;
  private long readCount;
  private long writeCount;
  private boolean isClosed;

  /**
   * Creates an empty spool of the entries after {@code startIndex} of the leader {@code replica}.
   */
  LogSpool(
      Store store, SpoolSpace space, GroupReplica<?> replica, long startIndex, int chunkBytes) {
    this.space = space;
    this.store = store;
    this.replica = replica;
    this.chunkBytes = chunkBytes;
    term = replica.getTerm();
    this.startIndex = startIndex;
    lastIndex = startIndex;
  }

  long getStartIndex() {
    return startIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getTerm() {
    return term;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isEmpty() {
    return readCount == writeCount;
  }

  boolean isUnused() {
    return writeCount == 0;
  }

  /** Adds the entries up to {@code endIndex}, or as many as {@code maxChunkCount} chunks hold. */
  void append(long endIndex, int maxChunkCount) {
    int chunkCount = 0;
    while (chunkCount < maxChunkCount && appendChunk(endIndex)) {
      chunkCount++;
    }
  }

  private boolean appendChunk(long endIndex) {
    RaftLog log = replica.raft.getLog();
    // Entries are compacted without being spooled only once every member has them.
    long previousIndex = Math.max(lastIndex, log.getBaseIndex());
    if (previousIndex >= endIndex) {
      return false;
    }
    List<Entry> entries = new ArrayList<>();
    lastIndex = previousIndex;
    while (lastIndex < endIndex && log.getSizeBytes(previousIndex, lastIndex) < chunkBytes) {
      entries.add(log.getEntry(++lastIndex));
    }
    long previousTerm = log.getPrefix(previousIndex).term();
    var writer = new ByteWriter();
    RaftMessageCodec.encode(
        new RaftMessage.Append(
            term, previousIndex, previousTerm, entries, lastIndex, 0, null, /* isDurable= */ false),
        writer);
    sizeBytes += writer.size();
    space.recordWrite(writer.size());
    unreadChunkSizes.add(writer.size());
    store.put(StoreTable.METADATA, getKey(writeCount++), writer.toByteArray());
    return true;
  }

  /**
   * Passes the next chunks to {@code callback}: at most {@code maxCount}, and no further one after
   * {@code maxBytes}. It deletes them, because the sender keeps what it may have to repeat. Once
   * closed, it passes none.
   */
  void readChunks(int maxCount, long maxBytes, Consumer<List<byte[]>> callback) {
    List<byte[]> keys = new ArrayList<>();
    for (long byteCount = 0; !isEmpty() && keys.size() < maxCount && byteCount < maxBytes; ) {
      byteCount += unreadChunkSizes.remove();
      keys.add(getKey(readCount++));
    }
    store.prefetch(
        StoreTable.METADATA,
        keys,
        () -> callback.accept(isClosed ? List.of() : keys.stream().map(this::takeChunk).toList()));
  }

  void close() {
    isClosed = true;
    store.deleteRange(StoreTable.METADATA, getKey(0), getKey(writeCount));
    recordDeletion(sizeBytes);
  }

  private byte[] takeChunk(byte[] key) {
    byte[] chunk = requireNonNull(store.get(StoreTable.METADATA, key));
    store.delete(StoreTable.METADATA, key);
    recordDeletion(chunk.length);
    return chunk;
  }

  private void recordDeletion(long deletedBytes) {
    sizeBytes -= deletedBytes;
    space.recordDeletion(deletedBytes);
  }

  private byte[] getKey(long sequence) {
    return new ByteWriter()
        .writeByte(KEY_TAG)
        .writeShort(replica.getId())
        .writeLong(sequence)
        .toByteArray();
  }
}
