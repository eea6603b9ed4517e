package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the postings of a partition's records have changed, so that a paged query can keep each key
 * under one term; see {@link MovedKeys} and journal/bug-moved-key-missed-by-pages.md. It omits
 * creations and deletes, since such keys do not match throughout a query. Not thread-safe.
 *
 * <p>Each replica derives it. Its rows are in the partition's part of {@link StoreTable#STREAMS},
 * so Raft snapshots and purges include them: the {@link State} at {@code 't'}, and the {@link
 * TermSegment}s. Changes are buffered and written as small segments, which are then merged.
 */
public final class TermHistory {
  /** Each is up to two more seeks for each key of an old query. */
  private static final int MAX_CATCH_UP_COUNT = 32;

  /** Bounds the heap size of {@link #buffer}, and so the time of a checkpoint's {@link #save}. */
  private static final long MAX_BUFFER_BYTES = 32 << 10;

  /** Merges may copy this multiple of the written bytes, which is more than they need. */
  private static final int MERGE_RATE_FACTOR = 8;

  private static final long MERGE_STEP_BYTES = 32 << 10;

  private static final int SEGMENTS_PER_RETENTION = 4;

  /** A catch-up may write this multiple of {@link Bounds#retainedBytes}. */
  private static final int CATCH_UP_SIZE_FACTOR = 4;

  /** {@code retainedBytes} bounds the changes on disk, and {@code cacheBytes} those on the heap. */
  public record Bounds(long retainedBytes, long cacheBytes) {}

  /**
   * @param floorPosition all changes above it are retained
   * @param lastPosition no change is above it
   * @param lacksPrepared whether some changes of the {@link PreparedRecords} were not recorded
   */
  record TrackedIndex(
      @Fixed long fingerprint, long floorPosition, long lastPosition, boolean lacksPrepared) {
    TrackedIndex raiseFloor(long position) {
      long floor = Math.max(floorPosition, Math.min(position, lastPosition));
      return new TrackedIndex(fingerprint, floor, lastPosition, lacksPrepared);
    }

    TrackedIndex addChange(long position) {
      return new TrackedIndex(
          fingerprint, floorPosition, Math.max(lastPosition, position), lacksPrepared);
    }

    TrackedIndex withLacksPrepared(boolean value) {
      return new TrackedIndex(fingerprint, floorPosition, lastPosition, value);
    }
  }

  @Encoded
  record State(
      List<TrackedIndex> indexes,
      List<TermSegment> segments,
      @Nullable TermSegment prepared,
      long nextSegmentId,
      long admissionPosition,
      List<SegmentMerge> merges) {}

  /** Merges are late, so only {@code maxPosition}, the highest so far, ascends in the cache. */
  private record CachedChange(TermChange change, long maxPosition) {}

  private final Store store;
  private final int partition;
  private final Bounds bounds;
  private final LongSupplier feedPosition;
  private final BooleanSupplier hasUnmergedKeys;
  private final Map<Long, TrackedIndex> indexes = new TreeMap<>();
  private final List<TermSegment> segments = new ArrayList<>();
  private final Deque<CachedChange> cache = new ArrayDeque<>();

  /** The newest changes, which follow all {@link #segments}. */
  private final List<TermChange> buffer = new ArrayList<>();

  /** The unfinished merges, in the order of their sources. */
  private final List<SegmentMerge> merges = new ArrayList<>();

  private long bufferBytes;
  private long mergeBudgetBytes;
  private long maxPosition;
  private @Nullable TermSegment prepared;
  private long nextSegmentId;
  private long admissionPosition;
  private long cacheBytes;

