package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Tuning;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes of a site stall again and again, as on a saturated machine. */
final class ElectionStormTest {
  private static final int PARTITION_COUNT = 48;

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(1, 3, PARTITION_COUNT, 1, Tuning.DEFAULT));
  private final Set<Election> elections = new HashSet<>();

  private record Election(int groupId, long term) {}

  /** Only a timeout starts with a pre-vote; a transfer does not. */
  @BeforeEach
  void observeElections() {
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof GroupMessage.Batch batch) {
                for (GroupMessage.Envelope envelope : batch.envelopes()) {
                  if (envelope.message() instanceof RaftMessage.VoteRequest request
                      && request.isPreVote()) {
                    elections.add(new Election(envelope.groupId(), request.term()));
                  }
                }
              }
            });
  }

  @Test
  void iterationsShorterThanTheTimeoutCauseNoElection() {
    for (int iteration = 0; iteration < 20; iteration++) {
      stallNode(1, 0.22);
      sites.runSeconds(0.002);
    }

    assertThat(elections).isEmpty();
  }

  @Test
  void repeatedStallsStopCausingElections() {
    stallEachNode(6);
    sites.runSeconds(5);
    elections.clear();
    stallEachNode(5);

    assertThat(elections).isEmpty();
  }

  @Test
  void stallAfterSeveralShorterOnesCausesNoElection() {
    for (double seconds : new double[] {0.25, 0.25, 0.25, 0.8}) {
      stallNode(1, seconds);
      sites.runSeconds(2);
    }

    assertThat(elections).isEmpty();
  }

  @Test
  void failoverIsQuickAgainAfterTheStalls() {
    stallEachNode(6);
    sites.runSeconds(20);
    elections.clear();
    stallNode(1, 0.6);

    assertThat(elections).hasSizeGreaterThanOrEqualTo(PARTITION_COUNT / 3);
  }

  @Test
  void leadershipsDoNotCollectOnOneNodeAfterTwoWereSilent() {
    stallNode(1, 2);
    stallNode(2, 2);
    sites.runSeconds(2.5);

    assertThat(sites.listLeaders(0))
        .filteredOn(node -> node == 0)
        .hasSizeLessThanOrEqualTo(2 * PARTITION_COUNT / 3);
  }

  private void stallEachNode(int roundCount) {
    for (int stall = 0; stall < 3 * roundCount; stall++) {
      stallNode(stall % 3, 0.6);
      sites.runSeconds(0.4);
    }
  }

  private void stallNode(int nodeId, double seconds) {
    SimulatedNode node = sites.cluster.getNodes(0).get(nodeId);
    node.setPaused(true);
    sites.runSeconds(seconds);
    node.setPaused(false);
  }
}
