package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Where;
import io.curie.runtime.memory.CacheBudget;
import io.curie.storage.Store;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's secondary indexes, which its {@link RecordStore} maintains. They are local derived
 * data: definitions and build progress are checkpointed with the records and never replicated. Not
 * thread-safe.
 */
public final class IndexStore {
  static final byte[] STATE_KEY = {'i', 's'};

  /** Format version 5 stored the prefixes of its term directory in this row. */
  private static final byte[] ROUTED_PREFIXES_KEY = {'r'};

  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>(
          "indexes",
          5,
          IndexStoreSavedCodec::encode,
          IndexStoreSavedCodec::decode,
          Map.of(
              3,
              (source, target) ->
                  StoredFormat.copyValue(source, IndexStoreSavedCodec::decode, target)));

  /**
   * Raise it together with the version of {@link #FORMAT}. Version 1 had no terms for the objects
   * in an array, and no {@link ConflictPostings}. Version 2 missed some conflicts between objects,
   * and did not bound the copies of a key. Version 3 had other results of the text functions.
   */
  static final int TERMS_VERSION = 5;

  /** Lower ids are reserved for each {@link RecordList}, and 0 also for {@link TagSpool}. */
  private static final int FIRST_INDEX_ID = 16;

  private static final int MAX_BLOCK_BYTES = 4 << 10;

  /** A small buffer collects few changes per block, so its blocks are smaller. */
  private static final int MIN_BLOCKS_PER_BUFFER = 32;

  private static final int BLOCKS_PER_BUILD_BATCH = 512;

  private static final int DEFAULT_SORTED_RUN_BYTES = 4 << 20;

  /** Runs a read on another thread, and passes its result on in the store's thread. */
  public interface BuildExecutor {
    <T> void execute(Supplier<T> read, Consumer<T> onRead);
  }

  /** The row {@link #STATE_KEY} in {@link StoreTable#METADATA}. */
  @Encoded
  record Saved(int nextIndexId, List<SavedIndex> indexes) {}

  record SavedIndex(IndexDefinition definition, int id, byte @Nullable [] buildPosition) {}

  private final Store store;
  private final TagStates tagStates;
  private final long bufferBytes;
  private final PostingLogBudget logBudget;
  private final BlockCache blockCache;
  private final List<IndexWriter> writers = new ArrayList<>();
  private final IndexBuild build;
  private final Map<Integer, TermHistory> histories = new HashMap<>();
  private SortedRunCache sortedRuns = new SortedRunCache(DEFAULT_SORTED_RUN_BYTES);
  private int nextIndexId = FIRST_INDEX_ID;

  IndexStore(Store store, BlockCache blockCache, CacheBudget memory, TagStates tagStates) {
    this.tagStates = tagStates;
    this.store = store;
    bufferBytes = memory.getPostingBufferBytes();
    logBudget = new PostingLogBudget(bufferBytes, memory.getPostingTagBytes());
    this.blockCache = blockCache;
    build = new IndexBuild(store, writers, BLOCKS_PER_BUILD_BATCH * getBlockBytes());
    byte[] state = store.get(StoreTable.METADATA, STATE_KEY);
    if (state != null) {
      Saved saved = FORMAT.fromBytes(state);
      nextIndexId = saved.nextIndexId();
      for (SavedIndex index : saved.indexes()) {
        writers.add(
            openWriter(new IndexLayout(index.definition(), index.id()), index.buildPosition()));
      }
    }
    if (store.get(StoreTable.METADATA, ROUTED_PREFIXES_KEY) != null) {
      store.delete(StoreTable.METADATA, ROUTED_PREFIXES_KEY);
    }
    store.setCheckpointListener(this::saveLogs);
  }

  public List<IndexDefinition> getDefinitions() {
    return writers.stream().map(writer -> writer.getLayout().getDefinition()).toList();
  }

