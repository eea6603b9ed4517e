package io.curie.partition.propose;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.crdt.RecordKey;
import io.curie.multiraft.Group;
import io.curie.partition.propose.ProposalQueue.CheckedWrite;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.EarlyPlanner;
import io.curie.partition.state.PartitionView;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Keeps a large write out of the log until the leader has evaluated it, because each later entry
 * would wait for that. The later writes of its key stay behind it.
 *
 * <p>An evaluation contains the write's dot. So the leader chooses a dot some way ahead, lets other
 * writes take those before it, and fills the rest with padding. If the evaluation was quick, or is
 * outdated, the write is proposed without padding and evaluated again in the log.
 */
final class LargeWriteQueue {
  /** Other writes may wait this long for an evaluation in the log. */
  private static final long QUICK_EVALUATION_NANOS = Duration.ofMillis(20).toNanos();

  private static final long RATE_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** About the slowest rate of an evaluation, which is that of many small fields. */
  private static final long EVALUATED_BYTES_PER_PERIOD = 2 << 20;

  private static final int MIN_GAP_DOT_COUNT = 32;
  private static final int MAX_GAP_DOT_COUNT = 4096;

  /** A write and its history entry. One that takes more, as an import can, may outdate the plan. */
  private static final int DOTS_PER_WRITE = 2;

  /** An admission that was announced before the first attempt can outdate it. */
  private static final int MAX_ATTEMPT_COUNT = 2;

  private enum Phase {
    /** The earlier entries, which may change its record, are not applied yet. */
    WAITING,
    PLANNING,
    /** No other write is proposed until the number of remaining dots is known. */
    DRAINING,
    PLANNED,
    /** It is proposed without a plan. */
    UNPLANNED
  }

  private static final class DeferredWrite {
    final CheckedWrite checked;
    final RecordKey key;
    Phase phase = Phase.WAITING;

    /** The entry that must be applied before the phase ends. */
    long barrierIndex;

    long sequence;
    long startNanos;
    int attemptCount;
    int reportCount;

    DeferredWrite(CheckedWrite checked, RecordKey key, long barrierIndex) {
      this.checked = checked;
      this.key = key;
      this.barrierIndex = barrierIndex;
    }
  }

  private final Environment environment;
  private final Group<Optional<ApplyResult>> group;
  private final PartitionView state;
  private final EarlyPlanner planner;
  private final Runnable onPlanned;
  private final Deque<DeferredWrite> writes = new ArrayDeque<>();
  private final Multiset<RecordKey> keys = HashMultiset.create();
  private long sizeBytes;

  /** The last entry that was proposed with a plan, which the next plan would replace. */
  private long plannedIndex;

  // The writes that were not deferred, in the present and the previous period.
  private long periodEndNanos;
  private long writeCount;
  private long previousWriteCount;

  LargeWriteQueue(
      Environment environment,
      Group<Optional<ApplyResult>> group,
      PartitionView state,
      EarlyPlanner planner,
      Runnable onPlanned) {
    this.environment = environment;
    this.group = group;
    this.state = state;
    this.planner = planner;
    this.onPlanned = onPlanned;
  }

  /** Returns whether another write may be proposed, without taking the dot of a plan. */
  boolean mayPrecede() {
    DeferredWrite first = writes.peek();
    return first == null
        || switch (first.phase) {
          case WAITING -> true;
          case PLANNING -> estimateSequence() + DOTS_PER_WRITE < first.sequence;
          // It would also keep the first write waiting for room in the log.
          case DRAINING, PLANNED, UNPLANNED -> false;
        };
  }

  /**
   * Returns whether the leader's next report must allow no further admission, which would outdate
   * the plan of a write with a history. One report per write does, so replication continues.
   */
  boolean pollAdmissionDelay() {
    DeferredWrite first = writes.peek();
    return first != null && first.attemptCount > 0 && first.reportCount++ > 0;
  }

  /** Returns false if the caller must propose {@code checked} now. */
  boolean tryDeferWrite(CheckedWrite checked) {
    RecordKey key = EarlyPlanner.findKey(checked.entry());
    if (key == null
        || (!keys.contains(key) && planner.estimateLargeBytes(checked.entry(), key) == 0)) {
      updatePeriod();
      writeCount++;
      return false;
    }
    writes.add(new DeferredWrite(checked, key, group.getLastIndex()));
    keys.add(key);
    sizeBytes += checked.entry().length;
    group.setDeferredBytes(sizeBytes);
    return true;
  }

