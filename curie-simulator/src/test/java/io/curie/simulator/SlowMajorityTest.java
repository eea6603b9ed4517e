package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupHost;
import io.curie.multiraft.GroupMessage;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Tuning;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two nodes that share half of the partitions are very slow, while their site has a light load. */
final class SlowMajorityTest {
  private static final CostModel COSTS = new CostModel(15_000, 5000, 600_000, 0);
  private static final List<Integer> SLOW_NODE_IDS = List.of(3, 4);

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 5, 20, 1, Tuning.DEFAULT).withCosts(COSTS));

  @Test
  void healthyReplicaLeadsAndTheSiteKeepsReplicating() {
    assertThat(measureMaxLagMillis(15)).isLessThan(15_000);
    assertThat(observeLeaderNodes()).isNotEmpty().doesNotContainAnyElementsOf(SLOW_NODE_IDS);
  }

  @Test
  void siteKeepsReplicatingBesideExtremelySlowNodes() {
    assertThat(measureMaxLagMillis(100)).isLessThan(15_000);
  }

  /** The topology does not name a stalling leader, so this finds the senders of appends. */
  private Set<Integer> observeLeaderNodes() {
    Set<Integer> nodeIds = new HashSet<>();
    Set<Integer> groupIds = new HashSet<>();
    Runnable removeObserver =
        sites
            .cluster
            .getNetwork()
            .addObserver(
                (source, _, message) -> {
                  if (source.site() == 0 && message instanceof GroupMessage.Batch batch) {
                    batch.envelopes().stream()
                        .filter(envelope -> envelope.message() instanceof RaftMessage.Append)
                        .forEach(
                            envelope -> {
                              nodeIds.add(source.node());
                              groupIds.add(envelope.groupId());
                            });
                  }
                });
    sites.runSeconds(2);
    removeObserver.run();
    groupIds.remove(GroupHost.CONTROL_GROUP);
    assertThat(groupIds).hasSize(sites.cluster.getSettings().partitionCount());
    return nodeIds;
  }

  private long measureMaxLagMillis(int slowdown) {
    var load = new RoutedLoad(sites.cluster, 800);
    sites.runSeconds(2);
    SLOW_NODE_IDS.forEach(id -> sites.cluster.getNodes(0).get(id).setCpuSlowdown(slowdown));
    long maxLagMillis = 0;
    for (int step = 0; step < 5; step++) {
      sites.runSeconds(5);
      long lagMillis = new SiteOperator(sites, 1).getStatus("peers", 0, "lag_ms").asLong();
      maxLagMillis = Math.max(maxLagMillis, lagMillis);
    }
    var _ = load.stopLoad();
    return maxLagMillis;
  }
}
