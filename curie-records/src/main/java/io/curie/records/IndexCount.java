package io.curie.records;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.TermGroups;
import io.curie.crdt.TermQuery;
import io.curie.crdt.TermRange;
import io.curie.protocol.CurieException;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * An exact count of the records that match a filter, each once in the total and once in each of its
 * groups. It decodes the leaves at the ends of each group, and sums the summaries of those between.
 * Only postings that could repeat a record are examined one by one, unless the query has a {@code
 * filter}, which needs every record.
 */
public final class IndexCount implements IndexTask {

  private final IndexReader reader;
  private final TermQuery query;
  private final TermGroups termGroups;
  private final @Nullable RecordAccess access;
  private final boolean hasFilter;
  private final boolean isGrouped;
  private final int examinedFlags;
  private final int prefixFieldCount;
  private final RangeQueue remainingRanges;
  private final RangeQueue remainingConflictRanges;
  private final @Nullable FilterLimit filterLimit;
  private final GroupCounts groups = new GroupCounts();

  /** The flags that say that a record has an earlier value in a grouped field. */
  private int groupedFieldFlags;

  /** Mark the postings whose groups only the record shows: several values can share a bucket. */
  private int recordFlags = Posting.OVERFLOW;

  private long total;

  IndexCount(
      IndexReader reader,
      TermGroups termGroups,
      @Nullable RecordAccess access,
      long maxFilteredCount) {
    this.access = access;
    this.reader = reader;
    this.termGroups = termGroups;
    query = reader.getQuery();
    hasFilter = query.hasFilter() || access != null;
    isGrouped = !termGroups.getDimensions().isEmpty();
    prefixFieldCount = countPrefixFields(reader, termGroups);
    for (TermGroups.Dimension dimension : termGroups.getDimensions()) {
      int flag = Posting.getEarlierValueFlag(dimension.fieldIndex(), false);
      groupedFieldFlags |= flag;
      if (dimension.bucket() != null) {
        recordFlags |= flag | Posting.getEarlierValueFlag(dimension.fieldIndex(), true);
      }
    }
    examinedFlags = reader.getRepetitionFlags(false) | recordFlags;
    remainingRanges = reader.listRanges(false);
    remainingConflictRanges = reader.listConflictRanges(false);
    filterLimit = hasFilter ? new FilterLimit(reader, maxFilteredCount) : null;
  }

  /**
   * {@inheritDoc}
   *
   * @throws CurieException if there are more than 100,000 groups, or the count exceeds its {@link
   *     FilterLimit}
   */
  @Override
  public boolean step() {
    var budget = new StepBudget();
    if (filterLimit != null && !filterLimit.step(budget)) {
      return false;
    }
    while (!remainingRanges.isEmpty() && !budget.isExhausted()) {
      TermRange rest = countPrefixes(remainingRanges.removeFirst(budget), budget);
      if (rest != null) {
        countRange(rest, budget);
      }
    }
    while (!remainingConflictRanges.isEmpty() && !budget.isExhausted()) {
      countConflictRange(remainingConflictRanges.removeFirst(budget), budget);
    }
    return remainingRanges.isEmpty() && remainingConflictRanges.isEmpty();
  }

  public long getTotal() {
    return total;
  }

  /** Returns the counts by {@linkplain IndexTerms#decodeGroup group}; none is zero. */
  public SortedMap<byte[], Long> getGroups() {
    return groups.asMap();
  }

  @Override
  public long getHeldBytes() {
    return groups.getSizeBytes() + reader.getHeldBytes();
  }

  @Override
  public void close() {
    reader.close();
  }

  /**
   * Returns the number of leading fields whose values end a group. It is 0 if a range or a date
   * bucket spans many values, since a cursor then sums the leaves without reading their blocks.
   */
  private static int countPrefixFields(IndexReader reader, TermGroups termGroups) {
    int fieldCount = reader.getFixedFieldCount();
    for (TermGroups.Dimension dimension : termGroups.getDimensions()) {
      if (dimension.bucket() != null) {
        return 0;
      }
      fieldCount = Math.max(fieldCount, dimension.fieldIndex() + 1);
    }
    return fieldCount < reader.getWhereFieldCount() ? 0 : fieldCount;
  }

