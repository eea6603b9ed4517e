package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import java.util.List;
import org.jspecify.annotations.Nullable;
/**
 * What one {@link RecordJoin} does to the prepared version of a record. It is a function of the
 * arguments of {@link #compute}, which any thread may call.
 *
 * @param isErased whether the prepared version is erased afterward
 * @param writes null if the join has no effect
 */
record JoinPlan(boolean isErased, @Nullable Writes writes) {
  /**
   * The arguments of a plan, other than the record's row.
   *
   * @param generation the number of the {@link Generation} that is or will be prepared
   * @param layouts the indexes that cover the record
   */
  record Inputs(RecordKey key, RecordJoin join, long generation, List<IndexLayout> layouts) {}

  /**
   * The writes of a join.
   *
   * @param rowBytes the whole row if {@code isNewRow}, and otherwise its suffix
   */
  record Writes(
      byte[] rowBytes, boolean isNewRow, DerivedChange derivedChange, byte[] writeBackEntry) {}

  static JoinPlan compute(
      Inputs inputs, byte[] storeKey, byte @Nullable [] row, DerivedData derived) {
    long generation = inputs.generation();
    DeltaChain current = DeltaChain.decode(row, () -> generation - 1);
    DeltaChain prepared = current.hasHiddenChange() ? DeltaChain.decodePrepared(row) : current;
    CrdtRecord joined = inputs.join().applyTo(prepared.record());
    if (joined.equals(prepared.record())) {
      return new JoinPlan(joined.isErased(), null);
    }

    var before = new RecordVersions(current.record(), prepared.record());
    var after = new RecordVersions(current.record(), joined);
    byte[] rowBytes =
        row == null
            ? DeltaChain.encodeRow(after, generation)
            : prepared.encodeSuffix(inputs.join(), generation);
    int weight = row == null ? joined.getSizeBytes() : prepared.weight() + rowBytes.length;
    var chain = new DeltaChain(joined, weight, prepared.preparedCount() + 1, false);
    DerivedChange change = derived.computeChange(inputs.layouts(), storeKey, before, after);
    byte[] entry = change.toWriteBackEntry(chain.needsRewrite()).toBytes();
    return new JoinPlan(joined.isErased(), new Writes(rowBytes, row == null, change, entry));
  }
}
