package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A fixed set of random simulations. {@code -DseedCount=N} runs more. */
@Execution(ExecutionMode.CONCURRENT)
final class SimulationTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryInvariant(int seed) {
    new Simulation(seed).run();
  }

  @Test
  void revertsUnderFaultsLeaveExactlyTheWritesOfUsers() {
    int checkedRecordCount = 0;
    for (int seed = 0; seed < 4; seed++) {
      var simulation = new Simulation(seed);
      RevertWorkload reverts = simulation.enableReverts();
      simulation.run();
      checkedRecordCount += reverts.getCheckedRecordCount();
    }
    assertThat(checkedRecordCount).isPositive();
  }

  @Test
  void seedReplaysExactly() {
    assertThat(computeTraceHash(7))
        .isEqualTo(computeTraceHash(7))
        .isNotEqualTo(computeTraceHash(8));
  }

  private static long computeTraceHash(long seed) {
    var simulation = new Simulation(seed);
    simulation.run();
    return simulation.getCluster().getNetwork().getTraceHash();
  }
}
