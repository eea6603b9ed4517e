package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In site 0, node 0 has only its disk's reserve left, while site 1 keeps writing. */
final class DiskReserveTest {
  private static final int KEY_COUNT = 16;

  private ScriptedCluster sites;
  private List<SimulatedNode> nodes;
  private ConcurrentClients clients;

  @ParameterizedTest(name = "isSecondNodeDown={0}")
  @ValueSource(booleans = {false, true})
  void readsContinueWithASecondNodeFullOrDown(boolean isSecondNodeDown) {
    fillFirstDisk(Tuning.DEFAULT);
    SimulatedNode node = awaitPendingAdmission();
    if (isSecondNodeDown) {
      node.kill();
    } else {
      // The node notices its full disk before it receives the admission.
      node.setDiskNearlyFull(true);
      Runnable reconnect = sites.cluster.getNetwork().cut((_, to) -> node.hasAddress(to));
      sites.runSeconds(0.25);
      reconnect.run();
    }
    verifyReadsAndRecovery();
  }

  @Test
  void readsContinueAfterBothOtherNodesFailAndOneReturns() {
    fillFirstDisk(Tuning.DEFAULT);
    restartOneOfTwoNodes();
    verifyReadsAndRecovery();
  }

  @Test
  void readsContinueWithASecondNodeFullAfterTheLogWasCompacted() {
    fillFirstDisk(ScriptedCluster.SMALL_BOUNDS);
    nodes.get(1).setDiskNearlyFull(true);
    verifyReadsAndRecovery();
  }

  @Test
  void readsContinueWithASecondNodeDownAfterTheLogWasCompacted() {
    fillFirstDisk(ScriptedCluster.SMALL_BOUNDS);
    awaitPendingAdmission().kill();
    verifyReadsAndRecovery();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 4, 8})
  void readsContinueAfterOneOfTwoNodesReturnsToACompactedLog(int seed) {
    fillFirstDisk(seed, ScriptedCluster.SMALL_BOUNDS);
    restartOneOfTwoNodes();
    verifyReadsAndRecovery();
  }

  @ParameterizedTest(name = "isSpaceFreed={0}")
  @ValueSource(booleans = {false, true})
  void readsWaitForTheSecondNodeOrForSpaceAfterTheReserveIsUsed(boolean isSpaceFreed) {
    fillFirstDisk(ScriptedCluster.SMALL_BOUNDS);
    nodes.get(0).setDiskFull(true);
    SimulatedNode secondNode = awaitPendingAdmission();
    secondNode.kill();
    sites.runSeconds(4);
    assertThat(sites.call(0, new Request.Scan(TABLE, KEY_COUNT, null, null)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isIn(ErrorCode.NO_QUORUM, ErrorCode.OVERLOADED));

    if (isSpaceFreed) {
      nodes.get(0).setDiskFull(false);
      nodes.get(0).setDiskNearlyFull(false);
    } else {
      secondNode.start();
    }
    sites.runSeconds(15);

    assertThat(sites.scan(0)).as("the records of a scan").hasSize(KEY_COUNT);
  }

  @Test
  @ExpectedToFail("an admission cannot commit while only one running replica can store entries")
  void readsContinueWithASecondNodeDownAfterTheReserveIsUsed() {
    fillFirstDisk(ScriptedCluster.SMALL_BOUNDS);
    nodes.get(0).setDiskFull(true);
    awaitPendingAdmission().kill();
    sites.runSeconds(4);

    assertThat(sites.scan(0)).as("the records of a scan").hasSize(KEY_COUNT);
  }

  private void fillFirstDisk(Tuning tuning) {
    fillFirstDisk(1, tuning);
  }

  private void fillFirstDisk(int seed, Tuning tuning) {
    sites = new ScriptedCluster(seed, 2, tuning);
    nodes = sites.cluster.getNodes(0);
    clients = new ConcurrentClients(sites.cluster, 1, KEY_COUNT, DiskReserveTest::createUpdate);
    nodes.get(0).setDiskNearlyFull(true);
    sites.runSeconds(3);
  }

  /**
   * Runs until an epoch is announced; returns the node that is neither full nor the coordinator.
   */
  private SimulatedNode awaitPendingAdmission() {
    long coordinatorId = new SiteOperator(sites, 0).getStatus("coordinator").asLong();
    var isAnnounced = new AtomicBoolean();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (from, _, message) ->
                isAnnounced.compareAndSet(
                    false, from.site() == 0 && Traffic.EPOCH_ANNOUNCEMENTS.includes(message)));
    assertThat(sites.cluster.getEvents().runUntil(isAnnounced::get, Duration.ofSeconds(1)))
        .isTrue();
    return nodes.get(coordinatorId == 1 ? 2 : 1);
  }

  private void restartOneOfTwoNodes() {
    nodes.get(1).crash();
    nodes.get(2).crash();
    nodes.get(2).start();
  }

  private void verifyReadsAndRecovery() {
    sites.runSeconds(4);
    assertThat(sites.scan(0)).as("the records of a scan").hasSize(KEY_COUNT);
    Update update = Update.builder().increment("count", 1).build();
    assertThat(sites.call(0, new Request.UpdateRecord(TABLE, sites.findKey(1), update, null)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FULL));
    int writeCount = clients.stopClients();
    nodes.forEach(node -> node.setDiskNearlyFull(false));
    sites.cluster.startNodes();
    assertThat(sites.awaitTotalCount()).isEqualTo(writeCount);
  }

  private static Request createUpdate(int index) {
    Update update = Update.builder().increment("count", 1).set("note", "x".repeat(2000)).build();
    return new Request.UpdateRecord(
        TABLE, "k" + index % KEY_COUNT, update, IdempotencyKey.of("w" + index));
  }
}
