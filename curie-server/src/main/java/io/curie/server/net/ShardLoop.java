package io.curie.server.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one shard. Each iteration reads all ready sockets, runs the scheduler's tasks, and
 * then flushes every socket that has output, so batches grow with the load. Only a {@link
 * FlushPacer} delays output. Methods are confined to this thread unless they state otherwise.
 */
public final class ShardLoop extends SingleThreadIoEventLoop implements Clock {
  /** What a flush writes to, which decides whether a pause can save its packets. */
  public enum Output {
    PEER,
    CLIENT;

    /** A client that awaits each response before its next request gains nothing from a pause. */
    boolean isPaced(int messageCount) {
      return this == PEER || (this == CLIENT && messageCount > 1);
    }
  }

  private static final long START_NANOS = System.nanoTime();

  private final Scheduler scheduler = new Scheduler(this);
  private final Queue<FlushTrigger> pendingFlushes = new ArrayDeque<>();
  private final FlushPacer pacer;
  private final Consumer<Throwable> fatalErrorHandler;
  private @Nullable Future<?> wakeUp;
  private long wakeUpNanos;
  private LongConsumer iterationObserver = _ -> {};
  private LongConsumer queueDelayObserver = _ -> {};

  /** The start of this iteration's first guarded task, or -1 before it. */
  private long iterationStartNanos = -1;

  /** {@code fatalErrorHandler} receives exceptions that leave the shard in an unknown state. */
  public ShardLoop(int shardIndex, Consumer<Throwable> fatalErrorHandler) {
    this(shardIndex, fatalErrorHandler, new FlushPacer());
  }

  ShardLoop(int shardIndex, Consumer<Throwable> fatalErrorHandler, FlushPacer pacer) {
    super(null, new DefaultThreadFactory("shard" + shardIndex), Sockets.createIoHandlerFactory());
    this.fatalErrorHandler = fatalErrorHandler;
    this.pacer = pacer;
  }

  /**
   * Reports the nanoseconds that each iteration works, and that each task of {@link
   * #getGuardedExecutor} waits.
   */
  public void setObservers(LongConsumer onIteration, LongConsumer onQueueDelay) {
    iterationObserver = onIteration;
    queueDelayObserver = onQueueDelay;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - START_NANOS;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  /** Runs {@code task} now. Netty would only log its exceptions; here they are fatal. */
  public void runGuarded(Runnable task) {
    if (iterationStartNanos < 0) {
      iterationStartNanos = getMonotonicNanos();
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

  /** Measures the site's network by {@code channel}, which has just connected to a local node. */
  public void recordRoundTrip(Channel channel) {
    pacer.recordRoundTrip(Sockets.getRoundTripNanos(channel));
  }

  /**
   * Returns a trigger that runs {@code flush} once, with the loop's next flush. The owner runs it
   * for each message.
   */
  public Runnable createFlushTrigger(Output output, Runnable flush) {
    return new FlushTrigger(output, flush);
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
    iterationObserver.accept(getMonotonicNanos() - iterationStartNanos);
    iterationStartNanos = -1;
    return super.runIo();
  }

  private void finishIteration() {
    long deadlineNanos = scheduler.runTasks(this::flushUnlessPaced);
    if (!pendingFlushes.isEmpty()) {
      deadlineNanos = Math.min(deadlineNanos, pacer.getNextFlushNanos());
    }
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

  private void flushUnlessPaced() {
    long nowNanos = getMonotonicNanos();
    if (!pendingFlushes.isEmpty() && nowNanos >= pacer.getNextFlushNanos()) {
      pacer.recordFlush(runFlushes(), nowNanos);
    }
  }

  /** Returns the number of sockets that count for the {@link FlushPacer}. */
  private int runFlushes() {
    int socketCount = 0;
    while (!pendingFlushes.isEmpty()) {
      FlushTrigger trigger = pendingFlushes.remove();
      socketCount += trigger.output.isPaced(trigger.messageCount) ? 1 : 0;
      trigger.messageCount = 0;
      trigger.flush.run();
    }
    return socketCount;
  }

  private final class FlushTrigger implements Runnable {
    private final Output output;
    private final Runnable flush;
    private int messageCount;

    FlushTrigger(Output output, Runnable flush) {
      this.output = output;
      this.flush = flush;
    }

    @Override
    public void run() {
      if (messageCount++ == 0) {
        pendingFlushes.add(this);
      }
    }
  }
}
