package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LongSplitTest {
  private static final Duration SPLIT_DURATION = Duration.ofHours(6);
  private static final int BURST_COUNT = 12;

  /** Clients of both sides work throughout, and no request may fail for lack of the other side. */
  @Test
  void splitOfSixHoursHeals() {
    var cluster =
        new SimulatedCluster(1, ClusterSettings.of(2, 3, 2, 1, ScriptedCluster.SMALL_BOUNDS));
    var simulation = new Simulation(cluster);
    simulation.start();
    Runnable heal = cluster.getNetwork().cut((from, to) -> from.site() != to.site());
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      simulation.runWorkload(Duration.ofSeconds(3));
      cluster.getEvents().runFor(SPLIT_DURATION.dividedBy(BURST_COUNT));
    }
    heal.run();
    simulation.runWorkload(Duration.ofSeconds(3));
    assertThat(simulation.checkConvergence()).isNotEmpty();
  }
}
