package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Checks that no status reports a rollback, except while a fault replaces that site's disks. */
final class RollbackChecker {
  /** A status of {@code site}, which it made between the two instants. */
  private record Sample(int site, long startMicros, long endMicros, boolean reportsRollback) {}

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  /** Thread-safe. */
  void recordStatus(int site, long startMicros, long endMicros, JsonNode status) {
    boolean reportsRollback =
        status.path("state").asText().equals("rolled_back")
            || status.path("peers").findValuesAsText("link").contains("diverged");
    samples.add(new Sample(site, startMicros, endMicros, reportsRollback));
  }

  void checkStatuses(List<Fault> faults, Findings findings) {
    for (Sample sample : samples) {
      if (faults.stream().noneMatch(fault -> isRebuiltDuring(fault, sample))) {
        findings.check(
            Guarantee.NO_FALSE_ROLLBACK,
            !sample.reportsRollback(),
            () ->
                "site %d is rolled_back or has a diverged link at %d ms, but no disk was restored"
                    .formatted(sample.site(), sample.endMicros() / 1000));
      }
    }
  }

  private static boolean isRebuiltDuring(Fault fault, Sample sample) {
    return fault.effect() == Fault.Effect.REBUILT
        && fault.startMicros() <= sample.endMicros()
        && sample.startMicros() <= fault.endMicros();
  }
}
