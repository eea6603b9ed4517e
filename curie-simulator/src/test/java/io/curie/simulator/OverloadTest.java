package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage;
import io.curie.partition.catchup.CatchUpMessage;
import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Message;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Scenarios under load, on slow machines that a few thousand requests a second saturate. */
final class OverloadTest {
  private static final int KEY_COUNT = 6000;
  private static final int CLIENT_COUNT = 200;

  /** The log holds seconds of the load, as on a server, and most records are on disk. */
  private static final Tuning BOUNDS =
      new Tuning(
          256 << 10, 1 << 20, 512, 1 << 20, 64 << 10, 4 << 10, 2000, 128 << 20, Duration.ofDays(1));

  private final Set<ErrorCode> errors = new HashSet<>();
  private final Set<Class<?>> messageTypes = new HashSet<>();
  private final RandomSource random = new RandomSource(1);
  private ScriptedCluster sites;
  private int changedKeyCount = KEY_COUNT / 4;
  private long seed = 1;
  private int preVoteCount;
  private int startedCount;
  private long maxLatencyNanos;
  private boolean isLoadRunning;
  private boolean isDataCached = true;

  @ParameterizedTest
  @CsvSource({KEY_COUNT / 2 + ", true", KEY_COUNT + ", true", KEY_COUNT / 4 + ", false"})
  void healAt60PercentLoadFailsNoRequestAndLosesNoLeadership(int keyCount, boolean isCached) {
    isDataCached = isCached;
    changedKeyCount = keyCount;
    runHealAt60PercentLoad();

    verifyUndisturbed(CatchUpMessage.RowChunk.class);
  }

  @Test
  void healAt80PercentLoadFailsNoRequest() {
    verifyHealOfUncachedRecords(0.8);
  }

  /** A single seed can pass by chance. */
  @Test
  void replayNearSaturationFailsNoRequest() {
    for (seed = 1; seed <= 6; seed++) {
      verifyHealOfUncachedRecords(0.9);
    }
  }

  @Test
  void healNearSaturationEndsAndFailsNoRequest() {
    verifyWholeHeal(0.9, 2);
  }

  @Test
  @ExpectedToFail(
      value = "the heal needs more CPU time than the clients leave",
      withExceptions = AssertionError.class)
  void healAt95PercentLoadFailsNoRequest() {
    // About one seed in five passes.
    for (int healSeed = 1; healSeed <= 5; healSeed++) {
      verifyWholeHeal(0.95, healSeed);
    }
  }

  private void verifyWholeHeal(double loadFraction, int healSeed) {
    seed = healSeed;
    startHealOfUncachedRecords(loadFraction);

    for (int second = 0; second < 60 && listKeys(createQuery("closed")).isEmpty(); second++) {
      sites.runSeconds(1);
    }
    assertThat(listKeys(createQuery("closed"))).isNotEmpty();
    sites.runSeconds(5);

    stopLoad();
    assertThat(errors).isEmpty();
  }

  private void verifyHealOfUncachedRecords(double loadFraction) {
    startHealOfUncachedRecords(loadFraction);
    sites.runSeconds(8);

    stopLoad();
    assertThat(errors).isEmpty();
  }

  private void startHealOfUncachedRecords(double loadFraction) {
    isDataCached = false;
    startCluster(2);
    double capacity = measureCapacity();
    sites.isolate(1);
    runClosedLoop(
        1, (int) (capacity / 2), index -> createWrite(index % KEY_COUNT, "status", "closed"));
    startLoad(loadFraction * capacity);
    sites.runSeconds(1);
    sites.heal();
  }

  private void runHealAt60PercentLoad() {
    startCluster(2);
    double capacity = measureCapacity();
    sites.isolate(1);
    sites.runSeconds(4);
    runClosedLoop(1, changedKeyCount, index -> createWrite(index, "status", "closed"));
    startLoad(0.6 * capacity);
    sites.heal();

    var query = createQuery("open");
    for (int second = 0; second < 60 && !listKeys(query).isEmpty(); second++) {
      sites.runSeconds(1);
    }

    assertThat(listKeys(query)).isEmpty();
    sites.runSeconds(3);
  }

