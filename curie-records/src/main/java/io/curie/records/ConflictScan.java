package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the records with conflicts in some partitions of a table, in bounded steps. Values that
 * are not displayed have no postings, so this is how a query finds them.
 */
final class ConflictScan {
  private static final int BATCH_KEY_COUNT = 128;

  interface Visitor {
    void visit(int partition, RecordKey key, CrdtRecord record);
  }

  private final String table;
  private final BitSet partitions;
  private int partition;
  private @Nullable RecordKey after;

  ConflictScan(String table, BitSet partitions) {
    this.table = table;
    this.partitions = partitions;
    partition = partitions.nextSetBit(0);
  }

  /** Continues until {@code budget} is exhausted; returns true if the scan is complete. */
  boolean step(PostingView view, StepBudget budget, Visitor visitor) {
    while (partition >= 0 && !budget.isExhausted()) {
      List<Visibility> visible =
          RecordList.listVisibilities(view.publishedPartitions().get(partition));
      List<RecordKey> keys =
          RecordList.readKeys(
              view.store(),
              DerivedData.CONFLICT_LIST_ID,
              visible,
              partition,
              table,
              after,
              BATCH_KEY_COUNT);
      budget.chargeRow(0);
      for (RecordKey key : keys) {
        if (budget.isExhausted()) {
          return false;
        }
        CrdtRecord record = RecordStore.read(view.store(), partition, key);
        budget.chargeRow(record.getSizeBytes());
        visitor.visit(partition, key, record);
        after = key;
      }
      if (keys.size() < BATCH_KEY_COUNT) {
        partition = partitions.nextSetBit(partition + 1);
        after = null;
      }
    }
    return partition < 0;
  }
}
