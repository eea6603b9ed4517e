package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How the postings of a partition's records have changed, so that a paged query can keep each key
 * under one term; see {@link MovedKeys} and journal/bug-moved-key-missed-by-pages.md. It omits
 * creations and deletes, since such keys do not match throughout a query. Not thread-safe.
 *
 * <p>Each replica derives it. Its rows are in the partition's part of {@link StoreTable#STREAMS},
 * so Raft snapshots and purges include them: the {@link State} at {@code 't'}, and the {@link
 * TermSegment}s.
 */
public final class TermHistory {
  /** Each is one more seek for each key of an old query. */
  private static final int MAX_SEGMENT_COUNT = 32;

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
      long admissionPosition) {}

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
    }
    cacheFloorPosition = getMaxPosition();
  }

  /** Must precede each checkpoint and Raft snapshot. */
  public void save() {
    if (isDirty) {
      var state =
          new State(
              List.copyOf(indexes.values()), segments, prepared, nextSegmentId, admissionPosition);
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
    long position = feedPosition.getAsLong();
    indexes.replaceAll((_, index) -> index.addChange(position));
    indexes.replaceAll(
        (_, index) ->
            index.lacksPrepared() ? index.raiseFloor(position).withLacksPrepared(false) : index);
    // Even an empty one shows that overflowing terms may have changed.
    segments.add(openPreparedSegment().withLastPosition(position));
    prepared = null;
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
    if (postings.isEmpty() && !changes.mayChangeOverflow()) {
      return;
    }
    long position = isMerging ? admissionPosition : feedPosition.getAsLong() + 1;
    var change = new TermChange(layout.getFingerprint(), storeKey, position, postings);
    if (segments.isEmpty()
        || segments.getLast().isCatchUp()
        || segments.getLast().sizeBytes() >= bounds.retainedBytes() / SEGMENTS_PER_RETENTION) {
      segments.add(new TermSegment(partition, nextSegmentId++, false, 0, getMaxPosition()));
      deleteOldSegments();
    }
    segments.add(segments.removeLast().addChange(store, change));
    isDirty = true;
    indexes.computeIfPresent(change.indexFingerprint(), (_, index) -> index.addChange(position));
    addToCache(change);
  }

  /** Records the tagged {@code changes}. */
  void recordPreparedChanges(IndexLayout layout, byte[] storeKey, PostingChanges changes) {
    for (Posting posting : changes.changes()) {
      TrackedIndex index = posting.hasTag() ? indexes.get(layout.getFingerprint()) : null;
      if (index != null && !index.lacksPrepared()) {
        prepared =
            openPreparedSegment().addTagChange(store, index.fingerprint(), storeKey, posting);
        if (prepared.sizeBytes() > CATCH_UP_SIZE_FACTOR * bounds.retainedBytes()) {
          deletePreparedSegment(/* lacksPrepared= */ true);
        }
      }
    }
  }

  /**
   * Deletes the terms of an erased record.
   *
   * @param isVisible whether only its prepared version is erased, so that queries still return it
   */
  void deleteRecord(List<IndexLayout> layouts, byte[] storeKey, boolean isVisible) {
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

  private long getMaxPosition() {
    return segments.isEmpty() ? 0 : segments.getLast().lastPosition();
  }

  /** Returns the changes above {@code position} from the newest, or null unless all are cached. */
  @Nullable List<TermChange> findCachedChanges(long indexFingerprint, long position) {
    if (position < cacheFloorPosition) {
      return null;
    }
    return cache.reversed().stream()
        .takeWhile(cached -> cached.maxPosition() > position)
        .map(CachedChange::change)
        .filter(
            change -> change.position() > position && change.indexFingerprint() == indexFingerprint)
        .toList();
  }

  /** Returns the segments with changes above {@code position}, from the newest. */
  List<TermSegment> listSegments(long position) {
    return segments.reversed().stream()
        .filter(segment -> segment.lastPosition() > position)
        .toList();
  }

  private void addToCache(TermChange change) {
    cache.add(new CachedChange(change, getMaxPosition()));
    cacheBytes += change.getHeapBytes();
    while (cacheBytes > bounds.cacheBytes()) {
      TermChange evicted = cache.remove().change();
      cacheBytes -= evicted.getHeapBytes();
      cacheFloorPosition = Math.max(cacheFloorPosition, evicted.position());
    }
  }

  private void deleteOldSegments() {
    long sizeBytes = segments.stream().mapToLong(TermSegment::sizeBytes).sum();
    while (segments.size() > MAX_SEGMENT_COUNT
        || sizeBytes - segments.getFirst().sizeBytes() >= bounds.retainedBytes()) {
      TermSegment oldest = segments.removeFirst();
      oldest.delete(store);
      sizeBytes -= oldest.sizeBytes();
      indexes.replaceAll((_, index) -> index.raiseFloor(oldest.lastPosition()));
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
    if (prepared != null) {
      all.add(prepared);
    }
    return all;
  }

  private byte[] getStateKey() {
    return new ByteWriter().writeShort(partition).writeByte('t').toByteArray();
  }
}
