package io.curie.storage;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries by increasing positive sequence number, with gaps allowed. Entries stay in memory until
 * {@link #save}, so those that are truncated between two checkpoints never reach the store. Not
 * thread-safe.
 *
 * <p>Layout in {@link StoreTable#STREAMS}: the row {@code keyPrefix} lists the chunks, and the row
 * {@code keyPrefix + id} holds one chunk's length-prefixed entries.
 */
public final class SequenceLog {
  /** Consecutive entries. The id is the sequence number of the first entry that it ever held. */
  private static final class Chunk {
    final long id;
    long firstSequence;
    int entryCount;
    long byteCount;
    @Nullable PackedEntries entries;

    /** The start of the only entry of an oversized chunk, once it has been read. */
    byte @Nullable [] head;

    boolean isDirty;
    boolean isStored;

    /** Is false only after {@link #entries} were read from the store, until the read-ahead. */
    boolean hasLoadedSuccessor = true;

    Chunk(long id) {
      this.id = id;
    }

    long getLastSequence() {
      return firstSequence + entryCount - 1;
    }
  }

  private static final int HEAD_BYTES = 16;

  /** This many logs of a store may have a {@link #lastLoadedChunk}. */
  private static final int MAX_LOADED_CHUNK_COUNT = 128;

  private final Store store;
  private final byte[] keyPrefix;
  private final int chunkBytes;
  private final TreeMap<Long, Chunk> chunks = new TreeMap<>();

  /** The first and last sequence number of each maximal run of consecutive entries. */
  private final List<long[]> runs = new ArrayList<>();

  private @Nullable Chunk lastChunk;
  private @Nullable Chunk lastFoundChunk;

  /** The only unchanged chunk but the last that stays in memory. */
  private @Nullable Chunk lastLoadedChunk;

  private long byteCount;
  private boolean isDirty;
  private boolean isWriteThrough;

  /** Opens the log at {@code keyPrefix}, which must not be a prefix of another log's. */
  public SequenceLog(Store store, byte[] keyPrefix, int chunkBytes) {
    this.store = store;
    this.keyPrefix = keyPrefix;
    this.chunkBytes = chunkBytes;
    byte[] directory = store.get(StoreTable.STREAMS, keyPrefix);
    if (directory != null) {
      for (Chunk chunk : new ByteReader(directory).readList(SequenceLog::decodeChunkHeader)) {
        chunks.put(chunk.id, chunk);
        byteCount += chunk.byteCount;
        extendRuns(chunk.firstSequence, chunk.getLastSequence());
        lastChunk = chunk;
      }
    }
  }

  /**
   * Opens a log that moves each full chunk to the store's write buffer, whose size starts
   * checkpoints. It is for a log that can grow by far more than the write-ahead log does.
   */
  public static SequenceLog openWriteThrough(Store store, byte[] keyPrefix, int chunkBytes) {
    var log = new SequenceLog(store, keyPrefix, chunkBytes);
    log.isWriteThrough = true;
    return log;
  }

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Returns the lowest sequence number, or 0 if the log is empty. */
  public long getFirstSequence() {
    return isEmpty() ? 0 : runs.getFirst()[0];
  }

  /** Returns the highest sequence number, or 0 if the log is empty. */
  public long getLastSequence() {
    return isEmpty() ? 0 : runs.getLast()[1];
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the size of the chunks of the entries from {@code first} to {@code last}. */
  public long sumChunkBytes(long first, long last) {
    long sum = 0;
    for (Chunk chunk : chunks.subMap(findChunk(first).id, true, last, true).values()) {
      sum += chunk.byteCount;
    }
    return sum;
  }

  /** Returns the highest {@code end} such that the log holds all of {@code (sequence, end]}. */
  public long getContiguousEnd(long sequence) {
    if (lastChunk != null && sequence + 1 >= lastChunk.firstSequence) {
      return Math.max(sequence, lastChunk.getLastSequence());
    }
    for (long[] run : runs) {
      if (run[0] <= sequence + 1 && sequence < run[1]) {
        return run[1];
      }
    }
    return sequence;
  }

  /** Returns the lowest sequence number above {@code sequence}, or {@code Long.MAX_VALUE}. */
  public long getNextSequence(long sequence) {
    for (long[] run : runs) {
      if (sequence < run[1]) {
        return Math.max(run[0], sequence + 1);
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns a copy of the entry at {@code sequence}, which the log must hold. */
  public byte[] get(long sequence) {
    ByteReader entry = read(sequence);
    return entry.readRaw(entry.remaining());
  }

  /** Like {@link #get}, without a copy. The bytes are valid until {@link #truncateSuffix}. */
  public ByteReader read(long sequence) {
    Chunk chunk = findChunk(sequence);
    ByteReader entry = loadEntries(chunk).read(Math.toIntExact(sequence - chunk.firstSequence));
    if (!chunk.isDirty && isOversized(chunk)) {
      chunk.entries = null;
    }
    if (!chunk.hasLoadedSuccessor && sequence - chunk.firstSequence >= chunk.entryCount / 2) {
      loadSuccessor(chunk);
    }
    return entry;
  }

  /** Like {@link #read}, but may end after 16 bytes, so that a large entry is not loaded again. */
  public ByteReader readHead(long sequence) {
    Chunk chunk = findChunk(sequence);
    if (!isOversized(chunk)) {
      return read(sequence);
    }
    if (chunk.head == null) {
      ByteReader entry = read(sequence);
      chunk.head = entry.readRaw(Math.min(HEAD_BYTES, entry.remaining()));
    }
    return new ByteReader(chunk.head);
  }

  /** Appends {@code entry}. Its {@code sequence} must exceed {@link #getLastSequence}. */
  public void append(long sequence, byte[] entry) {
    if (sequence <= getLastSequence()) {
      throw new IllegalArgumentException(
          "sequence=%d does not exceed lastSequence=%d".formatted(sequence, getLastSequence()));
    }
    Chunk chunk = lastChunk;
    if (chunk == null
        || chunk.entries == null
        || entry.length > chunkBytes
        || chunk.entries.getRetainedBytes() >= chunkBytes
        || sequence != chunk.getLastSequence() + 1) {
      // The successor of a full chunk will fill too. Growing would allocate four times its size.
      boolean isFull =
          chunk != null && chunk.entries != null && chunk.entries.getRetainedBytes() >= chunkBytes;
      if (chunk != null && isWriteThrough) {
        saveChunk(chunk);
        chunk.entries = null;
      }
      chunk = new Chunk(sequence);
      chunk.firstSequence = sequence;
      chunk.entries =
          new PackedEntries(Math.max(entry.length, isFull ? chunkBytes + chunkBytes / 16 : 256));
      chunks.put(sequence, chunk);
      lastChunk = chunk;
    }
    loadEntries(chunk).add(entry);
    chunk.entryCount++;
    recordChange(chunk, entry.length);
    extendRuns(sequence, sequence);
  }

  /**
   * Returns the highest chunk boundary that leaves at least {@code retainedBytes} of the entries up
   * to {@code sequence} when the prefix is truncated there, or 0 if there is none.
   */
  public long findTruncationPoint(long sequence, long retainedBytes) {
    long seenBytes = 0;
    if (byteCount > retainedBytes) {
      for (Chunk chunk : chunks.headMap(sequence, true).descendingMap().values()) {
        if (seenBytes >= retainedBytes) {
          return chunk.getLastSequence();
        }
        seenBytes += chunk.getLastSequence() <= sequence ? chunk.byteCount : 0;
      }
    }
    return 0;
  }

  /** Removes the entries up to and including {@code sequence}. */
  public void truncatePrefix(long sequence) {
    while (!chunks.isEmpty() && chunks.firstEntry().getValue().firstSequence <= sequence) {
      Chunk chunk = chunks.firstEntry().getValue();
      int removedCount = (int) Math.min(chunk.entryCount, sequence - chunk.firstSequence + 1);
      removeEntries(chunk, 0, removedCount);
      chunk.firstSequence += removedCount;
    }
    runs.removeIf(run -> run[1] <= sequence);
    if (!isEmpty()) {
      runs.getFirst()[0] = Math.max(runs.getFirst()[0], sequence + 1);
    }
  }

  /** Removes the entries above {@code sequence}. */
  public void truncateSuffix(long sequence) {
    while (lastChunk != null && lastChunk.getLastSequence() > sequence) {
      int keptCount = (int) Math.max(0, sequence - lastChunk.firstSequence + 1);
      removeEntries(lastChunk, keptCount, lastChunk.entryCount);
    }
    runs.removeIf(run -> run[0] > sequence);
    if (!isEmpty()) {
      runs.getLast()[1] = Math.min(runs.getLast()[1], sequence);
    }
  }

  /** Writes the changes to the store and releases the memory of all chunks but the last. */
  public void save() {
    for (Chunk chunk : chunks.values()) {
      saveChunk(chunk);
      if (chunk.id != chunks.lastKey() || isOversized(chunk)) {
        chunk.entries = null;
      }
    }
    if (isDirty) {
      var directory = new ByteWriter().writeList(chunks.values(), SequenceLog::encodeChunkHeader);
      store.put(StoreTable.STREAMS, keyPrefix, directory.toByteArray());
      isDirty = false;
    }
  }

  private void saveChunk(Chunk chunk) {
    if (chunk.isDirty) {
      store.put(StoreTable.STREAMS, getKey(chunk), loadEntries(chunk).toBytes());
      chunk.isDirty = false;
      chunk.isStored = true;
    }
  }

  private Chunk findChunk(long sequence) {
    if (lastChunk != null && sequence >= lastChunk.firstSequence) {
      return lastChunk;
    }
    if (lastFoundChunk == null
        || sequence < lastFoundChunk.firstSequence
        || sequence > lastFoundChunk.getLastSequence()) {
      lastFoundChunk =
          Objects.requireNonNull(chunks.floorEntry(sequence), "entry is truncated").getValue();
    }
    return lastFoundChunk;
  }

  /** A shard has hundreds of logs, so none may keep an entry of megabytes in memory. */
  private boolean isOversized(Chunk chunk) {
    return chunk.entryCount == 1 && chunk.byteCount > chunkBytes;
  }

  private void extendRuns(long firstSequence, long lastSequence) {
    if (!isEmpty() && runs.getLast()[1] + 1 == firstSequence) {
      runs.getLast()[1] = lastSequence;
    } else {
      runs.add(new long[] {firstSequence, lastSequence});
    }
  }

  private void removeEntries(Chunk chunk, int fromIndex, int toIndex) {
    if (toIndex - fromIndex == chunk.entryCount) {
      recordChange(chunk, -chunk.byteCount);
      chunks.remove(chunk.id);
      lastFoundChunk = null;
      Map.Entry<Long, Chunk> last = chunks.lastEntry();
      lastChunk = last == null ? null : last.getValue();
      if (chunk.isStored) {
        store.delete(StoreTable.STREAMS, getKey(chunk));
      }
      return;
    }
    recordChange(chunk, -loadEntries(chunk).remove(fromIndex, toIndex));
    chunk.entryCount -= toIndex - fromIndex;
  }

  private void recordChange(Chunk chunk, long addedBytes) {
    chunk.byteCount += addedBytes;
    chunk.isDirty = true;
    byteCount += addedBytes;
    isDirty = true;
  }

  private PackedEntries loadEntries(Chunk chunk) {
    if (chunk.entries == null) {
      byte[] row = Objects.requireNonNull(store.get(StoreTable.STREAMS, getKey(chunk)), "chunk");
      replaceLoadedChunk(chunk);
      chunk.entries = PackedEntries.fromBytes(row);
      chunk.hasLoadedSuccessor = false;
    }
    return chunk.entries;
  }

  /** Readers of old entries ascend, so only their first chunk makes the store's thread wait. */
  private void loadSuccessor(Chunk chunk) {
    chunk.hasLoadedSuccessor = true;
    Map.Entry<Long, Chunk> next = chunks.higherEntry(chunk.id);
    if (next != null && next.getValue().entries == null && !isOversized(next.getValue())) {
      store.load(StoreTable.STREAMS, List.of(getKey(next.getValue())), () -> {});
    }
  }

  /** Readers may pass all logs of a store while no checkpoint runs. */
  private void replaceLoadedChunk(Chunk replacement) {
    releaseLoadedChunk();
    lastLoadedChunk = replacement;
    store.logsWithLoadedChunk.addLast(this);
    if (store.logsWithLoadedChunk.size() > MAX_LOADED_CHUNK_COUNT) {
      store.logsWithLoadedChunk.removeFirst().releaseLoadedChunk();
    }
  }

  private void releaseLoadedChunk() {
    if (lastLoadedChunk != null && !lastLoadedChunk.isDirty && !lastLoadedChunk.equals(lastChunk)) {
      lastLoadedChunk.entries = null;
    }
    lastLoadedChunk = null;
  }

  private byte[] getKey(Chunk chunk) {
    return new ByteWriter().writeRaw(keyPrefix).writeLong(chunk.id).toByteArray();
  }

  private static void encodeChunkHeader(Chunk chunk, ByteWriter writer) {
    writer.writeVarLong(chunk.id).writeVarLong(chunk.firstSequence - chunk.id);
    writer.writeVarInt(chunk.entryCount).writeVarLong(chunk.byteCount);
  }

  private static Chunk decodeChunkHeader(ByteReader reader) {
    var chunk = new Chunk(reader.readVarLong());
    chunk.firstSequence = chunk.id + reader.readVarLong();
    chunk.entryCount = reader.readVarInt();
    chunk.byteCount = reader.readVarLong();
    chunk.isStored = true;
    return chunk;
  }
}
