package io.curie.records;

import io.curie.crdt.CrdtRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link RecordJoin} does to the prepared version of a record. Any thread may compute it.
 *
 * @param isErased whether the prepared version is erased afterward
 * @param needsRewrite see {@link WriteBackEntry}
 * @param change null if the join has no effect
 * @param newRecord the prepared version of a record that has no row yet, or null if it has one
 */
record JoinPlan(
    boolean isErased,
    boolean needsRewrite,
    @Nullable DerivedChange change,
    @Nullable CrdtRecord newRecord) {

  /**
   * The record that a join applies to.
   *
   * @param revision the number of the {@link Revision} that is or will be prepared
   * @param layouts the indexes whose postings the plan needs
   */
  record Target(byte[] storeKey, long revision, List<IndexLayout> layouts) {}

  static JoinPlan compute(
      Target target, byte @Nullable [] row, RecordJoin join, DerivedData derived) {
    DeltaChain current = DeltaChain.decode(row, () -> target.revision - 1);
    DeltaChain prepared = current.hasHiddenChange() ? DeltaChain.decodePrepared(row) : current;
    CrdtRecord joined = join.applyTo(prepared.record());
    if (joined.equals(prepared.record())) {
      return new JoinPlan(joined.isErased(), false, null, null);
    }
    int weight = row == null ? joined.getSizeBytes() : prepared.weight() + join.diff().length;
    return new JoinPlan(
        joined.isErased(),
        new DeltaChain(joined, weight, prepared.preparedCount() + 1, false).needsRewrite(),
        derived.computeChange(
            target.layouts,
            target.storeKey,
            new RecordVersions(current.record(), prepared.record()),
            new RecordVersions(current.record(), joined)),
        row == null ? joined : null);
  }
}
