package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 0 answers exactly in every phase of a catch-up, whatever else happens to it. */
final class HealQueryTest {
  /** Happens once during the transfer, and once between the admission and the write-back's end. */
  enum Event {
    NONE,
    RESTART,
    FAILOVER,
    SNAPSHOT,
    ABORT,
    ERASURE,
    LOCAL_WRITES,
    FLOOR_PRUNING,
    INDEX_REBUILD
  }

  private static final int KEY_COUNT = 240;
  private static final long SLOW_SYNC_NANOS = Duration.ofMillis(80).toNanos();

  private ScriptedCluster sites;
  private SiteOperator operator;
  private ExactnessProbe probe;
  private boolean isTransferHeld = true;
  private boolean isDataCached;
  private boolean dropsChunk;
  private boolean hasSeenFullSync;

  static Stream<Arguments> listScenarios() {
    return Arrays.stream(Event.values())
        .flatMap(event -> Stream.of(Arguments.of(event, false), Arguments.of(event, true)));
  }

  @ParameterizedTest(name = "isFullSync={0}")
  @ValueSource(booleans = {false, true})
  void answersFromCachedDataEqualTheScanThroughout(boolean isFullSync) {
    isDataCached = true;
    answersEqualTheScanThroughout(Event.LOCAL_WRITES, isFullSync);
  }

  @ParameterizedTest(name = "event={0} isFullSync={1}")
  @MethodSource("listScenarios")
  void answersEqualTheScanThroughout(Event event, boolean isFullSync) {
    editDuringSplit(3, 4, isFullSync);
    Map<String, RecordBody> beforeHeal = probe.verify();
    startHeldTransfer();
    assertThat(probe.verify()).isEqualTo(beforeHeal);
    assertThat(hasSeenFullSync).isEqualTo(isFullSync);

    runEvent(event, 0);
    assertThat(probe.verify()).doesNotContainKey("created-0");

    runUntilAdmission();
    // The probe takes up to 0.6 s, and must end before the write-back does.
    sites.cluster.getNodes(0).forEach(node -> node.setLogDelayNanos(2 * SLOW_SYNC_NANOS));
    assertThat(probe.verify()).containsKey("created-0");
    assertThat(listRows(StoreTable.STAGING)).as("records to write back").isNotEmpty();
    sites.cluster.getNodes(0).forEach(node -> node.setLogDelayNanos(SLOW_SYNC_NANOS));

    runEvent(event, 1);
    probe.verify();
    sites.cluster.getNodes(0).forEach(node -> node.setLogDelayNanos(0));
    assertThat(sites.cluster.startNodes()).isTrue();
    assertThat(sites.awaitQuiescence()).isEqualTo(probe.verify());
    assertThat(operator.getStatus("scrub", "replica_mismatch_count").asLong()).isZero();
    assertThat(operator.getStatus("scrub", "index_mismatch_count").asLong()).isZero();
    if (event == Event.ERASURE) {
      verifyPurge();
    }
  }

  @Test
  void bundledLookupsFindNewTermsFromTheAdmissionOn() {
    int partitionCount = 28;
    editDuringSplit(7, partitionCount, false);
    startHeldTransfer();
    List<Integer> numbers =
        IntStream.range(0, KEY_COUNT / 6)
            .filter(id -> Partitioner.getPartition(TABLE, "created-" + id, partitionCount) != 0)
            .boxed()
            .toList();
    for (int round = 0; round < 20; round++) {
      numbers.forEach(number -> assertThat(lookUp("new-" + number)).isEmpty());
      sites.runSeconds(0.1);
    }

    isTransferHeld = false;
    for (int round = 0; round < 1000 && sites.get(0, "created-0") == null; round++) {
      numbers.forEach(number -> lookUp("new-" + number));
    }

    numbers.forEach(
        number -> assertThat(lookUp("new-" + number)).containsExactly("created-" + number));
  }

