package io.curie.partition.scrub;

import io.curie.runtime.Clock;
import io.curie.runtime.Environment;

/** The time of the next scrub pass over one replica, or over a shard's indexes. */
final class ScrubSchedule {
  /** Nothing is stored, so the first pass comes early enough for a node that restarts daily. */
  private static final int FIRST_DELAY_DIVISOR = 24;

  private final Clock clock;
  private final long periodNanos;
  private long dueNanos;

  ScrubSchedule(Environment environment) {
    clock = environment.clock();
    periodNanos = environment.tuning().scrubPeriod().toNanos();
    dueNanos = clock.getMonotonicNanos() + periodNanos / FIRST_DELAY_DIVISOR;
  }

  boolean isDue() {
    return clock.getMonotonicNanos() >= dueNanos;
  }

  void finishPass() {
    dueNanos = clock.getMonotonicNanos() + periodNanos;
  }
}
