package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.bench.BenchOptions;
import io.curie.bench.run.FaultInjector;
import io.curie.cli.api.Json;
import io.curie.cli.bench.CostOptions;
import io.curie.cli.bench.FaultOptions;
import io.curie.cli.bench.Testbeds;
import io.curie.support.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs small benchmarks against two sites of three processes that use TLS. */
@Timeout(300)
final class BenchCommandTest extends TlsClusterFixture {
  private static final String TRACE =
      """
      {"control":"define_index","name":"by_status","fields":["status"]}
      {"control":"phase","name":"split","timed":true}
      {"control":"cut","groups":[[0],[1]]}
      {"site":0,"client":0,"op":"update","key":"a b","set":{"status":"open","notes":{"$text":99}}}
      {"site":1,"client":0,"op":"update","key":"a b","set":{"status":"closed"},"increment":{"n":2}}
      {"site":1,"client":0,"op":"update","key":"c","add":{"status":["closed"]}}
      {"site":1,"client":0,"op":"query","index":"by_status","where":{"status":"closed"},"limit":9}
      {"site":1,"client":0,"op":"delete","key":"c","read_first":true}
      {"control":"phase","name":"heal","timed":false}
      {"control":"heal","at_ms":5}
      {"control":"await_convergence","timeout_s":60}
      {"site":0,"client":0,"op":"multi_get","keys":["a b","c"],"fields":["status"]}
      {"site":0,"client":1,"op":"count","index":"by_status","where":{},"group_by":"status"}
      """;

  @Test
  void runsTheRegistryThroughASplit() throws IOException {
    List<JsonNode> phases =
        runBenchmark(
            "--workload registry --records 300 --warmup 0 --duration 1 --split 1 --rate 300 --counts");

    assertThat(phases)
        .extracting(phase -> phase.path("name").asText())
        .containsExactly("load", "steady", "split", "heal", "verify");
    JsonNode steady = phases.get(1);
    assertThat(steady.path("timed").asBoolean()).isTrue();
    assertThat(steady.path("operations_per_second").asDouble()).isPositive();
    assertThat(steady.path("server_cpu_micros_per_operation").asDouble()).isPositive();
    assertThat(steady.path("p99_ms").path("write").asDouble()).isPositive();
    assertThat(List.of("allocated_kb", "iterations", "messages", "frames", "syncs"))
        .allMatch(count -> steady.path("per_operation").path(count).asDouble() > 0);
    assertThat(phases.get(3).path("convergence_seconds").asDouble()).isPositive();
    execute("bench --workload registry --profiler missing.so")
        .assertFailure(2, "--profiler is not a file");
  }

  @Test
  void reusesATableWithConflicts() throws IOException {
    String options =
        "--workload registry --table reused --records 300 --warmup 0 --duration 1 --rate 300";
    runBenchmark(options + " --split 1");

    List<JsonNode> phases =
        runBenchmark(options + " --split 0 --reuse-table --checked-records 200");

    assertThat(phases)
        .extracting(phase -> phase.path("name").asText())
        .containsExactly("sample", "steady", "verify");
    assertThat(phases.getFirst().path("operation_count").asLong()).isBetween(80L, 230L);
    execute("bench --workload registry --table reused --records 9000 --reuse-table")
        .assertFailure(2, "table reused has fewer cases than --records 9000");
    execute("bench --workload registry --reuse-table").assertFailure(2, "needs --table");
  }

  @Test
  void mergesTheResultsOfSeveralProcesses() throws IOException {
    String options =
        "--workload registry --table joint --records 301 --warmup 0 --duration 1 --split 1 --rate 300 --process-count 2";

    List<JsonNode> phases =
        Parallel.callWhileRunning(
            () -> runBenchmark(options + " --process-index 0"),
            () -> execute("bench " + options + " --process-index 1").assertSuccess());

    assertThat(phases)
        .extracting(phase -> phase.path("name").asText())
        .containsExactly("load", "steady", "split", "heal", "verify");
    assertThat(phases.getFirst().get("operation_count")).hasToString("301");
    JsonNode steady = phases.get(1);
    assertThat(
            steady
                .path("latency_ms")
                .valueStream()
                .mapToLong(latency -> latency.path("count").asLong())
                .sum())
        .isEqualTo(steady.path("operation_count").asLong());
    execute("bench " + options).assertFailure(2, "--process-index 0 has already been used");
  }

  @Test
  void runsASiteBesideOneThatOnlyWrites() throws IOException {
    String options =
        "--workload site --table site_run --records 300 --warmup 0 --rate 200 --plan 100:2"
            + " --process-count 2 --remote-process-count 1";

    List<JsonNode> phases =
        Parallel.callWhileRunning(
            () -> runBenchmark(options + " --process-index 0"),
            () -> execute("bench " + options + " --process-index 1").assertSuccess());

    assertThat(phases)
        .extracting(phase -> phase.path("name").asText())
        .containsExactly("load", "site-100", "summary", "verify");
    JsonNode step = phases.get(1);
    assertThat(step.path("latency_ms").fieldNames())
        .toIterable()
        .contains("write", "read", "query", "lookup", "echo")
        .doesNotContain("bulk");
    assertThat(step.path("remote_writes_per_second").asLong()).isPositive();
    assertThat(step.path("verdict").asText()).contains("held");
    assertThat(step.path("nodes")).isNotEmpty();
    assertThat(step.path("nodes").findValues("running_ratio"))
        .anyMatch(each -> each.asDouble() > 0);
    execute("bench --workload site --plan 100").assertFailure(2, "PERCENT:SECONDS");
  }

