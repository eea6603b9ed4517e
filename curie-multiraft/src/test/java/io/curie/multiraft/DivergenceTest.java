package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In a site of five, node 1 returns from an image and commits with node 2 while node 0 is down. */
final class DivergenceTest {
  private static final int GROUP = 0;
  private static final int OTHER_GROUP = 1;

  private final TestCluster cluster = new TestCluster(1, 5);
  private final TestNode witness = cluster.nodes.get(0);
  private final TestNode restored = cluster.nodes.get(1);
  private final TestNode third = cluster.nodes.get(2);

  @BeforeEach
  void createGroup() {
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.runFor(2_000);
  }

  private void refillNode() {
    restored.crash();
    restored.wipeDisk();
    restored.start();
    cluster.reconcileReplicas();
    cluster.runFor(5_000);
  }

  private void forkGroup() {
    third.crash();
    cluster.runFor(2_000);
    TestNode.DiskImage image = restored.copyDisk();
    assertThat(cluster.awaitSuccess(cluster.propose(witness, GROUP))).isTrue();
    cluster.runFor(2_000);
    witness.crash();
    restored.crash();
    restored.restoreDisk(image);
    restored.start();
    third.start();
    cluster.createGroup(OTHER_GROUP, List.of(2, 1, 3));
    cluster.runFor(3_000);
    assertThat(cluster.findLeader(GROUP)).isNotNull();
  }

  @Test
  void divergenceOutlastsSilenceAndARestart() {
    forkGroup();
    witness.start();
    cluster.runFor(2_000);
    witness.crash();
    third.crash();
    third.start();
    cluster.runFor(70_000);

    assertThat(third.host.listDivergedNodes()).containsExactly(witness.id);
  }

  @Test
  void forkAfterARefillBesideAStoppedNodeIsDiscovered() {
    cluster.createGroup(2, List.of(0, 1, 4));
    cluster.runFor(2_000);
    cluster.nodes.get(4).crash();
    cluster.runFor(2_000);
    refillNode();
    forkGroup();

    witness.start();
    cluster.runFor(2_000);

    assertThat(third.host.listDivergedNodes()).containsExactly(witness.id);
  }

  @Test
  void refillOfTheRestoredNodeDoesNotHideTheFork() {
    forkGroup();
    refillNode();
    assertThat(restored.getGroup(OTHER_GROUP).isRecovering()).isFalse();

    witness.start();
    cluster.runFor(2_000);

    assertThat(third.host.listDivergedNodes()).containsExactly(witness.id);
    assertThat(witness.host.listDivergedNodes()).contains(third.id);
  }
}
