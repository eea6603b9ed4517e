package io.curie.runtime.work;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs all background work of one shard, and charges it by time. Confined to the shard's thread.
 *
 * <p>An iteration of the shard's loop first handles its input and sends its output, and only then
 * runs one slice of steps. Slices are spaced so that they take the {@link ShareController}'s share
 * of the time. The classes divide that by start-time fair queueing (Goyal et al., SIGCOMM 1996), so
 * none starves.
 */
public final class WorkScheduler {
  /** The time for which a step may keep input waiting. */
  public static final long SLICE_NANOS = 300_000;

  /** On a busy shard, a slice grows up to this length to keep the share. */
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(3).toNanos();

  /** Unused time counts up to this much, which makes up for slices that start late. */
  private static final long MAX_BURST_NANOS = Duration.ofMillis(2).toNanos();

  private static final int MAX_SLICE_STEP_COUNT = 32;
  private static final int READER_THREAD_COUNT = 4;
  private static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

  private static final class ClassQueue {
    final WorkClass workClass;
    final Deque<Runnable> steps = new ArrayDeque<>();

    /** The charged time divided by the weight. The queue with the lowest value runs next. */
    long virtualNanos;

    /** The time at which the share has covered the time on other threads. */
    long resumeNanos;

    /** The duration of the last task on another thread, which the next is expected to take. */
    long offThreadNanos = SLICE_NANOS;

    long totalNanos;

    ClassQueue(WorkClass workClass) {
      this.workClass = workClass;
    }

    boolean servesRequests() {
      return workClass == WorkClass.LONG_REQUEST;
    }
  }

  private final Clock clock;
  private final Scheduler scheduler;
  private final BooleanSupplier isStoreBehind;
  private final ShareController controller;
  private final List<ClassQueue> queues =
      Arrays.stream(WorkClass.values()).map(ClassQueue::new).toList();
  private long virtualNanos;

  /** The time at which the share has covered all charged work. */
  private long resumeNanos;

  /** Like {@link #resumeNanos}, for the classes that a {@link SaturationLimit} slows. */
  private long limitedResumeNanos;

  private long sliceEndNanos;
  private boolean isSliceScheduled;
  private boolean isPollScheduled;

