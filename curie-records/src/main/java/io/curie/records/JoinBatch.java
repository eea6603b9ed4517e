package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.storage.KeySnapshot;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins, with a snapshot of their records, for which another thread computes {@link JoinPlans}. */
public final class JoinBatch implements AutoCloseable {
  /** Bounds a log entry, because a small diff can change many postings. */
  private static final int MAX_PLAN_BYTES = 64 << 10;

  private final Store store;
  private final List<KeyedJoin> joins;
  private final List<byte[]> storeKeys;
  private final long revision;
  private final DerivedData derived;
  private final List<IndexLayout> shardLayouts;
  private final KeySnapshot snapshot;

  JoinBatch(RecordRows rows, DerivedData derived, int partition, List<KeyedJoin> joins) {
    this.joins = joins;
    this.derived = derived;
    store = rows.store();
    storeKeys = joins.stream().map(join -> RecordKeys.encode(partition, join.key())).toList();
    revision = rows.revisions().get(partition).getVisibleNumber() + 1;
    // An index that is being built here may be complete on another replica.
    shardLayouts = derived.indexes().listAllLayouts();
    snapshot = store.openSnapshot(StoreTable.RECORDS, storeKeys);
  }

  /** See {@link Store#scanInBackground}. */
  public <T> void scanInBackground(Supplier<T> read, Consumer<T> onRead) {
    store.scanInBackground(read, onRead);
  }

  /** Reads the records and plans the joins. Any thread may call it. */
  public JoinPlans computePlans() {
    List<IndexLayout> layouts =
        shardLayouts.stream()
            .filter(layout -> storeKeys.stream().anyMatch(layout::isInTable))
            .toList();
    IntFunction<byte @Nullable []> rows = snapshot.readValues();
    List<byte[]> plans = new ArrayList<>(joins.size());
    long byteCount = 0;
    for (int index = 0; index < joins.size(); index++) {
      byte[] plan = computePlan(index, rows.apply(index), layouts);
      byteCount += plan.length;
      if (byteCount > MAX_PLAN_BYTES) {
        break;
      }
      plans.add(plan);
    }
    return new JoinPlans(
        IndexStore.TERMS_VERSION, layouts.stream().map(IndexLayout::getDefinition).toList(), plans);
  }

  /** Releases the snapshot, on the store's thread. */
  @Override
  public void close() {
    snapshot.close();
  }

  private byte[] computePlan(int index, byte @Nullable [] row, List<IndexLayout> layouts) {
    if (row == null) {
      return JoinPlans.encodeAbsentRow(
          !joins.get(index).join().applyTo(CrdtRecord.EMPTY).equals(CrdtRecord.EMPTY));
    }
    byte[] storeKey = storeKeys.get(index);
    List<IndexLayout> tableLayouts = new ArrayList<>(layouts);
    tableLayouts.removeIf(layout -> !layout.isInTable(storeKey));
    var target = new JoinPlan.Target(storeKey, revision, tableLayouts);
    return JoinPlans.encodePlan(
        JoinPlan.compute(target, row, joins.get(index).join(), derived), layouts);
  }
}
