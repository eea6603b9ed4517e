package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.records.Revision.Phase;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * Hidden second versions of a partition's records, which {@link #publish} makes visible at once,
 * together with their postings and list entries. See journal/prepared-records.md.
 *
 * <p>A prepared version is part of its record's {@link DeltaChain}. A posting or list entry that
 * only one version has carries a tag. The partition's {@link Revision} tells readers which version
 * and which tags apply. The {@link TagSweep} and the {@link WriteBack} then remove the tags, and
 * must end before the next version is prepared.
 */
public final class PreparedRecords {
  /** Whether a join has changed the prepared version, and whether that is erased. */
  public record JoinResult(boolean isChanged, boolean isErased) {}

  private static final int RESOLUTION_STEP_LEAF_COUNT = 64;

  private final Store store;
  private final RecordCache cache;
  private final Revisions revisions;
  private final RecordRows rows;
  private final DerivedData derived;
  private final TagSweep sweep;

  PreparedRecords(RecordRows rows, DerivedData derived, TagSweep sweep) {
    this.sweep = sweep;
    this.rows = rows;
    this.derived = derived;
    store = rows.store();
    cache = rows.cache();
    revisions = rows.revisions();
  }

  /** Does a part of the sweep that a {@link #join} would finish; returns true if none is left. */
  public boolean resolveEarlierTags(int partition) {
    return !sweep.isRunning()
        || revisions.get(partition).phase() != Phase.COMPLETE
        || derived.indexes().resolveTags(partition, RESOLUTION_STEP_LEAF_COUNT);
  }

  /** Starts to plan a later {@link #join} of {@code joins}, on this replica or on any other. */
  public JoinBatch openBatch(int partition, List<KeyedJoin> joins) {
    return new JoinBatch(rows, derived, partition, joins);
  }

  /**
   * Applies {@code join} to the prepared version of its record. It does not fill the cache.
   *
   * @param sequence positive, and higher than in the record's earlier joins of this revision
   * @param plans may have a plan at {@code planIndex} only if the record has not changed since its
   *     {@link #openBatch}
   */
  public JoinResult join(
      int partition, long sequence, KeyedJoin join, JoinPlans plans, int planIndex) {
    long revision = revisions.get(partition).getVisibleNumber() + 1;
    byte[] storeKey = RecordKeys.encode(partition, join.key());
    var target = new JoinPlan.Target(storeKey, revision, derived.indexes().listLayouts(storeKey));
    JoinPlan plan = plans.findPlan(planIndex, target);
    if (plan == null) {
      byte[] row = plans.isRowAbsent(planIndex) ? null : store.get(StoreTable.RECORDS, storeKey);
      plan = JoinPlan.compute(target, row, join.join(), derived);
    }
    DerivedChange change = plan.change();
    if (change != null) {
      startRevision(partition);
      if (plan.newRecord() == null) {
        appendToRow(storeKey, DeltaChain.encodeSuffix(join.join(), revision, sequence));
      } else {
        var versions = new RecordVersions(CrdtRecord.EMPTY, plan.newRecord());
        store.insert(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(versions, revision));
      }
      cache.markPrepared(join.key(), join.join());
      derived.applyJoin(storeKey, plan, change);
      putWriteBackEntry(storeKey, change, plan.needsRewrite());
    }
    return new JoinResult(change != null, plan.isErased());
  }

  /**
   * Like {@link RecordStore#apply}, for a {@code delta} that the prepared state already includes. A
   * record without a prepared version gets {@code before} as one.
   */
  public CrdtRecord applyToCurrent(int partition, RecordKey key, CrdtRecord before, Delta delta) {
    CrdtRecord after = before.apply(delta);
    if (!after.equals(before)) {
      RecordVersions versions = getVersions(partition, key, before);
      var next = new RecordVersions(after, versions.prepared());
      byte[] storeKey = replace(partition, key, before, next);
      putWriteBackEntry(storeKey, derived.updateWithHistory(storeKey, versions, next), true);
    }
    return after;
  }

  /** Returns the record that {@link #publish} would put in the place of {@code current}. */
  public CrdtRecord readPrepared(int partition, RecordKey key, CrdtRecord current) {
    return contains(partition, key) ? getVersions(partition, key, current).prepared() : current;
  }

  /**
   * Does a part of the drain that a {@link #publish} would finish; returns true if none is left.
   */
  public boolean drainSpooledTags(int partition) {
    return derived.indexes().getWriters().stream()
        .allMatch(writer -> writer.getSpool().drainPartition(partition));
  }

  /** Makes the prepared versions visible, in constant time after {@link #drainSpooledTags}. */
  public void publish(int partition) {
    while (!drainSpooledTags(partition)) {
      // Readers need all tags from now on.
    }
    endRevision(partition, Phase.PUBLISHED);
  }

  /** Leaves the prepared versions hidden for good, in constant time. */
  public void discard(int partition) {
    derived.indexes().getWriters().forEach(writer -> writer.getSpool().dropPartition(partition));
    endRevision(partition, Phase.DISCARDED);
    TermHistory history = derived.indexes().findHistory(partition);
    if (history != null) {
      history.discardPrepared();
    }
  }

