package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Any two sites that are connected, directly or through others, keep admitting each other's writes,
 * although all sites keep writing.
 */
final class ConnectedSitesTest {
  /** The admission of a shard with this heap holds about 170 KB. */
  private static final long SMALL_HEAP_BYTES = 8 << 20;

  private static final long LARGE_HEAP_BYTES = 128 << 20;
  private static final int KEY_COUNT = 200;
  private static final int LATER_KEY_COUNT = 20;

  private ScriptedCluster sites;
  private int probeCount;

  /** Run more of them with {@code -DconnectedSitesSeedCount}. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("connectedSitesSeedCount", 3));
  }

  /** Each phase has a split, links that flap, and then a random tree of links or a denser graph. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void writesCrossAnyConnectedTopology(int seed) {
    var random = new RandomSource(seed);
    int siteCount = random.nextInt(3, 6);
    startSites(seed, siteCount, random.chooseElement(List.of(1024, 64 << 10)));
    for (int site = 0; site < siteCount; site++) {
      if (random.nextBoolean(0.3)) {
        shrinkHeap(site);
      }
    }
    startLoad(Duration.ofMillis(100));
    for (int phase = 0; phase < 2; phase++) {
      int isolatedSite = random.nextInt(siteCount);
      sites.isolate(isolatedSite);
      submitBurst(isolatedSite);
      sites.runSeconds(random.nextInt(1, 10));
      for (int flap = random.nextInt(4); flap > 0; flap--) {
        connect(drawLinks(random, siteCount));
        sites.runSeconds(random.nextInt(200, 4000) / 1000.0);
      }
      connect(drawLinks(random, siteCount));
      sites.runSeconds(random.nextInt(10));
      submitBurst(random.nextInt(siteCount));
      verifyExchange(45);
    }
  }

  @Test
  void siteThatAwaitsACatchUpFromItsNeighborDoesNotStopThatNeighbor() {
    startSites(1, 3, 64 << 10);
    shrinkHeap(2);
    connect((from, to) -> Math.abs(from - to) == 1);
    startLoad(Duration.ofMillis(50));
    sites.runSeconds(8);
    sites.cluster.getNetwork().limitBandwidth(1);
    submitBurst(0);
    submitBurst(0);
    submitBurst(0);
    sites.runSeconds(15);
    sites.cluster.getNetwork().limitBandwidth(1000);

    verifyExchange(20);
  }

  /** Site 4 returns with a link to site 0 only, which is replaced by one to site 1. */
  @ParameterizedTest(name = "outageMillis={0}")
  @ValueSource(ints = {0, 300, 600})
  void receiversDoNotWaitForEachOtherAfterAChangeOfRelay(int outageMillis) {
    startSites(1, 5, 32);
    writeInSplit(4);
    connect((from, to) -> Math.max(from, to) < 4 || Math.min(from, to) == 0);
    new RowObserver(sites, 0).awaitRows(KEY_COUNT / 2);
    connect((from, to) -> Math.max(from, to) < 4);
    sites.runSeconds(outageMillis / 1000.0);
    connect((from, to) -> Math.max(from, to) < 4 || Math.min(from, to) == 1);

    verifyExchange(50);
  }

  @ParameterizedTest(name = "outageSeconds={0}")
  @ValueSource(ints = {40, 200})
  void transferKeepsItsRowsDuringAnOutageOfItsOnlySource(int outageSeconds) {
    startSites(1, 2, 32);
    writeInSplit(1);
    var rows = new RowObserver(sites, 0);
    sites.heal();
    rows.awaitRows(KEY_COUNT / 2);
    sites.isolate(1);
    sites.runSeconds(outageSeconds);
    sites.heal();

    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
    assertThat(rows.catchUpIds).hasSize(1);
    assertThat(rows.keys).hasSizeLessThan(KEY_COUNT * 5 / 4);
  }

