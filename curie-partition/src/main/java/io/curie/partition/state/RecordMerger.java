package io.curie.partition.state;

import com.google.common.collect.Lists;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.state.ChangePlanner.MergePlan;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry;
import io.curie.records.MergeResult;
import io.curie.records.PlannedChange;
import io.curie.records.RecordBatch;
import io.curie.records.RecordStore;
import io.curie.records.TermHistory;
import io.curie.runtime.Tuning;
import io.curie.storage.StoreReader;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Merges deltas into a partition's records, and reads records with all their admitted deltas. */
public final class RecordMerger {
  private final RecordStore records;
  private final int partition;
  private final DeltaLog deltas;
  private final StagedRows rows;
  private final ChangeFeed feed;
  private final HistoryLog history;
  private final PurgeTrigger purges;
  private final ChangePlanner planner;
  private final AppliedBranches branches;
  private final AdmittedDeltas admittedDeltas;
  private final TermHistory termHistory;

  private boolean isVersion1Admission;

  RecordMerger(StateParts parts, ChangePlanner planner) {
    this.planner = planner;
    records = parts.records();
    partition = parts.partition();
    deltas = parts.deltas();
    rows = parts.rows();
    feed = parts.feed();
    history = parts.history();
    purges = parts.purges();
    Tuning tuning = parts.tuning();
    int partitionCount = parts.partitionCount();
    branches = new AppliedBranches(partition, partitionCount, this::getRecord);
    long maxBytes = tuning.getMemory().getAdmittedDeltaBytes();
    var listing = new AdmissionListing(deltas, history, feed, rows, tuning);
    admittedDeltas = new AdmittedDeltas(deltas, listing, maxBytes, records, new AdmissionEffects());
    long cacheBytes = tuning.getMemory().getTermHistoryCacheBytes() / partitionCount;
    var bounds = new TermHistory.Bounds(tuning.getTermHistoryBytes(partitionCount), cacheBytes);
    BooleanSupplier isMerging = () -> !admittedDeltas.isEmpty();
    termHistory = records.getIndexes().openHistory(partition, bounds, feed::getPosition, isMerging);
  }

  AdmittedDeltas getAdmittedDeltas() {
    return admittedDeltas;
  }

  AppliedBranches getBranches() {
    return branches;
  }

  TermHistory getTermHistory() {
    return termHistory;
  }

  boolean isVersion1Admission() {
    return isVersion1Admission;
  }

  void setVersion1Admission(boolean isVersion1) {
    isVersion1Admission = isVersion1;
  }

  /** See {@link PartitionView#mayMergeInAnyOrder}. */
  boolean mayMergeInAnyOrder() {
    return !isVersion1Admission && !rows.hasUnjoinedRows();
  }

  /** See {@link PartitionView#prioritizeLargeMerge}. */
  boolean prioritizeLargeMerge(RecordKey key) {
    return mayMergeInAnyOrder()
        && admittedDeltas.tryPrioritizeKey(key, keyDeltas -> planner.needsWorker(key, keyDeltas));
  }

  /** Returns the record with all admitted changes, which it merges if necessary. */
  public CrdtRecord getRecord(RecordKey key) {
    mergeBeforeRead(key);
    return rows.read(key);
  }

  /** Like {@link #getRecord}; see {@link RecordStore#borrowForRead}. */
  public CrdtRecord borrowRecord(RecordKey key) {
    mergeBeforeRead(key);
    return rows.read(key, records.borrowForRead(partition, key));
  }

  private void mergeBeforeRead(RecordKey key) {
    if (admittedDeltas.contains(key) && !mayMergeInAnyOrder()) {
      admittedDeltas.mergeAll();
    }
    admittedDeltas.mergeKey(key);
  }

  /** Returns the record that the catch-up's admission would put in the place of {@code current}. */
  public CrdtRecord readPrepared(RecordKey key, CrdtRecord current) {
    rows.prepareChange(key);
    return records.getPrepared().readPrepared(partition, key, current);
  }

  /** Like {@link RecordStore#scan}, but merges the admitted changes in the scanned range. */
  public RecordBatch scanRecords(
      StoreReader reader, String table, @Nullable RecordKey after, int limit) {
    if (!mayMergeInAnyOrder()) {
      admittedDeltas.mergeAll();
    }
    RecordKey start = after == null ? RecordKey.of(table, "") : after;
    while (true) {
      RecordBatch batch = RecordStore.scan(reader, partition, table, after, limit);
      RecordKey last = batch.isLast() ? null : batch.records().getLast().key();
      if (!admittedDeltas.mergeKeys(start, last, limit)) {
        return batch;
      }
    }
  }

  private void applyAdmittedDeltas(RecordKey key, List<Delta> keyDeltas) {
    MergePlan plan = planner.takeMergePlan(key, keyDeltas);
    if (plan != null) {
      applyDeltas(key, rows.readForUpdate(key, plan.before()), plan.deltas(), plan.change());
      return;
    }
    for (List<Delta> part :
        isVersion1Admission ? Lists.partition(keyDeltas, 1) : List.of(keyDeltas)) {
      CrdtRecord before = rows.readForUpdate(key, records.borrowForUpdate(partition, key));
      if (applyDeltas(key, before, part, null) && isVersion1Admission) {
        feed.append(key);
      }
    }
  }

  /** Returns whether {@code keyDeltas} have changed the record. */
  boolean applyDeltas(
      RecordKey key, CrdtRecord before, List<Delta> keyDeltas, @Nullable PlannedChange plan) {
    MergeResult result = rows.applyDeltas(key, before, keyDeltas, plan);
    purges.purgeIfErased(key, result);
    if (result.isErased()) {
      history.removeRecord(key);
    }
    return result.isChanged();
  }

  private final class AdmissionEffects implements AdmittedDeltas.Listener {
    @Override
    public void onAdmitted(StreamEntry.Header header) {
      deltas.releaseKey(header);
      branches.recordAdmitted(header.key(), header.dot());
    }

    @Override
    public boolean isVersion1() {
      return isVersion1Admission;
    }

    @Override
    public void onLoaded() {
      if (!isVersion1Admission) {
        termHistory.startAdmission();
      }
    }

    @Override
    public void mergeDeltas(RecordKey key, List<Delta> keyDeltas) {
      if (isVersion1Admission) {
        applyAdmittedDeltas(key, keyDeltas);
      } else {
        termHistory.runMerge(() -> applyAdmittedDeltas(key, keyDeltas));
      }
    }
  }
}
