package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.coordinator.CoordinatorMessage;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 0 loses the source of its catch-up. Sites 1 and 2 both hold all that it lacks. */
final class CatchUpSourceTest {
  private static final int KEY_COUNT = 200;

  private final Set<Integer> sourceSites = new LinkedHashSet<>();
  private final Set<Long> catchUpIds = new LinkedHashSet<>();
  private ScriptedCluster sites;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3})
  void anotherSiteReplacesASourceThatIsCutOff(int seed) {
    int sourceSite = startTransfer(seed);
    sites.isolate(sourceSite);
    sites.runSeconds(12);
    assertThat(sites.scan(0)).hasSize(KEY_COUNT);
    assertThat(sourceSites).containsExactly(sourceSite, 3 - sourceSite);
    assertThat(catchUpIds).hasSize(1);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3})
  void transferResumesAfterAShortFlapOfTheSource(int seed) {
    int sourceSite = startTransfer(seed);
    sites.isolate(sourceSite);
    sites.runSeconds(3);
    verifyResumption();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3})
  void transferResumesIfTheSourceIsTheLastToReconnect(int seed) {
    int sourceSite = startTransfer(seed);
    sites.isolate(0);
    sites.runSeconds(15);
    sites.heal();
    sites.isolate(sourceSite);
    sites.runSeconds(2);
    verifyResumption();
  }

  /**
   * As when a partition of the source has no majority, its coordinator runs but starts no epoch.
   */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3})
  void anotherSiteReplacesASourceWhoseEpochsHaveStopped(int seed) {
    int sourceSite = startTransfer(seed);
    loseMessages(sourceSite, Traffic.CATCH_UP_ROWS);
    sites.runSeconds(3);
    loseMessages(sourceSite, Traffic.COORDINATION);
    sites.runSeconds(20);
    assertThat(sites.scan(0)).hasSize(KEY_COUNT);
    assertThat(catchUpIds).hasSize(1);
  }

  @ParameterizedTest(name = "stoppedSite={0}")
  @ValueSource(ints = {1, 2})
  void siteWhoseEpochsHaveStoppedIsNotTheFirstSource(int stoppedSite) {
    writeInSplit(1);
    sites.runSeconds(60);
    sites.heal();
    loseMessages(stoppedSite, Traffic.COORDINATION);
    sites.runSeconds(25);
    assertThat(sites.scan(0)).hasSize(KEY_COUNT);
  }

  @Test
  void sourceReleasesThePinOfAReceiverWhoseEpochsHaveStopped() {
    int sourceSite = startTransfer(1);
    var source = new SiteOperator(sites, sourceSite);
    loseMessages(0, Traffic.COORDINATION);
    sites.runSeconds(170);
    assertThat(source.getStatus("peers", 0, "sending_catch_up").asBoolean()).isTrue();
    sites.runSeconds(20);
    assertThat(source.getStatus("peers", 0, "sending_catch_up").asBoolean()).isFalse();

    sites.heal();
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
  }

  /** Site 2 is cut off from the source, so it could not continue the transfer. */
  @Test
  void sourceWhoseEpochsHaveStoppedIsKeptWhileItsRowsArrive() {
    sites = new ScriptedCluster(1, 3, ScriptedCluster.SMALL_BOUNDS);
    sites.isolate(1);
    sites.isolate(2);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(1, "case-" + index, Update.builder().set("note", "x".repeat(40_000)));
      sites.update(2, "other-" + index, Update.builder().set("status", "open"));
    }
    sites.runSeconds(5);
    var rows = new RowObserver(sites, 0);
    sites.heal();
    sites.isolate(2);
    sites.cluster.getNetwork().limitBandwidth(1);
    rows.awaitRows(1);
    sites.heal();
    sites.cluster.getNetwork().cut((from, to) -> from.site() + to.site() == 3);
    loseMessages(1, Traffic.COORDINATION);
    rows.awaitAdmission();

    assertThat(sites.get(0, "case-0")).isNotNull();
  }

  /** The new leader receives deltas before it has applied the abort. */
  @Test
  void streamsRestartIfTheLeaderChangesWhenACatchUpIsAborted() {
    sites = new ScriptedCluster(1, ClusterSettings.of(3, 3, 2, 1, ScriptedCluster.SMALL_BOUNDS));
    String key = sites.findKey(1);
    Update.Builder update = Update.builder().increment("count", 1).set("note", "x".repeat(300));
    sites.isolate(0);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(2, key, update);
    }
    sites.runSeconds(5);
    sites.heal();
    sites.isolate(2);
    sites.runSeconds(0.5);
    // Only partition 1 completes its transfer.
    sites
        .cluster
        .getNetwork()
        .drop(Traffic.CATCH_UP_ROWS, (from, _) -> from.site() == 1 && from.node() == 0);
    new RowObserver(sites, 0).awaitRows(1);
    sites.runSeconds(1);
    sites.heal();
    sites.isolate(1);
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    var isAborted = new AtomicBoolean();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (from, _, message) -> {
              if (from.site() == 0
                  && message instanceof CoordinatorMessage.Announcement announcement
                  && announcement.epoch().catchUp() == null) {
                isAborted.set(true);
              }
            });
    assertThat(sites.cluster.getEvents().runUntil(isAborted::get, Duration.ofMinutes(1))).isTrue();

    nodes.get(1).kill();
    sites.update(2, key, update);
    var hasNewLeader = new AtomicBoolean();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (from, _, message) -> {
              if (message instanceof StreamMessage.Status status
                  && status.sender().equals(from)
                  && from.site() == 0
                  && status.partition() == 1) {
                hasNewLeader.set(true);
              }
            });
    assertThat(sites.cluster.getEvents().runUntil(hasNewLeader::get, Duration.ofSeconds(5)))
        .isTrue();
    Runnable resumeCommits =
        sites.cluster.getNetwork().drop(Traffic.RAFT, (_, to) -> to.site() == 0);
    sites.runSeconds(0.28);
    resumeCommits.run();
    sites.runSeconds(15);

    assertThat(sites.get(0, key)).isEqualTo(sites.get(2, key));
  }

  private void loseMessages(int site, Traffic traffic) {
    sites.cluster.getNetwork().drop(traffic, (from, _) -> from.site() == site);
  }

  private void writeInSplit(int seed) {
    sites = new ScriptedCluster(seed, 3, ScriptedCluster.SMALL_BOUNDS);
    sites.isolate(0);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(1, "case-" + index, Update.builder().set("status", "open"));
    }
    sites.runSeconds(5);
  }

  /** Runs until site 0 is sent its first rows; returns their sender's site. */
  private int startTransfer(int seed) {
    writeInSplit(seed);
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              if (message instanceof RowChunk chunk && destination.site() == 0) {
                sourceSites.add(source.site());
                catchUpIds.add(chunk.catchUpId());
              }
            });
    sites.heal();
    EventQueue events = sites.cluster.getEvents();
    assertThat(events.runUntil(() -> !sourceSites.isEmpty(), Duration.ofSeconds(10))).isTrue();
    return sourceSites.iterator().next();
  }

  private void verifyResumption() {
    assertThat(sites.scan(0)).isEmpty();
    sites.heal();
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
    assertThat(sourceSites).hasSize(1);
    assertThat(catchUpIds).hasSize(1);
  }
}
