package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small inputs that write many times the size of the store's buffers. */
final class WriteAmplificationTest {
  private static final int CHECKPOINT_BYTES = 128 << 10;
  private static final int KEY_COUNT = 90;

  private ScriptedCluster sites;
  private long maxCheckpointBytes;
  private int checkpointCount;

  @ParameterizedTest(name = "isCatchUp={0} restarts={1}")
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void smallEditsOfLargeRecordsAreMergedInBoundedParts(boolean isCatchUp, boolean restarts) {
    startSites(2, isCatchUp ? 64 : 1 << 20);
    Update.Builder content = Update.builder().set("note", "n".repeat(7000));
    IntStream.range(0, 60).forEach(field -> content.set("field" + field, "x".repeat(1000)));
    updateAll(content);
    sites.awaitConvergence();
    sites.isolate(0);
    Update edit = Update.builder().set("note", "short").increment("count", 1).build();
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.cluster.submit(
          0, new Request.UpdateRecord(Schema.TABLE, "case-" + index, edit, null), _ -> {});
    }
    sites.runSeconds(isCatchUp ? 10 : 1);
    observeCheckpoints(1);

    sites.heal();
    if (restarts) {
      assertThat(
              sites.cluster.getEvents().runUntil(() -> checkpointCount > 9, Duration.ofSeconds(30)))
          .isTrue();
      sites.cluster.getNodes(1).forEach(SimulatedNode::crash);
      sites.cluster.getNodes(1).forEach(SimulatedNode::start);
    }

    assertThat(sites.awaitTotalCount()).isEqualTo(KEY_COUNT);
    verifyCheckpointSizes();
  }

  @Test
  void refillInstallsManyPostingsInBoundedSteps() {
    var tuning =
        new Tuning(
            CHECKPOINT_BYTES,
            1 << 10,
            64,
            1 << 20,
            64 << 10,
            64 << 10,
            2000,
            128 << 20,
            Duration.ofDays(1));
    sites = new ScriptedCluster(1, ClusterSettings.of(1, 3, 1, 1, tuning));
    sites.call(
        0,
        new Request.PutIndex(Schema.TABLE, "product", FieldPath.parseAll(List.of("a", "b", "c"))));
    List<Integer> codes = IntStream.range(0, 32).boxed().toList();
    for (int index = 0; index < 24; index++) {
      sites.update(
          0,
          "case-" + index,
          Update.builder().set("a", codes).set("b", codes).set("c", index + "x".repeat(200)));
    }
    SimulatedNode node = sites.cluster.getNodes(0).getLast();
    node.wipe();
    node.setCheckpointObserver(
        sizeBytes -> maxCheckpointBytes = Math.max(maxCheckpointBytes, sizeBytes));

    node.start();

    sites.awaitQuiescence();
    assertThat(maxCheckpointBytes).isBetween(1L, 4L << 20);
  }

  private void startSites(int siteCount, int backlogBytes) {
    var tuning =
        new Tuning(
            CHECKPOINT_BYTES,
            1 << 20,
            backlogBytes,
            1 << 20,
            64 << 10,
            4 << 10,
            2000,
            128 << 20,
            Duration.ofDays(1));
    sites = new ScriptedCluster(1, ClusterSettings.of(siteCount, 3, 1, 1, tuning));
  }

  private void updateAll(Update.Builder update) {
    IntStream.range(0, KEY_COUNT).forEach(index -> sites.update(0, "case-" + index, update));
  }

  private void observeCheckpoints(int site) {
    for (SimulatedNode node : sites.cluster.getNodes(site)) {
      node.setCheckpointObserver(
          sizeBytes -> {
            checkpointCount++;
            maxCheckpointBytes = Math.max(maxCheckpointBytes, sizeBytes);
          });
    }
  }

  private void verifyCheckpointSizes() {
    sites.awaitQuiescence();
    assertThat(maxCheckpointBytes).isBetween(1L, 6L * CHECKPOINT_BYTES);
  }
}
