package io.curie.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The timers and deferred tasks of one shard. It has no thread: the host calls {@link #runTasks}
 * after each batch of events and when the returned deadline passes.
 */
public final class Scheduler {
  private record Timer(long deadlineNanos, long order, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      int comparison = Long.compare(deadlineNanos, other.deadlineNanos);
      return comparison != 0 ? comparison : Long.compare(order, other.order);
    }
  }

  /** The longest time for which due timers postpone a task of {@link #scheduleAfterOutput}. */
  private static final long MAX_YIELD_NANOS = Duration.ofMillis(3).toNanos();

  /** A round trip takes about three batches, and a peer is suspected after 400 ms of silence. */
  private static final long LONG_BATCH_NANOS = Duration.ofMillis(50).toNanos();

  /** Bounds the weight of one batch, since a pause of the process is no congestion. */
  private static final long MAX_COUNTED_BATCH_NANOS = Duration.ofMillis(250).toNanos();

  private static final long CONGESTED_NANOS = Duration.ofMillis(600).toNanos();

  private final Clock clock;
  private final Queue<Timer> timers = new PriorityQueue<>();
  private final Queue<Timer> afterOutputTimers = new PriorityQueue<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final ShardPacing pacing = new ShardPacing();
  private long timerCount;
  private long idleNanos;

  /** The start of the last {@link #runTasks}, plus the idle time since. */
  private long busyStartNanos;

  /** The recent time in long batches, less all other time. */
  private long longBatchExcessNanos;

  public Scheduler(Clock clock) {
    this.clock = clock;
  }

  /** Records that the host has waited for events for {@code durationNanos}. */
  public void recordIdleTime(long durationNanos) {
    idleNanos += durationNanos;
    busyStartNanos += durationNanos;
    pacing.recordTime(durationNanos, /* isBusy= */ false);
    addLongBatchExcess(-durationNanos);
  }

  /** Records that a batch of events and its tasks have taken {@code durationNanos}. */
  public void recordBatch(long durationNanos) {
    pacing.recordTime(durationNanos, /* isBusy= */ true);
    addLongBatchExcess(
        durationNanos > LONG_BATCH_NANOS
            ? Math.min(durationNanos, MAX_COUNTED_BATCH_NANOS)
            : -durationNanos);
  }

  private void addLongBatchExcess(long changeNanos) {
    longBatchExcessNanos = Math.clamp(longBatchExcessNanos + changeNanos, 0, CONGESTED_NANOS);
  }

  /** Returns whether batches are persistently so long that the timeouts of peers may expire. */
  public boolean isCongested() {
    return longBatchExcessNanos > CONGESTED_NANOS - LONG_BATCH_NANOS;
  }

  /**
   * Estimates how long this thread delays an exchange with a peer: the present event may have
   * waited since the last batch's tasks, and a reply waits about as long for the flush.
   */
  public long estimateExchangeDelayNanos() {
    return 2 * Math.max(0, clock.getMonotonicNanos() - busyStartNanos);
  }

  public ShardPacing getPacing() {
    return pacing;
  }

  /** Returns the sum of all {@link #recordIdleTime} calls. */
  public long getIdleNanos() {
    return idleNanos;
  }

  /** Runs {@code task} at the end of the current batch of events. */
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  /** Returns a trigger that defers {@code task} unless it is already deferred. */
  public Runnable createTrigger(Runnable task) {
    return new Runnable() {
      private boolean isDeferred;

      @Override
      public void run() {
        if (!isDeferred) {
          isDeferred = true;
          defer(
              () -> {
                isDeferred = false;
                task.run();
              });
        }
      }
    };
  }

  /** Runs {@code task} once, in a later batch, after {@code delay}. Timers cannot be canceled. */
  public void schedule(Duration delay, Runnable task) {
    addTimer(clock.getMonotonicNanos() + Math.max(1, delay.toNanos()), task);
  }

  /**
   * Runs {@code task} at each multiple of {@code period}, so that tasks with related periods share
   * one wake-up. Missed runs are skipped.
   */
  public void repeat(Duration period, Runnable task) {
    scheduleAligned(
        period,
        () -> {
          repeat(period, task);
          task.run();
        });
  }

  /** Runs {@code task} once, at the next multiple of {@code period}. */
  public void scheduleAligned(Duration period, Runnable task) {
    long periodNanos = period.toNanos();
    addTimer((clock.getMonotonicNanos() / periodNanos + 1) * periodNanos, task);
  }

  /**
   * Runs {@code task} once, no earlier than {@code deadlineNanos}, after a batch has sent its
   * output. Each batch runs at most one such task.
   */
  public void scheduleAfterOutput(long deadlineNanos, Runnable task) {
    afterOutputTimers.add(new Timer(deadlineNanos, timerCount++, task));
  }

  /** Calls {@link #runTasks(Runnable)} for a host that does not buffer its output. */
  public long runTasks() {
    return runTasks(() -> {});
  }

  /**
   * Runs the due timers, the deferred tasks and {@code flushOutput}, then a task of {@link
   * #scheduleAfterOutput} in the same way. Returns the next timer's deadline, which may have
   * passed.
   */
  public long runTasks(Runnable flushOutput) {
    long nowNanos = clock.getMonotonicNanos();
    busyStartNanos = nowNanos;
    while (getNextDeadlineNanos(timers) <= nowNanos) {
      timers.remove().task().run();
    }
    runDeferredTasks();
    flushOutput.run();
    nowNanos = clock.getMonotonicNanos();
    // A timer that is due again continues foreground work.
    long yieldNanos = getNextDeadlineNanos(timers) <= nowNanos ? MAX_YIELD_NANOS : 0;
    if (getNextDeadlineNanos(afterOutputTimers) <= nowNanos - yieldNanos) {
      afterOutputTimers.remove().task().run();
      runDeferredTasks();
      flushOutput.run();
    }
    return Math.min(getNextDeadlineNanos(timers), getNextDeadlineNanos(afterOutputTimers));
  }

  private void runDeferredTasks() {
    while (!deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  private static long getNextDeadlineNanos(Queue<Timer> queue) {
    Timer next = queue.peek();
    return next == null ? Long.MAX_VALUE : next.deadlineNanos();
  }

  private void addTimer(long deadlineNanos, Runnable task) {
    timers.add(new Timer(deadlineNanos, timerCount++, task));
  }
}
