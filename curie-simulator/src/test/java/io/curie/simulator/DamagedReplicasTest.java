package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Tuning;
import io.curie.storage.wal.MemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site after a power loss that has damaged some logs, but no acknowledged write on two nodes. */
final class DamagedReplicasTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);
  private final SiteOperator site = new SiteOperator(sites, 0);

  @BeforeEach
  void writeRecord() {
    site.increment("case-1", "first");
    sites.runSeconds(1);
  }

  @Test
  void wipedFounderAbstainsAfterTheOtherFoundersWereReplaced() {
    replaceNode(1);
    replaceNode(2);
    crashAllNodes();
    site.getNode(0).wipe();
    damageLog(3, DamagedReplicasTest::garbleUnusedSectors);
    startNodesAndVerifyReads(0, 3, 4);
  }

  @Test
  void twoReplicasServeAlthoughOneHasAGarbledTail() {
    crashAllNodes();
    damageLog(1, DamagedReplicasTest::garbleUnusedSectors);
    startNodesAndVerifyReads(0, 1);
  }

  @Test
  void intactReplicaRefillsTwoWithOneBadFrameEach() {
    corruptFramesOfTwoNodes();
    startNodesAndVerifyReads(0, 1, 2);
  }

  @Test
  void intactReplicaRefillsTwoWithoutTheirLastFrames() {
    crashAllNodes();
    for (int nodeId : List.of(1, 2)) {
      damageLog(
          nodeId, log -> log.damage(MemoryDisk.Damage.CORRUPT_LAST_WRITE, new RandomSource(1)));
    }

    startNodesAndVerifyReads(0, 1, 2);
  }

  @Test
  void statusWithoutACoordinatorNamesTheRecoveringNodes() {
    crashAllNodes();
    for (int nodeId : List.of(1, 2)) {
      damageLog(
          nodeId,
          log -> log.damage(MemoryDisk.Damage.DELETED_FILE_AND_END_MARK, new RandomSource(1)));
    }
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);
    sites.runSeconds(3);
    assertThat(site.getStatus("state")).isEqualTo(Value.from("no_coordinator"));
    assertThat(site.listNodeValues("recovering"))
        .containsExactly(Value.FALSE, Value.TRUE, Value.TRUE);
  }

  private void replaceNode(int oldId) {
    SimulatedNode added = sites.cluster.createNode(0);
    added.start();
    ClusterConfig.Node node = ClusterSettings.describeNode(0, added.getId());
    Map<String, Object> arguments =
        Map.of(
            "old_id",
            oldId,
            "id",
            node.id(),
            "zone",
            node.zone(),
            "peer_endpoint",
            node.peerEndpoint(),
            "client_endpoint",
            node.clientEndpoint());
    site.waitUntil(_ -> site.call("node.replace", arguments) instanceof Response.Admin);
    site.waitUntil(_ -> site.call("node.remove", Map.of("id", oldId)) instanceof Response.Admin);
    site.getNode(oldId).crash();
    sites.runSeconds(2);
  }

  private void corruptFramesOfTwoNodes() {
    crashAllNodes();
    var random = new RandomSource(1);
    damageLog(1, log -> log.damage(MemoryDisk.Damage.CORRUPT_PREVIOUS_WRITE, random));
    damageLog(2, log -> log.damage(MemoryDisk.Damage.CORRUPT_LAST_WRITE, random));
  }

  private void crashAllNodes() {
    sites.cluster.getNodes(0).forEach(SimulatedNode::crash);
  }

  private void damageLog(int nodeId, Consumer<MemoryDisk> damage) {
    damage.accept(site.getNode(nodeId).getLogDisk(0));
  }

  private static void garbleUnusedSectors(MemoryDisk log) {
    log.listFiles().forEach(name -> log.corrupt(name, log.readFile(name).length - 1));
  }

  private void startNodesAndVerifyReads(Integer... nodeIds) {
    List.of(nodeIds).forEach(id -> site.getNode(id).start());
    sites.runSeconds(15);
    assertThat(sites.scan(0)).as("the records of a scan").containsOnlyKeys("case-1");
  }
}
