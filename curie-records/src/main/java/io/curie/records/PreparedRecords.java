package io.curie.records;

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
  /** The prepared version after a join, and whether the join changed it. */
  public record JoinResult(CrdtRecord record, boolean isChanged) {}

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

  /** Applies {@code join} to the prepared version of {@code key}. It does not fill the cache. */
  public JoinResult join(int partition, RecordKey key, RecordJoin join) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    byte[] row = store.get(StoreTable.RECORDS, storeKey);
    DeltaChain current = rows.decode(partition, row);
    DeltaChain prepared = current.hasHiddenChange() ? DeltaChain.decodePrepared(row) : current;
    CrdtRecord joined = join.applyTo(prepared.record());
    if (joined.equals(prepared.record())) {
      return new JoinResult(joined, false);
    }

    long generation = startGeneration(partition);
    var after = new RecordVersions(current.record(), joined);
    int weight = joined.getSizeBytes();
    if (row == null) {
      store.insert(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(after, generation));
    } else {
      byte[] suffix = prepared.encodeSuffix(join, generation);
      weight = prepared.weight() + suffix.length;
      if (!store.tryAppend(StoreTable.RECORDS, storeKey, suffix)) {
        store.put(StoreTable.RECORDS, storeKey, StoreKeys.concatenate(row, suffix));
      }
    }
    cache.markPrepared(key, current);
    updateDerivedData(
        storeKey,
        new RecordVersions(current.record(), prepared.record()),
        after,
        new DeltaChain(joined, weight, prepared.preparedCount() + 1, false).needsRewrite());
    return new JoinResult(joined, true);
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
    WriteBackEntry entry = derived.update(storeKey, before, after, needsRewrite);
    store.put(StoreTable.STAGING, storeKey, entry.toBytes());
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