  /**
   * Drops the indexes that are not in {@code definitions}, at once, and adds the missing ones.
   * These become ready through {@link #buildStep}.
   */
  public void setDefinitions(Collection<IndexDefinition> definitions) {
    for (IndexWriter writer : List.copyOf(writers)) {
      if (!definitions.contains(writer.getLayout().getDefinition())) {
        writer.drop();
        writers.remove(writer);
      }
    }
    for (IndexDefinition definition : definitions) {
      if (findWriter(definition) == null) {
        var layout = new IndexLayout(definition, nextIndexId++);
        writers.add(openWriter(layout, new byte[0]));
      }
    }
    build.closeOutdatedScan();
    saveState();
    trackReadyIndexes(histories);
  }

  /**
   * Opens the history of a complete replica of {@code partition}, until that is cleared.
   *
   * @param feedPosition returns the last position of the partition's change feed
   * @param hasUnmergedKeys returns whether the last {@link TermHistory#startAdmission} is
   *     unfinished
   */
  public TermHistory openHistory(
      int partition,
      TermHistory.Bounds bounds,
      LongSupplier feedPosition,
      BooleanSupplier hasUnmergedKeys) {
    var history = new TermHistory(store, partition, bounds, feedPosition, hasUnmergedKeys);
    histories.put(partition, history);
    trackReadyIndexes(Map.of(partition, history));
    return history;
  }

  /** Returns the number of partitions that have an {@link #openHistory}. */
  public int countOpenPartitions() {
    return histories.size();
  }

  /** Sets the heap in which the pages of old cursors keep the histories sorted. */
  public void setSortedHistoryLimit(long capacityBytes) {
    sortedRuns = new SortedRunCache(capacityBytes);
  }

  /**
   * Deletes the terms of erased records from the histories of {@code partitions}. Each step goes to
   * {@code executor} once its rows are loaded.
   */
  public void purgeHistories(
      Iterator<Integer> partitions, Consumer<Runnable> executor, Runnable onPurged) {
    while (partitions.hasNext()) {
      int partition = partitions.next();
      TermHistory history = histories.get(partition);
      if (history != null) {
        Runnable purgeRest = () -> purgeHistories(partitions, executor, onPurged);
        new HistoryPurge(this, partition, history, executor, purgeRest).startBatch();
        return;
      }
    }
    onPurged.run();
  }

  /** Old cursors need the former terms of a record that {@code isPresent}, so they expire. */
  void discardFormerTerms(int partition, byte[] storeKey, boolean isPresent) {
    TermHistory history = histories.get(partition);
    List<IndexLayout> layouts =
        listAllLayouts().stream().filter(layout -> layout.isInTable(storeKey)).toList();
    if (history == null || layouts.isEmpty()) {
      return;
    }
    if (isPresent) {
      layouts.forEach(history::removeIndex);
      trackReadyIndexes(Map.of(partition, history));
    } else {
      history.markErased(storeKey);
    }
  }

  /** Returns whether the index is defined and completely built. */
  public boolean isReady(IndexDefinition definition) {
    IndexWriter writer = findWriter(definition);
    return writer != null && writer.getBuildPosition() == null;
  }

  /**
   * Reads and decodes the records of the next {@link #buildStep}s through {@code executor}. No step
   * may run before {@code onLoaded}. A step that was not prepared reads its records itself.
   */
  public void loadBuildStep(BuildExecutor executor, Runnable onLoaded) {
    if (build.isComplete()) {
      onLoaded.run();
    } else {
      build.loadStep(executor, onLoaded);
    }
  }

  /**
   * Does about one slice of building. Records may change in any way between steps.
   *
   * @return true if all indexes are ready
   */
  public boolean buildStep() {
    if (!build.isComplete()) {
      if (build.runStep()) {
        trackReadyIndexes(histories);
      }
      saveState();
    }
    return build.isComplete();
  }

  /**
   * Starts to apply the buffered changes to the stored postings, through {@link #flushStep}.
   * Queries and checkpoints do not need this; it makes the store drop the terms that records no
   * longer have.
   */
  public void startFlush() {
    writers.forEach(writer -> writer.getTree().startFlush());
  }

  /** Does about one slice of flushing; returns true if the flush is complete. */
  public boolean flushStep() {
    return writers.stream().allMatch(writer -> writer.getTree().flushStep());
  }

  /** Returns whether a {@link TagSpool} has changes, for which a publication would wait. */
  public boolean hasSpooledTags() {
    return writers.stream().anyMatch(writer -> !writer.getSpool().isEmpty());
  }

