package io.curie.server.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Worker;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one shard. Each iteration reads all ready sockets, runs the scheduler's tasks, and
 * then flushes every socket that has output, so batches grow with the load. A busy shard reads no
 * more often than its {@link io.curie.runtime.ShardPacing} allows. Methods are confined to this
 * thread unless they state otherwise.
 */
public final class ShardLoop extends SingleThreadIoEventLoop implements Clock {
  private static final long START_NANOS = BootClock.readNanos();

  /** A shorter sleep would cost more than it saves. */
  private static final long MIN_SLEEP_NANOS = 100_000;

  private static final Executor WORKER_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("curie-worker").daemon().factory());

  private final Scheduler scheduler = new Scheduler(this);
  private final Queue<FlushTrigger> pendingFlushes = new ArrayDeque<>();

  private final Consumer<Throwable> fatalErrorHandler;
  private final Worker worker;
  private @Nullable Future<?> wakeUp;
  private long wakeUpNanos;
  private long timerDeadlineNanos;
  private long nextPollNanos;

  /** Whether this iteration began with a poll. */
  private boolean hasPolled;

  private boolean isTaskCountDue;
  private long remainingTaskCount = Long.MAX_VALUE;
  private LongConsumer iterationObserver = _ -> {};
  private LongConsumer queueDelayObserver = _ -> {};

  /** The start of this iteration's first guarded task, or -1 before it. */
  private long iterationStartNanos = -1;

  private long iterationEndNanos = getMonotonicNanos();

  /** {@code fatalErrorHandler} receives exceptions that leave the shard in an unknown state. */
  public ShardLoop(int shardIndex, Consumer<Throwable> fatalErrorHandler) {

    super(null, new DefaultThreadFactory("shard" + shardIndex), Sockets.createIoHandlerFactory());
    this.fatalErrorHandler = fatalErrorHandler;
    worker =
        new Worker(
            this, Worker.LARGE_INPUT_BYTES, WORKER_THREADS::execute, getGuardedExecutor()::execute);
  }

  /**
   * Reports the nanoseconds that each iteration works, and that each task of {@link
   * #getGuardedExecutor} waits.
   */
  public void setObservers(LongConsumer onIteration, LongConsumer onQueueDelay) {
    iterationObserver = onIteration;
    queueDelayObserver = onQueueDelay;
  }

  public Worker getWorker() {
    return worker;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public long getMonotonicNanos() {
    return BootClock.readNanos() - START_NANOS;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  /** Runs {@code task} now. Netty would only log its exceptions; here they are fatal. */
  public void runGuarded(Runnable task) {
    if (iterationStartNanos < 0) {
      iterationStartNanos = getMonotonicNanos();
      scheduler.recordIdleTime(iterationStartNanos - iterationEndNanos);
    }
    try {
      task.run();
    } catch (Throwable e) {
      fatalErrorHandler.accept(e);
    }
  }

  /** Runs the guarded {@code task} on this loop. Thread-safe. */
  public <T> Future<T> submitGuarded(Supplier<T> task) {
    Promise<T> result = newPromise();
    execute(() -> runGuarded(() -> result.setSuccess(task.get())));
    return result;
  }

  /** Returns a thread-safe executor of guarded tasks, which drops them once the loop stops. */
  public Executor getGuardedExecutor() {
    return task -> {
      try {
        long queuedNanos = getMonotonicNanos();
        execute(
            () -> {
              queueDelayObserver.accept(getMonotonicNanos() - queuedNanos);
              runGuarded(task);
            });
      } catch (RejectedExecutionException e) {
        // The shard has stopped, so nothing waits for the task.
      }
    };
  }

  /**
   * Returns a trigger that runs {@code flush} once, with the loop's next flush. The owner runs it
   * for each message.
   */
  public Runnable createFlushTrigger(Runnable flush) {
    return new FlushTrigger(flush);
  }

  /** Moves {@code channel} to this loop and then runs {@code task}. Call on the channel's loop. */
  public void adoptChannel(Channel channel, Runnable task) {
    if (inEventLoop()) {
      task.run();
      return;
    }
    channel
        .deregister()
        .addListener(
            deregistration ->
                register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess()) {
                            task.run();
                          }
                        }));
  }

  @Override
  protected int runIo() {
    if (!isShuttingDown()) {
      runGuarded(this::finishIteration);
    } else {
      runGuarded(this::runFlushes);
    }
    iterationEndNanos = getMonotonicNanos();
    scheduler.recordBatch(iterationEndNanos - iterationStartNanos);
    iterationObserver.accept(iterationEndNanos - iterationStartNanos);
    if (hasPolled) {
      nextPollNanos = iterationStartNanos + scheduler.getPacing().getPollIntervalNanos();
    }
    iterationStartNanos = -1;
    hasPolled = awaitNextPoll();
    return hasPolled ? super.runIo() : 0;
  }

  /** Sleeps until the next poll, and returns true, unless a timer is due before it. */
  private boolean awaitNextPoll() {
    long endNanos = Math.min(nextPollNanos, timerDeadlineNanos);
    if (endNanos - iterationEndNanos >= MIN_SLEEP_NANOS) {
      LockSupport.parkNanos(endNanos - iterationEndNanos);
    }
    return nextPollNanos - Math.max(timerDeadlineNanos, iterationEndNanos) < MIN_SLEEP_NANOS;
  }

  /**
   * Runs only the tasks that are queued now. Netty would go on for a second while others arrive,
   * such as the steps of a scan that alternate with the reads of another thread.
   */
  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    isTaskCountDue = true;
    try {
      return super.runAllTasks(timeoutNanos);
    } finally {
      remainingTaskCount = Long.MAX_VALUE;
    }
  }

  @Override
  protected @Nullable Runnable pollTask() {
    // The count includes the due timers, which Netty queues before its first poll.
    if (isTaskCountDue) {
      isTaskCountDue = false;
      remainingTaskCount = pendingTasks();
    }
    return remainingTaskCount-- > 0 ? super.pollTask() : null;
  }

  private void finishIteration() {
    long deadlineNanos = scheduler.runTasks(this::runFlushes);
    timerDeadlineNanos = deadlineNanos;
    if (deadlineNanos != Long.MAX_VALUE && (wakeUp == null || deadlineNanos < wakeUpNanos)) {
      if (wakeUp != null) {
        wakeUp.cancel(false);
      }
      wakeUpNanos = deadlineNanos;
      wakeUp =
          schedule(
              () -> {
                wakeUp = null;
              },
              deadlineNanos - getMonotonicNanos(),
              NANOSECONDS);
    }
  }

  private void runFlushes() {
    while (!pendingFlushes.isEmpty()) {
      FlushTrigger trigger = pendingFlushes.remove();
      trigger.isPending = false;
      trigger.flush.run();
    }
  }

  private final class FlushTrigger implements Runnable {

    private final Runnable flush;
    private boolean isPending;

    FlushTrigger(Runnable flush) {

      this.flush = flush;
    }

    @Override
    public void run() {
      if (!isPending) {
        isPending = true;
        pendingFlushes.add(this);
      }
    }
  }
}