  @Test
  void purgeEndsATransferWhoseSourceIsUnreachable() {
    startSites(1, 2, 32);
    writeInSplit(1);
    sites.heal();
    new RowObserver(sites, 0).awaitRows(KEY_COUNT / 2);
    sites.isolate(1);
    sites.update(0, "erased", Update.builder().set("status", "open"));
    sites.call(0, new Request.EraseRecord(Schema.TABLE, "erased", null));
    sites.runSeconds(60);

    Map<String, ?> key = Map.of("table", Schema.TABLE, "key", "erased");
    assertThat(new SiteOperator(sites, 0).execute("erasure.status", key))
        .containsEntry("state", Value.of("purged"));
  }

  @Test
  void catchUpThatIsKeptForALostSourceDoesNotDelayANeighbor() {
    startSites(1, 3, 32);
    writeInSplit(2);
    sites.heal();
    sites.cluster.getNetwork().cut((from, to) -> from.site() + to.site() == 3);
    new RowObserver(sites, 0).awaitRows(KEY_COUNT / 4);
    sites.cluster.getNodes(2).forEach(SimulatedNode::crash);
    sites.runSeconds(40);
    sites.isolate(0);
    for (int index = 0; index < 20; index++) {
      sites.update(0, "later-" + index, Update.builder().set("note", "x".repeat(2100)));
    }
    sites.runSeconds(5);

    sites.heal();
    sites.runSeconds(25);

    assertThat(sites.scan(1)).containsKey("later-19");
  }

  @Test
  void statusNamesTheNeighborThatReceivesNoRows() {
    startSites(1, 3, 64 << 10);
    writeInSplit(2);
    sites.heal();
    sites.cluster.getNetwork().drop(Traffic.CATCH_UP_ROWS, (_, to) -> to.site() == 1);
    sites.runSeconds(30);

    Value stall = new SiteOperator(sites, 0).getStatus("peers", 1, "stall");
    assertThat(stall).isNotEqualTo(Value.NULL);
    assertThat(stall.asMap().get("cause")).isEqualTo(Value.of("neighbor"));
  }

  /** The leader has purged the key before the transfer, which the returning follower then meets. */
  @Test
  void purgeOfAFollowerEndsATransferWhoseSourceIsUnreachable() {
    startSites(1, 2, 32);
    writeInSplit(1);
    sites.update(0, "erased", Update.builder().set("status", "open"));
    SimulatedNode leader = new BatchScript(sites, 1).getLeader(0, "erased");
    SimulatedNode follower =
        sites.cluster.getNodes(0).stream().filter(node -> node != leader).findFirst().orElseThrow();
    follower.crash();
    sites.call(0, new Request.EraseRecord(Schema.TABLE, "erased", null));
    sites.runSeconds(20);
    sites.heal();
    new RowObserver(sites, 0).awaitRows(KEY_COUNT / 2);
    sites.isolate(1);
    follower.start();
    sites.runSeconds(90);

    Map<String, ?> key = Map.of("table", Schema.TABLE, "key", "erased");
    assertThat(new SiteOperator(sites, 0).execute("erasure.status", key))
        .containsEntry("state", Value.of("purged"));
  }

  @Test
  void transferWhoseSourceIsUnreachableDoesNotKeepAFinishedPurgeUnconfirmed() {
    startSites(1, 2, 32);
    writeInSplit(1);
    sites.update(0, "erased", Update.builder().set("status", "open"));
    sites.call(0, new Request.EraseRecord(Schema.TABLE, "erased", null));
    sites.runSeconds(30);
    sites.heal();
    new RowObserver(sites, 0).awaitRows(KEY_COUNT / 2);
    sites.isolate(1);
    sites.runSeconds(60);
    var operator = new SiteOperator(sites, 0);
    Map<String, ?> key = Map.of("table", Schema.TABLE, "key", "erased");
    operator.execute("erasure.status", key);

    sites.runSeconds(30);

    assertThat(operator.execute("erasure.status", key)).containsEntry("state", Value.of("purged"));
  }

