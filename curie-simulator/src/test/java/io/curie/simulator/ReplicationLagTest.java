package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small versions of the scenarios of {@link ReplicationLagBenchmark}. */
final class ReplicationLagTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario | options | the greatest final lag in seconds | whether writes may fail
          TWO     | sites=2 nodes=6 partitions=24 writes=250 seconds=15                       | 2.5 | false
          HOT     | sites=2 nodes=6 partitions=12 writes=100 hotWrites=500 seconds=10         | 2.5 | false
          SILENCE | sites=2 nodes=3 partitions=3 writes=50 chunkBytes=4096 hotWrites=200 seconds=10 | 1 | true
          CUT     | nodes=3 partitions=3 writes=100 chunkBytes=4096 cutSeconds=12 seconds=15  | 1   | false
          LINK    | sites=3 partitions=6 writes=150 linkKibibytes=32 seconds=12               | 2   | false
          SYNC    | sites=2 partitions=6 writes=50 seconds=20                                 | 6   | true
          BULK    | sites=2 nodes=3 partitions=6 seconds=15                                   | 8   | false
          """)
  void lagStaysLowWithoutACatchUp(
      LagScenario scenario, String overrides, double maxLagSeconds, boolean mayFailWrites) {
    var output = new StringBuilder();

    LagRun.Result result =
        new LagRun(scenario.createOptions(overrides))
            .measureLag(line -> output.append(line).append('\n'));

    assertThat(result.lagSeconds().getLast()).as(output::toString).isLessThan(maxLagSeconds);
    assertThat(result.catchUpCount()).as(output::toString).isZero();
    if (!mayFailWrites) {
      assertThat(result.countFailures("write"))
          .as(output::toString)
          .isLessThan(result.writeCount() / 200);
      assertThat(result.countFailures("page")).as(output::toString).isZero();
    }
  }
}
