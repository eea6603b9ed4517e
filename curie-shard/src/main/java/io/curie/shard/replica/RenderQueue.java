package io.curie.shard.replica;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the records that a shard reads in one iteration for the reads that take a single step, so
 * that writes and heartbeats run between them. A read's size is unknown until it has run, so the
 * one that exceeds the budget is completed, and the next ones wait, holding no record.
 *
 * <p>The budget grows with the length of the iterations. A busy shard has few of them, so a fixed
 * budget would let reads queue for seconds, although they need only a small part of its time.
 */
final class RenderQueue {
  /** The {@link Read#kind} of the reads whose keys are held against writes. */
  static final Class<?> HELD_READ_KIND = ReplicaRequest.HoldWrites.class;

  private static final int CHUNKS_PER_ITERATION = 2;

  /** An iteration gets a further budget for each such time that the last reads have waited. */
  private static final long NANOS_PER_BUDGET = Duration.ofMillis(4).toNanos();

  private static final int MAX_BUDGET_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /**
   * A read of {@code keys} whose barriers have passed.
   *
   * @param kind the reads of one kind run in order, and take turns with the other kinds
   */
  record Read(
      Class<?> kind,
      List<PartitionKey> keys,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {}

  private final Clock clock;
  private final Scheduler scheduler;
  private final WaitingReads waitingReads;

  /**
   * These run first, since their holds defer writes and soon expire. They starve no other read,
   * because their multi-gets have first waited among those.
   */
  private final WaitingReads heldReads;

  private final long budgetBytes;

  /** It is renewed only after it is used up, so that small reads set no timer. */
  private long remainingBytes;

  private long exhaustionNanos;

  RenderQueue(Environment environment) {
    clock = environment.clock();
    scheduler = environment.scheduler();
    waitingReads = new WaitingReads(environment, TIMEOUT, TIMEOUT);
    heldReads = new WaitingReads(environment, TIMEOUT, TIMEOUT);
    budgetBytes = (long) CHUNKS_PER_ITERATION * environment.tuning().chunkBytes();
    remainingBytes = budgetBytes;
  }

  /** Counts {@code record}, which a reader has just read, toward this iteration. */
  CrdtRecord chargeRecord(CrdtRecord record) {
    boolean hadBudget = hasBudget();
    remainingBytes -= record.getSizeBytes();
    if (hadBudget && !hasBudget()) {
      exhaustionNanos = clock.getMonotonicNanos();
      scheduler.schedule(Duration.ZERO, this::runWaitingReads);
    }
    return record;
  }

  /** Replies with the result of {@code reader}, possibly at once, or with a refusal. */
  void submitRead(Read read, IntFunction<Partition> replicas, Supplier<ReplicaReply> reader) {
    if (hasBudget()) {
      read.callback().accept(ReplicaCall.catchFailure(reader));
      return;
    }
    Map<Integer, VersionVector> sequences = new HashMap<>();
    for (PartitionKey key : read.keys()) {
      sequences.computeIfAbsent(key.partition(), id -> replicas.apply(id).getSequences());
    }
    WaitingReads queue = read.kind() == HELD_READ_KIND ? heldReads : waitingReads;
    queue.addRead(
        read.kind(),
        read.isCancelled(),
        () -> {
          BitSet replaced = findReplaced(replicas, sequences);
          read.callback()
              .accept(
                  replaced.isEmpty()
                      ? ReplicaCall.catchFailure(reader)
                      : new ReplicaReply.Unreadable(replaced));
        },
        failure -> read.callback().accept(new ReplicaReply.Failed(failure)));
  }

  /** A snapshot may have replaced a state since its barrier at {@code sequences}. */
  private static BitSet findReplaced(
      IntFunction<Partition> replicas, Map<Integer, VersionVector> sequences) {
    var replaced = new BitSet();
    sequences.forEach(
        (id, barrier) -> {
          Partition replica = replicas.apply(id);
          replaced.set(id, !replica.isScannable() || !replica.getSequences().covers(barrier));
        });
    return replaced;
  }

  /** Returns whether {@link #submitRead} would run its reader at once. */
  boolean hasBudget() {
    return remainingBytes > 0;
  }

  private void runWaitingReads() {
    long waitNanos = clock.getMonotonicNanos() - exhaustionNanos;
    remainingBytes = budgetBytes * Math.clamp(waitNanos / NANOS_PER_BUDGET, 1, MAX_BUDGET_COUNT);
    for (Runnable read; hasBudget() && (read = pollNextRead()) != null; ) {
      read.run();
    }
  }

  private @Nullable Runnable pollNextRead() {
    return (heldReads.isEmpty() ? waitingReads : heldReads).pollNext();
  }
}
