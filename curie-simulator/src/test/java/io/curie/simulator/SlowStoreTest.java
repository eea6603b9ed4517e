package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SlowStoreTest {
  /** With the usual syncs of 60 ms, the store ends this backlog during the check of epochs. */
  @Test
  void writeBacklogFailsNoRequest() {
    verifyBacklog(1400, 2.8, Duration.ofMillis(80));
  }

  @Test
  void writeBacklogFailsNoRequestInAnyRun() {
    int backlogCount = 0;
    for (int seed = 1; seed <= 20; seed++) {
      ScriptedCluster sites = createSlowSite(seed);
      List<Response> responses = scheduleWrites(sites, 1400);
      sites.runSeconds(2.8);
      backlogCount += responses.size() < 1300 ? 1 : 0;

      verifyReadsAndEpochs(sites, 0);

      sites.cluster.awaitResponses();
      assertThat(responses)
          .as("seed=%d", seed)
          .hasSize(1400)
          .hasOnlyElementsOfType(Response.Written.class);
    }
    assertThat(backlogCount)
        .as("the runs with over 100 waiting writes at the read")
        .isGreaterThan(10);
  }

  @Test
  void writeBacklogDelaysNeitherReadsNorEpochs() {
    ScriptedCluster sites = createSlowSite();
    scheduleWrites(sites, 1400);
    verifyReadsAndEpochs(sites, 2.8);
  }

  /** The reads of every run have the same limit, but about one run in 20 sheds only after 8 s. */
  @Test
  void backlogThatShedsWritesRefusesNoRead() {
    int seedCount = 20;
    int sheddingRunCount = 0;
    for (int seed = 1; seed <= seedCount; seed++) {
      ScriptedCluster sites = createSlowSite(seed);
      EventQueue events = sites.cluster.getEvents();
      List<Response> responses = scheduleWrites(sites, 8000, Duration.ofMillis(1));
      if (events.runUntil(
          () -> !responses.isEmpty() && isShedByGateway(responses.getLast()),
          Duration.ofSeconds(8))) {
        sheddingRunCount++;
      }

      List<Response> reads = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        sites.cluster.submit(0, new Request.Get(TABLE, "read", null), reads::add);
      }
      sites.runSeconds(0.5);

      assertThat(reads).as("seed=%d", seed).hasSize(30).hasOnlyElementsOfType(Response.Found.class);
    }
    assertThat(sheddingRunCount).isGreaterThan(seedCount * 3 / 4);
  }

  @Test
  void getOfAnotherKeyDoesNotWaitForTheStore() {
    for (int seed = 1; seed <= 5; seed++) {
      ScriptedCluster sites = createSlowSite(seed);
      scheduleWrites(sites, 4000, Duration.ofMillis(1));
      sites.runSeconds(3);

      List<Response> reads = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        sites.cluster.submit(0, new Request.Get(TABLE, "read", null), reads::add);
      }
      sites.runSeconds(0.15);

      assertThat(reads).as("seed=%d", seed).hasSize(30).hasOnlyElementsOfType(Response.Found.class);
    }
  }

  @Test
  void longerWriteBacklogFailsNoRequest() {
    verifyBacklog(2000, 3.5, Duration.ofMillis(60));
  }

  /** In most runs a follower is refilled, whose snapshot must not shrink the leader's buffers. */
  @Test
  void longerWriteBacklogFailsNoRequestInAnyRun() {
    for (int seed = 1; seed <= 60; seed++) {
      ScriptedCluster sites = createSlowSite(seed);
      List<Response> responses = scheduleWrites(sites, 2000);
      verifyReadsAndEpochs(sites, 3.5);
      sites.cluster.awaitResponses();
      assertThat(responses).hasOnlyElementsOfType(Response.Written.class);
    }
  }

  @Test
  void burstBeyondTheDeadlineLeavesNoOutcomeUnknown() {
    ScriptedCluster sites = createSlowSite();
    List<Response> responses = scheduleWrites(sites, 3500, Duration.ofNanos(100_000));
    sites.runSeconds(1);
    sites.cluster.awaitResponses();

    List<Response.Failure> failures =
        responses.stream()
            .filter(Response.Failure.class::isInstance)
            .map(Response.Failure.class::cast)
            .toList();
    assertThat(failures.stream().map(Response.Failure::code).distinct())
        .containsExactly(ErrorCode.OVERLOADED);
    assertThat(sites.scan(0).size()).isEqualTo(1 + responses.size() - failures.size());
  }

  private static boolean isShedByGateway(Response response) {
    return response instanceof Response.Failure failure && failure.message().contains("in flight");
  }

  private static ScriptedCluster createSlowSite() {
    return createSlowSite(1);
  }

  private static ScriptedCluster createSlowSite(long seed) {
    var sites =
        new ScriptedCluster(seed, ClusterSettings.of(1, 3, 1, 1, ScriptedCluster.SMALL_BOUNDS));
    sites.update(0, "read", Update.builder().set("status", "open"));
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(60_000_000));
    return sites;
  }

  /** The log commits a write every 2 ms, which is faster than checkpoints can store them. */
  private static List<Response> scheduleWrites(ScriptedCluster sites, int writeCount) {
    return scheduleWrites(sites, writeCount, Duration.ofMillis(2));
  }

  private static List<Response> scheduleWrites(
      ScriptedCluster sites, int writeCount, Duration interval) {
    EventQueue events = sites.cluster.getEvents();
    Update update = Update.builder().set("note", "x".repeat(1500)).build();
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      var request = new Request.UpdateRecord(TABLE, "case-" + index, update, null);
      events.schedule(
          interval.multipliedBy(index), () -> sites.cluster.submit(0, request, responses::add));
    }
    return responses;
  }

  private static void verifyReadsAndEpochs(ScriptedCluster sites, double secondsBeforeRead) {
    var operator = new SiteOperator(sites, 0);
    EventQueue events = sites.cluster.getEvents();
    sites.runSeconds(secondsBeforeRead);
    long epoch = operator.getStatus("epoch").asLong();
    long startNanos = events.getNowNanos();
    assertThat(sites.get(0, "read")).isNotNull();

    assertThat(Duration.ofNanos(events.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(500));
    sites.runSeconds(1.5);
    assertThat(operator.getStatus("epoch").asLong()).isGreaterThan(epoch + 1);
  }

  /**
   * Verifies one seed after another, until a run's backlog has outlasted the checks of reads and
   * epochs. The store is fast enough in some runs to end it sooner.
   */
  private static void verifyBacklog(int writeCount, double secondsBeforeRead, Duration syncTime) {
    boolean hasBacklogLasted = false;
    for (int seed = 1; seed <= 20 && !hasBacklogLasted; seed++) {
      ScriptedCluster sites = createSlowSite(seed);
      sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(syncTime.toNanos()));
      List<Response> responses = scheduleWrites(sites, writeCount);
      verifyReadsAndEpochs(sites, secondsBeforeRead);
      hasBacklogLasted = responses.size() < writeCount;
      sites.cluster.awaitResponses();
      assertThat(responses)
          .as("seed=%d", seed)
          .hasSize(writeCount)
          .hasOnlyElementsOfType(Response.Written.class);
    }
    assertThat(hasBacklogLasted).isTrue();
  }
}
