package io.curie.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard on a virtual clock, whose loop alternates between live requests and its timers. */
final class BackgroundQueueTest implements Clock {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;
  private long stepNanos;
  private final SplittableRandom random = new SplittableRandom(1);
  private boolean isStoreBehind;
  private final Scheduler scheduler = new Scheduler(this);
  private final BackgroundQueue queue =
      new BackgroundQueue(
          new Environment(null, null, null, this, scheduler, null, null), () -> isStoreBehind);

  @Test
  void takesMostOfALightlyUsedShard() {
    runLoop(1, 0.05, () -> {});
    submitEndlessSteps();

    assertThat(runLoop(10, 0.05, () -> {})).isGreaterThan(0.8);
  }

  @Test
  void yieldsWhenRequestsQueue() {
    runLoop(10, 0.5, () -> {});
    submitEndlessSteps();
    runLoop(5, 0.5, () -> {});

    assertThat(runLoop(10, 5, () -> {})).isBetween(0.03, 0.12);
  }

  @Test
  void transferContinuesWhileOtherLeadersApplyRows() {
    runLoop(1, 0.5, () -> {});
    submitEndlessSteps();

    double share = runLoop(10, 0.5, () -> queue.chargeApplying(() -> advanceClock(4)));

    assertThat(share).isGreaterThan(0.05);
  }

  @Test
  void applyingWaitsForCheckpoints() {
    isStoreBehind = true;
    queue.submitApplying(() -> stepNanos += MILLISECOND_NANOS);

    assertThat(runLoop(1, 0.5, () -> {})).isZero();
    isStoreBehind = false;
    assertThat(runLoop(1, 0.5, () -> {})).isPositive();
  }

  @Test
  void checksOfIndexHitsAreLimitedToABurstAndThenToARate() {
    assertThat(countChecks()).isEqualTo(1024);
    advanceClock(100);
    assertThat(countChecks()).isBetween(60L, 68L);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private long countChecks() {
    return IntStream.range(0, 10_000).filter(_ -> queue.tryAcquireCheck()).count();
  }

  private void submitEndlessSteps() {
    queue.submit(
        () -> {
          advanceClock(1);
          stepNanos += MILLISECOND_NANOS;
          submitEndlessSteps();
        });
  }

  /** Returns the part of the time that the steps took. */
  private double runLoop(int seconds, double requestMillis, Runnable logWork) {
    long startNanos = nowNanos;
    stepNanos = 0;
    while (nowNanos - startNanos < seconds * 1000 * MILLISECOND_NANOS) {
      queue.recordLiveRequest();
      advanceClock(requestMillis * random.nextExponential());
      logWork.run();
      scheduler.runTasks();
    }
    return (double) stepNanos / (nowNanos - startNanos);
  }

  private void advanceClock(double millis) {
    nowNanos += (long) (millis * MILLISECOND_NANOS);
  }
}