  /** Returns the part of {@code range} that a {@link PrefixCounter} cannot count, or null. */
  private @Nullable TermRange countPrefixes(TermRange range, StepBudget budget) {
    PostingView view = reader.getView();
    if (prefixFieldCount == 0
        || hasFilter
        || IndexReader.isOverflow(range)
        || !view.leaves().isCoveredBy(reader.getPartitions())) {
      return range;
    }
    return new PrefixCounter(view, prefixFieldCount, examinedFlags, this::addRecords)
        .countRange(range, budget);
  }

  /** Counts until {@code budget} is exhausted, and then requeues the rest of {@code range}. */
  private void countRange(TermRange range, StepBudget budget) {
    var cursor = new AscendingCursor(reader.getView(), range, budget);
    for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
      boolean isSelected = reader.getPartitions().get(posting.getPartition());
      if ((posting.flags() & examinedFlags) == 0 && !hasFilter) {
        byte[] groupEnd = StoreKeys.getMinimum(getGroupEnd(posting), range.toExclusive());
        long recordCount =
            (isSelected ? 1 : 0)
                + cursor.countBelow(groupEnd, examinedFlags, reader.getPartitions());
        addRecords(posting.key(), recordCount);
      } else if (isSelected) {
        examinePosting(posting, budget);
      }
      if (budget.isExhausted()) {
        Posting next = cursor.next();
        if (next != null) {
          remainingRanges.addFirst(new TermRange(next.key(), range.toExclusive()));
        }
        return;
      }
    }
  }

  /** Returns a key up to which the postings that follow {@code posting} are in its group. */
  private byte[] getGroupEnd(Posting posting) {
    if (!isGrouped) {
      return IndexTerms.OVERFLOW_TERM;
    }
    int length = termGroups.getPrefixLength(posting.key());
    return requireNonNull(StoreKeys.getPrefixEnd(Arrays.copyOf(posting.key(), length)));
  }

  private void examinePosting(Posting posting, StepBudget budget) {
    boolean isFirst = reader.isFirstMatch(posting, false, 0, budget);
    if ((posting.flags() & recordFlags) != 0 || hasFilter) {
      if (isFirst) {
        countDisplayedValues(reader.readRecord(posting, budget), budget);
      }
      return;
    }
    total += isFirst ? 1 : 0;
    if (isGrouped && (isFirst || reader.isFirstMatch(posting, false, groupedFieldFlags, budget))) {
      addToGroup(posting.key(), 1);
    }
  }

  private void countDisplayedValues(CrdtRecord record, StepBudget budget) {
    if (matchesFilter(record)) {
      countValues(query.listValues(record, false), List.of(), budget);
    }
  }

  private boolean matchesFilter(CrdtRecord record) {
    return (access == null || access.allowsRecord(record)) && query.matchesFilter(record);
  }

  private void countConflictRange(TermRange range, StepBudget budget) {
    PostingCursor cursor = ConflictPostings.openCursor(reader.getView(), range, false, budget);
    for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
      if (reader.getPartitions().get(posting.getPartition())) {
        countConflictingValues(posting, budget);
      }
      if (budget.isExhausted()) {
        remainingConflictRanges.addFirst(
            new TermRange(StoreKeys.getSuccessor(posting.key()), range.toExclusive()));
        return;
      }
    }
  }

  private void countConflictingValues(Posting posting, StepBudget budget) {
    CrdtRecord record = reader.readRecord(posting, budget);
    List<List<byte[]>> values = query.listValues(record, true);
    boolean isFirst =
        posting.hasTerm(IndexTerms.OVERFLOW_TERM)
            || Arrays.equals(posting.copyTerm(), TermQuery.selectFirstTerm(values, false));
    if (isFirst && matchesFilter(record)) {
      countValues(values, query.listValues(record, false), budget);
    }
  }

  /**
   * Counts a record with the matching {@code values}, except where its {@code counted} ones did.
   */
  private void countValues(
      List<List<byte[]>> values, List<List<byte[]>> counted, StepBudget budget) {
    total += !values.isEmpty() && counted.isEmpty() ? 1 : 0;
    List<byte[]> countedGroups = termGroups.listGroups(counted);
    for (byte[] group : termGroups.listGroups(values)) {
      budget.chargeSeek(group.length);
      if (Collections.binarySearch(countedGroups, group, Arrays::compareUnsigned) < 0) {
        groups.add(group, 1);
      }
    }
  }

  private void addRecords(byte[] term, long recordCount) {
    total += recordCount;
    addToGroup(term, recordCount);
  }

  private void addToGroup(byte[] term, long recordCount) {
    if (isGrouped && recordCount != 0) {
      groups.add(termGroups.getGroup(term), recordCount);
    }
  }
}
