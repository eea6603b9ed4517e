package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.layout.Placement;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What clients and operators see of a lost majority, a returning site and a drain. */
final class OutageScenarioTest {
  private static final int PARTITION_COUNT = 14;

  private ScriptedCluster sites;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          two followers are killed,    7, false, false
          two followers are paused,    7, false, true
          the coordinator is killed,   7, true,  false
          the coordinator is paused,   7, true,  true
          the coordinator is left,     3, false, false
          it is left by a pause,       3, false, true
          the control group is killed, 3, true,  false
          the control group is paused, 3, true,  true
          """)
  void refusesAtOnceAndForGood(
      String scenario, int nodeCount, boolean hasCoordinator, boolean isPause) {
    verifyRefusals(nodeCount, hasCoordinator, isPause, /* earlierWriteCount= */ 0);
    verifyRefusals(nodeCount, hasCoordinator, isPause, /* earlierWriteCount= */ 10);
  }

  private void verifyRefusals(
      int nodeCount, boolean hasCoordinator, boolean isPause, int earlierWriteCount) {
    createSites(2, nodeCount);
    var site = new SiteOperator(sites, 0);
    List<SimulatedNode> failed = selectNodesWithCommonPartition(site, hasCoordinator);
    List<SimulatedNode> gateways = new ArrayList<>(sites.cluster.getNodes(0));
    gateways.removeAll(failed);
    int writtenCount = 0;
    // A busy coordinator's last epoch is not yet released, so it repeats that.
    for (; writtenCount < earlierWriteCount; writtenCount++) {
      sites.update(0, "busy", Update.builder().increment("count", 1));
      sites.runSeconds(0.05);
    }
    failed.forEach(isPause ? node -> node.setPaused(true) : SimulatedNode::kill);
    sites.runSeconds(2);

    List<Integer> refusedPartitions = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      String key = sites.findKey(partition);
      for (SimulatedNode gateway : gateways) {
        Update update = Update.builder().increment("count", 1).build();
        Response write = callPromptly(gateway, new Request.UpdateRecord(TABLE, key, update, null));
        Response read = callPromptly(gateway, new Request.Get(TABLE, key, null));
        if (write instanceof Response.Failure failure) {
          assertThat(failure.code()).isEqualTo(ErrorCode.NO_QUORUM);
          assertThat(read).isEqualTo(failure);
          refusedPartitions.add(partition);
        } else {
          assertThat(read).isInstanceOf(Response.Found.class);
          writtenCount++;
        }
      }
    }
    assertThat(refusedPartitions).isNotEmpty();
    assertThat(gateways).noneMatch(gateway -> getAvailability(gateway).isServing());
    if (nodeCount > 3) {
      sites.runSeconds(1.5);
      var other = new SiteOperator(sites, 1);
      assertThat(other.getStatus("state")).isEqualTo(Value.of("degraded"));
      assertThat(other.getStatus("availability")).isEqualTo(Value.of("ready"));
      assertThat(other.getStatus("peers", 0, "outage"))
          .isEqualTo(
              Value.from(
                  Map.of(
                      "partitions", refusedPartitions.stream().distinct().toList(),
                      "nodes_to_start",
                          failed.stream().map(SimulatedNode::getId).sorted().toList())));
    }

    failed.forEach(isPause ? node -> node.setPaused(false) : SimulatedNode::start);
    assertThat(sites.awaitTotalCount()).isEqualTo(writtenCount);
    assertThat(gateways).allMatch(gateway -> getAvailability(gateway).isServing());
  }

  @Test
  void returningSiteIsCatchingUpUntilItHasTheMissedWrites() {
    createSites(3, 3);
    sites.cluster.getNodes(0).forEach(SimulatedNode::kill);
    for (int index = 0; index < 300; index++) {
      sites.update(1, "case" + index, Update.builder().set("notes", "n".repeat(500)));
    }
    sites.runSeconds(12);
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);

    var site = new SiteOperator(sites, 0);
    SimulatedNode gateway = site.getNode(0);
    while (getAvailability(gateway) == SiteAvailability.NO_COORDINATOR) {
      sites.runSeconds(0.01);
    }
    assertThat(getAvailability(gateway)).isEqualTo(SiteAvailability.CATCHING_UP);
    assertThat(site.getStatus("state")).isEqualTo(Value.of("catching_up"));
    assertThat(site.getStatus("catching_up", "percent").asLong()).isLessThan(100);
    sites.update(0, "local", Update.builder().set("status", "open"));
    site.waitUntil(_ -> getAvailability(gateway) == SiteAvailability.READY);
    assertThat(sites.scan(0)).hasSize(301);
  }

  @Test
  void stepOfTheCoordinatorsClockIsNoOutage() {
    createSites(2, 3);
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);

    for (SimulatedNode node : nodes) {
      node.setClockOffset(Duration.ofSeconds(30));
      for (int step = 0; step < 100; step++) {
        sites.runSeconds(0.02);
        assertThat(getAvailability(node)).isEqualTo(SiteAvailability.READY);
      }
    }
  }

  @Test
  void sitesStayReadyThroughASplitAndItsHeal() {
    createSites(2, 3);
    sites.isolate(0);
    for (int step = 0; step < 250; step++) {
      if (step == 150) {
        sites.heal();
      }
      sites.update(step % 2, "case" + step, Update.builder().set("notes", "n".repeat(2000)));
      sites.runSeconds(0.1);
      assertThat(getAvailability(sites.cluster.getNodes(step % 2).getLast()))
          .isEqualTo(SiteAvailability.READY);
    }
  }

  @Test
  void siteThatReturnsCutOffBecomesReady() {
    createSites(2, 3);
    sites.isolate(0);
    restartSite(12);

    new SiteOperator(sites, 0)
        .waitUntil(site -> getAvailability(site.getNode(0)) == SiteAvailability.READY);
  }

  @Test
  void drainNeedsAReadySiteAndOutlastsARestart() {
    createSites(2, 3);
    var site = new SiteOperator(sites, 0);
    var other = new SiteOperator(sites, 1);
    site.execute("site.drain", Map.of());
    restartSite(1);
    sites.runSeconds(5);

    assertThat(getAvailability(site.getNode(2))).isEqualTo(SiteAvailability.DRAINED);
    assertThat(other.call("site.drain", Map.of()))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.PRECONDITION_FAILED));
    other.execute("site.drain", Map.of("force", true));
    site.execute("site.resume", Map.of());
    sites.runSeconds(0.5);
    assertThat(getAvailability(site.getNode(2))).isEqualTo(SiteAvailability.READY);
    assertThat(getAvailability(other.getNode(2))).isEqualTo(SiteAvailability.DRAINED);
  }

  @Test
  void rebuildTimerOutlastsTheCoordinatorAndMovesCountDown() {
    createSites(1, 5);
    var site = new SiteOperator(sites, 0);
    long coordinatorId = site.getStatus("coordinator").asLong();
    int deadId = (int) (coordinatorId + 1) % 5;
    site.getNode(deadId).kill();
    sites.runSeconds(200);
    site.getNode(coordinatorId).kill();
    sites.runSeconds(5);
    site.getNode(coordinatorId).start();
    sites.runSeconds(90);
    assertThat(site.getStatus("nodes", deadId, "rebuild_in_s").asLong()).isBetween(1L, 10L);

    List<Long> movingCounts = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      sites.runSeconds(0.005);
      movingCounts.add(site.getStatus("partitions", "moving_count").asLong());
    }
    movingCounts.removeIf(count -> count == 0);
    assertThat(site.getStatus("nodes", deadId, "replica_count").asLong()).isLessThanOrEqualTo(1);
    assertThat(movingCounts).isNotEmpty().isSortedAccordingTo(Comparator.reverseOrder());
  }

  private void createSites(int siteCount, int nodeCount) {
    Tuning tuning = ScriptedCluster.SMALL_BOUNDS;
    sites =
        new ScriptedCluster(
            1, ClusterSettings.of(siteCount, nodeCount, PARTITION_COUNT, 1, tuning));
    sites.runSeconds(10);
  }

  private void restartSite(int downtimeSeconds) {
    sites.cluster.getNodes(0).forEach(SimulatedNode::kill);
    sites.runSeconds(downtimeSeconds);
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);
  }

  private List<SimulatedNode> selectNodesWithCommonPartition(
      SiteOperator site, boolean hasCoordinator) {
    int coordinatorId = (int) site.getStatus("coordinator").asLong();
    List<Integer> replicas =
        Placement.createLayout(
                sites.cluster.getConfig(),
                Integer.parseUnsignedInt(site.getStatus("incarnation").asString(), 16))
            .replicas()
            .stream()
            .filter(
                nodeIds ->
                    nodeIds.contains(coordinatorId) == hasCoordinator
                        || sites.cluster.getNodes(0).size() == 3)
            .findFirst()
            .orElseThrow();
    return replicas.stream()
        .sorted(Comparator.comparing(id -> (id == coordinatorId) != hasCoordinator))
        .limit(2)
        .map(site::getNode)
        .toList();
  }

  private Response callPromptly(SimulatedNode gateway, Request request) {
    long startNanos = sites.cluster.getEvents().getNowNanos();
    Response response = sites.call(gateway, request);
    Duration latency = Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos);
    assertThat(latency)
        .as("%s on %s: %s", request, gateway, response)
        .isLessThan(Duration.ofMillis(50));
    return response;
  }

  private SiteAvailability getAvailability(SimulatedNode node) {
    return sites.call(node, new Request.GetTopology()) instanceof Topology topology
        ? topology.availability()
        : SiteAvailability.NO_COORDINATOR;
  }

  @Test
  void timeOfTheLastBackupOutlastsARestart() {
    createSites(1, 3);
    var site = new SiteOperator(sites, 0);
    assertThat(site.getStatus("last_backup_ms").asLong()).isZero();
    site.execute("backup.record", Map.of());
    long recordedMillis = site.getStatus("last_backup_ms").asLong();

    restartSite(1);
    sites.runSeconds(5);

    assertThat(site.getStatus("last_backup_ms").asLong()).isPositive().isEqualTo(recordedMillis);
  }
}
