package io.curie.records;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.records.migration.Version3History;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How the postings of a partition's records have changed, so that a paged query can keep each key
 * under one term; see {@link MovedKeys} and journal/term-history-log.md. It omits creations and
 * deletes, since such keys do not match throughout a query. Each replica derives it, as one {@link
 * IndexHistory} for each index. Not thread-safe.
 */
public final class TermHistory {
  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>(
          "term history", 4, TermHistorySavedCodec::encode, TermHistorySavedCodec::decode);

  /**
   * The size limits of one partition.
   *
   * @param retainedBytes the size of the changes that each index keeps on disk, besides catch-ups
   * @param cacheBytes bounds the changes of all indexes on the heap
   */
  public record Bounds(long retainedBytes, long cacheBytes) {}

  @Encoded
  record Saved(long admissionPosition, List<IndexHistory.Saved> indexes) {}

  private final Store store;
  private final int partition;
  private final Bounds bounds;
  private final LongSupplier feedPosition;
  private final BooleanSupplier hasUnmergedKeys;
  private final Map<Long, IndexHistory> indexes = new LinkedHashMap<>();
  private long admissionPosition;
  private boolean isMerging;
  private boolean isDirty;

  TermHistory(
      Store store,
      int partition,
      Bounds bounds,
      LongSupplier feedPosition,
      BooleanSupplier hasUnmergedKeys) {
    this.store = store;
    this.partition = partition;
    this.bounds = bounds;
    this.feedPosition = feedPosition;
    this.hasUnmergedKeys = hasUnmergedKeys;
    byte[] row = store.get(StoreTable.STREAMS, HistoryKeys.encodeStateKey(partition));
    if (row == null) {
      Version3History.deleteRows(store, partition);
      // This history covers no savepoint within an admission that started before it.
      admissionPosition = feedPosition.getAsLong();
    } else {
      Saved saved = FORMAT.fromBytes(row);
      admissionPosition = saved.admissionPosition();
      saved.indexes().forEach(this::openIndex);
      divideCache();
    }
  }

  /** Must precede each checkpoint and Raft snapshot. */
  public void save() {
    if (isDirty) {
      var saved =
          new Saved(admissionPosition, indexes.values().stream().map(IndexHistory::save).toList());
      store.put(StoreTable.STREAMS, HistoryKeys.encodeStateKey(partition), FORMAT.toBytes(saved));
      isDirty = false;
    }
  }

  /** Reports that the change feed ends with the keys of a new admission. */
  public void startAdmission() {
    admissionPosition = feedPosition.getAsLong();
    isDirty = true;
  }

  /**
   * Runs {@code merge}, whose changes belong to the last admission. Any other change must be
   * followed by its entry in the change feed.
   */
  public void runMerge(Runnable merge) {
    isMerging = true;
    try {
      merge.run();
    } finally {
      isMerging = false;
    }
  }

  /** Reports that the change feed ends with the keys of published {@link PreparedRecords}. */
  public void publishPrepared() {
    indexes.values().forEach(index -> index.publishPrepared(feedPosition.getAsLong()));
    isDirty = true;
  }

  void discardPrepared() {
    indexes.values().forEach(IndexHistory::discardPrepared);
    isDirty = true;
  }

  /** Keeps the history of the indexes with {@code fingerprints}, and of no others. */
  void trackIndexes(Set<Long> fingerprints, boolean isPreparing) {
    if (indexes.keySet().equals(fingerprints)) {
      return;
    }
    indexes.forEach(
        (fingerprint, index) -> {
          if (!fingerprints.contains(fingerprint)) {
            index.deleteAllBlocks();
          }
        });
    indexes.keySet().retainAll(fingerprints);
    for (long fingerprint : new TreeSet<>(fingerprints)) {
      if (!indexes.containsKey(fingerprint)) {
        openIndex(
            new IndexHistory.Saved(
                fingerprint, feedPosition.getAsLong(), isPreparing, 0, List.of(), null));
      }
    }
    divideCache();
    // A checkpoint may skip a partition that has applied nothing.
    isDirty = true;
    save();
  }

  /** Deletes the history of an index. The next {@link #trackIndexes} starts an empty one. */
  void removeIndex(IndexLayout layout) {
    IndexHistory index = indexes.remove(layout.getFingerprint());
    if (index != null) {
      index.deleteAllBlocks();
    }
  }

  /** Records the untagged {@code changes} of a record that exists before and after them. */
  void recordVisibleChanges(IndexLayout layout, byte[] storeKey, PostingChanges changes) {
    IndexHistory index = changes.isEmpty() ? null : findIndex(layout);
    if (index == null) {
      return;
    }
    List<Posting> postings = changes.changes();
    if (changes.hasTag() || !changes.valueChanges().isEmpty()) {
      postings = selectPostings(changes, /* hasTag= */ false);
      postings.addAll(changes.valueChanges());
    }
    if (!postings.isEmpty()) {
      long position = isMerging ? admissionPosition : feedPosition.getAsLong() + 1;
      index.appendVisible(position, layout.encodeKeySuffix(storeKey), postings);
      isDirty = true;
    }
  }

  /** Records the tagged {@code changes}, and the pending ones of {@link OverflowValues}. */
  void recordPreparedChanges(IndexLayout layout, byte[] storeKey, PostingChanges changes) {
    if (changes.hasTag()) {
      appendPrepared(layout, storeKey, selectPostings(changes, /* hasTag= */ true));
    }
    List<Posting> entries = changes.pendingValueChanges();
    if (entries != null) {
      appendPrepared(layout, storeKey, entries);
    }
  }

  /** Makes a {@link HistoryPurge} delete the terms of a record, once its erasure is visible. */
  void markErased(byte[] storeKey) {
    store.put(
        StoreTable.STREAMS,
        StoreKeys.concatenate(HistoryKeys.encodeErasurePrefix(partition), storeKey),
        new ByteWriter().writeVarLong(feedPosition.getAsLong()).toByteArray());
  }

  TermSavepoint createSavepoint() {
    return new TermSavepoint(
        feedPosition.getAsLong(), hasUnmergedKeys.getAsBoolean() ? admissionPosition : 0);
  }

  @Nullable IndexHistory findIndex(IndexLayout layout) {
    return indexes.get(layout.getFingerprint());
  }

  /**
   * Returns null unless this replica has reached {@code savepoint}, and retains all later changes.
   */
  @Nullable IndexHistory findIndexCovering(IndexLayout layout, TermSavepoint savepoint) {
    IndexHistory index = findIndex(layout);
    return index != null
            && index.retainsChangesAbove(savepoint.getMergedPosition())
            && createSavepoint().includes(savepoint)
        ? index
        : null;
  }

  private static List<Posting> selectPostings(PostingChanges changes, boolean hasTag) {
    List<Posting> postings = new ArrayList<>();
    for (Posting posting : changes.changes()) {
      if (posting.hasTag() == hasTag) {
        postings.add(posting);
      }
    }
    return postings;
  }

  private void appendPrepared(IndexLayout layout, byte[] storeKey, List<Posting> postings) {
    IndexHistory index = findIndex(layout);
    if (index != null) {
      index.appendPrepared(layout.encodeKeySuffix(storeKey), postings);
      isDirty = true;
    }
  }

  private void openIndex(IndexHistory.Saved saved) {
    indexes.put(
        saved.fingerprint(), new IndexHistory(store, partition, bounds.retainedBytes(), saved));
  }

  private void divideCache() {
    indexes.values().forEach(index -> index.setMaxHeapBytes(bounds.cacheBytes() / indexes.size()));
  }
}
