package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node is slow, or returns after an outage, under load. Node 0 is the coordinator. */
final class SlowNodeTest {
  /** About 60% of the capacity. */
  private static final int REQUESTS_PER_SECOND = 2500;

  /** Messages are cheap, because the model lacks a slow receiver's gain from larger batches. */
  private static final CostModel COSTS = new CostModel(15_000, 5000, 700_000, 0);

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(1, 6, 24, 1, Tuning.DEFAULT).withCosts(COSTS));
  private final List<Integer> initialLeaders = sites.listLeaders(0);
  private int voteRequestCount;

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 3})
  void loadLeavesANodeWithASlowCpuAndReturnsAfterward(int nodeId) {
    var load = new RoutedLoad(sites.cluster, REQUESTS_PER_SECOND);
    long normalNanos = runSeconds(2);
    getNode(nodeId).setCpuSlowdown(10);
    runSeconds(5);
    long slowNanos = runSeconds(4);
    assertThat(sites.listLeaders(0)).doesNotContain(nodeId);
    load.stopLoad();
    assertThat(load.computeP99Millis(slowNanos, 4))
        .isLessThan(2 * load.computeP99Millis(normalNanos, 2));
    assertThat(new SiteOperator(sites, 0).execute("status", Map.of()))
        .doesNotContainEntry("coordinator", Value.of(nodeId));

    getNode(nodeId).setCpuSlowdown(1);
    runSeconds(15);
    assertThat(sites.listLeaders(0)).isEqualTo(initialLeaders);
  }

  @Test
  void slowLeaderSeparatesItsTwoBusyPartitions() {
    var site = new ScriptedCluster(1, ClusterSettings.of(1, 3, 48, 1, Tuning.DEFAULT));
    List<Integer> leaders = site.listLeaders(0);
    List<Integer> busyPartitions = List.of(leaders.lastIndexOf(1), leaders.indexOf(1));
    SimulatedNode node = site.cluster.getNodes(0).get(1);
    Update update = Update.builder().increment("count", 1).build();
    List<String> keys = busyPartitions.stream().map(site::findKey).toList();
    for (int index = 0; index < 3000; index++) {
      if (index == 1500) {
        node.setSyncNanos(Duration.ofMillis(22).toNanos());
      } else if (index % 100 == 0 && !site.listLeaders(0).equals(leaders)) {
        break;
      }
      String key = keys.get(index % 4 / 3);
      site.cluster.submit(
          node, new Request.UpdateRecord(ScriptedCluster.TABLE, key, update, null), _ -> {});
      site.runSeconds(0.002);
    }
    node.setSyncNanos(Duration.ofMillis(1).toNanos());
    site.runSeconds(0.5);

    assertThat(site.listLeaders(0).get(busyPartitions.getFirst())).isEqualTo(1);
    assertThat(site.listLeaders(0).get(busyPartitions.getLast())).isNotEqualTo(1);
  }

  /** Checks the premise of {@link #REQUESTS_PER_SECOND}. Messages take the rest of the 60%. */
  @Test
  void storeWritesOfTheLoadTakeTwoFifthsOfTheCapacity() {
    var load = new RoutedLoad(sites.cluster, REQUESTS_PER_SECOND);
    long writeCount = countStoreWrites();
    runSeconds(2);
    double nanosPerNode = (countStoreWrites() - writeCount) * COSTS.storeWriteNanos() / 6.0;

    assertThat(load.stopLoad()).isEmpty();
    assertThat(nanosPerNode / 2e9).isBetween(0.38, 0.48);
  }

  @Test
  void loadLeavesANodeWithASlowDisk() {
    var load = new RoutedLoad(sites.cluster, REQUESTS_PER_SECOND);
    long normalNanos = runSeconds(3);
    getNode(1).setSyncNanos(30 * getNode(1).getSyncNanos());
    runSeconds(5);
    long slowNanos = runSeconds(4);
    assertThat(load.stopLoad()).isEmpty();
    assertThat(sites.listLeaders(0)).doesNotContain(1);
    assertThat(load.computeP99Millis(slowNanos, 4))
        .isLessThan(2 * load.computeP99Millis(normalNanos, 3));
  }

  @Test
  void brieflySlowCoordinatorKeepsItsRole() {
    var load = new RoutedLoad(sites.cluster, REQUESTS_PER_SECOND);
    var operator = new SiteOperator(sites, 0);
    runSeconds(2);
    long normalSyncNanos = getNode(0).getSyncNanos();
    getNode(0).setSyncNanos(Duration.ofMillis(22).toNanos());
    long weightPercent = 100;
    for (int step = 0; step < 50 && weightPercent == 100; step++) {
      runSeconds(0.1);
      weightPercent = operator.getStatus("nodes", 0, "weight_percent").asLong();
    }
    getNode(0).setSyncNanos(normalSyncNanos);
    runSeconds(3);

    assertThat(load.stopLoad()).isEmpty();
    assertThat(weightPercent).isLessThan(50);
    assertThat(operator.execute("status", Map.of())).containsEntry("coordinator", Value.of(0));
  }

  @Test
  void restartedNodeGetsNoRequestsUntilItHasCaughtUp() {
    var load = new RoutedLoad(sites.cluster, REQUESTS_PER_SECOND);
    getNode(2).kill();
    runSeconds(4);
    long outageNanos = runSeconds(2);
    getNode(2).setCpuSlowdown(3);
    getNode(2).start();
    long restartNanos = runSeconds(4);
    getNode(2).setCpuSlowdown(1);
    runSeconds(8);
    assertThat(load.stopLoad()).isSubsetOf(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(load.computeP99Millis(restartNanos, 8))
        .isLessThan(2 * load.computeP99Millis(outageNanos, 2));
    runSeconds(12);
    assertThat(sites.listLeaders(0)).isEqualTo(initialLeaders);
  }

  @ParameterizedTest(name = "loadFactor={0}")
  @ValueSource(doubles = {2, 4})
  void uniformOverloadMovesNoLeadership(double loadFactor) {
    countVoteRequests();
    var load = new RoutedLoad(sites.cluster, loadFactor * REQUESTS_PER_SECOND);
    runSeconds(5);
    assertThat(load.stopLoad()).isSubsetOf(ErrorCode.OVERLOADED);
    assertThat(voteRequestCount).isZero();
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 1})
  void slowNodeOfThreeDoesNotDelayReplication(int nodeId) {
    var twoSites =
        new ScriptedCluster(1, ClusterSettings.of(2, 3, 6, 1, Tuning.DEFAULT).withCosts(COSTS));
    var load = new RoutedLoad(twoSites.cluster, REQUESTS_PER_SECOND / 3.0);
    SimulatedNode slowNode = twoSites.cluster.getNodes(1).get(nodeId);
    slowNode.setCpuSlowdown(10);
    twoSites.runSeconds(10);

    var operator = new SiteOperator(twoSites, 1);
    assertThat(operator.getStatus("peers", 0, "lag_ms").asLong()).isLessThan(1000);
    assertThat(operator.getStatus("nodes", nodeId, "weight_percent").asLong()).isZero();
    assertThat(twoSites.cluster.getNodes(1))
        .filteredOn(SimulatedNode::isSlow)
        .containsExactly(slowNode);
    assertThat(load.stopLoad()).isEmpty();
  }

  @Test
  void slowFollowerDoesNotSetThePaceOfACatchUp() {
    assertThat(measureHealSeconds(10)).isLessThan(2 * measureHealSeconds(1));
  }

  /** Heals into a loaded site, one of whose nodes is {@code cpuSlowdown} times slower. */
  private static double measureHealSeconds(int cpuSlowdown) {
    var bounds =
        new Tuning(
            32 << 20, 32 << 20, 512, 1 << 20, 64 << 10, 128, 2000, 128 << 20, Duration.ofDays(1));
    var twoSites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 6, 1, bounds).withCosts(COSTS));
    twoSites.isolate(1);
    for (int index = 0; index < 1000; index++) {
      twoSites.update(1, "remote" + index, Update.builder().set("note", "text"));
    }
    var load = new RoutedLoad(twoSites.cluster, REQUESTS_PER_SECOND / 5.0);
    twoSites.cluster.getNodes(0).get(2).setCpuSlowdown(cpuSlowdown);
    twoSites.runSeconds(4);
    twoSites.heal();
    double seconds = 0;
    for (; seconds < 120 && twoSites.get(0, "remote999") == null; seconds += 0.25) {
      twoSites.runSeconds(0.25);
    }
    load.stopLoad();
    return seconds;
  }

  private long countStoreWrites() {
    return sites.cluster.getNodes(0).stream()
        .flatMap(node -> node.getStores().stream())
        .mapToLong(Store::getWriteCount)
        .sum();
  }

  private void countVoteRequests() {
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof GroupMessage.Batch batch) {
                for (GroupMessage.Envelope envelope : batch.envelopes()) {
                  voteRequestCount += envelope.message() instanceof RaftMessage.VoteRequest ? 1 : 0;
                }
              }
            });
  }

  private SimulatedNode getNode(int nodeId) {
    return sites.cluster.getNodes(0).get(nodeId);
  }

  /** Runs the simulation, and returns the time at which this call began. */
  private long runSeconds(double seconds) {
    long startNanos = sites.cluster.getEvents().getNowNanos();
    sites.runSeconds(seconds);
    return startNanos;
  }
}
