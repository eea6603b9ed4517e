package io.curie.storage;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.protocol.CurieException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An exact count of the records that match a filter, each once in the total and once in each of its
 * groups. It sums per-term counters, and scans postings only if a multi-valued record could be in
 * several of the summed rows. A count too long for one step continues on a snapshot, and must be
 * closed.
 */
public final class IndexCount implements AutoCloseable {
  private static final int MAX_GROUP_COUNT = 100_000;
  private static final int ROWS_PER_STEP = 1024;
  private static final int POSTINGS_PER_STEP = 256;

  private enum Phase {
    SUMMING_TOTAL,
    SUMMING_GROUPS,
    SCANNING_POSTINGS,
    DONE
  }

  private final int groupFieldIndex;
  private final SortedMap<byte[], Long> groups = new TreeMap<>(Arrays::compareUnsigned);
  private IndexReader reader;
  private @Nullable StoreSnapshot snapshot;
  private Phase phase = Phase.SUMMING_TOTAL;
  private long total;
  private int remainingRowCount;
  private byte @Nullable [] lastPrefix;
  private @Nullable IndexHit lastHit;

  private IndexCount(IndexReader reader, int groupFieldIndex) {
    this.reader = reader;
    this.groupFieldIndex = groupFieldIndex;
  }

  static IndexCount start(Store store, IndexReader reader, int groupFieldIndex) {
    var count = new IndexCount(reader, groupFieldIndex);
    if (!count.step()) {
      StoreSnapshot snapshot = store.openSnapshot();
      count.snapshot = snapshot;
      count.reader = reader.bindTo(snapshot);
    }
    return count;
  }

  /**
   * Does about a millisecond of counting.
   *
   * @return true if the count is complete
   * @throws CurieException if there are more than 100,000 groups
   */
  public boolean step() {
    remainingRowCount = ROWS_PER_STEP;
    if (phase == Phase.SUMMING_TOTAL && sumRows(reader.whereLevel())) {
      phase = Phase.SUMMING_GROUPS;
    }
    if (phase == Phase.SUMMING_GROUPS
        && (groupFieldIndex < 0 || sumRows(Math.max(reader.whereLevel(), groupFieldIndex + 1)))) {
      finish();
    }
    if (phase == Phase.SCANNING_POSTINGS && scanPostings()) {
      finish();
    }
    return phase == Phase.DONE;
  }

  public long getTotal() {
    return total;
  }

  /** Returns the counts by {@linkplain IndexTerms#decodeGroup group}; none is zero. */
  public SortedMap<byte[], Long> getGroups() {
    return groups;
  }

  @Override
  public void close() {
    if (snapshot != null) {
      snapshot.close();
    }
  }

  /** Returns true when the phase has summed all of its rows. */
  private boolean sumRows(int level) {
    boolean isComplete =
        reader.visitRows(level, lastPrefix, false, (prefix, row) -> addRow(level, prefix, row));
    if (isComplete) {
      lastPrefix = null;
    }
    return isComplete;
  }

  private boolean addRow(int level, byte[] prefix, TermRow row) {
    if (!isEachSumOneRow(level) && row.hasMultiValuedRecord(reader.partitions())) {
      phase = Phase.SCANNING_POSTINGS;
      total = 0;
      groups.clear();
      return false;
    }
    long recordCount = row.countRecords(reader.partitions());
    if (phase == Phase.SUMMING_TOTAL) {
      total += recordCount;
    } else if (recordCount > 0) {
      addToGroup(IndexTerms.getGroup(prefix, groupFieldIndex), recordCount);
    }
    lastPrefix = prefix;
    return --remainingRowCount > 0;
  }

  /** Returns whether each number that the phase computes comes from one row of {@code level}. */
  private boolean isEachSumOneRow(int level) {
    if (reader.matchesSingleRow(level)) {
      return true;
    }
    // Rows that differ only in the grouped field are different groups.
    return phase == Phase.SUMMING_GROUPS
        && level == groupFieldIndex + 1
        && (level == reader.whereLevel() || reader.matchesSingleRow(level - 1));
  }

  private boolean scanPostings() {
    List<IndexHit> hits = reader.readPostings(HitOrder.UNORDERED, lastHit, POSTINGS_PER_STEP);
    for (IndexHit hit : hits) {
      total++;
      if (groupFieldIndex >= 0) {
        addToGroups(reader.readRecord(hit));
      }
      lastHit = hit;
    }
    return hits.size() < POSTINGS_PER_STEP;
  }

  private void finish() {
    reader.visitOverflowRecords(
        (_, record) -> {
          if (reader.query().matches(record)) {
            total++;
            if (groupFieldIndex >= 0) {
              addToGroups(record);
            }
          }
        });
    phase = Phase.DONE;
  }

  private void addToGroups(CrdtRecord record) {
    for (byte[] group : reader.query().listGroups(record, groupFieldIndex)) {
      addToGroup(group, 1);
    }
  }

  private void addToGroup(byte[] group, long recordCount) {
    groups.merge(group, recordCount, Long::sum);
    if (groups.size() > MAX_GROUP_COUNT) {
      throw CurieException.tooLarge("group_by yields more than " + MAX_GROUP_COUNT + " groups");
    }
  }
}
