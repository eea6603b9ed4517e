package io.curie.records;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermQuery;
import io.curie.crdt.TermRange;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Where;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One filter on an index, restricted to a set of partitions. */
final class IndexReader implements AutoCloseable {
  /** The postings of records with too many or too long terms, which must be tested one by one. */
  static final TermRange OVERFLOW_RANGE =
      new TermRange(IndexTerms.OVERFLOW_TERM, new byte[] {(byte) 0xFF});

  private static final int MAX_FIRST_TERM_BYTES = 2 << 20;

  private final IndexLayout layout;

  private final BitSet partitions;
  private final Where where;
  private final TermQuery query;
  private final List<TermRange> matches;
  private final boolean includesConflicts;

  /** The number of fields that the filter restricts. */
  private final int whereFieldCount;

  /** The number of leading fields that the filter restricts to one value. */
  private final int fixedFieldCount;

  /** Spares a record with many matching terms one read for each of them. */
  private final Map<RecordKey, byte[]> firstTerms = new HashMap<>();

  private long firstTermBytes;
  private PostingView view;

  IndexReader(IndexLayout layout, PostingView view, Where where, BitSet partitions) {
    this.layout = layout;
    this.view = view;
    this.where = where;
    this.partitions = (BitSet) partitions.clone();
    query = layout.getTerms().createQuery(where);
    matches = query.getRanges();
    whereFieldCount = where.conditions().size();
    fixedFieldCount = where.countFixedFields(layout.getDefinition().fields());
    includesConflicts = where.includesConflicts();
  }

  /** Returns whether {@code range} is a part of the overflow postings. */
  static boolean isOverflow(TermRange range) {
    return !StoreKeys.isBelow(range.from(), OVERFLOW_RANGE.from());
  }

  IndexLayout getLayout() {
    return layout;
  }

  PostingView getView() {
    return view;
  }

  BitSet getPartitions() {
    return partitions;
  }

  int getFixedFieldCount() {
    return fixedFieldCount;
  }

  int getWhereFieldCount() {
    return whereFieldCount;
  }

  boolean includesConflicts() {
    return includesConflicts;
  }

  TermQuery getQuery() {
    return query;
  }

  /** Identifies the conditions among those on one index. */
  HashCode computeWhereDigest() {
    var writer = new ByteWriter();
    where.encode(writer);
    return Hashing.sha256().hashBytes(writer.toByteArray());
  }

  /** Returns {@link TermQuery#getRanges}. */
  List<TermRange> getMatchingRanges() {
    return matches;
  }

  /** Returns the ranges of the matching terms in one direction, then any overflow postings. */
  RangeQueue listRanges(boolean reverse) {
    return createRangeQueue(reverse, view.mayHaveOverflowPostings());
  }

  /** Like {@link #listRanges}, for {@link ConflictPostings}; empty unless the query needs those. */
  RangeQueue listConflictRanges(boolean reverse) {
    return includesConflicts
        ? createRangeQueue(reverse, /* includesOverflow= */ true)
        : new RangeQueue(List.of(), /* includesOverflow= */ false);
  }

  void setView(PostingView newView) {
    view = newView;
  }

  /** Returns the flags of the postings that may not be the first match of their record. */
  int getRepetitionFlags(boolean reverse) {
    return getEarlierValueFlags(fixedFieldCount, reverse);
  }

  /**
   * Returns whether the matching {@code posting} is the first match of its record in the direction.
   * It is also false if the term shows that the record fails the filter. It reads the record only
   * if that has an earlier value in a field with a range or an {@code in}.
   *
   * @param ignoredFlags the flags of the fields in which only matches with the same value count
   */
  boolean isFirstMatch(Posting posting, boolean reverse, int ignoredFlags, StepBudget budget) {
    if (posting.flags() == 0 && !query.mayPassFilter(posting.key())) {
      return false;
    }
    if (query.testsValues()
        && !posting.hasTerm(IndexTerms.OVERFLOW_TERM)
        && !query.containsTerm(posting.key())) {
      return false;
    }
    int flags = posting.flags() & ~ignoredFlags;
    if (flags == 0 || (flags & getRepetitionFlags(reverse)) == 0) {
      return true;
    }
    if ((flags & getEarlierValueFlags(whereFieldCount, reverse)) != 0) {
      return false;
    }
    byte[] firstTerm = findFirstTerm(posting, reverse, budget);
    if (firstTerm == null) {
      return false;
    }
    for (int fieldIndex = fixedFieldCount; fieldIndex < whereFieldCount; fieldIndex++) {
      if ((flags & Posting.getEarlierValueFlag(fieldIndex, reverse)) != 0
          && !Arrays.equals(
              IndexTerms.getGroup(firstTerm, fieldIndex),
              IndexTerms.getGroup(posting.key(), fieldIndex))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the flags of the matching {@code posting} show that its version has an earlier
   * match. A moved key needs no such posting either: the one that lists it is present or removed.
   */
  boolean followsAnotherMatch(Posting posting, boolean reverse) {
    return (posting.flags() & getEarlierValueFlags(whereFieldCount, reverse)) != 0;
  }

  /** Returns whether a posting of the history, with any prefix, can make its record match. */
  boolean mayMatch(Posting posting) {
    if (OverflowValues.isEntry(posting)
        || (ConflictPostings.isConflictPosting(posting) && !includesConflicts)) {
      return false;
    }
    Posting unprefixed = ConflictPostings.removePrefix(posting);
    return unprefixed.hasTerm(IndexTerms.OVERFLOW_TERM) || query.containsTerm(unprefixed.key());
  }

  long getHeldBytes() {
    return firstTermBytes;
  }

  CrdtRecord readRecord(Posting posting, StepBudget budget) {
    return layout.readRecord(view.store(), posting, budget);
  }

  @Override
  public void close() {
    view.close();
  }

  private RangeQueue createRangeQueue(boolean reverse, boolean includesOverflow) {
    return new RangeQueue(reverse ? matches.reversed() : matches, includesOverflow);
  }

  /** A task has one direction, so {@code reverse} is the same in all calls. */
  private byte @Nullable [] findFirstTerm(Posting posting, boolean reverse, StepBudget budget) {
    RecordKey key = layout.decodeRecordKey(posting);
    byte[] term = firstTerms.get(key);
    if (term == null) {
      term = query.findFirstTerm(readRecord(posting, budget), reverse);
      if (term != null && firstTermBytes < MAX_FIRST_TERM_BYTES) {
        firstTerms.put(key, term);
        firstTermBytes += IndexTask.ENTRY_OVERHEAD_BYTES + key.getSizeBytes() + term.length;
      }
    }
    return term;
  }

  private int getEarlierValueFlags(int firstFieldIndex, boolean reverse) {
    int flags = 0;
    for (int fieldIndex = firstFieldIndex; fieldIndex < layout.getFieldCount(); fieldIndex++) {
      flags |= Posting.getEarlierValueFlag(fieldIndex, reverse);
    }
    return flags;
  }
}
