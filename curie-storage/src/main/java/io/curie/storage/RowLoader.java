package io.curie.storage;

import com.google.common.base.Suppliers;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads keys and ranges of an engine on other threads, and then serves the store's reads of them
 * from memory. Confined to the store's thread.
 *
 * <p>Writes need not invalidate loaded rows: the write buffers that override an engine's value stay
 * in place until their checkpoint ends, and only then does {@link #invalidate} run.
 */
final class RowLoader implements StoreReader {
  static final int MAX_RUNNING_BATCH_COUNT = 8;
  static final int MAX_BATCH_KEY_COUNT = 32;
  static final int MAX_QUEUED_KEY_COUNT = 1 << 15;

  /** A range occupies the heap from its read until the store's thread has taken it. */
  static final int MAX_RUNNING_RANGE_COUNT = 16;

  /** Fewer keys wait for a running batch, because a hand-off costs about as much as a read. */
  private static final int MIN_CONCURRENT_BATCH_KEY_COUNT = 4;

  /** Holds the rows of the remote changes that a shard stages in about a second. */
  private static final int VALUE_CAPACITY_BYTES = 8 << 20;

  private static final int MAX_AWAITED_KEY_COUNT = 4096;
  private static final int EXPECTED_VALUE_BYTES = 512;
  private static final int RANGE_CAPACITY_BYTES = 4 << 20;
  private static final int MAX_RANGE_COUNT = 32;
  private static final int READ_AHEAD_BYTES = 512 << 10;

  /** One call of {@link #load} or {@link #prefetch}. */
  private static final class Load {
    final StoreTable table;
    final List<byte[]> keys;
    final Runnable onLoaded;
    int startedCount;
    int finishedCount;

    Load(StoreTable table, List<byte[]> keys, Runnable onLoaded) {
      this.table = table;
      this.keys = keys;
      this.onLoaded = onLoaded;
    }

    boolean hasUnstartedKey() {
      return startedCount < keys.size();
    }
  }

  /** The keys of one multi-get, and the load of each. */
  private final class Batch {
    final List<RowKey> keys = new ArrayList<>();
    final List<Load> loads = new ArrayList<>();
    final int startRevision = revision;

    /** Takes keys of {@code load} until this batch is full. */
    void takeKeys(Load load) {
      while (load.hasUnstartedKey() && keys.size() < MAX_BATCH_KEY_COUNT) {
        keys.add(new RowKey(load.table, load.keys.get(load.startedCount++)));
        loads.add(load);
      }
    }

    List<byte @Nullable []> readValues() {
      return engine.multiGet(keys);
    }

    void finish(List<byte @Nullable []> results) {
      batchCount++;
      loadedKeyCount += keys.size();
      for (int index = 0; index < results.size() && revision == startRevision; index++) {
        putValue(keys.get(index), results.get(index));
      }
      for (Load load : loads) {
        if (++load.finishedCount == load.keys.size()) {
          load.onLoaded.run();
        }
      }
    }
  }

  private final Engine engine;
  private final Queue<Load> queuedLoads = new ArrayDeque<>();
  private final Queue<Runnable> queuedRanges = new ArrayDeque<>();

  /** An entry's tag is its revision, negated if the key is absent. */
  private final Supplier<ValueCache> values =
      Suppliers.memoize(() -> new ValueCache(VALUE_CAPACITY_BYTES, EXPECTED_VALUE_BYTES));

  /** The latest keys of {@link #load} that no {@link #get} has read yet, by their cache keys. */
  private final SequencedMap<ByteBuffer, RowKey> awaitedKeys = new LinkedHashMap<>();

  /** Oldest first. */
  private final List<LoadedRange> ranges = new ArrayList<>();

  private Executor batchScheduler = Runnable::run;
  private boolean isStartScheduled;
  private int queuedKeyCount;
  private int runningBatchCount;
  private int runningRangeCount;
  private int revision = 1;
  private boolean hasValues;
  private long rangeBytes;
  private boolean isReadingAhead;
  private long loadedKeyCount;
  private long batchCount;
  private long blockingRecordReadCount;

  RowLoader(Engine engine) {
    this.engine = engine;
  }

  void setBatchScheduler(Executor scheduler) {
    batchScheduler = scheduler;
  }

  /** Returns whether a {@link #get} of {@code key} would read no file. */
  boolean isInMemory(StoreTable table, byte[] key) {
    return (hasValues && Math.abs(values.get().getTag(getCacheKey(table, key))) == revision)
        || engine.isInMemory(table, key);
  }

  /** See {@link Store#load}. With a full queue, the caller reads the keys itself. */
  void load(StoreTable table, List<byte[]> keys, Runnable onLoaded) {
    for (byte[] key : keys) {
      awaitedKeys.put(ByteBuffer.wrap(getCacheKey(table, key)), new RowKey(table, key));
      if (awaitedKeys.size() > MAX_AWAITED_KEY_COUNT) {
        awaitedKeys.pollFirstEntry();
      }
    }
    queueLoad(table, keys, onLoaded);
  }

  private void queueLoad(StoreTable table, List<byte[]> keys, Runnable onLoaded) {
    if (keys.isEmpty() || queuedKeyCount >= MAX_QUEUED_KEY_COUNT) {
      onLoaded.run();
      return;
    }
    queuedLoads.add(new Load(table, keys, onLoaded));
    queuedKeyCount += keys.size();
    scheduleBatches();
  }

  /** See {@link Store#prefetch}. */
  void prefetch(StoreTable table, List<byte[]> keys, Runnable onLoaded) {
    if (keys.isEmpty()) {
      onLoaded.run();
      return;
    }
    var load = new Load(table, List.copyOf(keys), onLoaded);
    while (load.hasUnstartedKey()) {
      var batch = new Batch();
      batch.takeKeys(load);
      engine.readInBackground(batch::readValues, batch::finish);
    }
  }

  /**
   * Loads the first {@code maxBytes} of {@code range}, and passes that part to {@code onLoaded}.
   */
  void loadRange(StoreTable table, KeyRange range, long maxBytes, Consumer<KeyRange> onLoaded) {
    loadRange(() -> LoadedRange.read(engine, table, range, maxBytes), onLoaded);
  }

  /** See {@link Store#prefetchKeys}. */
  void loadKeys(StoreTable table, KeyRange range, int maxCount, Runnable onLoaded) {
    loadRange(() -> LoadedRange.readKeys(engine, table, range, maxCount), _ -> onLoaded.run());
  }

  private void loadRange(Supplier<LoadedRange> read, Consumer<KeyRange> onLoaded) {
    if (runningRangeCount == MAX_RUNNING_RANGE_COUNT) {
      queuedRanges.add(() -> loadRange(read, onLoaded));
      return;
    }
    runningRangeCount++;
    int startRevision = revision;
    engine.readInBackground(
        read,
        loaded -> {
          runningRangeCount--;
          if (!queuedRanges.isEmpty()) {
            queuedRanges.remove().run();
          }
          if (revision == startRevision) {
            putRange(loaded);
          }
          onLoaded.accept(loaded.bounds());
        });
  }

  /**
   * See {@link Store#readAhead}. It keeps the range of {@code position} and the next one loaded.
   */
  void readAhead(StoreTable table, byte[] position) {
    LoadedRange current = findRange(table, position);
    byte[] nextStart = current == null ? position : current.bounds().toExclusive();
    if (!isReadingAhead && nextStart != null && findRange(table, nextStart) == null) {
      isReadingAhead = true;
      loadRange(
          table, new KeyRange(nextStart, null), READ_AHEAD_BYTES, _ -> isReadingAhead = false);
    }
  }

  /**
   * Drops all rows, also those of the loads in progress. It loads the unread ones once more,
   * because on a busy shard many requests wait across a checkpoint, and each would then block it.
   */
  void invalidate() {
    revision++;
    hasValues = false;
    ranges.clear();
    rangeBytes = 0;
    List<RowKey> unreadKeys = List.copyOf(awaitedKeys.values());
    awaitedKeys.clear();
    unreadKeys.forEach(unread -> queueLoad(unread.table(), List.of(unread.key()), () -> {}));
  }

  StoreStatistics.Loads getStatistics() {
    return new StoreStatistics.Loads(loadedKeyCount, batchCount, blockingRecordReadCount);
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    if (hasValues) {
      byte[] cacheKey = getCacheKey(table, key);
      int tag = values.get().getTag(cacheKey);
      if (Math.abs(tag) == revision) {
        awaitedKeys.remove(ByteBuffer.wrap(cacheKey));
        return tag < 0 ? null : values.get().get(cacheKey);
      }
    }
    if (table == StoreTable.RECORDS && !engine.isInMemory(table, key)) {
      blockingRecordReadCount++;
    }
    return engine.get(table, key);
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    LoadedRange range = reverse ? null : findRange(table, from);
    return range == null
        ? engine.openCursor(table, from, toExclusive, reverse)
        : range.openCursor(new KeyRange(from, toExclusive), this);
  }

  private void scheduleBatches() {
    if (!isStartScheduled && canStartBatch()) {
      isStartScheduled = true;
      batchScheduler.execute(
          () -> {
            while (canStartBatch()) {
              startBatch();
            }
            isStartScheduled = false;
          });
    }
  }

  private boolean canStartBatch() {
    return runningBatchCount < MAX_RUNNING_BATCH_COUNT
        && queuedKeyCount >= (runningBatchCount == 0 ? 1 : MIN_CONCURRENT_BATCH_KEY_COUNT);
  }

  /** The rest of a large load goes to the end of the queue, so that small ones pass it. */
  private void startBatch() {
    var batch = new Batch();
    while (!queuedLoads.isEmpty() && batch.keys.size() < MAX_BATCH_KEY_COUNT) {
      Load load = queuedLoads.remove();
      batch.takeKeys(load);
      if (load.hasUnstartedKey()) {
        queuedLoads.add(load);
      }
    }
    queuedKeyCount -= batch.keys.size();
    runningBatchCount++;
    engine.readForRequest(
        batch::readValues,
        results -> {
          runningBatchCount--;
          batch.finish(results);
          scheduleBatches();
        });
  }

  private void putValue(RowKey key, byte @Nullable [] value) {
    hasValues = true;
    byte[] cacheKey = getCacheKey(key.table(), key.key());
    if (value == null) {
      values.get().put(cacheKey, new byte[0], -revision);
    } else {
      values.get().put(cacheKey, value, revision);
    }
  }

  /** The newest range stays even if one large row makes it exceed the capacity. */
  private void putRange(LoadedRange range) {
    rangeBytes += range.heapBytes();
    while (!ranges.isEmpty()
        && (rangeBytes > RANGE_CAPACITY_BYTES || ranges.size() == MAX_RANGE_COUNT)) {
      rangeBytes -= ranges.removeFirst().heapBytes();
    }
    ranges.add(range);
  }

  private @Nullable LoadedRange findRange(StoreTable table, byte[] key) {
    for (int index = ranges.size() - 1; index >= 0; index--) {
      LoadedRange range = ranges.get(index);
      if (range.table() == table && range.bounds().contains(key)) {
        return range;
      }
    }
    return null;
  }

  @SuppressWarnings("EnumOrdinal") // The key is never stored.
  private static byte[] getCacheKey(StoreTable table, byte[] key) {
    return StoreKeys.concatenate(key, new byte[] {(byte) table.ordinal()});
  }
}