  /** Continues the first write's preparation, and returns whether it may be proposed. */
  boolean prepareFirstWrite() {
    DeferredWrite first = writes.peek();
    if (first == null) {
      return false;
    }
    if (group.getAppliedIndex() >= Math.max(first.barrierIndex, plannedIndex)) {
      if (first.phase == Phase.WAITING) {
        startPlan(first);
      } else if (first.phase == Phase.DRAINING) {
        checkPlan(first);
      }
    }
    return first.phase == Phase.PLANNED || first.phase == Phase.UNPLANNED;
  }

  /** Must follow a {@link #prepareFirstWrite} that returned true. */
  void proposeFirstWrite() {
    DeferredWrite first = removeWrite(writes.element());
    if (first.phase == Phase.PLANNED) {
      var id = new UUID(environment.random().nextLong(), environment.random().nextLong());
      int dotCount = Math.toIntExact(first.sequence - 1 - state.getLocalSequence());
      planner
          .createPadding(dotCount, id, environment.siteClock().getWallMillis())
          .forEach(entry -> group.propose(entry, null));
    }
    group.propose(first.checked.entry(), first.checked.write());
    if (first.phase == Phase.PLANNED) {
      plannedIndex = group.getLastIndex();
    }
  }

  /**
   * A write whose evaluation has started stays, so that the retry of a slow one finds it applied.
   */
  void removeExpiredWrites(Consumer<PendingWrite> onExpired) {
    if (writes.isEmpty()) {
      return;
    }
    long nowNanos = getNowNanos();
    List<DeferredWrite> expired =
        writes.stream()
            .dropWhile(write -> write.attemptCount > 0)
            .takeWhile(write -> write.checked.write().deadlineNanos() <= nowNanos)
            .toList();
    expired.forEach(this::removeWrite);
    expired.forEach(write -> onExpired.accept(write.checked.write()));
  }

  /** Refuses all writes. */
  void close() {
    planner.discardPlan();
    while (!writes.isEmpty()) {
      removeWrite(writes.element()).checked.write().complete(new ApplyResult.NotLeader());
    }
  }

  private void startPlan(DeferredWrite write) {
    byte[] entry = write.checked.entry();
    long largeBytes = planner.estimateLargeBytes(entry, write.key);
    if (largeBytes == 0) {
      write.phase = Phase.UNPLANNED;
      return;
    }
    updatePeriod();
    long expectedWriteCount =
        Math.max(writeCount, previousWriteCount) * largeBytes / EVALUATED_BYTES_PER_PERIOD;
    write.sequence =
        estimateSequence()
            + Math.min(MIN_GAP_DOT_COUNT + DOTS_PER_WRITE * expectedWriteCount, MAX_GAP_DOT_COUNT);
    write.phase = Phase.PLANNING;
    write.attemptCount++;
    planner.computePlan(
        entry, write.sequence, () -> write.startNanos = getNowNanos(), () -> finishPlan(write));
  }

  private void finishPlan(DeferredWrite write) {
    if (!write.equals(writes.peek())) {
      return;
    }
    if (getNowNanos() - write.startNanos < QUICK_EVALUATION_NANOS) {
      planner.discardPlan();
      // The key's other writes would otherwise each wait for the commit of their predecessor.
      writes.stream()
          .filter(other -> other.key.equals(write.key))
          .forEach(other -> other.phase = Phase.UNPLANNED);
    } else {
      write.phase = Phase.DRAINING;
      write.barrierIndex = group.getLastIndex();
    }
    onPlanned.run();
  }

  private void checkPlan(DeferredWrite write) {
    if (state.getLocalSequence() < write.sequence
        && planner.isPlanValid(write.checked.entry(), write.sequence)) {
      write.phase = Phase.PLANNED;
      return;
    }
    planner.discardPlan();
    if (write.attemptCount < MAX_ATTEMPT_COUNT) {
      startPlan(write);
    } else {
      write.phase = Phase.UNPLANNED;
    }
  }

  /** Returns a likely bound on the local sequence once the present log is applied. */
  private long estimateSequence() {
    return state.getLocalSequence()
        + DOTS_PER_WRITE * (group.getLastIndex() - group.getAppliedIndex());
  }

  private void updatePeriod() {
    long nowNanos = getNowNanos();
    if (nowNanos >= periodEndNanos) {
      previousWriteCount = nowNanos < periodEndNanos + RATE_PERIOD_NANOS ? writeCount : 0;
      writeCount = 0;
      periodEndNanos = nowNanos + RATE_PERIOD_NANOS;
    }
  }

  private DeferredWrite removeWrite(DeferredWrite write) {
    writes.remove(write);
    keys.remove(write.key);
    sizeBytes -= write.checked.entry().length;
    group.setDeferredBytes(sizeBytes);
    return write;
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
