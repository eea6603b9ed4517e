package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;
import static java.util.Objects.requireNonNull;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermRange;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The first hits of a filter that follow a position. A record that matches under several terms
 * appears only under the first of them. The caller tests the query's {@code filter} on the hits.
 *
 * <p>Postings are stored by term, partition and key. For an order by term and key, the page keeps
 * the best hits so far, and leaves each partition of a term at its first key that is worse.
 */
public final class IndexPage implements IndexTask {
  /** A page ends at the hit with which it reaches this size. A term can have megabytes. */
  private static final int MAX_BYTES = 1 << 20;

  private static final int MAX_INSERTION_DISTANCE = 8;

  private final IndexReader reader;
  private final HitOrder order;
  private final boolean reverse;
  private final @Nullable IndexHit after;
  private final @Nullable MovedKeys movedKeys;
  private final boolean hasMovedKeys;

  /** A moved key can have both a posting and removals under the term that lists it. */
  private final Set<RecordKey> listedMovedKeys = new HashSet<>();

  private final RangeQueue remainingRanges;
  private final RangeQueue remainingConflictRanges;

  /** Null unless the query has a filter that postings can fail. */
  private final @Nullable LeafFilter leafFilter;

  private final List<IndexHit> hits = new ArrayList<>();
  private long hitBytes;
  private boolean isSorted = true;

  /** The requested hit count, or the lower one that reached {@link #MAX_BYTES}. */
  private int limit;

  /** The last of the best {@link #limit} hits when they were last selected, or null. */
  private @Nullable IndexHit cutoff;

  /** The term of the previous hit, which the hits of one term share. */
  private byte[] term = {};

  IndexPage(
      IndexReader reader,
      HitOrder order,
      @Nullable IndexHit after,
      int limit,
      @Nullable MovedKeys movedKeys) {
    this.reader = reader;
    this.order = order;
    this.after = after;
    this.limit = limit;
    reverse = order == HitOrder.DESCENDING;
    remainingRanges = reader.listRanges(reverse);
    remainingConflictRanges = reader.listConflictRanges(reverse);
    if (after != null) {
      Predicate<TermRange> isPassed =
          range ->
              reverse
                  ? !StoreKeys.isBelow(range.from(), getTermEnd(after.term()))
                  : !StoreKeys.isBelow(after.term(), range.toExclusive());
      remainingRanges.skipRanges(isPassed);
      remainingConflictRanges.skipRanges(isPassed);
    }
    leafFilter = reader.getQuery().filtersTerms() ? new LeafFilter(reader, reverse) : null;
    this.movedKeys = movedKeys;
    hasMovedKeys = movedKeys != null && !movedKeys.isEmpty();
    if (movedKeys != null && after != null) {
      movedKeys.setPageStart(
          after, posting -> order.compare(createHit(posting.copyTerm(), posting), after) <= 0);
    }
  }

  @Override
  public boolean step() {
    if (movedKeys != null && !movedKeys.sortHistory(this::findBoundary)) {
      return false;
    }
    var budget = new StepBudget();
    while (!remainingRanges.isEmpty() && !budget.isExhausted()) {
      readRange(remainingRanges, /* isConflictRange= */ false, budget);
    }
    while (!remainingConflictRanges.isEmpty() && !budget.isExhausted()) {
      readRange(remainingConflictRanges, /* isConflictRange= */ true, budget);
    }
    if (movedKeys != null) {
      // Either source may fill the page and so end the other, so each has a budget in each step.
      var removalBudget = new StepBudget();
      movedKeys.visitRemovals(
          posting ->
              cutoff == null
                  || posting.hasTerm(IndexTerms.OVERFLOW_TERM)
                  || order.compare(createHit(posting.copyTerm(), posting), cutoff) <= 0,
          posting -> addIfMoved(posting, removalBudget),
          removalBudget);
    }
    selectBestHits();
    boolean isComplete =
        remainingRanges.isEmpty()
            && remainingConflictRanges.isEmpty()
            && (movedKeys == null || !movedKeys.hasRemovals());
    if (isComplete && movedKeys != null) {
      movedKeys.shareFilters();
    }
    return isComplete;
  }

  /** Returns the hits of the complete page, in order. Large ones may not reach the limit. */
  public List<IndexHit> getHits() {
    return hits;
  }

  /** Returns the position at which the next page starts, or null if no hit follows. */
  public @Nullable IndexHit getEnd() {
    return cutoff;
  }

  @Override
  public long getHeldBytes() {
    return hitBytes + reader.getHeldBytes() + (movedKeys == null ? 0 : movedKeys.getHeldBytes());
  }

  @Override
  public void close() {
    reader.close();
  }

