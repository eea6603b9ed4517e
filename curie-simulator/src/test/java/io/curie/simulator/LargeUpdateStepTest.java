package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Measures a step's work by its allocations, which unlike its time do not depend on the machine.
 */
final class LargeUpdateStepTest {
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private long allocatedBytes;
  private long maxStepBytes;

  @Test
  void largeUpdateIsAppliedInSteps() {
    var sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);
    Map<String, Integer> members =
        IntStream.range(0, 50_000).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1));
    Update update = Update.builder().set("members", members).build();
    List<Response> responses = new ArrayList<>();
    sites.cluster.submit(
        0, new Request.UpdateRecord(Schema.TABLE, "case", update, null), responses::add);
    measureSteps(sites, responses, 1);

    assertThat(responses).singleElement().isInstanceOf(Response.Written.class);
    assertThat(maxStepBytes).isLessThan(16 << 20);
  }

  @Test
  void concurrentGetsOfALargeRecordAreRenderedInSteps() {
    var sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);
    sites.update(0, "case", Update.builder().set("note", "x".repeat(300_000)));
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      sites.cluster.submit(0, new Request.Get(Schema.TABLE, "case", null), responses::add);
    }

    measureSteps(sites, responses, 200);

    assertThat(responses).hasSize(200).hasOnlyElementsOfType(Response.Found.class);
    assertThat(maxStepBytes).isLessThan(16 << 20);
  }

  @ParameterizedTest(name = "isWrite={0}")
  @ValueSource(booleans = {false, true})
  void requestForAKeyLeavesItsLargeMergeToTheWorker(boolean isWrite) {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
    sites.update(1, "case", Update.builder().set("status", "open"));
    sites.runSeconds(2);
    sites.cluster.getNodes(1).forEach(node -> node.setMinWorkerNanos(900_000_000));
    Map<String, Integer> members =
        IntStream.range(0, 50_000).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1));
    sites.update(0, "case", Update.builder().set("members", members));
    sites.update(0, "marker", Update.builder().set("status", "open"));
    while (sites.get(1, "marker") == null) {
      sites.runSeconds(0.02);
    }
    Update update = Update.builder().set("status", "closed").build();
    Request request =
        isWrite
            ? new Request.UpdateRecord(Schema.TABLE, "case", update, null)
            : new Request.Get(Schema.TABLE, "case", List.of(FieldPath.parse("members.7")));
    List<Response> responses = new ArrayList<>();
    sites.cluster.submit(1, request, responses::add);

    measureSteps(sites, responses, 1);

    assertThat(responses).noneMatch(Response.Failure.class::isInstance);
    assertThat(maxStepBytes).isLessThan(12 << 20);
  }

  @Test
  void slowMergeDelaysNeitherTheCatalogNorAnotherLargeGet() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
    sites.update(1, "read", Update.builder().set("note", "x".repeat(300_000)));
    sites
        .cluster
        .getNodes(1)
        .forEach(node -> node.setMinWorkerNanos(Duration.ofMinutes(1).toNanos()));
    sites.update(0, "case", Update.builder().set("note", "x".repeat(3 << 20)));
    sites.runSeconds(3);
    long startNanos = sites.cluster.getEvents().getNowNanos();

    assertThat(sites.call(1, new Request.ListTables())).isInstanceOf(Response.Tables.class);
    assertThat(sites.get(1, "read")).isNotNull();

    assertThat(Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
    assertThat(sites.get(1, "case")).as("the admitted record").isNotNull();
  }

  @Test
  void slowUpdateDelaysNoOtherKeyOfItsPartition() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(1, 3, 1, 1, Tuning.DEFAULT));
    sites.update(0, "read", Update.builder().set("status", "open"));
    sites.update(0, "case", Update.builder().set("note", "x".repeat(300_000)));
    sites.cluster.getNodes(0).forEach(node -> node.setMinWorkerNanos(400_000_000));
    sites.cluster.submit(0, new Request.DeleteRecord(Schema.TABLE, "case", null, null), _ -> {});
    sites.runSeconds(0.1);
    long startNanos = sites.cluster.getEvents().getNowNanos();

    sites.get(0, "read");

    assertThat(Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void readBesideASlowUpdateSeesEachAcknowledgedWriteOfItsKey() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
    for (int round = 0; round < 6; round++) {
      sites.update(0, "case", Update.builder().set("note", "x".repeat(300_000)));
      sites.runSeconds(1);
      var slowNode = sites.cluster.getNodes(0).get(round % 3);
      slowNode.setMinWorkerNanos(600_000_000);
      sites.cluster.submit(0, new Request.DeleteRecord(Schema.TABLE, "case", null, null), _ -> {});
      sites.runSeconds(0.05);
      String key = "written-" + round;
      sites.update(round / 3, key, Update.builder().set("status", "open"));
      while (sites.get(0, key) == null) {
        sites.runSeconds(0.02);
      }

      List<Response> responses = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        sites.cluster.submit(0, new Request.Get(Schema.TABLE, key, null), responses::add);
      }
      slowNode.setMinWorkerNanos(0);
      sites.runSeconds(3);
      assertThat(responses).hasSize(30).hasOnlyElementsOfType(Response.Found.class);
    }
  }

  @Test
  void slowUpdateDelaysNoWriteOfAnotherKey() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(1, 3, 1, 1, Tuning.DEFAULT));
    sites.update(0, "case", Update.builder().set("note", "x".repeat(300_000)));
    sites.cluster.getNodes(0).forEach(node -> node.setMinWorkerNanos(400_000_000));
    sites.cluster.submit(0, new Request.DeleteRecord(Schema.TABLE, "case", null, null), _ -> {});
    sites.runSeconds(0.1);
    long startNanos = sites.cluster.getEvents().getNowNanos();

    sites.update(0, "other", Update.builder().set("status", "open"));

    assertThat(Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  @ParameterizedTest(name = "historyDays={0}")
  @ValueSource(ints = {0, 7})
  void slowUpdatesDelayNoWriteOfAnotherKeyWhileAnotherSiteWrites(int historyDays) {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
    sites.call(0, new Request.PutTable(Schema.TABLE, false, Map.of(), historyDays));
    sites.runSeconds(3);
    sites.cluster.getNodes(0).forEach(node -> node.setMinWorkerNanos(200_000_000));
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      Update update = Update.builder().set("note", "x".repeat(300_000) + index).build();
      sites.cluster.submit(
          0, new Request.UpdateRecord(Schema.TABLE, "case-" + index, update, null), responses::add);
    }

    int writeCount = 0;
    while (responses.size() < 2) {
      sites.update(1, "remote", Update.builder().set("status", writeCount));
      long startNanos = sites.cluster.getEvents().getNowNanos();
      sites.update(0, "other", Update.builder().set("status", writeCount++));
      assertThat(Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos))
          .isLessThan(Duration.ofMillis(100));
      sites.runSeconds(0.05);
    }

    assertThat(writeCount).isGreaterThan(10);
    assertThat(responses).hasOnlyElementsOfType(Response.Written.class);
    assertThat(sites.awaitConvergence()).hasSize(4);
  }

  /** Each seed mixes large increments with small and remote writes of their key, and failovers. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void earlyEvaluationAppliesEachWriteOnceOnAllReplicas(int seed) {
    var sites = new ScriptedCluster(seed, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
    sites.call(0, new Request.PutTable(Schema.TABLE, false, Map.of(), seed % 2 * 7));
    sites.runSeconds(3);
    sites.cluster.getNodes(0).forEach(node -> node.setMinWorkerNanos(30_000_000));
    var random = new Random(seed);
    List<Response> responses = new ArrayList<>();

    for (int index = 0; index < 100; index++) {
      Update.Builder update = Update.builder().increment("count", 1);
      if (random.nextInt(5) == 0) {
        update.set("note", "x".repeat(270_000) + index);
      }
      String key = "case-" + random.nextInt(3);
      sites.cluster.submit(
          random.nextInt(4) / 3,
          new Request.UpdateRecord(Schema.TABLE, key, update.build(), null),
          responses::add);
      if (index % 30 == 29) {
        sites.cluster.getNodes(0).get(index / 30).handOffLeaderships();
      }
      sites.runSeconds(random.nextDouble(0.2));
    }
    sites.cluster.awaitResponses();

    assertThat(responses).hasSize(100).hasOnlyElementsOfType(Response.Written.class);
    assertThat(sites.awaitTotalCount()).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "a leader does not know the size of a record that it has not read since its start",
      withExceptions = AssertionError.class)
  void slowUpdateAfterARestartDelaysNoWriteOfAnotherKey() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(1, 3, 1, 1, Tuning.DEFAULT));
    sites.update(0, "case", Update.builder().set("note", "x".repeat(300_000)));
    sites.runSeconds(120);
    sites.cluster.getNodes(0).forEach(SimulatedNode::crash);
    sites.cluster.startNodes();
    sites.runSeconds(5);
    sites.update(0, "other", Update.builder().set("status", "new"));
    sites.cluster.getNodes(0).forEach(node -> node.setMinWorkerNanos(400_000_000));
    sites.cluster.submit(0, new Request.DeleteRecord(Schema.TABLE, "case", null, null), _ -> {});
    sites.runSeconds(0.1);
    long startNanos = sites.cluster.getEvents().getNowNanos();

    sites.update(0, "other", Update.builder().set("status", "open"));

    assertThat(Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void partlyMergedKeyDoesNotDelayTheCatalog() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
    sites.cluster.getNodes(1).forEach(node -> node.setMinWorkerNanos(1_000_000_000));
    Update update = Update.builder().set("note", "x".repeat(1 << 20)).build();
    for (int index = 0; index < 4; index++) {
      sites.cluster.submit(
          0, new Request.UpdateRecord(Schema.TABLE, "case", update, null), _ -> {});
    }

    for (int index = 0; index < 8; index++) {
      sites.runSeconds(0.5);
      long startNanos = sites.cluster.getEvents().getNowNanos();
      assertThat(sites.call(1, new Request.ListTables())).isInstanceOf(Response.Tables.class);
      assertThat(Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos))
          .isLessThan(Duration.ofMillis(100));
    }
  }

  private void measureSteps(ScriptedCluster sites, List<Response> responses, int responseCount) {
    allocatedBytes = threads.getCurrentThreadAllocatedBytes();
    sites
        .cluster
        .getEvents()
        .runUntil(
            () -> {
              recordStep();
              return responses.size() == responseCount;
            },
            Duration.ofSeconds(30));
  }

  private void recordStep() {
    long totalBytes = threads.getCurrentThreadAllocatedBytes();
    maxStepBytes = Math.max(maxStepBytes, totalBytes - allocatedBytes);
    allocatedBytes = totalBytes;
  }
}
