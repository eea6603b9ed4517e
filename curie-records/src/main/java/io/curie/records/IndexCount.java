package io.curie.records;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.NumberSummary;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.TermGroups;
import io.curie.crdt.TermQuery;
import io.curie.crdt.TermRange;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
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
 * filter}. A record is read only for a field that its posting lacks.
 */
public final class IndexCount implements IndexTask {

  /** A posting without any of these is the only one of its record. */
  private static final int SEVERAL_TERMS_FLAGS = (1 << Posting.TAG_SHIFT) - 1 - Posting.REMOVAL;

  private final IndexReader reader;
  private final TermQuery query;
  private final TermGroups termGroups;
  private final @Nullable RecordAccess access;
  private final @Nullable FieldPath aggregatedField;
  private final CountCells cells;
  private final @Nullable CellCounter cellCounter;
  private final boolean readsAllRecords;

  /** Whether each posting is examined. */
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
  private NumberSummary numbers = NumberSummary.EMPTY;

  IndexCount(
      IndexReader reader,
      TermGroups termGroups,
      @Nullable FieldPath aggregatedField,
      @Nullable RecordAccess access,
      long maxFilteredCount) {
    this.access = access;
    this.reader = reader;
    this.termGroups = termGroups;
    query = reader.getQuery();
    this.aggregatedField = aggregatedField;
    List<FieldPath> fields = reader.getLayout().getDefinition().fields();
    cells =
        new CountCells(termGroups, aggregatedField == null ? -1 : fields.indexOf(aggregatedField));
    readsAllRecords =
        access != null
            || (query.hasFilter() && !query.isFilterIndexed())
            || (aggregatedField != null && cells.aggregatedIndex() < 0);
    hasFilter = query.hasFilter() || readsAllRecords;
    isGrouped = !termGroups.getDimensions().isEmpty();
    // A PrefixCounter subtracts removed postings, which a minimum cannot.
    prefixFieldCount = aggregatedField == null ? countPrefixFields(reader, termGroups) : 0;
    recordFlags |= aggregatedField == null ? 0 : SEVERAL_TERMS_FLAGS;
    for (TermGroups.Dimension dimension : termGroups.getDimensions()) {
      int flag = Posting.getEarlierValueFlag(dimension.fieldIndex(), false);
      groupedFieldFlags |= flag;
      if (!dimension.grouping().isByValue()) {
        recordFlags |= flag | Posting.getEarlierValueFlag(dimension.fieldIndex(), true);
      }
    }
    examinedFlags = reader.getRepetitionFlags(false) | recordFlags;
    cellCounter =
        !hasFilter && cells.hasScatteredCells(reader.getFixedFieldCount())
            ? new CellCounter(cells, examinedFlags, this::addGroup)
            : null;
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
      if (rest != null && cellCounter != null) {
        rest = countFirstLeaf(cellCounter, rest, budget);
      }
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

  /** Returns the aggregated field's numbers in all matching records. */
  public NumberSummary getNumbers() {
    return numbers;
  }

  public GroupCounts getGroupCounts() {
    return groups;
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
      if (!dimension.grouping().isByValue()) {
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
        byte[] groupEnd = StoreKeys.getMinimum(cells.getRunEnd(posting.key()), range.toExclusive());
        long recordCount =
            (isSelected ? 1 : 0)
                + cursor.countBelow(groupEnd, examinedFlags, reader.getPartitions());
        addRecords(posting.key(), recordCount);
        if (cellCounter != null || aggregatedField != null) {
          budget.chargeValueTest();
        }
      } else if (posting.flags() == 0 && !readsAllRecords) {
        countFilteredTerm(posting, cursor, range, budget);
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

  /** Tests the filter once for all records whose only term is that of {@code first}. */
  private void countFilteredTerm(
      Posting first, AscendingCursor cursor, TermRange range, StepBudget budget) {
    byte[] termEnd =
        StoreKeys.getMinimum(
            requireNonNull(StoreKeys.getPrefixEnd(first.copyTerm())), range.toExclusive());
    long recordCount =
        (reader.getPartitions().get(first.getPartition()) ? 1 : 0)
            + cursor.countBelow(termEnd, SEVERAL_TERMS_FLAGS, reader.getPartitions());
    budget.chargeValueTest();
    if (query.mayPassFilter(first.key())) {
      addRecords(first.key(), recordCount);
    }
  }

  private void examinePosting(Posting posting, StepBudget budget) {
    if (hasFilter) {
      budget.chargeValueTest();
    }
    boolean isFirst = reader.isFirstMatch(posting, false, 0, budget);
    if (readsAllRecords || (posting.flags() & (hasFilter ? ~0 : recordFlags)) != 0) {
      if (isFirst) {
        countDisplayedValues(reader.readRecord(posting, budget), budget);
      }
    } else if (isFirst) {
      addRecords(posting.key(), 1);
    } else if (isGrouped
        && !hasFilter
        && reader.isFirstMatch(posting, false, groupedFieldFlags, budget)) {
      groups.add(termGroups.getGroup(posting.key()), 1);
    }
  }

  /**
   * Counts the first leaf of {@code range} by its summary if it can, and requeues the rest. Returns
   * the part that needs a cursor, or null.
   */
  private @Nullable TermRange countFirstLeaf(
      CellCounter counter, TermRange range, StepBudget budget) {
    PostingView view = reader.getView();
    LeafList leaves = view.leaves();
    int leafIndex = leaves.find(range.from());
    if (IndexReader.isOverflow(range) || !leaves.startsBelow(leafIndex + 1, range.toExclusive())) {
      return range;
    }
    boolean isCounted =
        !leaves.startsBelow(leafIndex, range.from())
            && counter.tryCountLeaf(view, leafIndex, reader.getPartitions(), budget);
    byte[] end = leaves.getLowerBound(leafIndex + 1);
    Posting first =
        isCounted
            ? null
            : new AscendingCursor(view, new TermRange(range.from(), end), budget).next();
    if (first != null && StoreKeys.isBelow(end, cells.getRunEnd(first.key()))) {
      end = StoreKeys.getMinimum(cells.getRunEnd(first.key()), range.toExclusive());
    }
    if (StoreKeys.isBelow(end, range.toExclusive())) {
      remainingRanges.addFirst(new TermRange(end, range.toExclusive()));
    }
    return isCounted ? null : new TermRange(range.from(), end);
  }

  private void countDisplayedValues(CrdtRecord record, StepBudget budget) {
    if (matchesFilter(record)) {
      countValues(record, query.listValues(record, false), List.of(), budget);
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
      countValues(record, values, query.listValues(record, false), budget);
    }
  }

  /**
   * Counts a record with the matching {@code values}, except where its {@code counted} ones did.
   */
  private void countValues(
      CrdtRecord record, List<List<byte[]>> values, List<List<byte[]>> counted, StepBudget budget) {
    NumberSummary recordNumbers =
        aggregatedField == null
            ? NumberSummary.EMPTY
            : NumberSummary.ofField(record, aggregatedField);
    if (!values.isEmpty() && counted.isEmpty()) {
      total++;
      numbers = numbers.add(recordNumbers);
    }
    List<byte[]> countedGroups = termGroups.listGroups(counted);
    for (byte[] group : termGroups.listGroups(values)) {
      budget.chargeSeek(group.length);
      if (Collections.binarySearch(countedGroups, group, Arrays::compareUnsigned) < 0) {
        groups.add(group, 1);
        groups.addNumbers(group, recordNumbers);
      }
    }
  }

  private void addRecords(byte[] term, long recordCount) {
    if (recordCount != 0) {
      byte[] cell = cells.getCell(term);
      addGroup(cells.getGroup(cell), recordCount, cells.getNumbers(cell, recordCount));
    }
  }

  private void addGroup(byte[] group, long recordCount, NumberSummary added) {
    total += recordCount;
    numbers = numbers.add(added);
    if (isGrouped && recordCount != 0) {
      groups.add(group, recordCount);
      groups.addNumbers(group, added);
    }
  }
}
