package io.curie.records;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermQuery;
import io.curie.crdt.TermRange;
import io.curie.records.OverflowValues.Version;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose postings have changed since the {@link TermBaseline}s of a query. All pages list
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

  /** {@code segments} hold those of the partition's changes that precede {@link #cachedChanges}. */
  private record ChangedPartition(TermBaseline baseline, List<TermSegment> segments) {}

  /** The part of {@code segment}'s removals that is yet to be read. */
  private record RemovalRange(TermSegment segment, TermBaseline baseline, TermRange keys) {}

  private final IndexReader reader;
  private final HitOrder order;
  private final boolean reverse;
  private final long indexFingerprint;
  private final Map<Integer, ChangedPartition> partitions = new HashMap<>();
  private final ListMultimap<RecordKey, TermChange> cachedChanges = ArrayListMultimap.create();
  private final Deque<Posting> cachedRemovals = new ArrayDeque<>();
  private final Deque<RemovalRange> removalRanges = new ArrayDeque<>();

  /** Spares a record with many present or former terms one search for each of them. */
  private final Map<RecordKey, Placement> placements = new HashMap<>();

  private final Map<Integer, PlacementFilter> filters = new HashMap<>();
  private final long maxFilterBytes;
  private long placementBytes;
  private long filterBytes;

  /** The number of searches for postings that did not list their moved keys. */
  private long missCount;

  /** What the history has cost so far, in the unit of a {@link StepBudget}. */
  private long spentBytes;

  MovedKeys(IndexReader reader, HitOrder order, long maxFilterBytes) {
    this.maxFilterBytes = maxFilterBytes;
    this.reader = reader;
    this.order = order;
    reverse = order == HitOrder.DESCENDING;
    indexFingerprint = reader.getLayout().getFingerprint();
  }

  /** Copies what it needs from {@code history}, which must cover {@code baseline}. */
  void addPartition(int partition, TermHistory history, TermBaseline baseline) {
    long position = baseline.getMergedPosition();
    if (!history.hasChangesAbove(indexFingerprint, position)) {
      return;
    }
    List<TermChange> changes = history.findCachedChanges(indexFingerprint, position);
    if (changes == null) {
      partitions.put(partition, new ChangedPartition(baseline, history.listSegments(position)));
      changes = history.listBufferedChanges(indexFingerprint, position);
    } else if (!changes.isEmpty()) {
      partitions.put(partition, new ChangedPartition(baseline, List.of()));
    }
    for (TermChange change : changes) {
      cachedChanges.put(RecordKeys.decode(change.storeKey(), 0), change);
      change.postings().stream().filter(Posting::isRemoval).forEach(cachedRemovals::add);
    }
  }

  boolean isEmpty() {
    return partitions.isEmpty();
  }

  /** Returns whether searches read {@link TermSegment}s, which needs a snapshot. */
  boolean readsSegments() {
    return partitions.values().stream().anyMatch(changed -> !changed.segments().isEmpty());
  }

  /**
   * Prepares {@link #visitRemovals}.
   *
   * @param boundaries returns the posting key at which a partition's hits resume, or null
   */
  void openRemovals(IntFunction<byte @Nullable []> boundaries) {
    List<TermRange> ranges = reader.getQuery().getRanges();
    partitions.forEach(
        (partition, changed) -> {
          if (!ranges.isEmpty()) {
            var span = new TermRange(ranges.getFirst().from(), ranges.getLast().toExclusive());
            addRemovalRanges(changed, skipTo(span, boundaries.apply(partition)));
          }
          addRemovalRanges(changed, IndexReader.OVERFLOW_RANGE);
        });
  }

  boolean hasRemovals() {
    return !cachedRemovals.isEmpty() || !removalRanges.isEmpty();
  }

  /**
   * Visits the matching postings that were removed after the baselines, within {@code budget}.
   *
   * @param isNeeded returns false if the page ends before a posting
   */
  void visitRemovals(Predicate<Posting> isNeeded, Consumer<Posting> visitor, StepBudget budget) {
    // It also covers the searches of the visitor.
    long totalBytes = spentBytes + budget.getRemainingBytes();
    while (!cachedRemovals.isEmpty() && !budget.isExhausted()) {
      Posting posting = cachedRemovals.remove();
      budget.chargePosting();
      if (mayMatch(posting) && isNeeded.test(ConflictPostings.removePrefix(posting))) {
        visitor.accept(ConflictPostings.removePrefix(posting));
      }
    }
    while (!removalRanges.isEmpty() && !budget.isExhausted()) {
      RemovalRange range = removalRanges.remove();
      budget.chargeRow(0);
      Predicate<TermSegment.Removal> onRemoval =
          removal -> {
            Posting posting = ConflictPostings.removePrefix(removal.posting());
            if (!isNeeded.test(posting)) {
              return false;
            }
            budget.chargeSeek(posting.key().length);
            if (range.baseline().precedes(removal.position()) && mayMatch(removal.posting())) {
              visitor.accept(posting);
            }
            if (!budget.isExhausted()) {
              return true;
            }
            byte[] key = removal.posting().key();
            TermRange rest = skipTo(range.keys(), reverse ? key : StoreKeys.getSuccessor(key));
            // The other ranges go first, since they may fill the page and so shorten this one.
            addRemovalRange(new RemovalRange(range.segment(), range.baseline(), rest));
            return false;
          };
      range.segment().visitRemovals(getStore(), indexFingerprint, range.keys(), reverse, onRemoval);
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
    ChangedPartition changed = partitions.get(posting.getPartition());
    if (changed == null) {
      return Placement.UNMOVED;
    }
    long totalBytes = spentBytes + budget.getRemainingBytes();
    Placement placement = findPlacement(posting, changed, budget);
    budget.chargePostings(placement.isMoved() ? 1 : 0);
    setSpentBytes(totalBytes - budget.getRemainingBytes());
    return placement;
  }

  private Placement findPlacement(Posting posting, ChangedPartition changed, StepBudget budget) {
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
    if (filter != null
        && (filter.excludesPosting(key, posting)
            || (posting.isRemoval() && !matchesRecord(reader.readRecord(posting, budget))))) {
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
    return placementBytes + filterBytes;
  }

  private void setSpentBytes(long byteCount) {
    spentBytes = byteCount;
    if (spentBytes > (long) MAX_STEP_COUNT * StepBudget.DEFAULT_BYTES) {
      throw IndexQuery.STEP_LIMIT_EXCEEDED.toException();
    }
  }

  /** Each miss pays for one step, so that scans take about as long as the misses at most. */
  private void extendFilter(int partition, ChangedPartition changed, StepBudget budget) {
    if (!changed.segments().isEmpty() && ++missCount > MAX_UNFILTERED_MISS_COUNT) {
      PlacementFilter filter =
          filters.computeIfAbsent(
              partition,
              _ -> new PlacementFilter(reader, reverse, changed.baseline(), changed.segments()));
      filterBytes += filter.scanStep(maxFilterBytes - filterBytes, budget);
    }
  }

  private boolean matchesRecord(CrdtRecord record) {
    return !reader.getQuery().listValues(record, reader.includesConflicts()).isEmpty();
  }

  private void addRemovalRanges(ChangedPartition changed, TermRange keys) {
    for (TermSegment segment : changed.segments()) {
      addRemovalRange(new RemovalRange(segment, changed.baseline(), keys));
      if (reader.includesConflicts()) {
        addRemovalRange(
            new RemovalRange(segment, changed.baseline(), ConflictPostings.addPrefix(keys)));
      }
    }
  }

  private void addRemovalRange(RemovalRange range) {
    if (StoreKeys.isBelow(range.keys().from(), range.keys().toExclusive())) {
      removalRanges.add(range);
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

  private boolean mayMatch(Posting posting) {
    if (OverflowValues.isEntry(posting)
        || (ConflictPostings.isConflictPosting(posting) && !reader.includesConflicts())) {
      return false;
    }
    Posting unprefixed = ConflictPostings.removePrefix(posting);
    return unprefixed.hasTerm(IndexTerms.OVERFLOW_TERM)
        || reader.getQuery().containsTerm(unprefixed.key());
  }

  private StoreReader getStore() {
    return reader.getView().store();
  }

  /** Undoes the changes of one key, from its current postings back to the baseline. */
  private final class VersionSearch {
    final Posting posting;
    final RecordKey key;
    final byte[] storeKey;
    final ChangedPartition changed;
    final StepBudget budget;

    /** The terms that {@link #mayMatch}, with the prefix of the conflict postings. */
    final SortedMultiset<byte[]> terms = TreeMultiset.create(Arrays::compareUnsigned);

    /** The changes of one position are stored in no order, so additions are undone last. */
    final List<Posting> additions = new ArrayList<>();

    /** Only an ordered query needs them; others list an overflowing version under that term. */
    final OverflowValues overflowValues = new OverflowValues(reader.getQuery());

    long position;
    byte @Nullable [] oldestTerm;

    /** The first values of the oldest matching version that overflows; empty if unknown. */
    List<List<byte[]>> oldestValues = List.of();

    VersionSearch(Posting posting, RecordKey key, ChangedPartition changed, StepBudget budget) {
      this.posting = posting;
      this.key = key;
      this.changed = changed;
      this.budget = budget;
      storeKey = RecordKeys.encode(posting.getPartition(), key);
    }

    Placement findPlacement() {
      undoChanges();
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

    void undoChanges() {
      for (TermChange change : cachedChanges.get(key)) {
        if (!undoChange(change)) {
          return;
        }
      }
      long mergedPosition = changed.baseline().getMergedPosition();
      for (TermSegment segment : changed.segments()) {
        budget.chargeRow(0);
        if (!segment.visitChanges(
            getStore(), indexFingerprint, storeKey, mergedPosition, this::undoChange)) {
          return;
        }
      }
    }

    /** Returns false if older changes do not matter. */
    boolean undoChange(TermChange change) {
      if (!changed.baseline().precedes(change.position())) {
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
      if (mayMatch(added)) {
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
