package io.curie.partition.leader;

import io.curie.runtime.Clock;
import java.time.Duration;

/** Measures a request rate over consecutive intervals of about a second. */
final class RequestMeter {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private long startNanos;
  private long requestCount;
  private int rate;

  RequestMeter(Clock clock) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
  }

  void recordRequest() {
    requestCount++;
  }

  /** Ends the current interval if it has lasted a second. */
  void updateRate() {
    long elapsedNanos = clock.getMonotonicNanos() - startNanos;
    if (elapsedNanos >= SECOND_NANOS) {
      rate = (int) Math.round((double) requestCount * SECOND_NANOS / elapsedNanos);
      startNanos += elapsedNanos;
      requestCount = 0;
    }
  }

  /** Returns the requests per second in the last complete interval. */
  int getRate() {
    return rate;
  }
}
