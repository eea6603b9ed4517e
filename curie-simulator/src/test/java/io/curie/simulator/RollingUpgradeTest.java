package io.curie.simulator;

import static io.curie.protocol.FormatVersion.V5;
import static io.curie.protocol.FormatVersion.V6;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.control.coordinator.CoordinatorMessage.SiteVersion;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A simulated node of version 5 fails the test if it decodes bytes of version 6. */
final class RollingUpgradeTest {
  private static final int SITE_COUNT = 3;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterSettings.of(SITE_COUNT, 3, 4, 2, Tuning.DEFAULT));

  @Test
  void newSiteHasVersion6WhenItIsReady() {
    assertThat(cluster.startNodes()).isTrue();

    assertThat(listVersions(0).getFirst()).isEqualTo(V6);
    runSeconds(1);
    assertAllVersions(V6);
  }

  @Test
  void siteSwitchesAfterItsLastNode() {
    startWithVersion5();

    upgradeNode(0, 0);
    upgradeNode(0, 1);
    upgradeNode(1, 0);
    assertAllVersions(V5);

    upgradeNode(0, 2);
    assertThat(listVersions(0)).containsExactly(V6, V5, V5);
    assertThat(listVersions(1)).containsExactly(V5, V5, V5);

    upgradeNode(1, 1);
    upgradeNode(1, 2);
    assertThat(listVersions(0)).containsExactly(V6, V6, V5);
    assertThat(listVersions(1)).containsExactly(V6, V6, V5);

    IntStream.range(0, 3).forEach(node -> upgradeNode(2, node));
    assertAllVersions(V6);
  }

  @Test
  void stoppedNodeOfVersion5DelaysTheSwitch() {
    startWithVersion5();
    upgradeNode(0, 0);
    upgradeNode(0, 1);

    cluster.getNodes(0).get(2).kill();
    runSeconds(10);

    assertThat(listVersions(0).getFirst()).isEqualTo(V5);
  }

  @Test
  void versionsSurviveARestartOfTheCutOffSite() {
    assertThat(cluster.startNodes()).isTrue();
    runSeconds(1);
    cluster.getNetwork().cut((source, destination) -> source.site() != destination.site());

    cluster.getNodes(0).forEach(SimulatedNode::crash);
    assertThat(cluster.startNodes()).isTrue();

    assertThat(listVersions(0)).containsOnly(V6);
  }

  @Test
  void rebuiltSiteLearnsTheVersionsAgain() {
    assertThat(cluster.startNodes()).isTrue();
    runSeconds(1);

    cluster.wipeSite(2);
    assertThat(cluster.startNodes()).isTrue();
    runSeconds(1);

    assertAllVersions(V6);
  }

  @Test
  void nodeOfVersion5FailsAtANewTag() {
    startWithVersion5();

    cluster
        .getNetwork()
        .send(new Address(1, 0, 0), new Address(0, 0, 0), new SiteVersion(0, V6, false));

    assertThatThrownBy(() -> runSeconds(1))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("a node of version=5 received bytes of version=6");
  }

  private void startWithVersion5() {
    for (int site = 0; site < SITE_COUNT; site++) {
      cluster.getNodes(site).forEach(node -> node.setFormatVersion(V5));
    }
    assertThat(cluster.startNodes()).isTrue();
  }

  private void upgradeNode(int site, int nodeId) {
    SimulatedNode node = cluster.getNodes(site).get(nodeId);
    node.crash();
    node.setFormatVersion(V6);
    assertThat(cluster.startNodes()).isTrue();
    runSeconds(3);
  }

  private void runSeconds(int seconds) {
    cluster.getEvents().runFor(Duration.ofSeconds(seconds));
  }

  private void assertAllVersions(int expectedVersion) {
    for (int site = 0; site < SITE_COUNT; site++) {
      assertThat(listVersions(site)).as("site=%d", site).containsOnly(expectedVersion);
    }
  }

  /** Returns the version of {@code site}, and then those that it knows of its peers. */
  private List<Integer> listVersions(int site) {
    Map<String, Value> status = new AdminCalls(cluster).call(site, "status", Map.of());
    List<Integer> versions = new ArrayList<>();
    versions.add((int) status.get("format_version").asLong());
    for (Value peer : status.get("peers").asList()) {
      versions.add((int) peer.asMap().get("format_version").asLong());
    }
    return versions;
  }
}
