package io.curie.records;

import com.google.common.hash.Hashing;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermRange;
import io.curie.storage.KeyRange;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Compares an index with a full scan of some partitions. On a snapshot, a first pass reads the
 * records and the postings sequentially and compares their checksums. Only if those differ does a
 * second pass look up each on the other side, to name the keys.
 *
 * <p>The live index may change between steps, so it gets only the second pass, in smaller steps,
 * and only {@link #getMismatchedKeys} is meaningful. A step that a {@link
 * io.curie.storage.NonBlockingReader} aborts resumes at the same row.
 */
public final class IndexCheck implements IndexTask {
  private static final int MAX_REPORTED_KEY_COUNT = 100;
  private static final TermRange ALL_POSTINGS =
      new TermRange(new byte[0], new byte[] {(byte) 0xFF});

  private final PostingView view;
  private final IndexLayout layout;
  private final BitSet partitions;
  private final SortedSet<RecordKey> mismatchedKeys = new TreeSet<>();
  private boolean isSecondPass;
  private boolean isComplete;

  /** The partition whose records are being read, or -1 once the pass has reached the postings. */
  private int partition;

  private byte[] lastStoreKey = {};
  private TermRange remainingPostings = ALL_POSTINGS;

  /** The sum of the hashes of the records' postings, minus that of the stored postings. */
  private long checksum;

  private long postingCount;
  private StepBudget budget;

  IndexCheck(PostingView view, IndexLayout layout, BitSet partitions) {
    this.view = view;
    this.layout = layout;
    this.partitions = (BitSet) partitions.clone();
    partition = partitions.nextSetBit(0);
    isSecondPass = !view.isSnapshot();
    budget = createBudget(view);
  }

  /** Returns the checksum of the postings that {@code record}, of the index's table, implies. */
  public long hashRecord(int recordPartition, RecordKey key, CrdtRecord record) {
    long sum = 0;
    for (Posting posting : layout.listPostings(RecordKeys.encode(recordPartition, key), record)) {
      sum += hash(posting);
    }
    return sum;
  }

  /**
   * Spares the first pass its scan of the records. It must precede the first step.
   *
   * @param recordChecksum the sum of {@link #hashRecord} over the records at this check's start
   */
  public void setRecordChecksum(long recordChecksum) {
    checksum = recordChecksum;
    partition = -1;
  }

  @Override
  public boolean step() {

    if (partition >= 0) {
      checkRecords();
    } else if (!isComplete && checkPostings()) {
      isComplete = isSecondPass || (checksum == 0 && postingCount == sumLeafCounts());
      if (!isComplete) {
        startSecondPass();
      }
    }
    budget = createBudget(view);
    return isComplete;
  }

  /** Returns whether the complete check found the postings and counts equal to the full scan. */
  public boolean isConsistent() {
    return isComplete && !isSecondPass;
  }

  /** Returns up to 100 keys that have a missing or stale posting. */
  public List<RecordKey> getMismatchedKeys() {
    return List.copyOf(mismatchedKeys);
  }

  @Override
  public void close() {
    view.close();
  }

  IndexLayout getLayout() {
    return layout;
  }

  private static StepBudget createBudget(PostingView view) {
    return view.isSnapshot() ? new StepBudget() : StepBudget.createSmall();
  }

  private void startSecondPass() {
    isSecondPass = true;
    partition = partitions.nextSetBit(0);
    lastStoreKey = new byte[0];
    remainingPostings = ALL_POSTINGS;
  }

  private void checkRecords() {
    KeyRange range =
        KeyRange.ofPrefix(layout.encodeRecordPrefix(partition)).startAfter(lastStoreKey);
    try (StoreCursor cursor = range.openCursor(view.store(), StoreTable.RECORDS, false)) {
      while (!budget.isExhausted()) {
        if (!cursor.next()) {
          partition = partitions.nextSetBit(partition + 1);
          return;
        }
        byte[] storeKey = cursor.getKey();
        CrdtRecord record = DeltaChain.decode(view.store(), storeKey, cursor.getValue()).record();
        for (Posting posting : layout.listPostings(storeKey, record)) {
          checksum += hash(posting);
          if (isSecondPass && !isStored(posting)) {
            report(posting);
          }
        }
        lastStoreKey = storeKey;
        budget.chargeRow(record.getSizeBytes());
      }
    }
  }

  /** Returns true if no posting is left. */
  private boolean checkPostings() {
    var cursor = new AscendingCursor(view, remainingPostings, budget);
    for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
      if (partitions.get(posting.getPartition())) {
        postingCount++;
        checksum -= hash(posting);
        if (isSecondPass && !isImpliedByRecord(posting)) {
          report(posting);
        }
      }
      remainingPostings =
          new TermRange(StoreKeys.getSuccessor(posting.key()), ALL_POSTINGS.toExclusive());
      if (budget.isExhausted()) {
        return false;
      }
    }
    return true;
  }

  private long sumLeafCounts() {
    return IntStream.range(0, view.leaves().size())
        .mapToLong(index -> view.countPostings(index, partitions))
        .sum();
  }

  private boolean isStored(Posting posting) {
    var range = new TermRange(posting.key(), StoreKeys.getSuccessor(posting.key()));
    Posting stored = new AscendingCursor(view, range, budget).next();
    return stored != null && stored.flags() == posting.flags();
  }

  private boolean isImpliedByRecord(Posting posting) {
    byte[] storeKey = RecordKeys.encode(posting.getPartition(), layout.decodeRecordKey(posting));
    CrdtRecord record = layout.readRecord(view.store(), posting, budget);
    return Collections.binarySearch(layout.listPostings(storeKey, record), posting) >= 0;
  }

  private void report(Posting posting) {
    if (mismatchedKeys.size() < MAX_REPORTED_KEY_COUNT) {
      mismatchedKeys.add(layout.decodeRecordKey(posting));
    }
  }

  private static long hash(Posting posting) {
    long keyHash = Hashing.farmHashFingerprint64().hashBytes(posting.key()).asLong();
    return keyHash * (2L * posting.flags() + 1);
  }
}