  @Test
  void backlogOfAShortCutIsReplayedInSmallAdmissions() {
    startCluster(2);
    double capacity = measureCapacity();
    sites.isolate(1);
    startLoad(0.4 * capacity);
    sendNextRequest(1, 1e9 / (0.4 * capacity));
    sites.runSeconds(2.5);
    maxLatencyNanos = 0;
    sites.heal();

    sites.runSeconds(5);

    verifyUndisturbed(StreamMessage.Batch.class);
    // Admitting the whole backlog at once delays requests by about half a second.
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(250));
    assertThat(messageTypes).doesNotContain(CatchUpMessage.RowChunk.class);
  }

  @Test
  void refillAt60PercentLoadFailsNoRequestAndLosesNoLeadership() {
    startCluster(1);
    double capacity = measureCapacity();
    SimulatedNode node = sites.cluster.getNodes(0).getLast();
    node.wipe();
    sites.runSeconds(3);
    node.start();
    sites.cluster.startNodes();
    startLoad(0.6 * capacity);

    maxLatencyNanos = 0;
    sites.runSeconds(12);

    assertThat(new SiteOperator(sites, 0).execute("node.ok_to_stop", Map.of("id", 0)))
        .containsEntry("ok", Value.of(true));
    verifyUndisturbed(GroupMessage.SnapshotChunk.class);
    // A read that waits for a replica's replay of its log takes over half a second.
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(150));
  }

  @Test
  void twiceTheCapacityIsShedAsOverloadedAndLosesNoLeadership() {
    startCluster(1);
    startLoad(2 * measureCapacity());

    sites.runSeconds(5);

    stopLoad();
    assertThat(errors).containsExactly(ErrorCode.OVERLOADED);
    assertThat(preVoteCount).isZero();
  }

  private void startCluster(int siteCount) {
    ClusterSettings settings =
        ClusterSettings.of(siteCount, 3, 6, 1, BOUNDS).withCosts(CostModel.of(10));
    sites = new ScriptedCluster(seed, isDataCached ? settings.withCachedData() : settings);
    runClosedLoop(
        0,
        KEY_COUNT,
        index -> createWrite(index, "status", index < changedKeyCount ? "open" : "new"));
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
  }

  /** Spans several checkpoints, because reads from the write buffer are free. */
  private double measureCapacity() {
    return runClosedLoop(0, 3 * KEY_COUNT, _ -> createMixedRequest());
  }

  private void verifyUndisturbed(Class<?> transferMessageType) {
    stopLoad();
    assertThat(messageTypes).contains(transferMessageType);
    assertThat(errors).isEmpty();
    assertThat(preVoteCount).isZero();
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
  }

  /** Runs {@code requestCount} requests as fast as possible, and returns their rate per second. */
  private double runClosedLoop(int site, int requestCount, IntFunction<Request> factory) {
    long startNanos = sites.cluster.getEvents().getNowNanos();
    startedCount = 0;
    for (int client = 0; client < CLIENT_COUNT; client++) {
      runClient(site, requestCount, factory);
    }
    while (startedCount < requestCount) {
      sites.cluster.awaitResponses();
    }
    sites.cluster.awaitResponses();
    return requestCount * 1e9 / (sites.cluster.getEvents().getNowNanos() - startNanos);
  }

  private void runClient(int site, int requestCount, IntFunction<Request> factory) {
    if (startedCount < requestCount) {
      submit(site, factory.apply(startedCount++), () -> runClient(site, requestCount, factory));
    }
  }

  /** Sends site 0 {@code ratePerSecond} requests, at random times and whatever it answers. */
  private void startLoad(double ratePerSecond) {
    sites.cluster.getNetwork().addObserver((_, _, message) -> recordMessage(message));
    isLoadRunning = true;
    sendNextRequest(0, 1e9 / ratePerSecond);
  }

  private void sendNextRequest(int site, double meanIntervalNanos) {
    if (isLoadRunning) {
      submit(site, createMixedRequest(), () -> {});
      long delayNanos = (long) (random.nextExponential() * meanIntervalNanos);
      sites
          .cluster
          .getEvents()
          .schedule(delayNanos, () -> sendNextRequest(site, meanIntervalNanos));
    }
  }

  private void stopLoad() {
    isLoadRunning = false;
    sites.cluster.awaitResponses();
  }

  private void submit(int site, Request request, Runnable onDone) {
    long startNanos = sites.cluster.getEvents().getNowNanos();
    sites.cluster.submit(
        site,
        request,
        response -> {
          maxLatencyNanos =
              Math.max(maxLatencyNanos, sites.cluster.getEvents().getNowNanos() - startNanos);
          if (response instanceof Response.Failure failure) {
            errors.add(failure.code());
          }
          onDone.run();
        });
  }

  /** A replica that has lost its leader starts with a pre-vote; a planned hand-over has none. */
  private void recordMessage(Message message) {
    messageTypes.add(message.getClass());
    if (message instanceof GroupMessage.Batch batch) {
      for (GroupMessage.Envelope envelope : batch.envelopes()) {
        if (envelope.message() instanceof RaftMessage.VoteRequest vote && vote.isPreVote()) {
          preVoteCount++;
        }
      }
    }
  }

  private List<String> listKeys(Request query) {
    Response response = sites.call(0, query);
    assertThat(response).isInstanceOf(Response.QueryPage.class);
    return ((Response.QueryPage) response).keys();
  }

  private Request createMixedRequest() {
    int index = random.nextInt(KEY_COUNT);
    return switch (random.nextInt(10)) {
      case 0 -> createQuery("closed");
      case 1, 2, 3 -> createWrite(index, "note", "note" + random.nextInt());
      default -> new Request.Get(TABLE, "k" + index, null);
    };
  }

  private static Request createQuery(String status) {
    return new Request.Query(
        TABLE, INDEX, Where.equal("status", status), Order.ANY, 10, null, null);
  }

  private static Request createWrite(int index, String field, String value) {
    return new Request.UpdateRecord(
        TABLE, "k" + index, Update.builder().set(field, value).build(), null);
  }
}
