package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link RecordStore#apply} computes before it writes. Any thread may create it. */
public final class PlannedChange {
  final CrdtRecord after;

  /** Null if the plan leaves the derived data to the {@link RecordStore#apply}. */
  final @Nullable DerivedChange derivedChange;

  private final CrdtRecord before;
  private final List<Delta> deltas;

  PlannedChange(
      DerivedData derived,
      List<IndexLayout> layouts,
      byte[] storeKey,
      CrdtRecord before,
      List<Delta> deltas) {
    this.before = before;
    this.deltas = deltas;
    after = before.applyAll(deltas);
    derivedChange =
        derived.computeChange(
            layouts, storeKey, RecordVersions.of(before), RecordVersions.of(after));
  }

  PlannedChange(CrdtRecord before, List<Delta> deltas, CrdtRecord after) {
    this.before = before;
    this.deltas = deltas;
    this.after = after;
    derivedChange = null;
  }

  public List<Delta> getDeltas() {
    return deltas;
  }

  /** Records and deltas are equal only to themselves. */
  boolean isFor(CrdtRecord record, List<Delta> appliedDeltas) {
    return before.equals(record) && deltas.equals(appliedDeltas);
  }
}
