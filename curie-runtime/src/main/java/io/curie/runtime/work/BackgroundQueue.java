package io.curie.runtime.work;

import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Runs a shard's catch-up work in short steps, within its {@link BackgroundShare} of the time.
 *
 * <p>Applying rows has its own, lower priority. Other leaders cause most of that work, so it could
 * otherwise use up the share and starve the transfer to a site that is still waiting for its rows.
 * It also waits for checkpoints that lag, because a full write buffer would stop live writes.
 */
public final class BackgroundQueue {
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(200).toNanos();

  /** Without live traffic, this many steps share one flush of the log and the network. */
  private static final int IDLE_BATCH_STEP_COUNT = 16;

  private static final long CHECKPOINT_POLL_NANOS = Duration.ofMillis(20).toNanos();
  private static final int MEAN_SAMPLE_COUNT = 16;

  /** Each entry that this shard proposes is matched by entries of its partitions' other leaders. */
  private static final int LOG_WORK_PER_STEP = 2;

  /** The steps of one priority. */
  private final class Lane {
    final Queue<Runnable> steps = new ArrayDeque<>();
    long resumeNanos;
    long lastStepNanos;

    /**
     * A step that proposes an entry costs little, and its work comes when the entry commits. So
     * steps are also spaced by the mean of that work, or their entries would commit in one burst.
     */
    long meanLogWorkNanos;

    boolean isScheduled;

    void submit(Runnable step) {
      steps.add(step);
      scheduleStep();
    }

    /** Postpones the next step, so that the work between the two times stays within the share. */
    void pause(long startNanos, long endNanos) {
      if (share.hasLiveTraffic()) {
        // Work that started late has already waited for a part of its budget.
        long baseNanos = Math.max(resumeNanos, startNanos - share.getToleratedDelayNanos());
        resumeNanos =
            Math.min(baseNanos + getBudgetNanos(endNanos - startNanos), endNanos + MAX_PAUSE_NANOS);
      }
    }

    void scheduleStep() {
      if (!isScheduled && !steps.isEmpty()) {
        isScheduled = true;
        long nowNanos = clock.getMonotonicNanos();
        long spacingNanos =
            share.hasLiveTraffic() ? getBudgetNanos(LOG_WORK_PER_STEP * meanLogWorkNanos) : 0;
        long deadlineNanos =
            Math.max(Math.max(nowNanos, resumeNanos), lastStepNanos + spacingNanos);
        scheduler.schedule(
            Duration.ofNanos(deadlineNanos - nowNanos), () -> runSteps(deadlineNanos));
      }
    }

    void runSteps(long deadlineNanos) {
      long nowNanos = clock.getMonotonicNanos();
      share.recordStepDelay(nowNanos - deadlineNanos);
      if (equals(applyLane) && isStoreBehind.getAsBoolean()) {
        resumeNanos = nowNanos + CHECKPOINT_POLL_NANOS;
      }
      if (nowNanos >= resumeNanos) {
        lastStepNanos = nowNanos;
        int stepCount = share.hasLiveTraffic() ? 1 : IDLE_BATCH_STEP_COUNT;
        for (; stepCount > 0 && !steps.isEmpty(); stepCount--) {
          charge(steps.remove(), this);
        }
      }
      isScheduled = false;
      scheduleStep();
    }
  }

  private final Clock clock;
  private final Scheduler scheduler;
  private final BackgroundShare share;
  private final BooleanSupplier isStoreBehind;
  private final Lane mainLane = new Lane();
  private final Lane applyLane = new Lane();
  private final CheckBudget checkBudget = new CheckBudget();

  public BackgroundQueue(Environment environment, BooleanSupplier isStoreBehind) {
    this.isStoreBehind = isStoreBehind;
    clock = environment.clock();
    scheduler = environment.scheduler();
    share = new BackgroundShare(clock, scheduler);
  }

  public void recordLiveRequest() {
    share.recordLiveRequest();
  }

  public boolean hasLiveTraffic() {
    return share.hasLiveTraffic();
  }

  /** Runs {@code step} after the earlier ones. Each caller bounds its own queued steps. */
  public void submit(Runnable step) {
    mainLane.submit(step);
  }

  /** Like {@link #submit}, for a step that proposes to apply rows. */
  public void submitApplying(Runnable step) {
    applyLane.submit(step);
  }

  /** Runs {@code work} now, because the log demands it, and delays later steps accordingly. */
  public void chargeStaging(Runnable work) {
    charge(work, mainLane);
  }

  /** Like {@link #chargeStaging}, but delays only the steps that apply rows. */
  public void chargeApplying(Runnable work) {
    long workNanos = charge(work, applyLane);
    applyLane.meanLogWorkNanos += (workNanos - applyLane.meanLogWorkNanos) / MEAN_SAMPLE_COUNT;
  }

  /** Returns whether the shard has time to check an index hit against its pending row. */
  public boolean tryAcquireCheck() {
    return checkBudget.tryAcquire(clock.getMonotonicNanos(), share.get());
  }

  /** Runs {@code work}, pauses {@code lane} and any of lower priority, and returns the duration. */
  private long charge(Runnable work, Lane lane) {
    long startNanos = clock.getMonotonicNanos();
    work.run();
    long endNanos = clock.getMonotonicNanos();
    share.recordWork();
    applyLane.pause(startNanos, endNanos);
    if (lane.equals(mainLane)) {
      mainLane.pause(startNanos, endNanos);
    }
    return endNanos - startNanos;
  }

  private long getBudgetNanos(long workNanos) {
    return Math.min((long) (workNanos / share.get()), MAX_PAUSE_NANOS);
  }
}
