package io.curie.bench.measure;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * One element of {@code phases} in the JSON report, whose member names are these in snake case.
 *
 * @param operationCount successful operations; a bulk counts once for each of its operations
 * @param figures what only some phases measure; members of the phase in JSON
 */
public record PhaseResult(
    String name,
    boolean timed,
    double seconds,
    long operationCount,
    double operationsPerSecond,
    double serverCpuSeconds,
    double serverCpuMicrosPerOperation,
    long wrongResultCount,
    long errorCount,
    Map<String, Long> errorCountByCode,
    Map<OperationClass, Double> p99Ms,
    Map<OperationClass, Latency> latencyMs,
    Latency remoteVisibilityMs,
    List<Window> windows,
    @JsonIgnore Map<String, Object> figures) {
  /** Ten seconds of a phase, or its remainder. */
  public record Window(
      double startSeconds,
      long operationCount,
      long errorCount,
      Map<OperationClass, Double> p99Ms) {}

  /** A figure that is too long for the text, and appears only in the JSON report. */
  public record Details(@JsonValue Object value) {}

  @JsonAnyGetter
  Map<String, Object> getFiguresAsMembers() {
    return figures;
  }

  /** Returns the result as lines of text. */
  public String describe() {
    var text = new StringBuilder();
    text.append(String.format(Locale.ROOT, "%s: %.1f s", name, seconds));
    if (operationCount > 0) {
      text.append(
          String.format(
              Locale.ROOT,
              ", %,.0f operations/s, %,.1f µs of server CPU each",
              operationsPerSecond,
              serverCpuMicrosPerOperation));
    }
    text.append(String.format(Locale.ROOT, ", %d wrong, %d errors", wrongResultCount, errorCount));
    text.append(errorCount > 0 ? " " + errorCountByCode : "");
    latencyMs.forEach((type, latency) -> text.append(describeLatency(type.toString(), latency)));
    if (operationCount > 0 && remoteVisibilityMs.count() > 0) {
      text.append(describeLatency("visibility", remoteVisibilityMs));
    }
    Maps.filterValues(figures, value -> !(value instanceof Details))
        .forEach(
            (figure, value) ->
                text.append(
                    value instanceof Double number
                        ? String.format(Locale.ROOT, "%n  %s: %.2f", figure, number)
                        : String.format(Locale.ROOT, "%n  %s: %s", figure, value)));
    return text.toString();
  }

  private static String describeLatency(String label, Latency latency) {
    return String.format(
        Locale.ROOT,
        "%n  %-10s %,11d   p50 %8.2f   p99 %8.2f   p99.9 %8.2f   max %8.2f ms",
        label,
        latency.count(),
        latency.p50(),
        latency.p99(),
        latency.p999(),
        latency.max());
  }
}