  /** Reads the first of {@code ranges} until {@code budget} is exhausted, and requeues its rest. */
  private void readRange(RangeQueue ranges, boolean isConflictRange, StepBudget budget) {
    TermRange range = ranges.removeFirst(budget);
    boolean isOverflow = IndexReader.isOverflow(range);
    if (!isOverflow && !isNeeded(range)) {
      ranges.skipRanges(_ -> true);
      return;
    }
    PostingCursor cursor =
        isConflictRange
            ? ConflictPostings.openCursor(reader.getView(), range, reverse, budget)
            : PostingCursor.open(reader.getView(), range, reverse, budget);
    AscendingCursor plainCursor =
        cursor instanceof AscendingCursor ascending ? ascending.borrowBlocks() : null;
    if (after != null && !isOverflow) {
      cursor.skipTo(
          order == HitOrder.UNORDERED ? getEnd(after, after.partition()) : getStart(after.term()));
    }
    for (Posting posting = cursor.next();
        posting != null;
        posting = readNextPosting(cursor, plainCursor, budget)) {
      int hitCount = hits.size();
      if (!reader.getPartitions().get(posting.getPartition())) {
        skipPartition(cursor, posting);
      } else if (isOverflow) {
        testOverflowRecord(posting, isConflictRange, budget);
      } else if ((isConflictRange || hasMovedKeys)
          ? !visitUnsortedPosting(cursor, posting, isConflictRange, budget)
          : !visitPosting(cursor, posting, budget)) {
        return;
      }
      TermRange rest =
          leafFilter == null || isOverflow || isConflictRange
              ? null
              : leafFilter.skipRejectedLeaves(posting, hits.size() != hitCount, range, budget);
      if (rest != null) {
        ranges.addFirst(rest);
        return;
      }
      if (budget.isExhausted()) {
        ranges.addFirst(
            reverse
                ? new TermRange(range.from(), posting.key())
                : new TermRange(StoreKeys.getSuccessor(posting.key()), range.toExclusive()));
        return;
      }
    }
  }

  /**
   * Like {@link PostingCursor#next}, but first adds the postings that simply continue the hits of
   * an unordered page. It leaves the one that completes the page to {@link #visitPosting}.
   */
  private @Nullable Posting readNextPosting(
      PostingCursor cursor, @Nullable AscendingCursor plainCursor, StepBudget budget) {
    if (plainCursor == null
        || order != HitOrder.UNORDERED
        || hasMovedKeys
        || reader.getQuery().hasFilter()
        || !isSorted
        || hits.isEmpty()) {
      return cursor.next();
    }
    while (hits.size() + 1 < limit && hitBytes < MAX_BYTES && !budget.isExhausted()) {
      BlockReader posting = plainCursor.findNext();
      if (posting == null
          || posting.getFlags() != 0
          || !posting.hasTerm(term)
          || !reader.getPartitions().get(posting.getPartition())) {
        break;
      }
      addHit(
          new IndexHit(term, posting.getPartition(), reader.getLayout().decodeRecordKey(posting)));
      posting.advance();
      budget.chargePosting();
    }
    return cursor.next();
  }

  /** Returns false if all of {@code range} follows the cutoff. */
  private boolean isNeeded(TermRange range) {
    return cutoff == null
        || (reverse
            ? StoreKeys.isBelow(cutoff.term(), range.toExclusive())
            : StoreKeys.isBelow(range.from(), getTermEnd(cutoff.term())));
  }

  /** Returns false if no later posting can be on the page. */
  private boolean visitPosting(PostingCursor cursor, Posting posting, StepBudget budget) {
    if (!posting.hasTerm(term)) {
      if (hits.size() >= limit) {
        selectBestHits();
        return false;
      }
      term = posting.copyTerm();
    }
    IndexHit hit = createHit(term, posting);
    if (after != null && order.compare(hit, after) <= 0) {
      cursor.skipTo(getEnd(after, hit.partition()));
    } else if (cutoff != null && order.compare(hit, cutoff) > 0) {
      skipPartition(cursor, posting);
    } else if (reader.isFirstMatch(posting, reverse, 0, budget)) {
      addHit(hit);
    }
    return order != HitOrder.UNORDERED || hits.size() < limit;
  }

  /** Like {@link #visitPosting}, but the page may already be full of later hits. */
  private boolean visitUnsortedPosting(
      PostingCursor cursor, Posting posting, boolean isConflictPosting, StepBudget budget) {
    IndexHit hit = createHit(posting.copyTerm(), posting);
    if (after != null && order.compare(hit, after) <= 0) {
      cursor.skipTo(getEnd(after, hit.partition()));
    } else if (cutoff != null && order.compare(hit, cutoff) > 0) {
      skipPartition(cursor, posting);
      return order != HitOrder.UNORDERED && posting.hasTerm(cutoff.term());
    } else if (!reader.followsAnotherMatch(posting, reverse)
        && !addIfMoved(posting, budget)
        && (isConflictPosting
            ? Arrays.equals(hit.term(), findFirstTerm(posting, isConflictPosting, budget))
            : reader.isFirstMatch(posting, reverse, 0, budget))) {
      addUnsortedHit(hit);
    }
    return true;
  }

