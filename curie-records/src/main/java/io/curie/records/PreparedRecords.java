package io.curie.records;

import java.util.List;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.records.Generation.Phase;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.function.UnaryOperator;

/**
 * Hidden second versions of a partition's records, which {@link #publish} makes visible at once,
 * together with their postings and list entries. See journal/prepared-records.md.
 *
 * <p>A prepared version is part of its record's {@link DeltaChain}. A posting or list entry that
 * only one version has carries a tag. The partition's {@link Generation} tells readers which
 * version and which tag to skip. The {@link WriteBack} then removes the tags, and must end before
 * the next version is prepared.
 */
public final class PreparedRecords {
  /** Whether a join has changed the prepared version, and whether that is erased. */
  public record JoinResult(boolean isChanged, boolean isErased) {}

  private final Store store;
  private final RecordCache cache;
  private final Generations generations;
  private final RecordRows rows;
  private final DerivedData derived;

  PreparedRecords(RecordRows rows, DerivedData derived) {
    this.rows = rows;
    this.derived = derived;
    store = rows.store();
    cache = rows.cache();
    generations = rows.generations();
  }

  /** Starts a batch that can speed up a later {@link #join} of {@code joins}. */
  public JoinBatch openBatch(int partition, List<KeyedJoin> joins) {
    List<JoinPlan.Inputs> inputs = new ArrayList<>(joins.size());
    List<byte[]> storeKeys = new ArrayList<>(joins.size());
    for (KeyedJoin join : joins) {
      storeKeys.add(RecordKeys.encode(partition, join.key()));
      inputs.add(getInputs(partition, storeKeys.getLast(), join));
    }
    return new JoinBatch(
        inputs, storeKeys, store.openSnapshot(StoreTable.RECORDS, storeKeys), derived);
  }

  /**
   * Applies each of {@code joins} to the prepared version of its record, with the plans of {@code
   * batch} that are still valid. It does not fill the cache.
   */
  public List<JoinResult> join(int partition, List<KeyedJoin> joins, @Nullable JoinBatch batch) {
    List<JoinResult> results = new ArrayList<>(joins.size());
    for (KeyedJoin join : joins) {
      byte[] storeKey = RecordKeys.encode(partition, join.key());
      JoinPlan.Inputs inputs = getInputs(partition, storeKey, join);
      JoinPlan plan = batch == null ? null : batch.findPlan(results.size(), inputs);
      if (plan == null) {
        plan = JoinPlan.compute(inputs, storeKey, store.get(StoreTable.RECORDS, storeKey), derived);
      }
      if (plan.writes() != null) {
        startGeneration(partition);
        writeJoin(join.key(), storeKey, plan.writes());
      }
      results.add(new JoinResult(plan.writes() != null, plan.isErased()));
    }
    return results;
  }

  /**
   * Like {@link RecordStore#apply}, for a {@code delta} that the prepared state already includes. A
   * record without a prepared version gets {@code before} as one.
   */
  public CrdtRecord applyToCurrent(int partition, RecordKey key, CrdtRecord before, Delta delta) {
    CrdtRecord after = before.apply(delta);
    if (!after.equals(before)) {
      RecordVersions versions = getVersions(partition, key, before);
      replace(partition, key, versions, new RecordVersions(after, versions.prepared()));
    }
    return after;
  }

  /** Makes the prepared versions visible, in constant time. */
  public void publish(int partition) {
    endGeneration(partition, Phase.PUBLISHED);
  }

  /** Leaves the prepared versions hidden for good, in constant time. */
  public void discard(int partition) {
    endGeneration(partition, Phase.DISCARDED);
  }

