package io.curie.bench.workload;

import io.curie.bench.measure.OperationClass;
import io.curie.bench.measure.PhaseResult;
import java.io.IOException;

/** Finds the highest open-loop rate that stays within the latency limits, by bisection. */
final class RateSearch {
  private static final int MAX_TRIAL_COUNT = 8;
  private static final double PRECISION = 0.05;
  private static final double COUNT_P99_LIMIT_MILLIS = 100;
  private static final double VISIBILITY_P99_LIMIT_MILLIS = 1000;
  private static final double MIN_COMPLETED_FRACTION = 0.95;

  /** Runs the load at one rate. */
  interface Trial {
    PhaseResult runAt(double rate) throws IOException, InterruptedException;
  }

  private RateSearch() {}

  /** Returns the best rate up to {@code maxRate} at which a trial passed, or 0 if none did. */
  static double findRate(double maxRate, double p99LimitMillis, Trial trial)
      throws IOException, InterruptedException {
    double passedRate = 0;
    double failedRate = maxRate;
    for (int count = 0;
        count < MAX_TRIAL_COUNT && failedRate > passedRate * (1 + PRECISION);
        count++) {
      double rate = Math.ceil((passedRate + failedRate) / 2);
      if (isWithinLimits(trial.runAt(rate), rate, p99LimitMillis)) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
    }
    return passedRate;
  }

  static boolean isWithinLimits(PhaseResult result, double rate, double p99LimitMillis) {
    return result.errorCount() == 0
        && result.wrongResultCount() == 0
        && result.operationsPerSecond() >= MIN_COMPLETED_FRACTION * rate
        && result.remoteVisibilityMs().p99() < VISIBILITY_P99_LIMIT_MILLIS
        && result.p99Ms().entrySet().stream()
            .allMatch(
                p99 ->
                    p99.getValue()
                        <= (p99.getKey() == OperationClass.COUNT
                            ? COUNT_P99_LIMIT_MILLIS
                            : p99LimitMillis));
  }
}