  private void testOverflowRecord(Posting posting, boolean isConflictPosting, StepBudget budget) {
    byte[] firstTerm =
        addIfMoved(posting, budget) ? null : findFirstTerm(posting, isConflictPosting, budget);
    if (firstTerm != null) {
      // An unordered query thus needs no OverflowValues.
      boolean usesOverflowTerm = movedKeys != null && order == HitOrder.UNORDERED;
      addUnsortedHit(createHit(usesOverflowTerm ? IndexTerms.OVERFLOW_TERM : firstTerm, posting));
    }
  }

  /** Returns whether the key has moved, and adds it if it is listed under the posting's term. */
  private boolean addIfMoved(Posting posting, StepBudget budget) {
    MovedKeys.Placement placement =
        movedKeys == null ? MovedKeys.Placement.UNMOVED : movedKeys.findPlacement(posting, budget);
    byte[] hitTerm = placement.findHitTerm(posting);
    if (hitTerm != null) {
      IndexHit hit = createHit(hitTerm, posting);
      if (listedMovedKeys.add(hit.key())) {
        addUnsortedHit(hit);
      }
    }
    return placement.isMoved();
  }

  private byte @Nullable [] findFirstTerm(
      Posting posting, boolean isConflictPosting, StepBudget budget) {
    CrdtRecord record = reader.readRecord(posting, budget);
    return isConflictPosting
        ? reader.getQuery().findFirstConflictingTerm(record, reverse)
        : reader.getQuery().findFirstTerm(record, reverse);
  }

  private void addUnsortedHit(IndexHit hit) {
    if (after == null || order.compare(hit, after) > 0) {
      isSorted = false;
      addHit(hit);
    }
  }

  private void addHit(IndexHit hit) {
    hits.add(hit);
    hitBytes += getSizeBytes(hit);
    isSorted = isSorted && (order == HitOrder.UNORDERED || trySortLastHit());
    if (hits.size() == (cutoff == null ? limit : limit + Math.ceilDiv(limit, 2))
        || hitBytes >= 2L * MAX_BYTES) {
      selectBestHits();
    }
  }

  /** Terms arrive in order, so a hit of a rare term precedes at most a few of the sorted ones. */
  private boolean trySortLastHit() {
    int lastIndex = hits.size() - 1;
    for (int index = lastIndex;
        index > 0 && order.compare(hits.get(index - 1), hits.get(index)) > 0;
        index--) {
      if (lastIndex - index == MAX_INSERTION_DISTANCE) {
        return false;
      }
      Collections.swap(hits, index - 1, index);
    }
    return true;
  }

  /** The hits are a few sorted runs, which the sort merges in about linear time. */
  private void selectBestHits() {
    if (!isSorted) {
      hits.sort(order);
      isSorted = true;
    }
    if (hits.size() >= limit || hitBytes >= MAX_BYTES) {
      int keptCount = 0;
      hitBytes = 0;
      while (keptCount < limit && hitBytes < MAX_BYTES) {
        hitBytes += getSizeBytes(hits.get(keptCount++));
      }
      limit = keptCount;
      hits.subList(limit, hits.size()).clear();
      cutoff = hits.getLast();
    }
  }

  private static int getSizeBytes(IndexHit hit) {
    return ENTRY_OVERHEAD_BYTES + hit.term().length + hit.key().getSizeBytes();
  }

  /** Skips to the next selected partition of the posting's term, or else to the next term. */
  private void skipPartition(PostingCursor cursor, Posting posting) {
    int partition = posting.getPartition();
    int next =
        reverse
            ? reader.getPartitions().previousSetBit(partition - 1)
            : reader.getPartitions().nextSetBit(partition + 1);
    byte[] postingTerm = posting.copyTerm();
    if (next < 0) {
      cursor.skipTo(reverse ? postingTerm : getTermEnd(postingTerm));
    } else {
      cursor.skipTo(getStart(concatenate(postingTerm, StoreKeys.getPartitionPrefix(next))));
    }
  }

  /** Returns the posting key at which the hits of {@code partition} resume, or null. */
  private byte @Nullable [] findBoundary(int partition) {
    return after == null
        ? null
        : getEnd(after, order == HitOrder.UNORDERED ? after.partition() : partition);
  }

  /** Returns the boundary at which the cursor reaches the keys with {@code prefix}. */
  private byte[] getStart(byte[] prefix) {
    return reverse ? getTermEnd(prefix) : prefix;
  }

  /** Returns the boundary at which the cursor has passed {@code hit}'s key in {@code partition}. */
  private byte[] getEnd(IndexHit hit, int partition) {
    byte[] key = reader.getLayout().encodeKey(hit.term(), RecordKeys.encode(partition, hit.key()));
    return reverse ? key : StoreKeys.getSuccessor(key);
  }

  private IndexHit createHit(byte[] hitTerm, Posting posting) {
    return new IndexHit(
        hitTerm, posting.getPartition(), reader.getLayout().decodeRecordKey(posting));
  }

  /** No term starts with 0xFF, so each has an end. */
  private static byte[] getTermEnd(byte[] prefix) {
    return requireNonNull(StoreKeys.getPrefixEnd(prefix));
  }
}
