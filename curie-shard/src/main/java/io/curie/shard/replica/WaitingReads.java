package io.curie.shard.replica;

import io.curie.protocol.Response.Failure;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplyBudget;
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
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of reads, which fails those that are cancelled or wait too long. The kinds of
 * reads take turns, so that a burst of one kind does not delay another.
 */
final class WaitingReads {
  private static final int MAX_WAITING_COUNT = 4096;
  private static final Duration EXPIRY_PERIOD = Duration.ofMillis(200);

  private record Waiter(
      long startNanos, BooleanSupplier isCancelled, Runnable start, Consumer<Failure> onFailure) {}

  private final Environment environment;
  private final long maxDelayNanos;
  private final long timeoutNanos;

  /** The kinds in the order of their turns. No queue is empty. */
  private final SequencedMap<Class<?>, Queue<Waiter>> waitersByKind = new LinkedHashMap<>();

  private boolean isExpiryScheduled;

  /** A kind whose oldest read has waited for {@code maxDelay} refuses new ones. */
  WaitingReads(Environment environment, Duration maxDelay, Duration timeout) {
    this.environment = environment;
    maxDelayNanos = maxDelay.toNanos();
    timeoutNanos = timeout.toNanos();
  }

  boolean isEmpty() {
    return waitersByKind.isEmpty();
  }

  /**
   * Either {@link #pollNext} returns {@code start}, or {@code onFailure} runs, possibly at once.
   */
  void addRead(
      Class<?> kind, BooleanSupplier isCancelled, Runnable start, Consumer<Failure> onFailure) {
    long nowNanos = environment.clock().getMonotonicNanos();
    Queue<Waiter> waiters = waitersByKind.computeIfAbsent(kind, _ -> new ArrayDeque<>());
    if (waiters.size() >= MAX_WAITING_COUNT
        || (!waiters.isEmpty() && nowNanos - waiters.element().startNanos() > maxDelayNanos)) {
      onFailure.accept(ReplyBudget.OVERLOADED);
      return;
    }
    waiters.add(new Waiter(nowNanos, isCancelled, start, onFailure));
    scheduleExpiry();
  }

  /** Removes the read whose turn it is, and returns its start, or null if none waits. */
  @Nullable Runnable pollNext() {
    Map.Entry<Class<?>, Queue<Waiter>> turn = waitersByKind.pollFirstEntry();
    if (turn == null) {
      return null;
    }
    Waiter waiter = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      waitersByKind.putLast(turn.getKey(), turn.getValue());
    }
    return waiter.start();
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
        } else if (nowNanos - waiter.startNanos() > timeoutNanos) {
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
