package io.curie.records;

import com.google.common.base.Suppliers;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermQuery;
import io.curie.crdt.TermRange;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Where;
import io.curie.records.OverflowValues.Version;
import io.curie.storage.StoreKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose postings have changed since the {@link TermSavepoint}s of a query. All pages list
 * such a key under the first matching term of its oldest matching version since then, so it cannot
 * cross the cursor. A key that no longer matches is not listed.
 */
final class MovedKeys {
  private static final int MAX_PLACEMENT_BYTES = 2 << 20;

  /**
   * A page may spend this many steps on the history, so that it ends before its client's timeout.
   */
  static final int MAX_STEP_COUNT = 1024;

  /** Most pages need no more, and so no {@link PlacementFilter}. */
  private static final int MAX_UNFILTERED_MISS_COUNT = 16;

  /** About the steps in which a {@link RemovalCursor} reads all blocks and removals of a run. */
  private static final int STEPS_PER_REMOVAL_CURSOR = 8;

  /**
   * @param term the term under which a moved key is listed, or null if it is not listed
   * @param overflows whether the version with that term had an overflow posting in its place
   */
  record Placement(boolean isMoved, byte @Nullable [] term, boolean overflows) {
    static final Placement UNMOVED = new Placement(false, null, false);
    static final Placement UNLISTED = new Placement(true, null, false);

    /** Returns the term under which the present or former {@code posting} lists its key, if any. */
    byte @Nullable [] findHitTerm(Posting posting) {
      return term != null && posting.hasTerm(overflows ? IndexTerms.OVERFLOW_TERM : term)
          ? term
          : null;
    }
  }

  private final IndexReader reader;
  private final HitOrder order;
  private final boolean reverse;
  private final SortedRunCache sortedRuns;
  private final Map<Integer, HistoryReader> partitions = new HashMap<>();
  private final Deque<HistoryReader> unsortedPartitions = new ArrayDeque<>();
  private final Deque<RemovalCursor> removalCursors = new ArrayDeque<>();

  /** Spares a record with many present or former terms one search for each of them. */
  private final Map<RecordKey, Placement> placements = new HashMap<>();

  private final Map<Integer, PlacementFilter> filters = new HashMap<>();

  /** The tables of earlier pages, by partition. Their size counts in {@link #sharedBytes}. */
  private final Map<Integer, PlacementTable> sharedTables = new HashMap<>();

  private final Supplier<HashCode> whereHash;
  private final long maxFilterBytes;
  private @Nullable IndexHit pageStart;
  private long sharedBytes;
  private Predicate<Posting> precedesPage = _ -> false;
  private long placementBytes;
  private long filterBytes;
  private long sortedRunBytes;

  /** The number of steps that have ended within the first of {@link #removalCursors}. */
  private int cursorStepCount;

  /** The number of searches for postings that did not list their moved keys. */
  private long missCount;

  /** What the history has cost so far, in the unit of a {@link StepBudget}. */
  private long spentBytes;

  MovedKeys(
      IndexReader reader,
      Where where,
      HitOrder order,
      long maxFilterBytes,
      SortedRunCache sortedRuns) {
    this.maxFilterBytes = maxFilterBytes;
    this.reader = reader;
    this.order = order;
    this.sortedRuns = sortedRuns;
    whereHash =
        Suppliers.memoize(
            () -> {
              var writer = new ByteWriter();
              where.encode(writer);
              return Hashing.sha256().hashBytes(writer.toByteArray());
            });
    reverse = order == HitOrder.DESCENDING;
  }

  /** Copies what it needs from {@code history}, which must cover {@code savepoint}. */
  void addPartition(IndexHistory history, TermSavepoint savepoint) {
    if (history.hasChangesAbove(savepoint.getMergedPosition())) {
      var changed = new HistoryReader(history, savepoint, sortedRuns);
      partitions.put(changed.getPartition(), changed);
      unsortedPartitions.add(changed);
    }
  }

  /** {@code condition} tells whether a hit under a posting belongs to an earlier page. */
  void setPageStart(IndexHit after, Predicate<Posting> condition) {
    pageStart = after;
    precedesPage = condition;
  }

  /** Leaves the filters to the later pages of the query. This page must be complete. */
  void shareFilters() {
    if (sortedRunBytes + sharedBytes + filterBytes > sortedRuns.getCapacityBytes() * 3 / 4) {
      return; // They could evict the runs of this query.
    }
    filters.forEach(
        (partition, filter) -> {
          PlacementTable table = filter.findValidTable();
          PlacementTable shared = sharedTables.get(partition);
          if (table != null && (shared == null || shared.getKeyCount() <= table.getKeyCount())) {
            SortedRunCache.TableKey key =
                createCacheKey(Objects.requireNonNull(partitions.get(partition)));
            sortedRuns.putTable(key, pageStart, table);
          }
        });
    filters.clear();
  }

