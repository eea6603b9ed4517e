package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class HistoryExpiryTest extends HistoryScenario {
  @Test
  void expiryWaitsForNoRetirementOfTheOtherSitesFormerIncarnation() {
    startSites(2);
    sites.update(0, "k", Update.builder().set("name", "expiring"));
    sites.awaitQuiescence();
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    sites.cluster.getNodes(1).forEach(SimulatedNode::start);
    sites.runSeconds(30);
    assertThat(countRows(0)).isPositive();

    for (int site = 0; site < 2; site++) {
      sites.cluster.getNodes(site).forEach(node -> node.setClockOffset(Duration.ofDays(3)));
    }
    sites.runSeconds(10);

    assertThat(countRows(0)).isZero();
  }
}
