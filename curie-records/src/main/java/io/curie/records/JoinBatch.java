package io.curie.records;

import org.jspecify.annotations.Nullable;
import java.util.function.IntFunction;
import java.util.List;
import java.util.ArrayList;
import io.curie.storage.KeySnapshot;
/**
 * Joins whose reading, decoding and indexing another thread does ahead of {@link
 * PreparedRecords#join}. This is optimistic: a plan is used only if its record and its other inputs
 * are unchanged by then, so no result depends on a batch. See journal/heal-throughput.md.
 */
public final class JoinBatch {
  /** Bounds the heap, because a small diff can change many postings. Later joins get no plan. */
  private static final int MAX_POSTING_BYTES = 128 << 10;

  private final List<JoinPlan.Inputs> inputs;
  private final List<byte[]> storeKeys;
  private final KeySnapshot rows;
  private final DerivedData derived;
  private final List<JoinPlan> plans = new ArrayList<>();
  private boolean isFinished;

  JoinBatch(
      List<JoinPlan.Inputs> inputs, List<byte[]> storeKeys, KeySnapshot rows, DerivedData derived) {
    this.inputs = inputs;
    this.storeKeys = storeKeys;
    this.rows = rows;
    this.derived = derived;
  }

  /** Reads the records and plans the joins, on any thread. Returns this batch. */
  public JoinBatch computePlans() {
    IntFunction<byte @Nullable []> values = rows.readValues();
    long postingBytes = 0;
    for (int index = 0; index < inputs.size() && postingBytes < MAX_POSTING_BYTES; index++) {
      JoinPlan plan =
          JoinPlan.compute(inputs.get(index), storeKeys.get(index), values.apply(index), derived);
      plans.add(plan);
      postingBytes += plan.writes() == null ? 0 : plan.writes().derivedChange().getPostingBytes();
    }
    return this;
  }

  /** Makes the plans usable. Must follow {@link #computePlans}, on the store's thread. */
  public void finishPlanning() {
    rows.close();
    isFinished = true;
  }

  /** Returns the plan at {@code index}, or null unless it holds for {@code currentInputs}. */
  @Nullable JoinPlan findPlan(int index, JoinPlan.Inputs currentInputs) {
    boolean isValid =
        isFinished
            && index < plans.size()
            && inputs.get(index).equals(currentInputs)
            && rows.isUnchanged(index);
    return isValid ? plans.get(index) : null;
  }
}
