package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A shard's ordered key-value tables: a write-back buffer over a durable engine. Writes are visible
 * at once and never block. They become durable only through {@link #checkpoint}, and a crash
 * returns all tables together to the state at one call of it.
 *
 * <p>The store keeps the arrays that it is given; callers must not modify them afterward. It is not
 * thread-safe, and neither are its cursors and snapshots. {@link RocksStorage} and {@link
 * MemoryStorage} open stores.
 */
public final class Store implements StoreReader, AutoCloseable {
  private static final int MIN_MERGED_BUFFER_COUNT = 4;

  /** Bounds the time of one merge of frozen buffers, which runs on the store's thread. */
  private static final int MAX_MERGED_BYTES = 1 << 20;

  /** In the order of their last loads. Only {@link SequenceLog} uses it. */
  final SequencedSet<SequenceLog> logsWithLoadedChunk = new LinkedHashSet<>();

  private final Engine engine;
  private final RowLoader loader;
  private final PrefixSnapshots prefixSnapshots;

  /** Oldest first. The last one is {@link #activeBuffer}; the others are frozen. */
  private final List<WriteBuffer> buffers = new ArrayList<>();

  private final List<Runnable> waitingCallbacks = new ArrayList<>();

  /**
   * The buffers of each open snapshot, by its ordinal, counted from 0. Those of {@link
   * #prefixSnapshots} change, and are not listed.
   */
  private final NavigableMap<Long, List<WriteBuffer>> openSnapshots = new TreeMap<>();

  private WriteBuffer activeBuffer = new WriteBuffer();
  private OverlayReader reader;
  private long writeCount;
  private long writtenBytes;
  private long frozenBytes;
  private long retainedBytes;

  /** The number of oldest buffers that the waiting checkpoints cover. */
  private int requestedBufferCount;

  /** The number of snapshots that preceded the last request of a checkpoint. */
  private long coveredSnapshotCount;

  private boolean isWriting;
  private Runnable checkpointListener = () -> {};
  private long openedSnapshotCount;

  Store(Engine engine) {
    this.engine = engine;
    loader = new RowLoader(engine);
    prefixSnapshots = new PrefixSnapshots(engine, this::updateRetainedBytes);
    buffers.add(activeBuffer);
    reader = new OverlayReader(List.copyOf(buffers), loader);
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    return reader.get(table, key);
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    return reader.openCursor(table, from, toExclusive, reverse);
  }

  /** Returns whether a {@link #get} of {@code key} would read no file. */
  public boolean isInMemory(StoreTable table, byte[] key) {
    return loader.isInMemory(table, key) || !BufferedWrite.find(buffers, table, key).isSuffix();
  }

  /**
   * Reads those of {@code keys} that are not in memory on other threads, for a request that waits,
   * and then runs {@code onLoaded} on the store's thread; during this call if there are none. A
   * {@link #get} of them then usually reads only memory. No result depends on it.
   */
  public void load(StoreTable table, List<byte[]> keys, Runnable onLoaded) {
    List<byte[]> missingKeys = new ArrayList<>(keys);
    missingKeys.removeIf(key -> isInMemory(table, key));
    loader.load(table, missingKeys, onLoaded);
  }

  /** Makes the calls of {@link #load} share multi-gets until {@code scheduler} runs its task. */
  public void setLoadScheduler(Executor scheduler) {
    loader.setBatchScheduler(scheduler);
  }

  /**
   * Runs {@code read} on another thread, and passes its result to {@code onRead} on the store's
   * thread, possibly during this call. {@code read} may use only snapshots, which must stay open
   * until then. Each caller bounds its own reads in progress.
   */
  public <T> void readInBackground(Supplier<T> read, Consumer<T> onRead) {
    engine.readInBackground(read, onRead);
  }

  /**
   * Like {@link #readInBackground}, for a step of a job that reads whole tables. Its thread has a
   * low priority, and serves no request.
   */
  public <T> void scanInBackground(Supplier<T> read, Consumer<T> onRead) {
    engine.scanInBackground(read, onRead);
  }

  /** Like {@link #load}, for background work, which bounds its own keys in progress. */
  public void prefetch(StoreTable table, List<byte[]> keys, Runnable onLoaded) {
    loader.prefetch(table, keys, onLoaded);
  }

  /**
   * Like {@link #prefetch(StoreTable, List, Runnable)}, for the first {@code maxBytes} of the keys
   * and values in [{@code from}, {@code toExclusive}).
   */
  public void prefetchRange(
      StoreTable table,
      byte[] from,
      byte @Nullable [] toExclusive,
      long maxBytes,
      Runnable onLoaded) {
    loadRange(table, new KeyRange(from, toExclusive), maxBytes, _ -> onLoaded.run());
  }

  /** Like {@link #prefetchRange}, for a cursor that reads {@code maxCount} keys and no value. */
  public void prefetchKeys(StoreTable table, KeyRange range, int maxCount, Runnable onLoaded) {
    loader.loadKeys(table, range, maxCount, onLoaded);
  }

  /** Like {@link #prefetchRange}. {@code onLoaded} gets the part that was loaded. */
  void loadRange(StoreTable table, KeyRange range, long maxBytes, Consumer<KeyRange> onLoaded) {
    loader.loadRange(table, range, maxBytes, onLoaded);
  }

  /** Loads the next rows of an ascending scan that continues at {@code position}. */
  public void readAhead(StoreTable table, byte[] position) {
    loader.readAhead(table, position);
  }

  public void put(StoreTable table, byte[] key, byte[] value) {
    put(table, key, value, false);
  }

  /** Acts as {@link #insert} if {@code isAbsent}. */
  public void put(StoreTable table, byte[] key, byte[] value, boolean isAbsent) {
    put(table, key, ByteBuffer.wrap(value), isAbsent);
  }

  /** As above, for a view of an array. It is copied, so the caller may reuse the array. */
  public void put(StoreTable table, byte[] key, ByteBuffer value, boolean isAbsent) {
    countWrite(table, key.length + value.remaining()).put(key, value, isAbsent);
  }

  /**
   * Like {@link #put}, for a {@code key} that the caller knows to be absent. If the key is deleted
   * before the next checkpoint, neither write reaches the disk.
   */
  public void insert(StoreTable table, byte[] key, byte[] value) {
    put(table, key, value, true);
  }

  /**
   * Writes a value of about {@code valueBytes} that is encoded only if it is read or checkpointed.
   * {@code encoder} must be thread-safe and always return the same bytes.
   *
   * @param isAbsent whether the caller knows that {@code key} is absent, as for {@link #insert}
   */
  public void putDeferred(
      StoreTable table, byte[] key, Supplier<byte[]> encoder, int valueBytes, boolean isAbsent) {
    countWrite(table, key.length + valueBytes).putDeferred(key, encoder, valueBytes, isAbsent);
  }

  /**
   * Appends {@code suffix} to the value of {@code key}, which must be present, without reading it.
   * Readers may see a run of earlier suffixes again after the last of them, so the value's format
   * must identify repetitions.
   *
   * @return false, without any effect, if the buffer has the whole value, which is cheap to replace
   */
  public boolean tryAppend(StoreTable table, byte[] key, byte[] suffix) {
    return tryAppend(table, key, ByteBuffer.wrap(suffix));
  }

  /** As above, for a view of an array. It is copied, so the caller may reuse the array. */
  public boolean tryAppend(StoreTable table, byte[] key, ByteBuffer suffix) {
    return countWrite(table, key.length + suffix.remaining()).tryAppend(key, suffix);
  }

  public void delete(StoreTable table, byte[] key) {
    countWrite(table, key.length).delete(key);
  }

  /**
   * Deletes the keys in [{@code from}, {@code toExclusive}); null means the end of the table. The
   * cost does not depend on how many of them are on disk.
   */
  public void deleteRange(StoreTable table, byte[] from, byte @Nullable [] toExclusive) {
    var range = new KeyRange(from, toExclusive);
    if (!range.isEmpty()) {
      countWrite(table, from.length).deleteRange(range);
    }
  }

  /** Deletes the keys that start with {@code prefix}. */
  public void deletePrefix(StoreTable table, byte[] prefix) {
    deleteRange(table, prefix, StoreKeys.getPrefixEnd(prefix));
  }

  /** Opens a snapshot by freezing the write buffer; see {@link #getBufferCount}. */
  public StoreSnapshot openSnapshot() {
    freezeActiveBuffer();
    mergeFrozenBuffers();
    return openFrozenData();
  }

  /**
   * Like {@link #openSnapshot()}, for a long-lived snapshot that reads only {@code prefixes}. Once
   * its write buffers are durable it releases them, and keeps either its own rows of them or the
   * old values of the rows that the same checkpoint has changed after it.
   */
  public StoreSnapshot openSnapshot(List<RowPrefix> prefixes) {
    freezeActiveBuffer();
    mergeFrozenBuffers();
    long ordinal = openedSnapshotCount++;
    openSnapshots.put(ordinal, List.of());
    return prefixSnapshots.openSnapshot(
        ordinal, prefixes, listFrozenBuffers(), () -> releaseSnapshot(ordinal));
  }

  /** Opens a snapshot of only {@code keys}, which does not slow reads. */
  public KeySnapshot openSnapshot(StoreTable table, List<byte[]> keys) {
    return new KeySnapshot(table, keys, activeBuffer, openFrozenData());
  }

  /** Returns how many writes this store has received. */
  public long getWriteCount() {
    return writeCount;
  }

  /**
   * Returns a condition that holds until the store has received {@code maxBytes} more. It bounds a
   * step whose input does not tell how much it writes.
   */
  public BooleanSupplier createWriteBudget(long maxBytes) {
    long startBytes = writtenBytes;
    return () -> writtenBytes - startBytes < maxBytes;
  }

  /** Returns how many snapshots were ever opened. */
  public long getOpenedSnapshotCount() {
    return openedSnapshotCount;
  }

  public boolean hasOpenSnapshotAmongFirst(long snapshotCount) {
    return openSnapshots.lowerKey(snapshotCount) != null;
  }

  /**
   * Persists exactly the writes made so far, atomically and in the background, then runs {@code
   * onDurable} on the store's thread. Checkpoints complete in order. One that finds the disk full
   * is retried until it succeeds; any other failure is thrown on the store's executor.
   */
  public void checkpoint(Runnable onDurable) {
    requestBuffers();
    waitingCallbacks.add(onDurable);
    startWrite();
  }

  /** Like {@link #checkpoint}, but blocks. It is for migrations, before the shard starts. */
  public void checkpointAndWait() {
    checkNotWriting();
    requestBuffers();
    List<WriteBuffer> written = List.copyOf(buffers.subList(0, requestedBufferCount));
    engine.writeAndWait(written);
    finishWrite(written, coveredSnapshotCount, List.of());
  }

  private void requestBuffers() {
    checkpointListener.run();
    freezeActiveBuffer();
    requestedBufferCount = buffers.size() - 1;
    coveredSnapshotCount = openedSnapshotCount;
  }

  private List<WriteBuffer> listFrozenBuffers() {
    return List.copyOf(buffers.subList(0, buffers.size() - 1));
  }

  /**
   * Blocks until {@code rows} are durable, without any buffered write. A buffered write of the same
   * key still overrides its row. No checkpoint may be in progress.
   */
  public void putAndWait(StoreTable table, List<Map.Entry<byte[], byte[]>> rows) {
    checkNotWriting();
    var buffer = new WriteBuffer();
    rows.forEach(row -> buffer.getTable(table).put(row.getKey(), row.getValue(), false));
    engine.writeAndWait(List.of(buffer));
    loader.invalidate();
  }

  private void checkNotWriting() {
    if (isWriting) {
      throw new IllegalStateException("another checkpoint is in progress");
    }
  }

  /** States whether a caller waits for checkpoints. Otherwise they may be written more slowly. */
  public void setCheckpointAwaited(boolean isAwaited) {
    engine.setWriteAwaited(isAwaited);
  }

  /** Raises the write rate of the running checkpoint, because the next one is already due. */
  public void expediteCheckpoint() {
    engine.expediteWrite();
  }

  /** Runs {@code listener} at the start of each checkpoint, which includes its writes. */
  public void setCheckpointListener(Runnable listener) {
    checkpointListener = listener;
  }

  /** Returns the approximate heap size of the writes that are not durable yet. */
  public long getBufferedBytes() {
    return frozenBytes + activeBuffer.getSizeBytes();
  }

  /** Returns how many write buffers a read passes through. A checkpoint removes the frozen ones. */
  public int getBufferCount() {
    return buffers.size();
  }

  /** Returns the approximate heap size of the durable writes that open snapshots keep in memory. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns whether a checkpoint is waiting for disk space, so that the buffer cannot shrink. */
  public boolean isOutOfSpace() {
    return engine.isOutOfSpace();
  }

  /** Reads the statistics on another thread, because that takes the engine's lock. */
  public void readStatistics(Consumer<StoreStatistics> onRead) {
    readInBackground(
        engine::getStatistics,
        files -> onRead.accept(new StoreStatistics(files, loader.getStatistics(), writeCount)));
  }

  /** Returns the size of the data files. */
  public long getDiskBytes() {
    return engine.getDiskBytes();
  }

  /**
   * Rewrites the files that hold [{@code from}, {@code toExclusive}) in the background, then runs
   * {@code onCompacted} on the store's thread. By then the files no longer contain values that a
   * checkpoint completed before this call deleted or replaced, unless an open snapshot reads them.
   * It does not rewrite {@link ValueFile}s.
   */
  public void compactRange(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, Runnable onCompacted) {
    engine.compact(table, from, toExclusive, onCompacted);
  }

  /**
   * Copies the value files that hold erased values, without those values; see {@link
   * ValueCollector#purge}. The originals stay for the snapshots and cursors that are open by the
   * time of {@code onRetired}.
   */
  public void retireErasedValues(
      List<Integer> partitions,
      List<byte[]> otherKeys,
      UnaryOperator<byte[]> ownerKey,
      Runnable onRetired) {
    engine.retireValues(partitions, otherKeys, ownerKey, onRetired);
  }

  /** Identifies the value files that the finished {@link #retireErasedValues} have replaced. */
  public long getRetirementVersion() {
    return engine.getRetirementVersion();
  }

  /** Returns whether readers keep so many replaced value files that further copies should wait. */
  public boolean retainsManyRetiredValues() {
    return engine.retainsManyRetiredValues();
  }

  /**
   * Like {@link #compactRange}, for everything that can hold field data of {@code partitions}, the
   * engine's own metadata included. Index rows are not grouped by partition, so all are rewritten.
   * It follows {@link #retireErasedValues}, and ends once no reader keeps an obsolete file.
   *
   * @param retirementVersion value files that were retired after it may remain
   */
  public void purge(List<Integer> partitions, long retirementVersion, Runnable onPurged) {
    for (int partition : partitions) {
      byte[] prefix = StoreKeys.getPartitionPrefix(partition);
      for (StoreTable table : List.of(StoreTable.RECORDS, StoreTable.STREAMS, StoreTable.STAGING)) {
        compactRange(table, prefix, StoreKeys.getPrefixEnd(prefix), () -> {});
      }
    }
    for (StoreTable table : List.of(StoreTable.POSTINGS, StoreTable.POSTING_BLOCKS)) {
      compactRange(table, new byte[0], null, () -> {});
    }
    compactRange(
        StoreTable.METADATA,
        new byte[0],
        null,
        () ->
            engine.awaitTableFileDeletion(
                () ->
                    engine.awaitValueFileDeletion(
                        retirementVersion, () -> engine.rewriteMetadata(onPurged))));
  }

  /** Returns the time spent on requested rewrites of files, without waits for readers or space. */
  public long getRewriteNanos() {
    return engine.getRewriteNanos();
  }

  /** Frees the disk space of a partition's records, once their deletion is checkpointed. */
  public void reclaimRecordSpace(int partition, Runnable onReclaimed) {
    engine.retireValues(List.of(partition), List.of(), UnaryOperator.identity(), () -> {});
    byte[] prefix = StoreKeys.getPartitionPrefix(partition);
    compactRange(
        StoreTable.RECORDS,
        prefix,
        StoreKeys.getPrefixEnd(prefix),
        () -> engine.awaitValueFileDeletion(engine.getRetirementVersion(), onReclaimed));
  }

  /**
   * Makes the garbage collection omit each value file that it fails to read, instead of failing.
   */
  public void skipDamagedValueFiles() {
    engine.skipDamagedValueFiles();
  }

  /** Discards the buffered writes and invalidates all cursors and snapshots. */
  @Override
  public void close() {
    engine.close();
  }

  /** Opens a snapshot of everything but the active buffer. */
  private StoreSnapshot openFrozenData() {
    StoreSnapshot base = engine.openSnapshot();
    var overlay = new OverlayReader(listFrozenBuffers(), base);
    long ordinal = openedSnapshotCount++;
    openSnapshots.put(ordinal, overlay.buffers());
    return new Snapshot(overlay, base, () -> releaseSnapshot(ordinal));
  }

  private TableBuffer countWrite(StoreTable table, int byteCount) {
    writtenBytes += byteCount;
    writeCount++;
    return activeBuffer.getTable(table);
  }

  private void freezeActiveBuffer() {
    long activeBytes = activeBuffer.getSizeBytes();
    if (activeBytes > 0) {
      frozenBytes += activeBytes;
      activeBuffer = new WriteBuffer();
      buffers.add(activeBuffer);
      reader = new OverlayReader(List.copyOf(buffers), loader);
    }
  }

  /**
   * Merges the newest frozen buffers that no checkpoint covers. A buffer takes part only if the
   * result is half as large again, so each write is copied a logarithmic number of times.
   */
  private void mergeFrozenBuffers() {
    int end = buffers.size() - 1;
    int start = end;
    long totalBytes = 0;
    while (start > requestedBufferCount) {
      long olderBytes = buffers.get(start - 1).getSizeBytes();
      if ((start < end && olderBytes > 2 * totalBytes)
          || totalBytes + olderBytes > MAX_MERGED_BYTES) {
        break;
      }
      totalBytes += olderBytes;
      start--;
    }
    if (end - start >= MIN_MERGED_BUFFER_COUNT) {
      WriteBuffer merged = WriteBuffer.merge(buffers.subList(start, end));
      buffers.subList(start, end).clear();
      buffers.add(start, merged);
      frozenBytes += merged.getSizeBytes() - totalBytes;
      updateRetainedBytes();
      reader = new OverlayReader(List.copyOf(buffers), loader);
    }
  }

  private void startWrite() {
    if (isWriting || waitingCallbacks.isEmpty()) {
      return;
    }
    isWriting = true;
    List<WriteBuffer> written = List.copyOf(buffers.subList(0, requestedBufferCount));
    List<Runnable> callbacks = List.copyOf(waitingCallbacks);
    waitingCallbacks.clear();
    long snapshotCount = coveredSnapshotCount;
    engine.write(written, () -> finishWrite(written, snapshotCount, callbacks));
  }

  private void finishWrite(
      List<WriteBuffer> written, long snapshotCount, List<Runnable> callbacks) {
    for (WriteBuffer buffer : written) {
      frozenBytes -= buffer.getSizeBytes();
    }
    buffers.subList(0, written.size()).clear();
    requestedBufferCount -= written.size();
    prefixSnapshots.rebaseSnapshots(written, snapshotCount);
    updateRetainedBytes();
    loader.invalidate();
    reader = new OverlayReader(List.copyOf(buffers), loader);
    callbacks.forEach(Runnable::run);
    isWriting = false;
    startWrite();
  }

  private void releaseSnapshot(long ordinal) {
    if (openSnapshots.remove(ordinal) != null && retainedBytes > 0) {
      updateRetainedBytes();
    }
  }

  private void updateRetainedBytes() {
    Set<WriteBuffer> retained = new HashSet<>();
    openSnapshots.values().forEach(retained::addAll);
    prefixSnapshots.streamBuffers().forEach(retained::add);
    buffers.forEach(retained::remove);
    retainedBytes = retained.stream().mapToLong(WriteBuffer::getSizeBytes).sum();
  }

  private static final class Snapshot implements StoreSnapshot {
    private final StoreSnapshot base;
    private final Runnable onClosed;
    private StoreReader overlay;

    Snapshot(StoreReader overlay, StoreSnapshot base, Runnable onClosed) {
      this.overlay = overlay;
      this.base = base;
      this.onClosed = onClosed;
    }

    @Override
    public byte @Nullable [] get(StoreTable table, byte[] key) {
      return overlay.get(table, key);
    }

    @Override
    public IntFunction<byte @Nullable []> getAll(StoreTable table, List<byte[]> keys) {
      return overlay.getAll(table, keys);
    }

    @Override
    public StoreCursor openCursor(
        StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
      return overlay.openCursor(table, from, toExclusive, reverse);
    }

    @Override
    public void close() {
      base.close();
      // Its owner may keep this object, but getRetainedBytes no longer counts its buffers.
      overlay = base;
      onClosed.run();
    }
  }
}
