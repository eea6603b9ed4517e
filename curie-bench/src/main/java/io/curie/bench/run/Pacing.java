package io.curie.bench.run;

/**
 * When a {@link Load} starts its requests.
 *
 * @param requestsPerSecond the rate of an open loop over all sessions; 0 for a closed loop
 * @param maxInFlight the limit on unanswered requests over all sessions
 */
public record Pacing(double requestsPerSecond, int maxInFlight) {
  /** Bounds memory under overload. A request that waits for it still has its intended start. */
  private static final int OPEN_LOOP_MAX_IN_FLIGHT = 65_536;

  public static Pacing createOpenLoop(double requestsPerSecond) {
    return new Pacing(requestsPerSecond, OPEN_LOOP_MAX_IN_FLIGHT);
  }

  public static Pacing createClosedLoop(int concurrency) {
    return new Pacing(0, concurrency);
  }

  /** Returns the share of one of {@code processCount} processes. */
  Pacing divide(int processCount) {
    return isOpenLoop()
        ? new Pacing(requestsPerSecond / processCount, maxInFlight)
        : createClosedLoop(Math.ceilDiv(maxInFlight, processCount));
  }

  public boolean isOpenLoop() {
    return requestsPerSecond > 0;
  }
}
