package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of a run.
 *
 * @param outcomeCounts the number of operations with each error code, or {@code ok}
 * @param convergenceSeconds from the end of faults and writes until all sites had been read and
 *     found identical, or until the timeout
 */
public record CheckReport(
    long seed,
    Map<String, Long> outcomeCounts,
    double convergenceSeconds,
    List<Failover> failovers,
    List<Verdict> verdicts) {
  /** The assertions on one promise. With none, the run says nothing about it. */
  public record Verdict(
      Guarantee promise, long assertionCount, long violationCount, List<Violation> examples) {}

  /** A violation, and the operations that show it. */
  public record Violation(String message, List<JsonNode> evidence) {}

  /**
   * The time from the start of a fault's injection until writes to all partitions succeeded again.
   */
  public record Failover(FaultKind fault, int site, int node, long millis) {}

  public boolean hasViolations() {
    return verdicts.stream().anyMatch(verdict -> verdict.violationCount() > 0);
  }

  public void write(Path file) throws IOException {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
  }

  /** Returns a summary, with the first violation of each promise. */
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add("%-20s %12s %12s".formatted("promise", "assertions", "violations"));
    for (Verdict verdict : verdicts) {
      lines.add(
          "%-20s %12d %12d"
              .formatted(verdict.promise(), verdict.assertionCount(), verdict.violationCount()));
    }
    lines.add("seed: " + seed);
    lines.add("operations: " + outcomeCounts);
    lines.add(String.format(Locale.ROOT, "final comparison: %.1f s", convergenceSeconds));
    failovers.stream()
        .collect(
            Collectors.groupingBy(
                Failover::fault,
                TreeMap::new,
                Collectors.mapping(Failover::millis, Collectors.toList())))
        .forEach(
            (fault, millis) ->
                lines.add(
                    "failover after " + fault + ", ms: " + millis.stream().sorted().toList()));
    for (Verdict verdict : verdicts) {
      if (!verdict.examples().isEmpty()) {
        Violation first = verdict.examples().getFirst();
        lines.add("VIOLATION of " + verdict.promise() + ": " + first.message());
        first.evidence().forEach(operation -> lines.add("  " + operation));
      }
    }
    return lines;
  }
}