  @Test
  void healsTheChangesOfSeveralProcesses() throws IOException {
    String options =
        "--workload heal --table joint_heal --records 301 --warmup 0 --duration 1 --split 0"
            + " --rate 300 --stop-load --process-count 2";

    List<JsonNode> phases =
        Parallel.callWhileRunning(
            () -> runBenchmark(options + " --process-index 0"),
            () -> execute("bench " + options + " --process-index 1").assertSuccess());

    assertThat(phases)
        .extracting(phase -> phase.path("name").asText())
        .containsExactly("load", "cohort", "steady", "changes", "heal", "verify");
    // Each side changes every case, and makes 600 writes to the cohort.
    assertThat(phases.get(3).path("operation_count").asLong()).isEqualTo(2 * (301 + 600));
    assertThat(phases.get(4).path("cohort_answer_count").asLong()).isPositive();
    assertThat(phases.get(4).path("wire_bytes_ratio").asDouble()).isPositive();
  }

  @Test
  void severalProcessesHealASampleOfALoadedTable() throws IOException {
    String common =
        " --table sampled --records 2000 --checked-records 100 --warmup 0 --duration 1 --split 0";
    runBenchmark("--workload registry --rate 100" + common);
    String options =
        "--workload heal --reuse-table --seed 7 --changed-keys 400 --process-count 2" + common;

    List<JsonNode> phases =
        Parallel.callWhileRunning(
            () -> runBenchmark(options + " --process-index 0"),
            () -> execute("bench " + options + " --process-index 1").assertSuccess());

    assertThat(phases)
        .extracting(phase -> phase.path("name").asText())
        .containsExactly("sample", "cohort", "changes", "heal", "verify");
    // About 100 cases of the even sample, and 100 busy ones.
    assertThat(phases.getFirst().path("operation_count").asLong()).isBetween(150L, 210L);

    List<JsonNode> secondPhases =
        runBenchmark(
            "--workload heal --reuse-table --changed-keys 100 --skip-final-scan --rate 100"
                + " --extra-rates 200:1"
                + common);
    assertThat(secondPhases)
        .extracting(phase -> phase.path("name").asText())
        .containsExactly("sample", "cohort", "steady", "steady-200", "changes", "heal");
    assertThat(secondPhases.getLast().path("cohort_answer_count").asLong()).isPositive();
  }

  @Test
  void externalFaultsReturnOnceTheSitesReportThem() throws IOException {
    FaultInjector injector =
        Testbeds.open(
                directory,
                new BenchOptions(),
                new CostOptions(),
                CommandLine.populateCommand(new FaultOptions(), "--external-faults"),
                line -> {
                  if (line.startsWith("operator:")) {
                    execute(line.contains("cut") ? "dev cut 0 1" : "dev heal").assertSuccess();
                  }
                })
            .faultInjector();

    injector.cutLinks(FaultInjector.Link.listBetween(List.of(List.of(0), List.of(1))));
    assertThat(List.of(readLinkState(0), readLinkState(1))).containsOnly("down");

    injector.healLinks();
    assertThat(List.of(readLinkState(0), readLinkState(1))).containsAnyOf("up", "one_way");
  }

  private static String readLinkState(int site) {
    return execute("status --json --site " + site).parseJson().at("/peers/0/link").asText();
  }

  @Test
  void refusesProcessesWithDifferentOptions() throws IOException {
    Parallel.runForRange(
        2,
        2,
        index ->
            execute(
                    "bench --workload registry --table unequal --process-count 2 --process-index %d --rate %d"
                        .formatted(index, 100 + index))
                .assertFailure(2, "the processes have different options"));
  }

  @Test
  void checksAnswersAndCostsOfAHeal() throws IOException {
    JsonNode heal =
        runBenchmark("--workload heal --records 300 --split 0 --evict-page-cache").get(3);

    assertThat(heal.path("cohort_answer_count").asLong()).isPositive();
    assertThat(heal.get("max_wrong_key_count")).hasToString("0");
    assertThat(heal.get("max_count_error")).hasToString("0");
    assertThat(heal.path("cpu_micros_per_row").asDouble()).isPositive();
    assertThat(heal.path("write_back_seconds").asDouble())
        .isGreaterThan(heal.path("convergence_seconds").asDouble());
  }

  @Test
  void runsEachAccessPatternOverHttp() throws IOException {
    assertThat(
            runBenchmark(
                "--workload patterns --interface http --records 1500 --warmup 0 --duration 1"
                    + " --pattern-duration 1 --rate 200"))
        .filteredOn(phase -> phase.path("timed").asBoolean())
        .hasSize(10)
        .allMatch(phase -> phase.path("operation_count").asLong() > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "http"})
  void replaysATrace(String clientInterface) throws IOException {
    Path trace = Files.writeString(directory.resolve("trace.jsonl"), TRACE);

    assertThat(runBenchmark("--interface " + clientInterface + " --trace " + trace))
        .extracting(phase -> phase.path("name").asText() + "=" + phase.path("operation_count"))
        .containsExactly("split=6", "heal=2");
  }

  @Test
  void rejectsInvalidInput() throws IOException {
    Path trace = Files.writeString(directory.resolve("invalid.jsonl"), TRACE + "{\"op\":1}");

    execute("bench --trace " + trace).assertFailure(2, "line 14: site is missing");
    execute("bench").assertFailure(2, "set either --workload or --trace");
    execute("bench --workload registry --records 0").assertFailure(2, "--records is 0");
  }

  private static List<JsonNode> runBenchmark(String options) throws IOException {
    Path report = directory.resolve("report.json");
    execute("bench " + options + " --json " + report).assertSuccess();
    List<JsonNode> phases =
        Json.parse(Files.readString(report)).path("phases").valueStream().toList();
    for (JsonNode phase : phases) {
      assertThat(phase.get("wrong_result_count")).hasToString("0");
      assertThat(phase.get("error_count")).hasToString("0");
    }
    return phases;
  }
}
