package io.curie.replication.catchup;

import io.curie.replication.runtime.Clock;
import io.curie.replication.runtime.Environment;
import io.curie.replication.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs a shard's catch-up work in short steps, and limits its share of the shard's time. Without
 * live requests the share is everything. With them it adapts: it grows while steps start on time,
 * and shrinks when they start late, which means that requests are queueing too.
 *
 * <p>A step that proposes a log entry costs little, and its work comes when the entry commits. So
 * steps are also spaced by the mean cost of such work, or their entries would commit in one burst.
 */
public final class BackgroundQueue {
  private static final double MIN_SHARE = 0.15;
  private static final double MAX_SHARE = 0.6;
  private static final double SHARE_INCREMENT = 0.005;
  private static final double SHARE_DECAY = 0.9;
  private static final long TOLERATED_DELAY_NANOS = Duration.ofMillis(1).toNanos();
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

  /** Runs {@code work}, postpones later steps to keep the share, and returns its duration. */
  private long runAndPause(Runnable work) {
    long startNanos = clock.getMonotonicNanos();
    work.run();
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
          hasLiveTraffic ? Math.min((long) (meanLogWorkNanos / share), MAX_PAUSE_NANOS) : 0;
      long deadlineNanos = Math.max(Math.max(nowNanos, resumeNanos), lastStepNanos + spacingNanos);
      scheduler.schedule(Duration.ofNanos(deadlineNanos - nowNanos), () -> runStep(deadlineNanos));
    }
  }

  private void runStep(long deadlineNanos) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos >= resumeNanos) {
      boolean isLate = nowNanos - deadlineNanos > TOLERATED_DELAY_NANOS;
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
