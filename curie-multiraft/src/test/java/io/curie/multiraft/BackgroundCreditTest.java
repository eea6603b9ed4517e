package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.work.WorkClass;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader has many background entries, and a follower has no time for their grants. */
final class BackgroundCreditTest {
  private static final int GROUP = 0;
  private static final int ENTRY_COUNT = 40;

  private final TestCluster cluster = new TestCluster(1, 3);
  private final TestNode leader = cluster.nodes.getFirst();
  private final TestNode follower = cluster.nodes.getLast();

  @BeforeEach
  void proposeEntries() {
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.runUntil(1000, cluster::isConverged);
    cluster.nodes.forEach(node -> node.stateMachines.get(GROUP).workClass = WorkClass.WRITE_BACK);
    cluster.runFor(500);
    follower.isBackgroundPaused = true;
    for (int count = 0; count < ENTRY_COUNT; count++) {
      cluster.propose(leader, GROUP);
    }
    cluster.runFor(10_000);
  }

  @Test
  void lateGrantsHoldBackTheLeaderUntilTheyArrive() {
    assertThat(countAppliedEntries()).isBetween(1, BackgroundCredit.SHARD_WINDOW_ENTRY_COUNT);

    follower.isBackgroundPaused = false;
    cluster.runFor(500);

    assertThat(countAppliedEntries()).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void leaderRequestsTheGrantsThatARestartHasLost() {
    follower.crash(/* mayGarble= */ false);
    // Its new state machine has no background class, so it grants only on request.
    follower.start();

    cluster.runFor(10_000);

    assertThat(countAppliedEntries()).isEqualTo(ENTRY_COUNT);
  }

  private int countAppliedEntries() {
    return leader.stateMachines.get(GROUP).getRowCount();
  }
}
