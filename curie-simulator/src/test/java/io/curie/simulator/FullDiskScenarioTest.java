package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node is full and has missed many writes, and a second one fails with writes in flight. */
final class FullDiskScenarioTest {
  private static final int KEY_COUNT = 16;

  private final long[] acknowledgedCounts = new long[KEY_COUNT];
  private final ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
  private boolean isWriting = true;

  @ParameterizedTest(name = "fullNode={0} downNode={1}")
  @CsvSource({"0, 1", "1, 0", "1, 2", "2, 0"})
  void readsContinue(int fullNode, int downNode) {
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    nodes.get(fullNode).setDiskFull(true);
    for (int key = 0; key < KEY_COUNT; key++) {
      incrementRepeatedly(key);
    }
    sites.runSeconds(4);

    nodes.get(downNode).kill();
    isWriting = false;
    verifyReads();

    // The remaining leader loses its majority, and is elected again.
    nodes.get(fullNode).setPaused(true);
    sites.runSeconds(3);
    nodes.get(fullNode).setPaused(false);
    verifyReads();

    int healthyNode = 3 - fullNode - downNode;
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      verifyDiskFullErrors(fullNode);
      nodes.get(healthyNode).crash();
      nodes.get(healthyNode).start();
      verifyReads();
    }

    nodes.get(fullNode).setDiskFull(false);
    sites.cluster.startNodes();
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
  }

  @Test
  void readsContinueAfterARestartWithManyUncommittedWrites() {
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    nodes.get(0).setDiskFull(true);
    for (int key = 0; key < KEY_COUNT; key++) {
      incrementRepeatedly(key);
    }
    sites.runSeconds(4);
    nodes.get(1).kill();
    isWriting = false;
    for (int index = 0; index < 16 * KEY_COUNT; index++) {
      incrementRepeatedly(index % KEY_COUNT);
    }
    sites.runSeconds(3);

    nodes.get(2).crash();
    nodes.get(2).start();
    verifyReads();
  }

  private void incrementRepeatedly(int key) {
    Update update = Update.builder().increment("count", 1).set("note", "x".repeat(500)).build();
    sites.cluster.submit(
        0,
        new Request.UpdateRecord(TABLE, "k" + key, update, null),
        response -> {
          acknowledgedCounts[key] += response instanceof Response.Written ? 1 : 0;
          if (isWriting) {
            sites.cluster.getEvents().schedule(1_000_000, () -> incrementRepeatedly(key));
          }
        });
  }

  private void verifyDiskFullErrors(int fullNode) {
    Update update = Update.builder().increment("count", 1).build();
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(sites.call(0, new Request.UpdateRecord(TABLE, "k" + key, update, null)))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FULL));
    }
    assertThat(new SiteOperator(sites, 0).getStatus("nodes", fullNode, "disk_full").asBoolean())
        .isTrue();
  }

  private void verifyReads() {
    sites.runSeconds(3);
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(sites.get(0, "k" + key).fields().get("count").asLong())
          .isGreaterThanOrEqualTo(acknowledgedCounts[key]);
    }
    assertThat(sites.scan(0)).hasSize(KEY_COUNT);
  }
}
