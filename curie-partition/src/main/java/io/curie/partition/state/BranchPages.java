package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Assembles one actor's {@link BranchHistory} from the newest versions of its pages. */
public final class BranchPages {
  private final IntFunction<RecordKey> keyFactory;
  private final List<BranchHistory.Branch> branches = new ArrayList<>();

  /** The last page that has a branch, or 0. The earlier pages never change. */
  private int lastPageIndex;

  private RecordKey lastPageKey;
  private RecordKey nextPageKey;

  /** The delta that wrote the last page. */
  private long pageSequence;

  private final int actor;

  public BranchPages(int actor, int partition, int partitionCount) {
    this.actor = actor;
    keyFactory = pageIndex -> BranchHistory.getKey(actor, pageIndex, partition, partitionCount);
    lastPageKey = keyFactory.apply(0);
    nextPageKey = lastPageKey;
  }

  /** Returns the keys that the actor's next branch may change, in any format version. */
  public List<RecordKey> listMutableKeys() {
    return nextPageKey.equals(lastPageKey)
        ? List.of(lastPageKey)
        : List.of(lastPageKey, nextPageKey);
  }

  /** Reads the pages that may have changed. */
  public void readPages(Function<RecordKey, CrdtRecord> recordReader) {
    RecordKey key = lastPageKey;
    updatePage(key, recordReader.apply(key));
    while (!key.equals(nextPageKey)) {
      key = nextPageKey;
      updatePage(key, recordReader.apply(key));
    }
  }

  /** Takes {@code record} of one of {@link #listMutableKeys}, unless it is outdated. */
  public void updatePage(RecordKey key, CrdtRecord record) {
    long sequence = record.getFrontier().get(actor);
    if (sequence <= pageSequence) {
      return;
    }
    pageSequence = sequence;
    if (!key.equals(lastPageKey)) {
      lastPageIndex++;
      lastPageKey = key;
    }
    List<BranchHistory.Branch> page = BranchHistory.fromRecord(record).branches();
    branches.subList(lastPageIndex * BranchHistory.PAGE_SIZE, branches.size()).clear();
    branches.addAll(page);
    nextPageKey = page.size() < BranchHistory.PAGE_SIZE ? key : keyFactory.apply(lastPageIndex + 1);
  }

  public long findBranchId(long sequence) {
    return new BranchHistory(branches).findBranchId(sequence);
  }

  /** Returns the first sequence of the last branch, or {@code Long.MAX_VALUE} if there is none. */
  long getLastBranchSequence() {
    return branches.isEmpty() ? Long.MAX_VALUE : branches.getLast().firstSequence();
  }

  /** Returns the key of the first page that is not full. */
  public RecordKey getNextPageKey() {
    return nextPageKey;
  }
}
