package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.RequestMessage;
import io.curie.simulator.OpenLoopLoad.Measure;
import io.curie.simulator.SimulatedNetwork.LinkFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 is the coordinator, and node {@code n} leads partition {@code n}. */
final class EpochGrantTest {
  private static final Update INCREMENT = Update.builder().increment("count", 1).build();

  private ScriptedCluster sites;
  private SimulatedCluster cluster;
  private long announcedEpoch;
  private int chainWriteCount;

  @Test
  void mostRequestsDoNotWaitForTheRegister() {
    startCluster(1, 2, 3);
    cluster
        .getNetwork()
        .addFault(
            new LinkFault(
                (from, _) -> from.node() != 0,
                Traffic.EPOCH_REGISTER_REQUESTS,
                0,
                0,
                1,
                40_000_000));

    OpenLoopLoad load = new OpenLoopLoad(cluster).sendRequests(2000, Duration.ofSeconds(2));

    assertThat(load.getFailureCount()).isZero();
    assertThat(load.getQuantileMillis(Measure.WRITE, 0.8)).isLessThan(3);
    assertThat(load.getQuantileMillis(Measure.MULTI_GET, 0.8)).isLessThan(3);
    assertThat(load.getQuantileMillis(Measure.VISIBILITY, 0.99)).isLessThan(300);
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 1, 2})
  void pausedLeaderDelaysRequestsAndReplicationByLessThanASecond(int nodeId) {
    startCluster(nodeId, 2, 3);
    SimulatedNode node = getNode(nodeId);
    cluster
        .getEvents()
        .schedule(
            Duration.ofMillis(550),
            () -> {
              node.setPaused(true);
              node.setDecommissioned(true); // Clients avoid it.
            });

    OpenLoopLoad load = new OpenLoopLoad(cluster);
    load.sendRequests(500, Duration.ofMillis(200));
    startWriteChain(List.of(sites.findKey(nodeId)), getNode((nodeId + 1) % 3));
    cluster.getEvents().runUntil(node::isPaused, Duration.ofSeconds(1));
    load.sendRequests(500, Duration.ofSeconds(2));

    assertThat(load.getFailureCount()).isZero();
    assertThat(Measure.values())
        .allSatisfy(measure -> assertThat(load.getQuantileMillis(measure, 1)).isLessThan(1000));
  }

  /** The successor learns the epoch only after its predecessor has released it. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {0, 1, 2})
  void successorHoldsNoGrantOfItsFirstEpoch(int seed) {
    startCluster(seed, ClusterSettings.of(1, 3, 2, 2, Tuning.DEFAULT));
    cluster
        .getNetwork()
        .drop(Traffic.EPOCH_ANNOUNCEMENTS, (_, to) -> to.shard() == 1 && to.node() != 1);
    sites.runSeconds(1.1 + 0.3 * seed);
    cluster
        .getEvents()
        .schedule(Duration.ofMillis(20), () -> startWriteChain(listKeys(2), getNode(0)));

    getNode(1).restartGracefully(Duration.ofSeconds(1));

    assertThat(chainWriteCount).isGreaterThan(100);
  }

  /** The leader of partition 1 is cut off from its followers, but not from the coordinator. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {0, 1, 2})
  void leaderReleasesNoEpochThatItLearnedWithoutAMajority(int seed) {
    startCluster(seed, 1, 2);
    startWriteChain(listKeys(1), getNode(0));
    sites.runSeconds(0.5);
    cluster.getNetwork().drop(Traffic.RAFT, (from, to) -> (from.node() == 1) != (to.node() == 1));
    long lastConfirmedEpoch = announcedEpoch;

    // Less than an election timeout, and more than two epochs.
    sites.runSeconds(0.23);

    assertThat(announcedEpoch).isLessThanOrEqualTo(lastConfirmedEpoch + 1);
    sites.runSeconds(1);
    assertThat(announcedEpoch).isGreaterThan(lastConfirmedEpoch + 3);
  }

  @Test
  void partitionWithoutAMajorityStopsEpochsButNoRequestToOthers() {
    startCluster(1, ClusterSettings.of(2, 3, 6, 2, Tuning.DEFAULT));
    List<String> keys =
        IntStream.range(0, 6)
            .filter(partition -> cluster.getConfig().getShardIndex(partition) == 0)
            .mapToObj(sites::findKey)
            .toList();
    Runnable repair =
        cluster.getNetwork().drop(Traffic.RAFT, (from, _) -> from.site() == 0 && from.shard() == 1);
    startWriteChain(keys, getNode(1));
    sites.runSeconds(1);
    long lastEpoch = announcedEpoch;

    getNode(0).kill();
    sites.runSeconds(4);

    assertThat(announcedEpoch).isEqualTo(lastEpoch);
    for (int round = 0; round < 50; round++) {
      verifyMultiGet(getNode(2), keys);
    }
    assertThat(sites.call(0, new Request.Admin("status", Value.from(Map.of()))).toString())
        .contains("degraded");
    repair.run();
    sites.runSeconds(2);
    assertThat(announcedEpoch).isGreaterThan(lastEpoch + 5);
    assertThat(sites.get(1, keys.getFirst())).isNotNull();
  }

  /** Each key changes many times per round trip, so only a read under holds can succeed. */
  @ParameterizedTest(name = "maxDelayMillis={0}")
  @ValueSource(ints = {15, 80})
  void multiGetOfHotKeysIsConsistentInBothSites(int maxDelayMillis) {
    startCluster(1, ClusterSettings.of(2, 3, 3, 3, Tuning.DEFAULT));
    List<String> keys = listKeys(3);
    startWriteChain(keys, getNode(0));
    sites.runSeconds(1);
    Update noise = Update.builder().increment("other", 1).build();
    for (int index = 0; index < 24; index++) {
      repeatRequest(
          index % 2, new Request.UpdateRecord(Schema.TABLE, keys.get(index % 3), noise, null));
    }
    cluster
        .getNetwork()
        .addFault(
            new LinkFault(
                (from, _) -> from.node() == 2,
                Traffic.CALL_REQUESTS,
                0,
                0,
                0.5,
                maxDelayMillis * 1_000_000L));

    for (int round = 0; round < 40; round++) {
      verifyMultiGet(cluster.getNodes(round % 4 == 0 ? 0 : 1).get(2), keys);
    }
  }

  @Test
  void multiGetDoesNotRepeatASlowOptimisticAttempt() {
    startCluster(1, ClusterSettings.of(1, 3, 2, 1, Tuning.DEFAULT));
    SimulatedNode gateway =
        cluster.createNode(0); // It has no replica, so all its calls are observed.
    gateway.start();
    List<String> keys = listKeys(2);
    for (int index = 0; index < 24; index++) {
      repeatRequest(
          0, new Request.UpdateRecord(Schema.TABLE, keys.get(index % 2), INCREMENT, null));
    }
    sites.runSeconds(2);
    var request = new Request.MultiGet(Schema.TABLE, keys, null);
    cluster.call(gateway, request);
    List<ReplicaRequest> calls = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (from, _, message) -> {
              if (gateway.hasAddress(from) && message instanceof RequestMessage.Call call) {
                calls.add(call.request());
                if (call.request() instanceof ReplicaRequest.ReadRecords read
                    && read.holdId() == ReplicaRequest.ReadRecords.NO_HOLD) {
                  gateway.setPaused(true);
                  cluster
                      .getEvents()
                      .schedule(Duration.ofMillis(600), () -> gateway.setPaused(false));
                }
              }
            });

    assertThat(cluster.call(gateway, request)).isInstanceOf(Response.Records.class);

    assertThat(calls).hasAtLeastOneElementOfType(ReplicaRequest.HoldWrites.class);
    assertThat(calls)
        .filteredOn(ReplicaRequest.CheckRecords.class::isInstance)
        .flatExtracting(call -> ((ReplicaRequest.CheckRecords) call).keys())
        .hasSameSizeAs(keys);
  }

  /** Checks that the counts are those of one instant of {@link #startWriteChain}. */
  private void verifyMultiGet(SimulatedNode gateway, List<String> keys) {
    var response =
        (Response.Records) cluster.call(gateway, new Request.MultiGet(Schema.TABLE, keys, null));
    List<Long> counts =
        response.records().stream()
            .map(record -> record.decodeBody().fields().get("count").asLong())
            .toList();
    assertThat(counts.reversed()).isSorted();
    assertThat(counts.getFirst() - counts.getLast()).isLessThanOrEqualTo(1);
  }

  private void repeatRequest(int site, Request request) {
    cluster.submit(cluster.getNodes(site).getFirst(), request, _ -> repeatRequest(site, request));
  }

  private void startCluster(int seed, int siteCount, int partitionCount) {
    startCluster(seed, ClusterSettings.of(siteCount, 3, partitionCount, 1, Tuning.DEFAULT));
  }

  private void startCluster(int seed, ClusterSettings settings) {
    sites = new ScriptedCluster(seed, settings);
    cluster = sites.cluster;
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.site() == 0 && message instanceof Announcement announcement) {
                announcedEpoch = Math.max(announcedEpoch, announcement.epoch().number());
              }
            });
  }

  /**
   * Increments {@code keys} in turn, and checks that no write has an epoch that had already ended.
   */
  private void startWriteChain(List<String> keys, SimulatedNode gateway) {
    long minEpoch = announcedEpoch;
    String key = keys.get(chainWriteCount++ % keys.size());
    cluster.submit(
        gateway,
        new Request.UpdateRecord(Schema.TABLE, key, INCREMENT, null),
        response -> {
          VersionVector version =
              new Tokens(new byte[32])
                  .verifyVersion(((Response.Written) response).version())
                  .epochs();
          assertThat(version.getCounter(0)).isGreaterThanOrEqualTo(minEpoch);
          startWriteChain(keys, gateway);
        });
  }

  private List<String> listKeys(int partitionCount) {
    return IntStream.range(0, partitionCount).mapToObj(sites::findKey).toList();
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.getNodes(0).get(nodeId);
  }
}