  /** Returns whether {@code key} has a prepared version that may still be published. */
  boolean contains(int partition, RecordKey key) {
    if (revisions.get(partition).phase() != Phase.PREPARING) {
      return false;
    }
    return cache.contains(key)
        ? cache.isPrepared(key)
        : rows.decode(partition, store.get(StoreTable.RECORDS, RecordKeys.encode(partition, key)))
            .hasHiddenChange();
  }

  /** Applies {@code delta} to both versions, and returns the current one. */
  CrdtRecord applyToBoth(int partition, RecordKey key, CrdtRecord current, Delta delta) {
    RecordVersions before = getVersions(partition, key, current);
    var after = new RecordVersions(current.apply(delta), before.prepared().apply(delta));
    if (after.equals(before)) {
      return current;
    }
    byte[] storeKey = RecordKeys.encode(partition, key);
    if (!rows.tryAppend(storeKey, key, current, after.current(), List.of(delta), true)) {
      replaceRow(partition, key, current, after);
    }
    cache.putPrepared(key, after.prepared());
    DerivedChange change = derived.updateWithHistory(storeKey, before, after);
    if (!after.prepared().isPresent() || derived.changesLists(before, after)) {
      putWriteBackEntry(storeKey, change, true);
    }
    return after.current();
  }

  void transformBoth(
      int partition, RecordKey key, CrdtRecord current, UnaryOperator<CrdtRecord> function) {
    RecordVersions before = getVersions(partition, key, current);
    var after = new RecordVersions(function.apply(current), function.apply(before.prepared()));
    updateDerivedData(replace(partition, key, current, after), before, after, true);
  }

  /** Derives the entries of a {@code row} with two versions that was copied from a replica. */
  void installRow(byte[] storeKey, CrdtRecord current, DeltaChain prepared) {
    updateDerivedData(
        storeKey,
        RecordVersions.of(CrdtRecord.EMPTY),
        new RecordVersions(current, prepared.record()),
        prepared.needsRewrite());
  }

  private void appendToRow(byte[] storeKey, byte[] suffix) {
    if (!store.tryAppend(StoreTable.RECORDS, storeKey, suffix)) {
      byte[] bufferedRow = Objects.requireNonNull(store.get(StoreTable.RECORDS, storeKey));
      store.put(StoreTable.RECORDS, storeKey, StoreKeys.concatenate(bufferedRow, suffix));
    }
  }

  private RecordVersions getVersions(int partition, RecordKey key, CrdtRecord current) {
    CrdtRecord prepared = cache.getPrepared(key, current);
    if (prepared == null) {
      byte[] row = store.get(StoreTable.RECORDS, RecordKeys.encode(partition, key));
      prepared = DeltaChain.decodePrepared(row).record();
    }
    return new RecordVersions(current, prepared);
  }

  /** Returns the store key. */
  private byte[] replace(int partition, RecordKey key, CrdtRecord before, RecordVersions after) {
    replaceRow(partition, key, before, after);
    cache.putPrepared(key, after.prepared());
    return RecordKeys.encode(partition, key);
  }

  private void replaceRow(int partition, RecordKey key, CrdtRecord before, RecordVersions after) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    long revision = startRevision(partition);
    int currentBytes = after.current().getSizeBytes();
    // A delta may leave a version unchanged, which can then still borrow a buffer.
    var owned = new RecordVersions(after.current().toOwned(), after.prepared().toOwned());
    store.putDeferred(
        StoreTable.RECORDS,
        storeKey,
        () -> DeltaChain.encodeRow(owned, revision),
        currentBytes + after.prepared().getSizeBytes(),
        false);
    cache.update(key, before, new DeltaChain(after.current(), currentBytes, 1, true));
  }

  private void updateDerivedData(
      byte[] storeKey, RecordVersions before, RecordVersions after, boolean needsRewrite) {
    putWriteBackEntry(storeKey, derived.update(storeKey, before, after), needsRewrite);
  }

  private void putWriteBackEntry(byte[] storeKey, DerivedChange change, boolean needsRewrite) {
    store.put(StoreTable.STAGING, storeKey, change.toWriteBackEntry(needsRewrite).toBytes());
  }

  /** Returns the number of the revision that is being prepared, and starts it if necessary. */
  private long startRevision(int partition) {
    Revision revision = revisions.get(partition);
    if (revision.isWritingBack()) {
      throw new IllegalStateException(
          "partition=%d prepares a record in phase=%s".formatted(partition, revision.phase()));
    }
    if (revision.phase() == Phase.COMPLETE) {
      // Only a replica whose sweep is far behind its leader's has any left.
      derived.indexes().resolveTags(partition, Integer.MAX_VALUE);
      revision = revision.withPhase(Phase.PREPARING);
      revisions.put(partition, revision);
    }
    return revision.number();
  }

  private void endRevision(int partition, Phase phase) {
    Revision revision = revisions.get(partition);
    if (revision.phase() == Phase.PREPARING) {
      revisions.put(partition, revision.withPhase(phase));
      derived.counts().endRevision(partition, phase == Phase.PUBLISHED);
      sweep.start();
    }
  }
}
