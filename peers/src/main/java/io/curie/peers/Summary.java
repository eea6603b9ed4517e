package io.curie.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.curie.bench.workload.ClassesWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Prints the timed phases of Curie's and another database's reports side by side. */
public final class Summary {
  private static final String CPU_MICROS = "server_cpu_micros_per_operation";
  private static final String CURIE = "curie";

  private Summary() {}

  /** The arguments are the number of server cores, and the JSON reports, which may be absent. */
  public static void main(String[] arguments) throws IOException {
    List<JsonNode> phases = new ArrayList<>();
    for (int index = 1; index < arguments.length; index++) {
      Path file = Path.of(arguments[index]);
      if (Files.exists(file)) {
        new ObjectMapper().readTree(file.toFile()).path("phases").forEach(phases::add);
      }
    }
    System.out.print(describePhases(phases, Integer.parseInt(arguments[0])));
  }

  /** Returns one row for each operation class and system, with the median of its rounds. */
  static String describePhases(List<JsonNode> phases, int coreCount) {
    var text = new StringBuilder();
    text.append(
        "%-14s %-10s %10s %8s %9s %7s%n"
            .formatted("class", "system", "CPU µs/op", "ops/s", "per core", "/curie"));
    for (String operationClass : ClassesWorkload.PHASE_NAMES) {
      Map<String, List<JsonNode>> roundsBySystem =
          phases.stream()
              .filter(phase -> ("/" + phase.path("name").asText()).endsWith("/" + operationClass))
              .collect(
                  Collectors.groupingBy(Summary::getSystem, TreeMap::new, Collectors.toList()));
      List<JsonNode> curieRounds = roundsBySystem.get(CURIE);
      roundsBySystem.forEach(
          (system, rounds) -> {
            JsonNode median = selectMedian(rounds);
            double micros = median.path(CPU_MICROS).asDouble();
            double rate = median.path("operations_per_second").asDouble();
            text.append(
                String.format(
                    Locale.ROOT,
                    "%-14s %-10s %10.1f %8.0f %9.0f",
                    operationClass,
                    system,
                    micros,
                    rate,
                    rate / coreCount));
            if (curieRounds != null) {
              double curieMicros = selectMedian(curieRounds).path(CPU_MICROS).asDouble();
              text.append(String.format(Locale.ROOT, " %6.1fx", micros / curieMicros));
            }
            text.append(
                rounds.stream().allMatch(Summary::isValid) ? "\n" : " invalid: errors or hints\n");
          });
    }
    return text.toString();
  }

  /** The other databases' phases are named {@code layout/class}. */
  private static String getSystem(JsonNode phase) {
    String name = phase.path("name").asText();
    return name.contains("/") ? name.substring(0, name.indexOf('/')) : CURIE;
  }

  private static JsonNode selectMedian(List<JsonNode> rounds) {
    return rounds.stream()
        .sorted(Comparator.comparingDouble(phase -> phase.path(CPU_MICROS).asDouble()))
        .toList()
        .get((rounds.size() - 1) / 2);
  }

  private static boolean isValid(JsonNode phase) {
    return phase.path("error_count").asLong() == 0
        && phase.path("wrong_result_count").asLong() == 0
        && phase.path("hints_and_dropped_messages").asLong() == 0;
  }
}
