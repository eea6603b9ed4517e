package io.curie.runtime.work;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import java.time.Duration;

/**
 * The part of a shard's time that background work may take from live requests. It grows while steps
 * start about as promptly as a timer does without them, and shrinks when they start later, which
 * means that requests are queueing too.
 */
final class BackgroundShare {
  private static final double MIN_SHARE = 0.08;
  private static final double MAX_SHARE = 0.9;
  private static final double SHARE_INCREMENT = 0.005;
  private static final double SHARE_DECAY = 0.9;

  /** About the time of two steps, which is all that they add on a lightly used shard. */
  private static final long MIN_TOLERATED_DELAY_NANOS = Duration.ofMillis(3).toNanos();

  /** As a multiple of the normal delay. The share settles where about one step in seven is late. */
  private static final double TOLERATED_DELAY_FACTOR = 2.5;

  private static final Duration LOAD_INTERVAL = Duration.ofMillis(250);

  /** More requests than this per interval are live traffic rather than housekeeping. */
  private static final int IDLE_REQUEST_COUNT = 10;

  /** Unrelated to the periods of other tasks, so that the samples do not coincide with them. */
  private static final Duration SAMPLE_OFFSET = Duration.ofMillis(37);

  private static final int MEAN_SAMPLE_COUNT = 32;

  private final Clock clock;
  private final Scheduler scheduler;
  private double share = MIN_SHARE;
  private long normalDelayNanos;
  private int requestCount;
  private boolean hasLiveTraffic;
  private boolean hasRunWork;

  BackgroundShare(Clock clock, Scheduler scheduler) {
    this.clock = clock;
    this.scheduler = scheduler;
    scheduler.repeat(LOAD_INTERVAL, this::finishInterval);
  }

  double get() {
    return share;
  }

  boolean hasLiveTraffic() {
    return hasLiveTraffic;
  }

  long getToleratedDelayNanos() {
    return Math.max(MIN_TOLERATED_DELAY_NANOS, (long) (TOLERATED_DELAY_FACTOR * normalDelayNanos));
  }

  void recordLiveRequest() {
    requestCount++;
  }

  void recordWork() {
    hasRunWork = true;
  }

  void recordStepDelay(long delayNanos) {
    boolean isLate = delayNanos > getToleratedDelayNanos();
    share =
        Math.clamp(isLate ? share * SHARE_DECAY : share + SHARE_INCREMENT, MIN_SHARE, MAX_SHARE);
  }

  private void finishInterval() {
    hasLiveTraffic = requestCount > IDLE_REQUEST_COUNT;
    if (hasLiveTraffic && !hasRunWork) {
      sampleNormalDelay();
    }
    requestCount = 0;
    hasRunWork = false;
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
          normalDelayNanos += (delayNanos - normalDelayNanos) / MEAN_SAMPLE_COUNT;
        });
  }
}
