package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Encoded;
import io.curie.records.JoinPlans;
import io.curie.records.KeyedJoin;
import io.curie.runtime.Tuning;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The joins that the log has staged, and that this replica has not run yet. They change only hidden
 * versions, so no read waits for them. See journal/deferred-joins.md.
 */
final class DeferredJoins {
  /** The heap that a queued join takes besides its diff and its plan. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int MAX_CHUNK_COUNT = 32;

  /** A join of the batch {@code batchNumber}, whose plan is at {@code planIndex}. */
  record StagedJoin(KeyedJoin join, long batchNumber, JoinPlans plans, int planIndex) {
    private long getHeapBytes() {
      return OVERHEAD_BYTES + (long) join.join().diff().length + plans.getPlanBytes(planIndex);
    }
  }

  /** It omits the plan, so the join reads its record after a restart. */
  @Encoded
  record Saved(KeyedJoin join, long batchNumber) {}

  private final SequencedMap<RecordKey, StagedJoin> joinsByKey = new LinkedHashMap<>();
  private final Tuning tuning;
  private final IntSupplier replicaCount;
  private long heapBytes;

  /** The shard's {@code replicaCount} partitions divide its memory. */
  DeferredJoins(Tuning tuning, IntSupplier replicaCount, List<Saved> savedJoins) {
    this.tuning = tuning;
    this.replicaCount = replicaCount;
    for (Saved saved : savedJoins) {
      addJoin(new StagedJoin(saved.join(), saved.batchNumber(), JoinPlans.NONE, 0));
    }
  }

  List<Saved> save() {
    return joinsByKey.values().stream()
        .map(staged -> new Saved(staged.join(), staged.batchNumber()))
        .toList();
  }

  boolean isEmpty() {
    return joinsByKey.isEmpty();
  }

  boolean isFull() {
    return heapBytes >= (long) MAX_CHUNK_COUNT * tuning.chunkBytes()
        || heapBytes * replicaCount.getAsInt() >= tuning.getMemory().getAdmittedDeltaBytes();
  }

  /** The key of {@code staged} must have no other join in this queue. */
  void addJoin(StagedJoin staged) {
    joinsByKey.put(staged.join().key(), staged);
    heapBytes += staged.getHeapBytes();
  }

  /** Removes and returns the join of {@code key}, if it has one. */
  @Nullable StagedJoin pollJoin(RecordKey key) {
    StagedJoin staged = isEmpty() ? null : joinsByKey.remove(key);
    heapBytes -= staged == null ? 0 : staged.getHeapBytes();
    return staged;
  }

  /** Removes and returns the oldest join, unless its batch follows {@code lastBatchNumber}. */
  @Nullable StagedJoin pollOldest(long lastBatchNumber) {
    StagedJoin oldest = isEmpty() ? null : joinsByKey.sequencedValues().getFirst();
    return oldest == null || oldest.batchNumber() > lastBatchNumber
        ? null
        : pollJoin(oldest.join().key());
  }
}