  private void loadSharedTable(HistoryReader changed) {
    PlacementTable table =
        changed.readsStore() ? sortedRuns.findTable(createCacheKey(changed), pageStart) : null;
    if (table != null && sharedBytes + table.getSizeBytes() <= maxFilterBytes) {
      sharedTables.put(changed.getPartition(), table);
      sharedBytes += table.getSizeBytes();
    }
  }

  private SortedRunCache.TableKey createCacheKey(HistoryReader changed) {
    return new SortedRunCache.TableKey(
        changed.getContentVersion(), changed.getSavepoint(), order, whereHash.get());
  }

  boolean isEmpty() {
    return partitions.isEmpty();
  }

  /** Returns whether some changes are only in the store, so that the page needs a snapshot. */
  boolean readsStore() {
    return partitions.values().stream().anyMatch(HistoryReader::readsStore);
  }

  /**
   * Does a step of the sorting that all other reads need; returns true if that is complete. Later
   * pages share its result, so it does not count toward {@link #MAX_STEP_COUNT}.
   *
   * @param boundaries returns the posting key at which a partition's hits resume, or null
   * @throws io.curie.protocol.CurieException if the result exceeds the {@link SortedRunCache}
   */
  boolean sortHistory(IntFunction<byte @Nullable []> boundaries) {
    if (unsortedPartitions.isEmpty()) {
      return true;
    }
    List<TermRange> ranges = reader.getQuery().getRanges();
    TermRange span =
        ranges.isEmpty()
            ? new TermRange(IndexTerms.OVERFLOW_TERM, IndexTerms.OVERFLOW_TERM)
            : new TermRange(ranges.getFirst().from(), ranges.getLast().toExclusive());
    for (var budget = new StepBudget(); !unsortedPartitions.isEmpty() && !budget.isExhausted(); ) {
      HistoryReader changed = unsortedPartitions.element();
      TermRange keys = skipTo(span, boundaries.apply(changed.getPartition()));
      sortedRunBytes += changed.sortStep(reader.getView().store(), keys, budget);
      if (sortedRunBytes > sortedRuns.getCapacityBytes()) {
        throw IndexQuery.STEP_LIMIT_EXCEEDED.toException();
      }
      if (changed.isSorted()) {
        unsortedPartitions.remove();
        loadSharedTable(changed);
        addRemovalCursors(changed, keys);
        addRemovalCursors(changed, IndexReader.OVERFLOW_RANGE);
      }
    }
    return unsortedPartitions.isEmpty();
  }

  boolean hasRemovals() {
    return !removalCursors.isEmpty();
  }

  /**
   * Visits the matching postings that were removed after the savepoints, within {@code budget}.
   *
   * @param isNeeded returns false if the page ends before a posting
   */
  void visitRemovals(Predicate<Posting> isNeeded, Consumer<Posting> visitor, StepBudget budget) {
    // It also covers the searches of the visitor.
    long totalBytes = spentBytes + budget.getRemainingBytes();
    RemovalCursor.Visitor onRemoval =
        (removal, position) -> {
          Posting posting = ConflictPostings.removePrefix(removal);
          if (!isNeeded.test(posting)) {
            return false;
          }
          HistoryReader changed = Objects.requireNonNull(partitions.get(posting.getPartition()));
          if (changed.getSavepoint().precedes(position)
              && reader.mayMatch(removal)
              && !reader.followsAnotherMatch(removal, reverse)) {
            visitor.accept(posting);
          }
          return true;
        };
    while (!removalCursors.isEmpty() && !budget.isExhausted()) {
      if (removalCursors.element().visitRemovals(onRemoval, budget)) {
        removalCursors.remove();
        cursorStepCount = 0;
      } else if (++cursorStepCount == STEPS_PER_REMOVAL_CURSOR) {
        // The other cursors go first, since they may fill the page and so shorten this one.
        removalCursors.element().releaseBlocks();
        removalCursors.add(removalCursors.remove());
        cursorStepCount = 0;
      }
    }
    setSpentBytes(totalBytes - budget.getRemainingBytes());
  }

