package io.curie.replication.request.query;

import io.curie.replication.runtime.Clock;
import java.time.Duration;

/**
 * A token bucket for a shard's checks of index hits against the pending rows of a catch-up. A check
 * reads and joins a record, which costs as much as a hundred postings, so pages of pending hits
 * would otherwise overload the shard.
 */
final class CheckBudget {
  /** 4,000 checks a second: about a tenth of the shard's time. */
  private static final long NANOS_PER_CHECK = Duration.ofSeconds(1).toNanos() / 4000;

  private static final long CAPACITY_NANOS = 1024 * NANOS_PER_CHECK;

  private final Clock clock;

  /** The time at which the bucket was empty, had it been filled without interruption since. */
  private long emptyNanos = Long.MIN_VALUE;

  CheckBudget(Clock clock) {
    this.clock = clock;
  }

  boolean tryAcquire() {
    long nowNanos = clock.getMonotonicNanos();
    emptyNanos = Math.max(emptyNanos, nowNanos - CAPACITY_NANOS);
    boolean hasToken = nowNanos - emptyNanos >= NANOS_PER_CHECK;
    if (hasToken) {
      emptyNanos += NANOS_PER_CHECK;
    }
    return hasToken;
  }
}
