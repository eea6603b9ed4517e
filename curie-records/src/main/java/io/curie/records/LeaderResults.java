package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a follower take the leader's merged record and index changes, instead of reading and merging
 * the record itself. Both replicas must have the same complete indexes, and no prepared records.
 *
 * <pre>
 * result = false | true boolean(was empty) bytes(record) move move posting changes*
 * </pre>
 */
public final class LeaderResults {
  private final RecordRows rows;
  private final DerivedData derived;

  LeaderResults(RecordRows rows, DerivedData derived) {
    this.rows = rows;
    this.derived = derived;
  }

  /** Applies {@code deltas} on the leader, and writes the result for its followers. */
  public void applyDeltas(int partition, RecordKey key, List<Delta> deltas, ByteWriter result) {
    CrdtRecord before = rows.get(partition, key, /* cachesPrepared= */ false);
    CrdtRecord after = before.applyAll(deltas);
    result.writeBoolean(!after.equals(before));
    if (after.equals(before)) {
      return;
    }
    byte[] storeKey = RecordKeys.encode(partition, key);
    DerivedChange change =
        derived.computeChange(
            derived.indexes().listLayouts(storeKey),
            storeKey,
            RecordVersions.of(before),
            RecordVersions.of(after));
    writeRow(storeKey, key, before, after, deltas);
    derived.applyChange(storeKey, change);
    result.writeBoolean(before.isEmpty()).writeBytes(after.toBytes());
    change.conflict().encode(result);
    change.orphanFloor().encode(result);
    change.postings().forEach(postings -> postings.encode(result));
  }

  /** Applies the leader's {@code result} of {@code deltas} on a follower. It reads no row. */
  public void applyResult(int partition, RecordKey key, List<Delta> deltas, ByteReader result) {
    if (!result.readBoolean()) {
      return;
    }
    byte[] storeKey = RecordKeys.encode(partition, key);
    boolean wasEmpty = result.readBoolean();
    CrdtRecord after = CrdtRecord.fromBytes(result.readBytes());
    if (after.isEmpty()) {
      rows.store().delete(StoreTable.RECORDS, storeKey);
      rows.cache().remove(key);
    } else {
      writeRow(storeKey, key, wasEmpty ? CrdtRecord.EMPTY : after, after, deltas);
    }
    DerivedChange.Move conflict = DerivedChange.Move.decode(result);
    DerivedChange.Move orphanFloor = DerivedChange.Move.decode(result);
    List<IndexLayout> layouts = derived.indexes().listLayouts(storeKey);
    List<PostingChanges> postings = new ArrayList<>(layouts.size());
    layouts.forEach(layout -> postings.add(PostingChanges.decode(result, layout, storeKey)));
    derived.applyChange(storeKey, new DerivedChange(conflict, orphanFloor, layouts, postings));
  }

  private void writeRow(
      byte[] storeKey, RecordKey key, CrdtRecord before, CrdtRecord after, List<Delta> deltas) {
    if (!rows.tryAppend(storeKey, key, before, after, deltas, false)) {
      rows.replace(storeKey, key, before, after);
    }
  }
}