  /**
   * Returns true once the spools, which a flush leaves alone, have no term from before the call.
   */
  public boolean releaseSpooledTerms() {
    return writers.stream().allMatch(writer -> writer.getSpool().releaseTerms());
  }

  /** Lets tagged changes start a spool, until the next {@link #startSpoolDrain}. */
  public void allowSpooling() {
    writers.forEach(writer -> writer.getSpool().allowStart());
  }

  /** Starts to drain the spools, if any has changes. {@code onDrained} runs for each of those. */
  public void startSpoolDrain(TagSweep.Pacer pacer, Runnable onDrained) {
    writers.forEach(writer -> writer.getSpool().startDrain(pacer, onDrained));
  }

  /** Runs a whole flush. Each step goes to {@code executor} once its blocks are loaded. */
  public void runFlush(Consumer<Runnable> executor, Runnable onFlushed) {
    startFlush();
    continueFlush(executor, 0, onFlushed);
  }

  /**
   * Prepares a query of the records in {@code partitions}, for use within the current task.
   *
   * @throws IllegalStateException if the index is not {@linkplain #isReady ready}
   * @throws io.curie.protocol.CurieException if the index cannot serve {@code where}
   */
  public IndexQuery createQuery(IndexDefinition definition, Where where, BitSet partitions) {
    IndexWriter writer = getReadyWriter(definition);
    return new IndexQuery(
        writer.getLayout(), writer.getTree(), where, partitions, this::findHistory, sortedRuns);
  }

  public Store getStore() {
    return store;
  }

  /**
   * Starts to compare the index with a full scan of {@code partitions}, as of this call.
   *
   * @throws IllegalStateException if the index is not {@linkplain #isReady ready}
   */
  public IndexCheck startCheck(IndexDefinition definition, BitSet partitions) {
    IndexWriter writer = getReadyWriter(definition);
    return new IndexCheck(writer.getTree().openSnapshot(), writer.getLayout(), partitions);
  }

  /**
   * Like {@link #startCheck}, but for a slow check: it takes smaller steps, and holds no snapshot
   * that would keep overwritten data on disk. It may step only while it {@link #isCurrent}.
   *
   * @param reader the live store, or a {@link io.curie.storage.NonBlockingReader} of it
   */
  public IndexCheck startLiveCheck(
      IndexDefinition definition, BitSet partitions, StoreReader reader) {
    IndexWriter writer = getReadyWriter(definition);
    return new IndexCheck(
        writer.getTree().getView().withoutCache().withStore(reader),
        writer.getLayout(),
        partitions);
  }

  /** Returns whether the index of {@code check} has been neither dropped nor reset since. */
  public boolean isCurrent(IndexCheck check) {
    return writers.stream().anyMatch(writer -> writer.getLayout().equals(check.getLayout()));
  }

  /** Empties the index, if it is defined, so that {@link #buildStep} builds it again. */
  public void reset(IndexDefinition definition) {
    List<IndexDefinition> definitions = getDefinitions();
    setDefinitions(definitions.stream().filter(other -> !other.equals(definition)).toList());
    setDefinitions(definitions);
  }

  /** Returns the heap that a {@link FrozenRecords} retains once every leaf has changed. */
  public long estimateFrozenBytes() {
    long leafBytes = 0;
    long leafCount = 0;
    for (IndexWriter writer : writers) {
      LeafList leaves = writer.getTree().getView().leaves();
      leafCount += leaves.size();
      leafBytes += leaves.getSizeBytes() + leaves.estimateLeafBytes();
    }
    return leafBytes + Math.min(logBudget.getMaxTotalBytes(), leafCount * MAX_BLOCK_BYTES);
  }

  @Nullable TermHistory findHistory(int partition) {
    return histories.get(partition);
  }

  void closeHistory(int partition) {
    histories.remove(partition);
  }

  List<IndexWriter> getWriters() {
    return writers;
  }

  List<IndexLayout> listAllLayouts() {
    return writers.stream().map(IndexWriter::getLayout).toList();
  }