  /** The cache has all changes above this position. */
  private long cacheFloorPosition;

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
    byte[] row = store.get(StoreTable.STREAMS, getStateKey());
    if (row != null) {
      State state = TermHistoryStateCodec.decode(new ByteReader(row));
      state.indexes().forEach(index -> indexes.put(index.fingerprint(), index));
      segments.addAll(state.segments());
      prepared = state.prepared();
      nextSegmentId = state.nextSegmentId();
      admissionPosition = state.admissionPosition();
      merges.addAll(state.merges());
    }
    maxPosition = segments.isEmpty() ? 0 : segments.getLast().lastPosition();
    cacheFloorPosition = maxPosition;
  }

  /** Must precede each checkpoint and Raft snapshot. */
  public void save() {
    flushBuffer();
    if (isDirty) {
      var state =
          new State(
              List.copyOf(indexes.values()),
              segments,
              prepared,
              nextSegmentId,
              admissionPosition,
              merges);
      var row = new ByteWriter();
      TermHistoryStateCodec.encode(state, row);
      store.put(StoreTable.STREAMS, getStateKey(), row.toByteArray());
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
    flushBuffer();
    long position = feedPosition.getAsLong();
    indexes.replaceAll((_, index) -> index.addChange(position));
    indexes.replaceAll(
        (_, index) ->
            index.lacksPrepared() ? index.raiseFloor(position).withLacksPrepared(false) : index);
    segments.add(openPreparedSegment().withLastPosition(position));
    prepared = null;
    maxPosition = position;
    cacheFloorPosition = position;
    deleteOldSegments();
  }

  void discardPrepared() {
    deletePreparedSegment(/* lacksPrepared= */ false);
  }

  /** Keeps the history of the indexes with {@code fingerprints}, and of no others. */
  void trackIndexes(Set<Long> fingerprints, boolean isPreparing) {
    if (indexes.keySet().equals(fingerprints)) {
      return;
    }
    flushBuffer();
    for (long fingerprint : indexes.keySet()) {
      if (!fingerprints.contains(fingerprint)) {
        listAllSegments().forEach(segment -> segment.deleteIndex(store, fingerprint));
      }
    }
    indexes.keySet().retainAll(fingerprints);
    for (long fingerprint : fingerprints) {
      indexes.putIfAbsent(
          fingerprint, new TrackedIndex(fingerprint, feedPosition.getAsLong(), 0, isPreparing));
    }
    // A checkpoint may skip a partition that has applied nothing.
    isDirty = true;
    save();
  }

  /** Records the untagged {@code changes} of a record that exists before and after them. */
  void recordVisibleChanges(IndexLayout layout, byte[] storeKey, PostingChanges changes) {
    if (changes.isEmpty() || !indexes.containsKey(layout.getFingerprint())) {
      return;
    }
    List<Posting> postings = new ArrayList<>(changes.changes());
    postings.removeIf(Posting::hasTag);
    postings.addAll(changes.valueChanges());
    if (postings.isEmpty()) {
      return;
    }
    long position = isMerging ? admissionPosition : feedPosition.getAsLong() + 1;
    var change = new TermChange(layout.getFingerprint(), storeKey, position, postings);
    maxPosition = Math.max(maxPosition, position);
    isDirty = true;
    indexes.computeIfPresent(change.indexFingerprint(), (_, index) -> index.addChange(position));
    addToCache(change);
    buffer.add(change);
    bufferBytes += change.getHeapBytes();
    if (bufferBytes > Math.min(bounds.cacheBytes(), Math.min(MAX_BUFFER_BYTES, getFullBytes()))) {
      flushBuffer();
    }
    if (mergeBudgetBytes > 0) {
      mergeSegments();
    }
  }

  /** Records the tagged {@code changes}, and the pending ones of {@link OverflowValues}. */
  void recordPreparedChanges(IndexLayout layout, byte[] storeKey, PostingChanges changes) {
    long fingerprint = layout.getFingerprint();
    for (Posting posting : changes.changes()) {
      if (posting.hasTag()) {
        updatePreparedSegment(
            fingerprint, segment -> segment.addTagChange(store, fingerprint, storeKey, posting));
      }
    }
    List<Posting> entries = changes.pendingValueChanges();
    if (entries != null) {
      updatePreparedSegment(
          fingerprint, segment -> segment.putValueChanges(store, fingerprint, storeKey, entries));
    }
  }

  /**
   * Deletes the terms of an erased record.
   *
   * @param isVisible whether only its prepared version is erased, so that queries still return it
   */
  void deleteRecord(List<IndexLayout> layouts, byte[] storeKey, boolean isVisible) {
    if (buffer.stream().anyMatch(change -> Arrays.equals(change.storeKey(), storeKey))) {
      flushBuffer();
    }
    for (TermSegment segment : listAllSegments()) {
      for (IndexLayout layout : layouts) {
        indexes.computeIfPresent(
            layout.getFingerprint(),
            (fingerprint, index) ->
                segment.deleteRecord(store, fingerprint, storeKey) && isVisible
                    ? index.raiseFloor(segment.lastPosition())
                    : index);
      }
      isDirty = true;
    }
  }

  TermBaseline createBaseline() {
    return new TermBaseline(
        feedPosition.getAsLong(), hasUnmergedKeys.getAsBoolean() ? admissionPosition : 0);
  }

  /** Returns whether this replica has reached {@code baseline}, and retains all later changes. */
  boolean covers(long indexFingerprint, TermBaseline baseline) {
    TrackedIndex index = indexes.get(indexFingerprint);
    return index != null
        && index.floorPosition() <= baseline.getMergedPosition()
        && createBaseline().includes(baseline);
  }

  boolean hasChangesAbove(long indexFingerprint, long position) {
    return Objects.requireNonNull(indexes.get(indexFingerprint)).lastPosition() > position;
  }

  /** Returns the changes above {@code position} from the newest, or null unless all are cached. */
  @Nullable List<TermChange> findCachedChanges(long indexFingerprint, long position) {
    if (position < cacheFloorPosition) {
      return null;
    }
    Stream<TermChange> changes =
        cache.reversed().stream()
            .takeWhile(cached -> cached.maxPosition() > position)
            .map(CachedChange::change);
    return selectChanges(changes, indexFingerprint, position);
  }

  /** Returns the changes above {@code position} that no segment has yet, from the newest. */
  List<TermChange> listBufferedChanges(long indexFingerprint, long position) {
    return selectChanges(buffer.reversed().stream(), indexFingerprint, position);
  }

  /** Returns the segments with changes above {@code position}, from the newest. */
  List<TermSegment> listSegments(long position) {
    return segments.reversed().stream()
        .filter(segment -> segment.lastPosition() > position)
        .toList();
  }

  private static List<TermChange> selectChanges(
      Stream<TermChange> changes, long indexFingerprint, long position) {
    return changes
        .filter(
            change -> change.position() > position && change.indexFingerprint() == indexFingerprint)
        .toList();
  }

  private long getFullBytes() {
    return bounds.retainedBytes() / SEGMENTS_PER_RETENTION;
  }

  private void flushBuffer() {
    if (!buffer.isEmpty()) {
      var segment = new TermSegment(partition, nextSegmentId++, false, 0, maxPosition);
      segments.add(segment.putChanges(store, buffer));
      mergeBudgetBytes += MERGE_RATE_FACTOR * segments.getLast().sizeBytes();
      buffer.clear();
      bufferBytes = 0;
      deleteOldSegments();
    }
  }

  /** The newest merge goes first, so that small segments do not accumulate behind a large merge. */
  private void mergeSegments() {
    BooleanSupplier hasBudget = store.createWriteBudget(MERGE_STEP_BYTES + mergeBudgetBytes);
    mergeBudgetBytes = 0;
    startDueMerge();
    while (!merges.isEmpty() && hasBudget.getAsBoolean()) {
      SegmentMerge merge = merges.getLast();
      if (merge.copyRows(store, MERGE_STEP_BYTES)) {
        merges.removeLast();
        segments.add(segments.indexOf(merge.sources().getFirst()), merge.target());
        segments.removeAll(merge.sources());
        merge.sources().forEach(source -> source.delete(store));
        startDueMerge();
      }
    }
  }

  private void startDueMerge() {
    int start = merges.isEmpty() ? 0 : segments.indexOf(merges.getLast().sources().getLast()) + 1;
    List<TermSegment> sources =
        SegmentMerge.selectSources(segments.subList(start, segments.size()), getFullBytes());
    if (!sources.isEmpty()) {
      merges.add(SegmentMerge.startMerge(sources, nextSegmentId++));
    }
  }

  private void addToCache(TermChange change) {
    cache.add(new CachedChange(change, maxPosition));
    cacheBytes += change.getHeapBytes();
    while (cacheBytes > bounds.cacheBytes()) {
      TermChange evicted = cache.remove().change();
      cacheBytes -= evicted.getHeapBytes();
      cacheFloorPosition = Math.max(cacheFloorPosition, evicted.position());
    }
  }

  private void deleteOldSegments() {
    long sizeBytes = segments.stream().mapToLong(TermSegment::sizeBytes).sum();
    while (segments.stream().filter(TermSegment::isCatchUp).count() > MAX_CATCH_UP_COUNT
        || sizeBytes - segments.getFirst().sizeBytes() >= bounds.retainedBytes()) {
      TermSegment oldest = segments.removeFirst();
      oldest.delete(store);
      if (!merges.isEmpty() && merges.getFirst().sources().contains(oldest)) {
        merges.removeFirst().target().delete(store);
      }
      sizeBytes -= oldest.sizeBytes();
      indexes.replaceAll((_, index) -> index.raiseFloor(oldest.lastPosition()));
    }
  }

  private void updatePreparedSegment(long indexFingerprint, UnaryOperator<TermSegment> update) {
    TrackedIndex index = indexes.get(indexFingerprint);
    if (index != null && !index.lacksPrepared()) {
      prepared = update.apply(openPreparedSegment());
      if (prepared.sizeBytes() > CATCH_UP_SIZE_FACTOR * bounds.retainedBytes()) {
        deletePreparedSegment(/* lacksPrepared= */ true);
      }
    }
  }

  private TermSegment openPreparedSegment() {
    isDirty = true;
    return prepared != null ? prepared : new TermSegment(partition, nextSegmentId++, true, 0, 0);
  }

  private void deletePreparedSegment(boolean lacksPrepared) {
    if (prepared != null) {
      prepared.delete(store);
      prepared = null;
    }
    indexes.replaceAll((_, index) -> index.withLacksPrepared(lacksPrepared));
    isDirty = true;
  }

  private List<TermSegment> listAllSegments() {
    List<TermSegment> all = new ArrayList<>(segments);
    merges.forEach(merge -> all.add(merge.target()));
    if (prepared != null) {
      all.add(prepared);
    }
    return all;
  }

  private byte[] getStateKey() {
    return new ByteWriter().writeShort(partition).writeByte('t').toByteArray();
  }
}
