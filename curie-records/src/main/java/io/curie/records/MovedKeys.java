package io.curie.records;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.BoundType;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermRange;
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
   * @param term the term under which a moved key is listed, or null if it is not listed
   */
  record Placement(boolean isMoved, byte @Nullable [] term) {
    static final Placement UNMOVED = new Placement(false, null);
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

  private long placementBytes;

  MovedKeys(IndexReader reader, HitOrder order) {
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
  }

  /**
   * Returns where the key of {@code posting} is listed.
   *
   * @throws io.curie.protocol.CurieException if an ordered query needs a former overflowing term
   */
  Placement findPlacement(Posting posting, StepBudget budget) {
    ChangedPartition changed = partitions.get(posting.getPartition());
    if (changed == null) {
      return Placement.UNMOVED;
    }
    if (placementBytes > MAX_PLACEMENT_BYTES) {
      placements.clear();
      placementBytes = 0;
    }
    return placements.computeIfAbsent(
        reader.getLayout().decodeRecordKey(posting),
        key -> {
          Placement placement = new VersionSearch(posting, key, changed, budget).findPlacement();
          placementBytes += IndexTask.ENTRY_OVERHEAD_BYTES + key.getSizeBytes();
          placementBytes += placement.term() == null ? 0 : placement.term().length;
          return placement;
        });
  }

  long getHeldBytes() {
    return placementBytes;
  }

  /**
   * Returns where an overflowing record that has not moved is listed. Its terms have no history.
   *
   * @throws io.curie.protocol.CurieException if that depends on terms that may have changed
   */
  byte[] getOverflowTerm(int partition, byte[] firstTerm) {
    if (order == HitOrder.UNORDERED) {
      return IndexTerms.OVERFLOW_TERM;
    }
    ChangedPartition changed = partitions.get(partition);
    if (changed != null && changed.segments().stream().anyMatch(TermSegment::isCatchUp)) {
      throw IndexQuery.HISTORY_MISSING.toException();
    }
    return firstTerm;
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
    if (ConflictPostings.isConflictPosting(posting) && !reader.includesConflicts()) {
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
    final List<byte[]> addedTerms = new ArrayList<>();

    long position;
    byte @Nullable [] oldestTerm;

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
      if (order != HitOrder.UNORDERED && Arrays.equals(oldestTerm, IndexTerms.OVERFLOW_TERM)) {
        throw IndexQuery.HISTORY_MISSING.toException();
      }
      return new Placement(true, oldestTerm);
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
      budget.chargePostings(change.postings().size());
      for (Posting each : change.postings()) {
        if (mayMatch(each)) {
          (each.isRemoval() ? terms : addedTerms).add(each.copyTerm());
        }
      }
      return true;
    }

    /** Returns false if the record no longer matches. */
    boolean loadCurrentTerms() {
      CrdtRecord record = reader.readRecord(posting, budget);
      if (reader.getQuery().listValues(record, reader.includesConflicts()).isEmpty()) {
        return false;
      }
      reader.getLayout().listPostings(storeKey, record).stream()
          .filter(MovedKeys.this::mayMatch)
          .forEach(each -> terms.add(each.copyTerm()));
      return true;
    }

    /** Notes the first term of the version that the search has reached, if that matches. */
    void completeVersion() {
      addedTerms.forEach(terms::remove);
      addedTerms.clear();
      if (terms.contains(IndexTerms.OVERFLOW_TERM)) {
        oldestTerm = IndexTerms.OVERFLOW_TERM;
        return;
      }
      SortedMultiset<byte[]> displayed =
          terms.headMultiset(ConflictPostings.PREFIX, BoundType.OPEN);
      NavigableSet<byte[]> candidates = (displayed.isEmpty() ? terms : displayed).elementSet();
      if (!candidates.isEmpty()) {
        byte[] term = reverse ? candidates.getLast() : candidates.getFirst();
        int prefixLength = displayed.isEmpty() ? ConflictPostings.PREFIX.length : 0;
        oldestTerm = Arrays.copyOfRange(term, prefixLength, term.length);
      }
    }
  }
}
