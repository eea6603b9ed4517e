package io.curie.records;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.TermRange;
import io.curie.protocol.CurieException;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.SortedMap;

/**
 * An exact count of the records that match a filter, each once in the total and once in each of its
 * groups. It decodes the leaves at the ends of each group, and sums the summaries of those between.
 * Only postings that could repeat a record are examined one by one.
 */
public final class IndexCount implements IndexTask {

  private final IndexReader reader;
  private final int groupFieldIndex;
  private final int examinedFlags;
  private final RangeQueue remainingRanges;
  private final GroupCounts groups = new GroupCounts();
  private long total;

  IndexCount(IndexReader reader, int groupFieldIndex) {
    this.reader = reader;
    this.groupFieldIndex = groupFieldIndex;
    examinedFlags = reader.getRepetitionFlags(false) | Posting.OVERFLOW;
    remainingRanges = reader.listRanges(false);
  }

  /**
   * {@inheritDoc}
   *
   * @throws CurieException if there are more than 100,000 groups
   */
  @Override
  public boolean step() {
    var budget = new StepBudget();
    while (!remainingRanges.isEmpty() && !budget.isExhausted()) {
      countRange(remainingRanges.removeFirst(budget), budget);
    }
    return remainingRanges.isEmpty();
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

  /** Counts until {@code budget} is exhausted, and then requeues the rest of {@code range}. */
  private void countRange(TermRange range, StepBudget budget) {
    var cursor = new AscendingCursor(reader.getView(), range, budget);
    for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
      boolean isSelected = reader.getPartitions().get(posting.getPartition());
      if ((posting.flags() & examinedFlags) == 0) {
        byte[] groupEnd = StoreKeys.getMinimum(getGroupEnd(posting), range.toExclusive());
        long recordCount =
            (isSelected ? 1 : 0)
                + cursor.countBelow(groupEnd, examinedFlags, reader.getPartitions());
        total += recordCount;
        addToGroup(posting, recordCount);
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
    if (groupFieldIndex < 0) {
      return IndexTerms.OVERFLOW_TERM;
    }
    int length = IndexTerms.getPrefixLength(posting.key(), groupFieldIndex + 1);
    return requireNonNull(StoreKeys.getPrefixEnd(Arrays.copyOf(posting.key(), length)));
  }

  private void examinePosting(Posting posting, StepBudget budget) {
    if ((posting.flags() & Posting.OVERFLOW) == 0) {
      boolean isFirst = reader.isFirstMatch(posting, false, -1, budget);
      total += isFirst ? 1 : 0;
      if (groupFieldIndex >= 0
          && (isFirst || reader.isFirstMatch(posting, false, groupFieldIndex, budget))) {
        addToGroup(posting, 1);
      }
      return;
    }
    CrdtRecord record = reader.readRecord(posting, budget);
    if (reader.getQuery().matches(record)) {
      total++;
      if (groupFieldIndex >= 0) {
        reader
            .getQuery()
            .listGroups(record, groupFieldIndex)
            .forEach(group -> groups.add(group, 1));
      }
    }
  }

  private void addToGroup(Posting posting, long recordCount) {
    if (groupFieldIndex >= 0 && recordCount > 0) {
      groups.add(IndexTerms.getGroup(posting.key(), groupFieldIndex), recordCount);
    }
  }
}