  /** Returns false only if both records have the same terms in every index. */
  boolean mayChangeTerms(CrdtRecord before, CrdtRecord after) {
    for (int index = 0; index < writers.size(); index++) {
      if (writers.get(index).getLayout().getTerms().mayDiffer(before, after)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the indexes that follow the changes of the record with {@code storeKey}. */
  List<IndexLayout> listLayouts(byte[] storeKey) {
    List<IndexLayout> layouts = new ArrayList<>(writers.size());
    for (IndexWriter writer : writers) {
      if (writer.registerChange(storeKey)) {
        layouts.add(writer.getLayout());
      }
    }
    return layouts;
  }

  /** {@code change} must have the layouts that {@link #listLayouts} returns now. */
  void applyChange(DerivedChange change) {
    for (IndexWriter writer : writers) {
      int index = change.layouts().indexOf(writer.getLayout());
      if (index >= 0) {
        writer.applyChanges(change.postings().get(index));
      }
    }
  }

  /** Calls {@link PostingTree#resolveTags} until an index has tags left. */
  boolean resolveTags(int partition, int maxLeafCount) {
    return writers.stream()
        .allMatch(writer -> writer.getTree().resolveTags(partition, maxLeafCount));
  }

  boolean hasEndedTags() {
    return writers.stream()
        .map(writer -> writer.getTree().getView())
        .anyMatch(view -> IntStream.range(0, view.leaves().size()).anyMatch(view::hasEndedTags));
  }

  private void trackReadyIndexes(Map<Integer, TermHistory> historiesByPartition) {
    Set<Long> fingerprints =
        writers.stream()
            .filter(writer -> writer.getBuildPosition() == null)
            .map(writer -> writer.getLayout().getFingerprint())
            .collect(Collectors.toSet());
    historiesByPartition.forEach(
        (partition, history) -> history.trackIndexes(fingerprints, !tagStates.hasEnded(partition)));
  }

  private void continueFlush(Consumer<Runnable> executor, int stepIndex, Runnable onFlushed) {
    List<byte[]> blockKeys =
        writers.stream()
            .map(writer -> writer.getTree().listFlushedBlocks(stepIndex))
            .filter(keys -> !keys.isEmpty())
            .findFirst()
            .orElse(List.of());
    Runnable step =
        () -> {
          if (flushStep()) {
            onFlushed.run();
          } else {
            continueFlush(executor, stepIndex + 1, onFlushed);
          }
        };
    store.load(StoreTable.POSTING_BLOCKS, blockKeys, () -> executor.accept(step));
  }

  private IndexWriter getReadyWriter(IndexDefinition definition) {
    IndexWriter writer = findWriter(definition);
    if (writer == null || writer.getBuildPosition() != null) {
      throw new IllegalStateException(
          "index=" + definition.name() + " of table=" + definition.table() + " is not ready");
    }
    return writer;
  }

  @Nullable IndexWriter findWriter(IndexDefinition definition) {
    for (IndexWriter writer : writers) {
      if (writer.getLayout().getDefinition().equals(definition)) {
        return writer;
      }
    }
    return null;
  }

  private int getBlockBytes() {
    return Math.clamp(bufferBytes / MIN_BLOCKS_PER_BUFFER, 64, MAX_BLOCK_BYTES);
  }

  private void saveState() {
    List<SavedIndex> indexes = new ArrayList<>();
    for (IndexWriter writer : writers) {
      IndexLayout layout = writer.getLayout();
      indexes.add(
          new SavedIndex(layout.getDefinition(), layout.getId(), writer.getBuildPosition()));
    }
    store.put(StoreTable.METADATA, STATE_KEY, FORMAT.toBytes(new Saved(nextIndexId, indexes)));
  }

  private IndexWriter openWriter(IndexLayout layout, byte @Nullable [] buildPosition) {
    byte[] idPrefix = new ByteWriter().writeVarInt(layout.getId()).toByteArray();
    var tree = new PostingTree(store, blockCache, idPrefix, getBlockBytes(), tagStates, logBudget);
    return new IndexWriter(store, layout, tree, buildPosition);
  }

  private void saveLogs() {
    for (IndexWriter writer : writers) {
      writer.getSpool().save();
      writer.getTree().flushLog();
    }
  }
}