  /**
   * Returns where the key of {@code posting} is listed. It may omit a term of another posting.
   *
   * @throws io.curie.protocol.CurieException if an ordered query needs unknown {@link
   *     OverflowValues}, or after {@link #MAX_STEP_COUNT} steps
   */
  Placement findPlacement(Posting posting, StepBudget budget) {
    HistoryReader changed = partitions.get(posting.getPartition());
    if (changed == null) {
      return Placement.UNMOVED;
    }
    long totalBytes = spentBytes + budget.getRemainingBytes();
    Placement placement = findPlacement(posting, changed, budget);
    budget.chargePostings(placement.isMoved() ? 1 : 0);
    // Without any change, a page reads the record of a repeated key too.
    if (posting.isRemoval() || (posting.flags() & reader.getRepetitionFlags(reverse)) == 0) {
      setSpentBytes(totalBytes - budget.getRemainingBytes());
    }
    return placement;
  }

  private Placement findPlacement(Posting posting, HistoryReader changed, StepBudget budget) {
    if (placementBytes > MAX_PLACEMENT_BYTES) {
      placements.clear();
      placementBytes = 0;
    }
    RecordKey key = reader.getLayout().decodeRecordKey(posting);
    Placement placement = placements.get(key);
    if (placement != null) {
      return placement;
    }
    PlacementFilter filter = filters.get(posting.getPartition());
    PlacementTable shared = sharedTables.get(posting.getPartition());
    if ((shared != null && PlacementFilter.excludesPosting(shared, posting))
        || (filter != null && filter.excludesPosting(posting))
        || ((shared != null || filter != null)
            && (posting.isRemoval() && !matchesRecord(reader.readRecord(posting, budget))))) {
      return Placement.UNLISTED;
    }
    placement = new VersionSearch(posting, key, changed, budget).findPlacement();
    placements.put(key, placement);
    placementBytes += IndexTask.ENTRY_OVERHEAD_BYTES + key.getSizeBytes();
    placementBytes += placement.term() == null ? 0 : placement.term().length;
    if (placement.isMoved() && placement.findHitTerm(posting) == null) {
      extendFilter(posting.getPartition(), changed, budget);
    }
    return placement;
  }

  long getHeldBytes() {
    long heldBytes = placementBytes + filterBytes + sharedBytes;
    for (HistoryReader changed : partitions.values()) {
      heldBytes += changed.getHeldBytes();
    }
    return heldBytes + (removalCursors.isEmpty() ? 0 : removalCursors.element().getHeldBytes());
  }

  private void setSpentBytes(long byteCount) {
    spentBytes = byteCount;
    if (spentBytes > (long) MAX_STEP_COUNT * StepBudget.DEFAULT_BYTES) {
      throw IndexQuery.STEP_LIMIT_EXCEEDED.toException();
    }
  }

  /** Each miss pays for one step, so that scans take about as long as the misses at most. */
  private void extendFilter(int partition, HistoryReader changed, StepBudget budget) {
    if (changed.readsStore() && ++missCount > MAX_UNFILTERED_MISS_COUNT) {
      PlacementFilter filter =
          filters.computeIfAbsent(
              partition, _ -> new PlacementFilter(reader, reverse, changed, precedesPage));
      filterBytes += filter.scanStep(maxFilterBytes - filterBytes, budget);
    }
  }

  private boolean matchesRecord(CrdtRecord record) {
    return reader.getQuery().hasMatchingTerm(record);
  }

  private void addRemovalCursors(HistoryReader changed, TermRange keys) {
    if (!StoreKeys.isBelow(keys.from(), keys.toExclusive())) {
      return;
    }
    for (BlockRange range : changed.getRanges()) {
      if (range.getRun().getRemovalCount() == 0) {
        continue;
      }
      removalCursors.add(new RemovalCursor(range, keys, reverse));
      if (reader.includesConflicts()) {
        removalCursors.add(new RemovalCursor(range, ConflictPostings.addPrefix(keys), reverse));
      }
    }
  }

  private TermRange skipTo(TermRange range, byte @Nullable [] boundary) {
    if (boundary == null) {
      return range;
    }
    return reverse
        ? new TermRange(range.from(), StoreKeys.getMinimum(boundary, range.toExclusive()))
        : new TermRange(
            StoreKeys.isBelow(boundary, range.from()) ? range.from() : boundary,
            range.toExclusive());
  }

  /** Undoes the changes of one key, from its current postings back to the savepoint. */
  private final class VersionSearch {
    final Posting posting;
    final byte[] storeKey;
    final HistoryReader changed;
    final StepBudget budget;

    /** The terms that {@link IndexReader#mayMatch}, with the prefix of the conflict postings. */
    final SortedMultiset<byte[]> terms = TreeMultiset.create(Arrays::compareUnsigned);