  private void runEvent(Event event, int round) {
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    switch (event) {
      case NONE -> {}
      case RESTART -> {
        nodes.forEach(SimulatedNode::crash);
        assertThat(sites.cluster.startNodes()).isTrue();
      }
      case FAILOVER -> {
        assertThat(sites.cluster.startNodes()).isTrue();
        nodes.get(round).crash();
        sites.runSeconds(3);
        probe.verify();
        assertThat(sites.cluster.startNodes()).isTrue();
      }
      case SNAPSHOT -> {
        nodes.getFirst().wipe();
        assertThat(sites.cluster.startNodes()).isTrue();
      }
      case ABORT -> {
        Runnable reconnect = sites.cluster.getNetwork().cut((from, to) -> from.site() != to.site());
        // Only work that waits for the catch-up's end, such as a purge, aborts it.
        sites.call(0, new Request.EraseRecord(TABLE, "purged-" + round, null));
        for (int second = 0; second < 600 && !listRows(StoreTable.STAGING).isEmpty(); second += 2) {
          probe.verify();
          sites.runSeconds(2);
        }
        assertThat(listRows(StoreTable.STAGING)).isEmpty();
        reconnect.run();
      }
      case ERASURE ->
          assertThat(sites.call(0, new Request.EraseRecord(TABLE, "erased-" + round, null)))
              .isInstanceOf(Response.Written.class);
      case LOCAL_WRITES -> {
        for (int number = round; number < KEY_COUNT; number += 5) {
          sites.update(0, "case-" + number, Update.builder().set("status", "local-" + round));
          sites.delete(0, "case-" + (number + 2));
        }
      }
      case FLOOR_PRUNING -> {
        for (int number = round; number < KEY_COUNT; number += 5) {
          sites.update(0, "case-" + number, Update.builder().unset("visits"));
        }
      }
      case INDEX_REBUILD -> {
        sites.call(0, new Request.DropIndex(TABLE, INDEX));
        sites.call(0, new Request.PutIndex(TABLE, INDEX, List.of(FieldPath.of("status"))));
      }
    }
    sites.runSeconds(round == 0 ? 5 : 0);
  }

  private void editDuringSplit(int nodeCount, int partitionCount, boolean isFullSync) {
    var tuning =
        new Tuning(
            32 << 10,
            16 << 10,
            64,
            isFullSync ? 10 : 1 << 20,
            64 << 10,
            256,
            2000,
            128 << 20,
            /* scrubPeriod= */ Duration.ofSeconds(2));
    ClusterSettings settings = ClusterSettings.of(2, nodeCount, partitionCount, 1, tuning);
    sites = new ScriptedCluster(1, isDataCached ? settings.withCachedData() : settings);
    operator = new SiteOperator(sites, 0);
    probe = new ExactnessProbe(sites, 0);
    for (int number = 0; number < KEY_COUNT; number++) {
      sites.update(
          0, "case-" + number, Update.builder().set("status", "open").increment("visits", 1));
    }
    sites.awaitConvergence();
    sites.isolate(0);
    sites.runSeconds(5);
    for (int number = 0; number < KEY_COUNT; number++) {
      String key = "case-" + number;
      switch (number % 6) {
        case 0 -> sites.update(1, "created-" + number / 6, setStatus("new-" + number / 6));
        case 1 -> sites.delete(1, key);
        case 2 -> sites.update(1, key, Update.builder().set("unindexed", number));
        case 3 -> sites.update(1, key, setStatus("closed").increment("visits", 1));
        default -> {
          sites.update(number % 2, key, setStatus("closed"));
          sites.update(1 - number % 2, key, setStatus("reopened"));
        }
      }
    }
    sites.update(1, "erased-0", setStatus("secret"));
    sites.update(1, "erased-1", setStatus("secret"));
    sites.runSeconds(2);
  }

  /** Heals, but loses all chunks of partition 0 except its first few. */
  private void startHeldTransfer() {
    sites.heal();
    SimulatedNetwork network = sites.cluster.getNetwork();
    network.addObserver(
        (_, destination, message) -> {
          if (message instanceof RowChunk chunk && destination.site() == 0) {
            hasSeenFullSync |= chunk.end().isFullSync();
            dropsChunk =
                isTransferHeld
                    && chunk.partition() == 0
                    && (chunk.end().isEnd() || chunk.end().rowCount() > 20);
          }
        });
    network.drop(Traffic.CATCH_UP_ROWS, (_, to) -> to.site() == 0 && dropsChunk);
    sites.runSeconds(8);
    assertThat(listRows(StoreTable.STAGING)).as("prepared records").isNotEmpty();
  }

  /** Slow logs delay the write-back, but no read. */
  private void runUntilAdmission() {
    sites.cluster.getNodes(0).forEach(node -> node.setLogDelayNanos(SLOW_SYNC_NANOS));
    isTransferHeld = false;
    for (int step = 0; step < 20_000 && sites.get(0, "created-0") == null; step++) {
      sites.runSeconds(0.005);
    }
  }

  private void verifyPurge() {
    for (String key : List.of("erased-0", "erased-1")) {
      Map<String, ?> arguments = Map.of("table", TABLE, "key", key);
      operator.waitUntil(
          site ->
              site.execute("erasure.status", arguments).get("state").equals(Value.of("purged")));
    }
    // A term has each byte of its string plus one.
    for (StoreTable table : StoreTable.values()) {
      assertThat(listRows(table))
          .noneMatch(row -> row.contains("secret") || row.contains("tfdsfu"));
    }
  }

  private List<String> listRows(StoreTable table) {
    return sites.listRows(0, table);
  }

  private List<String> lookUp(String status) {
    var query =
        new Request.Query(TABLE, INDEX, Where.equal("status", status), Order.ANY, 10, null, null);
    return ((Response.QueryPage) sites.call(0, query)).keys();
  }

  private static Update.Builder setStatus(String status) {
    return Update.builder().set("status", status);
  }
}
