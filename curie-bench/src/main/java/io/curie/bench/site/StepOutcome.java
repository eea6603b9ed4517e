package io.curie.bench.site;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What one process, or the sum of all, has seen of one step.
 *
 * @param local the requests to the measured site
 * @param remote the writes in the other sites
 * @param lagFaults the directions whose lag was not steady
 * @param hasEndedEarly whether an obvious overload has cut the step short
 * @param clientCpuRatio the highest part of its cores that a process has used
 */
record StepOutcome(
    Counts local,
    Counts remote,
    long wrongResultCount,
    List<String> lagFaults,
    boolean hasEndedEarly,
    double clientCpuRatio) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final double MAX_FAILED_RATIO = 1e-4;
  private static final double MIN_SENT_RATIO = 0.98;

  /** Arrivals are a Poisson process, which rarely falls this many deviations short. */
  private static final int MAX_DEVIATION_COUNT = 4;

  /** The operations of one kind. */
  record Counts(double intendedCount, long successCount, long failureCount) {
    static final Counts NONE = new Counts(0, 0, 0);

    Counts add(Counts other) {
      return new Counts(
          intendedCount + other.intendedCount,
          successCount + other.successCount,
          failureCount + other.failureCount);
    }

    private void addFaults(String subject, List<String> faults) {
      long sentCount = successCount + failureCount;
      if (failureCount > 0 && failureCount >= MAX_FAILED_RATIO * sentCount) {
        faults.add("%d of %d %s failed".formatted(failureCount, sentCount, subject));
      }
      if (sentCount
          < MIN_SENT_RATIO * intendedCount - MAX_DEVIATION_COUNT * Math.sqrt(intendedCount)) {
        faults.add("only %d of %.0f %s were sent".formatted(sentCount, intendedCount, subject));
      }
    }
  }

  static StepOutcome fromJson(String json) {
    try {
      return MAPPER.readValue(json, StepOutcome.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  String toJson() {
    return MAPPER.valueToTree(this).toString();
  }

  StepOutcome add(StepOutcome other) {
    List<String> allLagFaults = new ArrayList<>(lagFaults);
    allLagFaults.addAll(other.lagFaults);
    return new StepOutcome(
        local.add(other.local),
        remote.add(other.remote),
        wrongResultCount + other.wrongResultCount,
        allLagFaults,
        hasEndedEarly || other.hasEndedEarly,
        Math.max(clientCpuRatio, other.clientCpuRatio));
  }

  /** Returns why the load was not held, or nothing if it was. */
  List<String> listFaults() {
    List<String> faults = new ArrayList<>();
    if (wrongResultCount > 0) {
      faults.add(wrongResultCount + " answers were wrong");
    }
    local.addFaults("requests to the measured site", faults);
    remote.addFaults("writes in the writing sites", faults);
    faults.addAll(lagFaults);
    if (hasEndedEarly) {
      faults.add("an overload ended the step early");
    }
    return faults;
  }
}
