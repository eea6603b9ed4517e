package io.curie.bench.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.curie.bench.run.Testbed.NodeSample;
import io.curie.bench.site.StepOutcome.Counts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SiteRunTest {
  @ParameterizedTest(name = "{0} with a limit of {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # plan                            | limit | expected steps      | expected result
          100:9,200:9,300:9                 | 300   | 100 200 300         | 300
          100:9,200:9,200:60,300:9          | 150   | 100 200             | 100
          100:9,200:9,300:9,120:9,250:9     | 150   | 100 200 120 250     | 120
          100:9,200:9                       | 50    | 100                 | 0
          """)
  void rampEndsAtItsFirstOverload(
      String plan, int limitPercent, String expectedSteps, int expectedPercent) throws Exception {
    List<Integer> percents = new ArrayList<>();

    int highestPercent =
        RatePlan.parse(List.of(plan.split(",")))
            .runSteps(step -> percents.add(step.percent()) && step.percent() <= limitPercent);

    assertThat(percents.stream().map(String::valueOf).collect(Collectors.joining(" ")))
        .isEqualTo(expectedSteps);
    assertThat(highestPercent).isEqualTo(expectedPercent);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "100", "0:10", "100:0", "100:10:1", "1e2:10", "99999999999:1"})
  void refusesAnInvalidStep(String term) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RatePlan.parse(List.of(term)))
        .withMessageContaining("PERCENT:SECONDS");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario               | lag in seconds          | is steady
          constant                 | 1 1 1 1 1 1             | true
          settles after its start  | .2 .8 1.5 1.5 1.6 1.5   | true
          one spike                | 1 1 1 1 1 1 1 9 1       | true
          rises                    | 1 1.2 1.4 1.6 1.8 2     | false
          constant backlog         | 4 4 4 4 4 4             | false
          """)
  void lagIsSteadyUnlessItRisesOrStaysHigh(String scenario, String lags, boolean isSteady) {
    var series = new LagSeries();
    for (String lag : lags.split(" ")) {
      series.addSample(Double.parseDouble(lag));
    }

    assertThat(series.isSteady()).isEqualTo(isSteady);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario        | successes | failures | wrong | expected fault
          rare failures     | 999950    | 50       | 0     |
          failures          | 999800    | 200      | 0     | 200 of 2000000 requests to the measured site failed
          slow generator    | 900000    | 0        | 0     | only 1900000 of 2000000 requests to the measured site were sent
          wrong answer      | 1000000   | 0        | 1     | 1 answers were wrong
          """)
  void stepIsJudgedOverAllProcesses(
      String scenario,
      long successCount,
      long failureCount,
      long wrongCount,
      String expectedFault) {
    var healthy =
        new StepOutcome(new Counts(1e6, 1_000_000, 0), Counts.NONE, 0, List.of(), false, 0);
    var counts = new Counts(1e6, successCount, failureCount);
    var other = new StepOutcome(counts, Counts.NONE, wrongCount, List.of(), false, 0);

    assertThat(healthy.add(StepOutcome.fromJson(other.toJson())).listFaults())
        .isEqualTo(expectedFault == null ? List.of() : List.of(expectedFault));
  }

  @Test
  void usageOmitsANodeThatWasDownOrHasRestarted() {
    var down = new NodeSample(0, 1, 0, Map.of());
    List<NodeSample> starts = List.of(createSample(0, 0, 10), down, createSample(2, 0, 10));
    List<NodeSample> ends =
        List.of(createSample(0, 4, 16), createSample(1, 4, 16), createSample(2, 4, 1));

    assertThat(NodeUsage.computeAll(starts, ends))
        .containsExactly(
            new NodeUsage(0, 0, 1.5, 0, 0.15, List.of(new NodeUsage.ShardUsage(0.75, 0.3)), 0, 0));
  }

  private static NodeSample createSample(int node, long seconds, double cpuSeconds) {
    return new NodeSample(
        0,
        node,
        seconds * 1_000_000_000,
        Map.of(
            "process_cpu_seconds_total", cpuSeconds,
            "curie_shard_running_seconds_total{shard=\"0\"}", cpuSeconds / 2,
            "curie_shard_runnable_seconds_total{shard=\"0\"}", cpuSeconds / 5,
            "curie_machine_cpu_seconds_total{mode=\"steal\"}", cpuSeconds / 10));
  }
}