  /** Returns whether {@code key} has a prepared version that may still be published. */
  boolean contains(int partition, RecordKey key) {
    if (generations.get(partition).phase() != Phase.PREPARING) {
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
    if (!rows.tryAppend(storeKey, key, current, after.current(), delta, true)) {
      replaceRow(partition, key, current, after);
    }
    cache.putPrepared(key, after.prepared());
    if (!after.prepared().isPresent() || derived.mayDiffer(storeKey, before, after)) {
      updateDerivedData(storeKey, before, after, true);
    }
    return after.current();
  }

  void transformBoth(
      int partition, RecordKey key, CrdtRecord current, UnaryOperator<CrdtRecord> function) {
    RecordVersions before = getVersions(partition, key, current);
    var after = new RecordVersions(function.apply(current), function.apply(before.prepared()));
    replace(partition, key, before, after);
  }

  /** Derives the entries of a {@code row} with two versions that was copied from a replica. */
  void installRow(byte[] storeKey, CrdtRecord current, DeltaChain prepared) {
    updateDerivedData(
        storeKey,
        RecordVersions.of(CrdtRecord.EMPTY),
        new RecordVersions(current, prepared.record()),
        prepared.needsRewrite());
  }

  private JoinPlan.Inputs getInputs(int partition, byte[] storeKey, KeyedJoin join) {
    return new JoinPlan.Inputs(
        join.key(),
        join.join(),
        generations.get(partition).getVisibleNumber() + 1,
        derived.indexes().listLayouts(storeKey));
  }

  private void writeJoin(RecordKey key, byte[] storeKey, JoinPlan.Writes writes) {
    if (writes.isNewRow()) {
      store.insert(StoreTable.RECORDS, storeKey, writes.rowBytes());
    } else if (!store.tryAppend(StoreTable.RECORDS, storeKey, writes.rowBytes())) {
      byte[] bufferedRow = Objects.requireNonNull(store.get(StoreTable.RECORDS, storeKey));
      store.put(
          StoreTable.RECORDS, storeKey, StoreKeys.concatenate(bufferedRow, writes.rowBytes()));
    }
    cache.markPrepared(key);
    derived.applyChange(storeKey, writes.derivedChange());
    store.put(StoreTable.STAGING, storeKey, writes.writeBackEntry());
  }

  private RecordVersions getVersions(int partition, RecordKey key, CrdtRecord current) {
    CrdtRecord prepared = cache.getPrepared(key);
    if (prepared == null) {
      byte[] row = store.get(StoreTable.RECORDS, RecordKeys.encode(partition, key));
      prepared = DeltaChain.decodePrepared(row).record();
    }
    return new RecordVersions(current, prepared);
  }

  private void replace(int partition, RecordKey key, RecordVersions before, RecordVersions after) {
    replaceRow(partition, key, before.current(), after);
    cache.putPrepared(key, after.prepared());
    updateDerivedData(RecordKeys.encode(partition, key), before, after, true);
  }

  private void replaceRow(int partition, RecordKey key, CrdtRecord before, RecordVersions after) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    long generation = startGeneration(partition);
    int currentBytes = after.current().getSizeBytes();
    store.putDeferred(
        StoreTable.RECORDS,
        storeKey,
        () -> DeltaChain.encodeRow(after, generation),
        currentBytes + after.prepared().getSizeBytes(),
        false);
    cache.update(key, before, new DeltaChain(after.current(), currentBytes, 1, true));
  }

  private void updateDerivedData(
      byte[] storeKey, RecordVersions before, RecordVersions after, boolean needsRewrite) {
    DerivedChange change = derived.update(storeKey, before, after);
    store.put(StoreTable.STAGING, storeKey, change.toWriteBackEntry(needsRewrite).toBytes());
  }

  /** Returns the number of the generation that is being prepared, and starts it if necessary. */
  private long startGeneration(int partition) {
    Generation generation = generations.get(partition);
    if (generation.isWritingBack()) {
      throw new IllegalStateException(
          "partition=%d prepares a record in phase=%s".formatted(partition, generation.phase()));
    }
    if (generation.phase() == Phase.COMPLETE) {
      generation = generation.withPhase(Phase.PREPARING);
      generations.put(partition, generation);
    }
    return generation.number();
  }

  private void endGeneration(int partition, Phase phase) {
    Generation generation = generations.get(partition);
    if (generation.phase() == Phase.PREPARING) {
      generations.put(partition, generation.withPhase(phase));
    }
  }
}