  /** The first pin has writes of site 1 that site 0 lacks, because its streams stall briefly. */
  @Test
  void shortStallOfALiveStreamDoesNotLastForAWholeTransfer() {
    startSites(1, 3, 32);
    writeInSplit(2);
    sites.heal();
    SimulatedNetwork network = sites.cluster.getNetwork();
    startLoad(1, Duration.ofMillis(100));
    Runnable endDelay =
        network.drop(Traffic.STREAMS, (from, to) -> from.site() == 2 && to.site() == 0);
    var rows = new RowObserver(sites, 0);
    sites.runSeconds(5);
    Runnable endStall =
        network.drop(Traffic.STREAM_DELTAS, (from, to) -> from.site() == 1 && to.site() == 0);
    endDelay.run();
    sites.runSeconds(1.5);
    endStall.run();
    sites.runSeconds(2);

    long lagMillis = measureLagMillis(1, 0);
    assertThat(lagMillis).isLessThan(2000);
    assertThat(rows.catchUpIds).hasSize(1);
    assertThat(rows.isAdmitted()).isFalse();
  }

  /** The links are so long that the end of a chain always trails its start by several epochs. */
  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 100, 250})
  void stalledNeighborDelaysNoStreamLongAfterItsReplay(int delayMillis) {
    startSites(1, 3, 64 << 10);
    sites
        .cluster
        .getNetwork()
        .setExtraDelay((from, to) -> from.site() != to.site(), Duration.ofMillis(delayMillis));
    startLoad(Duration.ofMillis(100));
    sites.runSeconds(3);
    sites.isolate(0);
    sites.runSeconds(10);
    connect((from, to) -> Math.abs(from - to) == 1);
    sites.runSeconds(30);
    sites.cluster.getNetwork().drop(Traffic.STREAM_DELTAS, (_, to) -> to.site() == 2);
    sites.runSeconds(1);

    long lagMillis = measureLagMillis(0, 1);
    assertThat(lagMillis).isLessThan(2000);
  }

  @Test
  void lossOfTheNextPinDiscardsNoStagedRound() {
    RowObserver rows = loseSourceInSecondRound(/* secondRoundRowCount= */ 0);

    assertThat(rows.catchUpIds).hasSize(1);
  }

  @Test
  void lossOfTheSourceWithinTheNextRoundConverges() {
    loseSourceInSecondRound(/* secondRoundRowCount= */ 3);
    sites.heal();
    assertThat(sites.cluster.startNodes()).isTrue();

    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT + LATER_KEY_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "rows of the lost pin are joined to those of the staged round, so all are discarded",
      withExceptions = AssertionError.class)
  void lossOfTheSourceWithinTheNextRoundDiscardsNoStagedRound() {
    RowObserver rows = loseSourceInSecondRound(/* secondRoundRowCount= */ 3);

    assertThat(rows.catchUpIds).hasSize(1);
  }

  /** Only site 0 gets the second pin before the source is lost, and site 1 admits the first. */
  private RowObserver loseSourceInSecondRound(int secondRoundRowCount) {
    startSites(1, 3, 32);
    writeInSplit(2);
    var rows = new RowObserver(sites, 0);
    sites.heal();
    rows.awaitRows(KEY_COUNT / 2);
    BiPredicate<Address, Address> isLate =
        (from, to) -> from.site() == 2 && to.site() == 1 && rows.keys.size() >= KEY_COUNT - 2;
    sites.cluster.getNetwork().drop(Traffic.PEER_UPDATES, isLate);
    sites.cluster.getNetwork().drop(Traffic.STREAM_DELTAS, (from, _) -> from.site() == 2);
    for (int index = 0; index < LATER_KEY_COUNT; index++) {
      sites.update(2, "later-" + index, Update.builder().set("note", "x".repeat(2100)));
    }
    rows.awaitRound(2);
    rows.awaitRows(KEY_COUNT + secondRoundRowCount);
    sites.cluster.getNodes(2).forEach(SimulatedNode::crash);
    sites.runSeconds(90);
    assertThat(List.of(0, 1)).allSatisfy(site -> assertThat(sites.scan(site)).hasSize(KEY_COUNT));
    return rows;
  }

  /** Returns the time after which a new write of {@code origin} is visible in {@code site}. */
  private long measureLagMillis(int origin, int site) {
    String key = "probe-" + probeCount++;
    sites.update(origin, key, Update.builder().set("status", "open"));
    long startNanos = sites.cluster.getEvents().getNowNanos();
    for (int count = 0; count < 600 && sites.get(site, key) == null; count++) {
      sites.runSeconds(0.1);
    }
    return Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos).toMillis();
  }

  private void startSites(int seed, int siteCount, int chunkBytes) {
    sites =
        new ScriptedCluster(
            seed,
            ClusterSettings.of(siteCount, 3, 1, 1, createTuning(chunkBytes, LARGE_HEAP_BYTES)));
    sites.cluster.getNetwork().addObserver(new SealChecker(sites.cluster));
  }

  private static Tuning createTuning(int chunkBytes, long heapBytes) {
    return new Tuning(
        32 << 20,
        32 << 20,
        16 << 10,
        1 << 20,
        64 << 10,
        chunkBytes,
        100_000,
        heapBytes,
        Duration.ofDays(1));
  }

  private void shrinkHeap(int site) {
    int chunkBytes = sites.cluster.getTuning(site).chunkBytes();
    sites.cluster.setTuning(site, createTuning(chunkBytes, SMALL_HEAP_BYTES));
    sites.cluster.getNodes(site).forEach(SimulatedNode::crash);
    assertThat(sites.cluster.startNodes()).isTrue();
  }

  private static BiPredicate<Integer, Integer> drawLinks(RandomSource random, int siteCount) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, siteCount).boxed().toList());
    Collections.shuffle(order, random);
    boolean isChain = random.nextBoolean();
    List<List<Integer>> links = new ArrayList<>();
    for (int index = 1; index < siteCount; index++) {
      links.add(List.of(order.get(index), order.get(isChain ? index - 1 : random.nextInt(index))));
    }
    for (int count = random.nextBoolean() ? 0 : random.nextInt(siteCount); count > 0; count--) {
      links.add(List.of(random.nextInt(siteCount), random.nextInt(siteCount)));
    }
    return (from, to) -> links.contains(List.of(from, to)) || links.contains(List.of(to, from));
  }

  private void connect(BiPredicate<Integer, Integer> isLinked) {
    sites.heal();
    sites
        .cluster
        .getNetwork()
        .cut((from, to) -> from.site() != to.site() && !isLinked.test(from.site(), to.site()));
  }

  private void startLoad(Duration interval) {
    listSites().forEach(site -> submitUpdate(site, "busy", Update.builder().increment("count", 1)));
    sites.cluster.getEvents().schedule(interval, () -> startLoad(interval));
  }

  private void startLoad(int site, Duration interval) {
    submitUpdate(site, "busy", Update.builder().increment("count", 1));
    sites.cluster.getEvents().schedule(interval, () -> startLoad(site, interval));
  }

  /** Writes 400 KB in one or two epochs. */
  private void submitBurst(int site) {
    for (int index = 0; index < 20; index++) {
      submitUpdate(site, "large-" + index, Update.builder().set("note", "x".repeat(20_000)));
    }
  }

  private void submitUpdate(int site, String key, Update.Builder update) {
    sites.cluster.submit(
        site, new Request.UpdateRecord(Schema.TABLE, key, update.build(), null), _ -> {});
  }

  private void writeInSplit(int site) {
    sites.isolate(site);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(site, "case-" + index, Update.builder().set("note", "x".repeat(2100)));
    }
    sites.runSeconds(5);
  }

  /** Verifies that every site shows a new write of every other within {@code timeoutSeconds}. */
  private void verifyExchange(int timeoutSeconds) {
    String prefix = "probe-" + probeCount++ + "-from-";
    listSites()
        .forEach(site -> sites.update(site, prefix + site, Update.builder().set("status", "open")));
    for (int second = 0;
        second < timeoutSeconds && !listMissingProbes(prefix).isEmpty();
        second++) {
      sites.runSeconds(1);
    }
    assertThat(listMissingProbes(prefix)).isEmpty();
  }

  private List<String> listMissingProbes(String prefix) {
    List<String> missing = new ArrayList<>();
    for (int site : listSites().toList()) {
      listSites()
          .map(origin -> prefix + origin)
          .filter(
              key ->
                  !(sites.call(site, new Request.Get(Schema.TABLE, key, null))
                      instanceof Response.Found))
          .forEach(key -> missing.add(key + " in site=" + site));
    }
    return missing;
  }

  private Stream<Integer> listSites() {
    return IntStream.range(0, sites.cluster.getSiteCount()).boxed();
  }
}
