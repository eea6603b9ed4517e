package io.curie.replication.catchup;

import io.curie.replication.runtime.Clock;
import io.curie.replication.runtime.Environment;
import io.curie.replication.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs a shard's catch-up work in short steps, and limits its share of the shard's time. Without
 * live requests the share is everything. With them it adapts: it grows while steps start about as
 * promptly as a timer does without them, and shrinks when they start later, which means that
 * requests are queueing too.
 *
 * <p>A step that proposes a log entry costs little, and its work comes when the entry commits. So
 * steps are also spaced by the mean cost of such work, or their entries would commit in one burst.
 */
public final class BackgroundQueue {
  private static final double MIN_SHARE = 0.2;
  private static final double MAX_SHARE = 0.9;
  private static final double SHARE_INCREMENT = 0.005;
  private static final double SHARE_DECAY = 0.9;

  /**
   * About the time of two steps, which is all that background work adds on a lightly used shard.
   */
  private static final long MIN_TOLERATED_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /**
   * The share settles where one step in seven is late. Delays are roughly exponential, so their
   * mean is then 1.25 times the normal one.
   */
  private static final double TOLERATED_DELAY_FACTOR = 2.5;

  /** Each step of this shard is matched by steps of the other leaders of its partitions. */
  private static final int LOG_WORK_PER_STEP = 2;

  /** Unrelated to the periods of other tasks, so that the samples do not coincide with them. */
  private static final Duration SAMPLE_OFFSET = Duration.ofMillis(37);

  private static final int DELAY_SAMPLE_COUNT = 32;
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(200).toNanos();
  private static final Duration LOAD_INTERVAL = Duration.ofMillis(250);

  /** Without live traffic, this many steps share one flush of the log and the network. */
  private static final int IDLE_BATCH_STEP_COUNT = 16;

  private static final int MEAN_SAMPLE_COUNT = 16;

  /** More requests than this per interval are live traffic rather than housekeeping. */
  private static final int IDLE_REQUEST_COUNT = 10;

  private final Clock clock;
  private final Scheduler scheduler;
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private double share = MIN_SHARE;
  private long resumeNanos;
  private long lastStepNanos;
  private long meanLogWorkNanos;
  private long normalDelayNanos;
  private boolean hasRunWork;
  private int requestCount;
  private boolean hasLiveTraffic;
  private boolean isScheduled;

  public BackgroundQueue(Environment environment) {
    clock = environment.clock();
    scheduler = environment.scheduler();
    scheduler.repeat(
        LOAD_INTERVAL,
        () -> {
          hasLiveTraffic = requestCount > IDLE_REQUEST_COUNT;
          requestCount = 0;
          if (hasLiveTraffic && !hasRunWork) {
            sampleNormalDelay();
          }
          hasRunWork = false;
        });
  }

  public void recordLiveRequest() {
    requestCount++;
  }

  public boolean hasLiveTraffic() {
    return hasLiveTraffic;
  }

  /** Runs {@code step} after the earlier ones. Each caller bounds its own queued steps. */
  public void submit(Runnable step) {
    steps.add(step);
    scheduleStep();
  }

  /** Runs {@code work} now, because the log demands it, and delays later steps accordingly. */
  public void charge(Runnable work) {
    meanLogWorkNanos += (runAndPause(work) - meanLogWorkNanos) / MEAN_SAMPLE_COUNT;
  }

  /** Measures how late a timer runs under the live load alone. */
  private void sampleNormalDelay() {
    long deadlineNanos = clock.getMonotonicNanos() + SAMPLE_OFFSET.toNanos();
    scheduler.schedule(
        SAMPLE_OFFSET,
        () -> {
          // One pause of the process must not raise the mean for long.
          long delayNanos =
              Math.min(clock.getMonotonicNanos() - deadlineNanos, 4 * getToleratedDelayNanos());
          normalDelayNanos += (delayNanos - normalDelayNanos) / DELAY_SAMPLE_COUNT;
        });
  }

  private long getToleratedDelayNanos() {
    return Math.max(MIN_TOLERATED_DELAY_NANOS, (long) (TOLERATED_DELAY_FACTOR * normalDelayNanos));
  }

  /** Runs {@code work}, postpones later steps to keep the share, and returns its duration. */
  private long runAndPause(Runnable work) {
    long startNanos = clock.getMonotonicNanos();
    work.run();
    hasRunWork = true;
    long endNanos = clock.getMonotonicNanos();
    if (hasLiveTraffic) {
      long budgetNanos = (long) ((endNanos - startNanos) / share);
      resumeNanos =
          Math.min(Math.max(resumeNanos, startNanos) + budgetNanos, endNanos + MAX_PAUSE_NANOS);
    }
    return endNanos - startNanos;
  }

  private void scheduleStep() {
    if (!isScheduled && !steps.isEmpty()) {
      isScheduled = true;
      long nowNanos = clock.getMonotonicNanos();
      long spacingNanos =
          hasLiveTraffic
              ? Math.min((long) (LOG_WORK_PER_STEP * meanLogWorkNanos / share), MAX_PAUSE_NANOS)
              : 0;
      long deadlineNanos = Math.max(Math.max(nowNanos, resumeNanos), lastStepNanos + spacingNanos);
      scheduler.schedule(Duration.ofNanos(deadlineNanos - nowNanos), () -> runStep(deadlineNanos));
    }
  }

  private void runStep(long deadlineNanos) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos >= resumeNanos) {
      boolean isLate = nowNanos - deadlineNanos > getToleratedDelayNanos();
      share =
          Math.clamp(isLate ? share * SHARE_DECAY : share + SHARE_INCREMENT, MIN_SHARE, MAX_SHARE);
      lastStepNanos = nowNanos;
      int stepCount = hasLiveTraffic ? 1 : IDLE_BATCH_STEP_COUNT;
      for (; stepCount > 0 && !steps.isEmpty(); stepCount--) {
        runAndPause(steps.remove());
      }
    }
    isScheduled = false;
    scheduleStep();
  }
}
