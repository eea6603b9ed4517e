package io.curie.shard.replica;

import io.curie.protocol.Response.Failure;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplyBudget;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Bounds the memory of a shard's {@link ReplicaCall}s. A record's size is unknown until it is
 * loaded, so each read reserves the most that it can hold, and the others wait, holding nothing.
 * The kinds of reads take turns, so that a burst of one kind does not delay another.
 */
public final class ReadQueue {
  private static final int MAX_WAITING_COUNT = 4096;

  /** A kind whose oldest read has waited this long refuses new ones. */
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final Duration EXPIRY_PERIOD = Duration.ofMillis(200);

  /** The most that a read of {@code kind} holds between two events. With 0, it never waits. */
  public record Demand(Class<?> kind, long sizeBytes) {
    public static final Demand NONE = new Demand(Void.class, 0);
  }

  private record Waiter(
      Demand demand,
      long startNanos,
      BooleanSupplier isCancelled,
      Runnable onAcquired,
      Consumer<Failure> onFailure) {}

  private final Environment environment;
  private final WorkScheduler work;
  private final Store store;
  private final long capacityBytes;

  /** The kinds in the order of their turns. No queue is empty. */
  private final SequencedMap<Class<?>, Queue<Waiter>> waitersByKind = new LinkedHashMap<>();

  private long reservedBytes;
  private boolean isStartScheduled;
  private boolean isExpiryScheduled;

  public ReadQueue(Environment environment, WorkScheduler work, Store store) {
    this.environment = environment;
    this.work = work;
    this.store = store;
    capacityBytes = environment.tuning().getMemory().getReplicaReadBytes();
  }

  Environment getEnvironment() {
    return environment;
  }

  WorkScheduler getWork() {
    return work;
  }

  Store getStore() {
    return store;
  }

  /** Calls one of the callbacks, possibly at once. Below the capacity, any size is admitted. */
  void acquire(
      Demand demand,
      BooleanSupplier isCancelled,
      Runnable onAcquired,
      Consumer<Failure> onFailure) {
    if (demand.sizeBytes() == 0 || (waitersByKind.isEmpty() && reservedBytes < capacityBytes)) {
      reservedBytes += demand.sizeBytes();
      onAcquired.run();
      return;
    }
    long nowNanos = environment.clock().getMonotonicNanos();
    Queue<Waiter> waiters = waitersByKind.computeIfAbsent(demand.kind(), _ -> new ArrayDeque<>());
    if (waiters.size() >= MAX_WAITING_COUNT
        || (!waiters.isEmpty() && nowNanos - waiters.element().startNanos() > MAX_DELAY_NANOS)) {
      onFailure.accept(ReplyBudget.OVERLOADED);
      return;
    }
    waiters.add(new Waiter(demand, nowNanos, isCancelled, onAcquired, onFailure));
    scheduleExpiry();
  }

  void release(Demand demand) {
    reservedBytes -= demand.sizeBytes();
    scheduleStart();
  }

  /** One read starts in each iteration, because its first step may render megabytes. */
  private void scheduleStart() {
    if (!isStartScheduled && !waitersByKind.isEmpty() && reservedBytes < capacityBytes) {
      isStartScheduled = true;
      environment.scheduler().schedule(Duration.ZERO, this::startNextRead);
    }
  }

  private void startNextRead() {
    isStartScheduled = false;
    Map.Entry<Class<?>, Queue<Waiter>> turn =
        reservedBytes < capacityBytes ? waitersByKind.pollFirstEntry() : null;
    if (turn == null) {
      return;
    }
    Waiter waiter = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      waitersByKind.putLast(turn.getKey(), turn.getValue());
    }
    reservedBytes += waiter.demand().sizeBytes();
    waiter.onAcquired().run();
    scheduleStart();
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !waitersByKind.isEmpty()) {
      isExpiryScheduled = true;
      environment.scheduler().schedule(EXPIRY_PERIOD, this::expireWaiters);
    }
  }

  private void expireWaiters() {
    isExpiryScheduled = false;
    long nowNanos = environment.clock().getMonotonicNanos();
    List<Runnable> failures = new ArrayList<>();
    for (Queue<Waiter> waiters : waitersByKind.values()) {
      for (int count = waiters.size(); count > 0; count--) {
        Waiter waiter = waiters.remove();
        if (waiter.isCancelled().getAsBoolean()) {
          failures.add(() -> waiter.onFailure().accept(CallClient.CANCELLED));
        } else if (nowNanos - waiter.startNanos() > TIMEOUT_NANOS) {
          failures.add(() -> waiter.onFailure().accept(ReplyBudget.OVERLOADED));
        } else {
          waiters.add(waiter);
        }
      }
    }
    waitersByKind.values().removeIf(Queue::isEmpty);
    failures.forEach(Runnable::run);
    scheduleExpiry();
  }
}
