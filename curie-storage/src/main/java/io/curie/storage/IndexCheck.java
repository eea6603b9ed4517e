package io.curie.storage;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Compares an index with a full scan of some partitions, in bounded steps. It finds each missing
 * and each stale posting. On a snapshot it also compares all counters through a checksum. On the
 * live store, which may change between steps, only {@link #getMismatchedKeys} is meaningful.
 */
public final class IndexCheck implements AutoCloseable {
  private static final int MAX_REPORTED_KEY_COUNT = 100;

  private record Scan(StoreTable table, byte[] prefix, BiConsumer<byte[], byte[]> rowChecker) {}

  private final StoreReader reader;
  private final Supplier<StepBudget> budgetFactory;
  private final IndexLayout layout;
  private final BitSet partitions;
  private final Queue<Scan> scans = new ArrayDeque<>();
  private final SortedSet<RecordKey> mismatchedKeys = new TreeSet<>();
  private byte[] lastKey = new byte[0];

  /** Weighted sum of the counters that the records imply, minus that of the stored counters. */
  private long counterChecksum;

  IndexCheck(
      StoreReader reader,
      IndexLayout layout,
      BitSet partitions,
      Supplier<StepBudget> budgetFactory) {
    this.reader = reader;
    this.budgetFactory = budgetFactory;
    this.layout = layout;
    this.partitions = (BitSet) partitions.clone();
    for (int partition : partitions.stream().toArray()) {
      byte[] prefix = layout.encodeRecordPrefix(partition);
      scans.add(new Scan(StoreTable.RECORDS, prefix, this::checkRecord));
    }
    scans.add(new Scan(StoreTable.TERM_COUNTS, layout.getIdPrefix(), this::checkTermRow));
    scans.add(new Scan(StoreTable.POSTINGS, layout.getIdPrefix(), this::checkPostingRow));
  }

  /** Checks a bounded number of rows; returns true if the check is complete. */
  public boolean step() {
    Scan scan = scans.peek();
    if (scan == null) {
      return true;
    }
    StepBudget budget = budgetFactory.get();
    KeyRange range = KeyRange.ofPrefix(scan.prefix()).startAfter(lastKey);
    try (StoreCursor cursor = range.openCursor(reader, scan.table(), false)) {
      while (!budget.isExhausted() && cursor.next()) {
        lastKey = cursor.getKey();
        byte[] value = cursor.getValue();
        scan.rowChecker().accept(lastKey, value);
        // A row of inline postings costs one record read per posting.
        budget.chargeRow(scan.table() == StoreTable.TERM_COUNTS ? value.length << 8 : value.length);
      }
    }
    if (!budget.isExhausted()) {
      scans.remove();
      lastKey = new byte[0];
    }
    return scans.isEmpty();
  }

  /** Returns whether the complete check found the postings and counters equal to the full scan. */
  public boolean isConsistent() {
    return scans.isEmpty() && mismatchedKeys.isEmpty() && counterChecksum == 0;
  }

  /** Returns up to 100 keys that have a missing or stale posting. */
  public List<RecordKey> getMismatchedKeys() {
    return List.copyOf(mismatchedKeys);
  }

  @Override
  public void close() {
    if (reader instanceof StoreSnapshot snapshot) {
      snapshot.close();
    }
  }

  IndexLayout getLayout() {
    return layout;
  }

  private void checkRecord(byte[] storeKey, byte[] value) {
    List<byte[]> terms = layout.getTerms().extract(CrdtRecord.fromBytes(value));
    var posting = new Posting(layout.encodeAddress(storeKey), terms.size() > 1);
    if (!terms.stream().allMatch(term -> isStored(term, posting))) {
      report(RecordKeys.decode(storeKey, 0));
    }
    for (int level = 0; level <= layout.getTermLevel(); level++) {
      List<byte[]> prefixes = layout.listPrefixes(terms, level);
      for (byte[] prefix : prefixes) {
        byte[] rowKey = layout.encodeRowKey(level, prefix);
        counterChecksum += weigh(rowKey, posting.getPartition(), 1, prefixes.size() > 1 ? 1 : 0);
      }
    }
  }

  private boolean isStored(byte[] term, Posting expected) {
    byte[] rowKey = layout.encodeRowKey(layout.getTermLevel(), term);
    if (TermRow.decode(reader.get(StoreTable.TERM_COUNTS, rowKey))
        instanceof InlinePostings inline) {
      return inline.listPostings().stream()
          .anyMatch(posting -> Arrays.equals(posting.address(), expected.address()));
    }
    byte[] value = reader.get(StoreTable.POSTINGS, layout.encodePostingKey(term, expected));
    return Arrays.equals(value, expected.encodeRowValue());
  }

  private void checkTermRow(byte[] rowKey, byte[] value) {
    TermRow row = TermRow.decode(value);
    if (row instanceof InlinePostings inline) {
      byte[] term = layout.decodeRowPrefix(rowKey);
      for (Posting posting : inline.listPostings()) {
        checkHit(layout.decodeHit(term, posting.address(), 0));
      }
    }
    PartitionCounts counts = row.getCounts();
    for (int slot = 0; slot < counts.getSlotCount(); slot++) {
      int partition = counts.getPartition(slot);
      if (partitions.get(partition)) {
        counterChecksum -=
            weigh(rowKey, partition, counts.getRecordCount(slot), counts.getMultiValuedCount(slot));
      }
    }
  }

  private void checkPostingRow(byte[] rowKey, byte[] unusedValue) {
    int termStart = layout.getIdPrefix().length;
    int termEnd = termStart + layout.getTerms().getTermLength(rowKey, termStart);
    checkHit(layout.decodeHit(Arrays.copyOfRange(rowKey, termStart, termEnd), rowKey, termEnd));
  }

  private void checkHit(IndexHit hit) {
    if (partitions.get(hit.partition())) {
      CrdtRecord record = RecordStore.read(reader, hit.partition(), hit.key());
      if (layout.getTerms().extract(record).stream()
          .noneMatch(term -> Arrays.equals(term, hit.term()))) {
        report(hit.key());
      }
    }
  }

  private void report(RecordKey key) {
    if (mismatchedKeys.size() < MAX_REPORTED_KEY_COUNT) {
      mismatchedKeys.add(key);
    }
  }

  /** Linear in both counts, so that records can be added one at a time. */
  private static long weigh(byte[] rowKey, int partition, long recordCount, long multiValuedCount) {
    var hash = new CRC32C();
    hash.update(rowKey);
    hash.update(StoreKeys.getPartitionPrefix(partition));
    long oddWeight = 2 * hash.getValue() + 1;
    return oddWeight * (recordCount + (multiValuedCount << Integer.SIZE));
  }
}