    /** The changes of one position count as one, so their additions are undone last. */
    final List<Posting> additions = new ArrayList<>();

    /** Only an ordered query needs them; others list an overflowing version under that term. */
    final OverflowValues overflowValues = new OverflowValues(reader.getQuery());

    long position;
    byte @Nullable [] oldestTerm;

    /** The first values of the oldest matching version that overflows; empty if unknown. */
    List<List<byte[]>> oldestValues = List.of();

    VersionSearch(Posting posting, RecordKey key, HistoryReader changed, StepBudget budget) {
      this.posting = posting;
      this.changed = changed;
      this.budget = budget;
      storeKey = RecordKeys.encode(posting.getPartition(), key);
    }

    Placement findPlacement() {
      changed.visitChanges(posting.copyKeySuffix(), this::undoChange, budget);
      if (position == 0) {
        return Placement.UNMOVED;
      }
      completeVersion();
      if (order == HitOrder.UNORDERED || !Arrays.equals(oldestTerm, IndexTerms.OVERFLOW_TERM)) {
        return new Placement(true, oldestTerm, false);
      }
      if (oldestValues.isEmpty()) {
        throw IndexQuery.HISTORY_MISSING.toException();
      }
      return new Placement(true, TermQuery.selectFirstTerm(oldestValues, reverse), true);
    }

    /** Returns false if older changes do not matter. */
    boolean undoChange(TermChange change) {
      if (!changed.getSavepoint().precedes(change.position())) {
        return false;
      }
      boolean isNewest = position == 0;
      if (change.position() != position) {
        position = change.position();
        if (isNewest && !loadCurrentTerms()) {
          return false;
        }
        completeVersion();
      }
      for (Posting each : change.postings()) {
        budget.chargeSeek(each.key().length);
        if (each.isRemoval()) {
          addPosting(each);
        } else {
          additions.add(each);
        }
      }
      return true;
    }

    /** Returns false if the record no longer matches. */
    boolean loadCurrentTerms() {
      CrdtRecord record = reader.readRecord(posting, budget);
      if (!matchesRecord(record)) {
        return false;
      }
      var version = new Version(record, reader.getLayout().listPostings(storeKey, record));
      version.postings().forEach(this::addPosting);
      if (order != HitOrder.UNORDERED) {
        overflowValues.addVersion(reader.getLayout(), version);
      }
      return true;
    }

    void addPosting(Posting added) {
      if (reader.mayMatch(added)) {
        terms.add(added.copyTerm());
      } else if (order != HitOrder.UNORDERED && OverflowValues.isEntry(added)) {
        overflowValues.addEntry(added);
      }
    }

    void removePosting(Posting removed) {
      if (OverflowValues.isEntry(removed)) {
        overflowValues.removeEntry(removed);
      } else {
        terms.remove(removed.copyTerm());
      }
    }

    /** Notes the first term of the version that the search has reached, if that matches. */
    void completeVersion() {
      additions.forEach(this::removePosting);
      additions.clear();
      if (!trySelectTerm(/* isConflict= */ false)) {
        trySelectTerm(/* isConflict= */ true);
      }
    }

    /** Returns whether the version matches by its conflict postings, or else by its others. */
    boolean trySelectTerm(boolean isConflict) {
      byte[] prefix = isConflict ? ConflictPostings.PREFIX : new byte[0];
      if (terms.contains(StoreKeys.concatenate(prefix, IndexTerms.OVERFLOW_TERM))) {
        return trySelectOverflowTerm(isConflict);
      }
      byte[] end = isConflict ? IndexTerms.OVERFLOW_TERM : ConflictPostings.PREFIX;
      NavigableSet<byte[]> candidates = terms.elementSet().subSet(prefix, true, end, false);
      if (candidates.isEmpty()) {
        return false;
      }
      byte[] term = reverse ? candidates.getLast() : candidates.getFirst();
      oldestTerm = Arrays.copyOfRange(term, prefix.length, term.length);
      return true;
    }

    /** A version whose values are unknown may match. */
    boolean trySelectOverflowTerm(boolean isConflict) {
      boolean isKnown = order != HitOrder.UNORDERED && overflowValues.isKnown();
      List<List<byte[]>> values =
          isKnown ? overflowValues.listFirstValues(isConflict, reverse) : List.of();
      if (isKnown && values.isEmpty()) {
        return false;
      }
      oldestTerm = IndexTerms.OVERFLOW_TERM;
      oldestValues = values;
      return true;
    }
  }
}
