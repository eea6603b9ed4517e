package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.coordinator.CoordinatorMessage;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.protocol.Update;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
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
    loseMessages(sourceSite, RowChunk.class);
    sites.runSeconds(3);
    loseMessages(sourceSite, CoordinatorMessage.class);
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
    loseMessages(stoppedSite, CoordinatorMessage.class);
    sites.runSeconds(25);
    assertThat(sites.scan(0)).hasSize(KEY_COUNT);
  }

  private void loseMessages(int site, Class<? extends Message> type) {
    sites
        .cluster
        .getNetwork()
        .addFault(
            new SimulatedNetwork.LinkFault((from, _) -> from.site() == site, type, 1, 0, 0, 0));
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