  /**
   * Creates a scheduler. While {@code isStoreBehind}, the classes that write to the store wait,
   * because a full write buffer would stop clients' writes.
   */
  public WorkScheduler(Clock clock, Scheduler scheduler, BooleanSupplier isStoreBehind) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.isStoreBehind = isStoreBehind;
    controller = new ShareController(scheduler::getIdleNanos);
  }

  /**
   * Runs {@code step} after the earlier steps of the background class {@code workClass}, and never
   * during this call. A step should return once {@link #hasTime} is false. Each caller bounds its
   * own queued steps.
   */
  public void submit(WorkClass workClass, Runnable step) {
    if (!workClass.isBackground()) {
      throw new IllegalArgumentException("workClass=" + workClass + " is not a background class");
    }
    getQueue(workClass).steps.add(step);
    scheduleSlice();
  }

  /**
   * Calls {@code step}, in as many slices as needed, until it returns true; then {@code onDone}.
   */
  public void submitUntilDone(WorkClass workClass, BooleanSupplier step, Runnable onDone) {
    submit(
        workClass,
        () -> {
          if (step.getAsBoolean()) {
            onDone.run();
          } else {
            submitUntilDone(workClass, step, onDone);
          }
        });
  }

  /** Like {@link #submitUntilDone}, but the later steps of {@code workClass} wait for its end. */
  public void submitInOrder(WorkClass workClass, BooleanSupplier step, Runnable onDone) {
    submit(workClass, () -> continueInOrder(workClass, step, onDone));
  }

  private void continueInOrder(WorkClass workClass, BooleanSupplier step, Runnable onDone) {
    if (step.getAsBoolean()) {
      onDone.run();
    } else {
      getQueue(workClass).steps.addFirst(() -> continueInOrder(workClass, step, onDone));
    }
  }

  /** Returns whether the running step may continue. A step does one unit of work before it asks. */
  public boolean hasTime() {
    return clock.getMonotonicNanos() < sliceEndNanos;
  }

  /** Records that a request has waited for its replica from {@code startNanos} until now. */
  public void recordRequestDelay(long startNanos) {
    long nowNanos = clock.getMonotonicNanos();
    controller.recordRequest(nowNanos, nowNanos - startNanos);
  }

  /** Returns the fraction of the shard's time that background work may take now. */
  public double getShare() {
    return controller.getLimitedShare(clock.getMonotonicNanos());
  }

  /** Charges the running step with {@code durationNanos} of work that it stands for. */
  public void charge(WorkClass workClass, long durationNanos) {
    chargeQueue(getQueue(workClass), clock.getMonotonicNanos(), durationNanos);
  }

  /**
   * Lets the running step pass {@code task} to {@code executor}, which runs it on another thread
   * and then {@code onResult} on this one. {@code workClass} pauses so that this time stays within
   * the same share of the store's reader threads. Other classes go on, because the task does not
   * occupy the shard. {@code onResult} does, and is charged like a step unless it serves a request.
   */
  public <T> void runOffThread(
      WorkClass workClass,
      BiConsumer<Supplier<T>, Consumer<T>> executor,
      Supplier<T> task,
      Consumer<T> onResult) {
    ClassQueue queue = getQueue(workClass);
    long nowNanos = clock.getMonotonicNanos();
    // A pause after the result would let all queued steps start together, and finish together.
    long expectedPauseNanos = getOffThreadPauseNanos(queue);
    queue.resumeNanos = nowNanos + expectedPauseNanos;
    long[] durationNanos = new long[1];
    executor.accept(
        () -> {
          long startNanos = clock.getMonotonicNanos();
          T result = task.get();
          durationNanos[0] = clock.getMonotonicNanos() - startNanos;
          return result;
        },
        result -> {
          queue.totalNanos += durationNanos[0];
          queue.offThreadNanos = durationNanos[0];
          queue.resumeNanos += getOffThreadPauseNanos(queue) - expectedPauseNanos;

          long resultNanos = clock.getMonotonicNanos();
          onResult.accept(result);
          if (!queue.servesRequests()) {
            chargeQueue(queue, resultNanos, clock.getMonotonicNanos() - resultNanos);
          }
        });
  }

  /** Submits a step that only calls {@link #runOffThread}. */
  public <T> void submitOffThread(
      WorkClass workClass,
      BiConsumer<Supplier<T>, Consumer<T>> executor,
      Supplier<T> task,
      Consumer<T> onResult) {
    submit(workClass, () -> runOffThread(workClass, executor, task, onResult));
  }

  /** Counts work that delays no step, for {@link #getWorkNanos} only. */
  public void recordUnpacedWork(WorkClass workClass, long durationNanos) {
    getQueue(workClass).totalNanos += durationNanos;
  }

  /** Returns the total time of the work of {@code workClass}. */
  public long getWorkNanos(WorkClass workClass) {
    return getQueue(workClass).totalNanos;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal only indexes a list in memory.
  private ClassQueue getQueue(WorkClass workClass) {
    return queues.get(workClass.ordinal());
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      long dueNanos = Math.max(resumeNanos, clock.getMonotonicNanos());
      scheduler.scheduleAfterOutput(dueNanos, () -> runSlice(dueNanos));
    }
  }

  private void runSlice(long dueNanos) {
    long nowNanos = clock.getMonotonicNanos();
    long guaranteedNanos = (long) ((nowNanos - dueNanos) * controller.getShare(nowNanos));
    sliceEndNanos = nowNanos + Math.clamp(guaranteedNanos, SLICE_NANOS, MAX_SLICE_NANOS);
    ClassQueue queue = selectQueue();
    for (int count = 0; queue != null && count < MAX_SLICE_STEP_COUNT; count++) {
      runStep(queue);
      queue = selectQueue();
      if (!hasTime()) {
        break;
      }
    }
    isSliceScheduled = false;
    if (queue != null) {
      scheduleSlice();
    } else if (!isPollScheduled && queues.stream().anyMatch(other -> !other.steps.isEmpty())) {
      isPollScheduled = true;
      scheduler.schedule(
          Duration.ofNanos(POLL_NANOS),
          () -> {
            isPollScheduled = false;
            scheduleSlice();
          });
    }
  }

  private void runStep(ClassQueue queue) {
    virtualNanos = Math.max(virtualNanos, queue.virtualNanos);
    long startNanos = clock.getMonotonicNanos();
    queue.steps.remove().run();
    chargeQueue(queue, startNanos, clock.getMonotonicNanos() - startNanos);
  }

  private @Nullable ClassQueue selectQueue() {
    boolean mayWrite = !isStoreBehind.getAsBoolean();
    long nowNanos = clock.getMonotonicNanos();
    ClassQueue selected = null;
    for (ClassQueue queue : queues) {
      if (!queue.steps.isEmpty()
          && queue.resumeNanos <= nowNanos
          && (queue.servesRequests() || limitedResumeNanos <= nowNanos)
          && (mayWrite || !queue.workClass.writesToStore)
          && (selected == null || queue.virtualNanos < selected.virtualNanos)) {
        selected = queue;
      }
    }
    return selected;
  }

  private void chargeQueue(ClassQueue queue, long startNanos, long durationNanos) {
    queue.totalNanos += durationNanos;
    double share = controller.getShare(startNanos);
    double limitedShare = controller.getLimitedShare(startNanos);
    if (limitedShare < share && !queue.servesRequests()) {
      limitedResumeNanos = extendPause(limitedResumeNanos, startNanos, durationNanos, limitedShare);
    }
    controller.recordWork(queue.workClass, startNanos, durationNanos);
    queue.virtualNanos =
        Math.max(queue.virtualNanos, virtualNanos) + 1 + durationNanos / queue.workClass.weight;
    resumeNanos = extendPause(resumeNanos, startNanos, durationNanos, share);
  }

  private static long extendPause(
      long endNanos, long startNanos, long durationNanos, double share) {
    return Math.max(endNanos, startNanos - MAX_BURST_NANOS)
        + durationNanos
        + getPauseNanos(durationNanos, share);
  }

  private long getOffThreadPauseNanos(ClassQueue queue) {
    long nowNanos = clock.getMonotonicNanos();
    double share =
        queue.servesRequests()
            ? controller.getShare(nowNanos)
            : controller.getLimitedShare(nowNanos);
    return getPauseNanos(queue.offThreadNanos, Math.min(1, READER_THREAD_COUNT * share));
  }

  /** A very long step was probably paused, which must not stop the work ten times as long. */
  private static long getPauseNanos(long durationNanos, double share) {
    return (long) (Math.min(durationNanos, 10 * MAX_SLICE_NANOS) * (1 / share - 1));
  }
}
