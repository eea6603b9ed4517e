package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.List;

/** The indexes, lists and counts that a shard derives from its records. */
record DerivedData(
    IndexStore indexes, RecordList conflicts, RecordList orphanFloors, RecordCounts counts) {
  static final int CONFLICT_LIST_ID = 0;
  private static final int ORPHAN_FLOOR_LIST_ID = 1;

  /** Holds the tombstones of about 10,000 deletes. Each leader polls that list. */
  private static final int ORPHAN_FLOOR_CACHE_BYTES = 1 << 20;

  DerivedData(Store store, IndexStore indexes) {
    this(
        indexes,
        new RecordList(store, CONFLICT_LIST_ID, CrdtRecord::hasConflicts, 0),
        new RecordList(
            store,
            ORPHAN_FLOOR_LIST_ID,
            CrdtRecord::hasPruningCandidates,
            ORPHAN_FLOOR_CACHE_BYTES),
        new RecordCounts(store));
  }

  /** Returns false only if a change of a record that has one version needs no update. */
  boolean mayChange(CrdtRecord before, CrdtRecord after) {
    return indexes.mayChangeTerms(before, after)
        || after.isErased()
        || before.isPresent() != after.isPresent()
        || before.hasConflicts() != after.hasConflicts()
        || before.hasPruningCandidates() != after.hasPruningCandidates();
  }

  /**
   * Like {@link #update}, for a write or merge of a live partition, which its {@link TermHistory}
   * records.
   */
  DerivedChange updateWithHistory(byte[] storeKey, RecordVersions before, RecordVersions after) {
    DerivedChange change = update(storeKey, before, after);
    recordHistory(storeKey, before, after, change);
    return change;
  }

  /** Adds {@code change}, which has been applied, to the partition's {@link TermHistory}. */
  void recordHistory(
      byte[] storeKey, RecordVersions before, RecordVersions after, DerivedChange change) {
    TermHistory history = indexes.findHistory(StoreKeys.readPartition(storeKey, 0));
    if (history == null) {
      return;
    }
    if (!change.layouts().isEmpty()
        && (after.current().isErased() || after.prepared().isErased())) {
      history.markErased(storeKey);
    }
    for (int index = 0; index < change.layouts().size(); index++) {
      IndexLayout layout = change.layouts().get(index);
      history.recordPreparedChanges(layout, storeKey, change.postings().get(index));
      if (before.current().isPresent() && after.current().isPresent()) {
        history.recordVisibleChanges(layout, storeKey, change.postings().get(index));
      } else if (after.current().isPresent() && before.prepared().isPresent()) {
        // The join that has created the prepared version recorded nothing.
        RecordVersions absent = RecordVersions.of(CrdtRecord.EMPTY);
        history.recordPreparedChanges(
            layout, storeKey, PostingChanges.compute(layout, storeKey, absent, after));
      }
    }
  }

  /** Like {@link #updateWithHistory}, for the {@code change} of {@code plan}. */
  void applyJoin(byte[] storeKey, JoinPlan plan, DerivedChange change) {
    applyChange(storeKey, change);
    TermHistory history = indexes.findHistory(StoreKeys.readPartition(storeKey, 0));
    if (history != null && plan.isErased() && !change.layouts().isEmpty()) {
      history.markErased(storeKey);
    }
    if (history == null || plan.isErased() || plan.newRecord() != null) {
      return;
    }
    for (int index = 0; index < change.layouts().size(); index++) {
      history.recordPreparedChanges(
          change.layouts().get(index), storeKey, change.postings().get(index));
    }
  }

  /** Follows a change of a record that has one version. */
  void update(byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    update(storeKey, RecordVersions.of(before), RecordVersions.of(after));
  }

  /** Follows a change of either version. */
  DerivedChange update(byte[] storeKey, RecordVersions before, RecordVersions after) {
    DerivedChange change = computeChange(indexes.listLayouts(storeKey), storeKey, before, after);
    applyChange(storeKey, change);
    return change;
  }

  /** Returns what {@link #update} does if {@code layouts} cover the record. Thread-safe. */
  DerivedChange computeChange(
      List<IndexLayout> layouts, byte[] storeKey, RecordVersions before, RecordVersions after) {
    List<PostingChanges> postings = new ArrayList<>(layouts.size());
    for (IndexLayout layout : layouts) {
      postings.add(PostingChanges.compute(layout, storeKey, before, after));
    }
    return new DerivedChange(
        RecordCounts.Change.compute(before, after),
        conflicts.computeMove(before, after),
        orphanFloors.computeMove(before, after),
        layouts,
        postings);
  }

  void applyChange(byte[] storeKey, DerivedChange change) {
    conflicts.moveEntry(storeKey, change.conflict().from(), change.conflict().to());
    orphanFloors.moveEntry(storeKey, change.orphanFloor().from(), change.orphanFloor().to());
    counts.applyChange(storeKey, change.count());
    indexes.applyChange(change);
  }

  /** Returns whether a change of a record adds, removes or retags an entry of a list. */
  boolean changesLists(RecordVersions before, RecordVersions after) {
    return conflicts.getVisibility(before) != conflicts.getVisibility(after)
        || orphanFloors.getVisibility(before) != orphanFloors.getVisibility(after);
  }

  /** Keeps the list entries of the visible version without their tags, and removes the others. */
  void removeTags(byte[] storeKey, WriteBackEntry entry, boolean isPublished) {
    conflicts.moveEntry(storeKey, entry.conflict(), entry.conflict().resolve(isPublished));
    orphanFloors.moveEntry(storeKey, entry.orphanFloor(), entry.orphanFloor().resolve(isPublished));
  }
}
