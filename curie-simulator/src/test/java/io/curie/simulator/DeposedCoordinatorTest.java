package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Epoch;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class DeposedCoordinatorTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
  private final Map<Long, Set<Integer>> termIdsByEpoch = new TreeMap<>();

  /** Without reports, it repeats its announcement until it steps down. */
  @Test
  void announcesNoEpochOfItsSuccessorWithItsOwnTerm() {
    long nodeId = new SiteOperator(sites, 0).getStatus("coordinator").asLong();
    SimulatedNetwork network = sites.cluster.getNetwork();
    network.addObserver((_, _, message) -> recordTerm(message));
    assertThat(
            sites
                .cluster
                .getEvents()
                .runUntil(() -> termIdsByEpoch.size() == 2, Duration.ofSeconds(3)))
        .isTrue();
    network.drop(Traffic.SHARD_REPORTS, (_, to) -> to.node() == nodeId);
    sites.runSeconds(0.2);
    network.drop(Traffic.RAFT, (from, to) -> from.node() == nodeId || to.node() == nodeId);
    network.drop(Traffic.EPOCH_ANNOUNCEMENTS, (from, _) -> from.node() == nodeId);
    sites.runSeconds(3);

    assertThat(Set.copyOf(termIdsByEpoch.values())).hasSize(2).allMatch(ids -> ids.size() == 1);
  }

  private void recordTerm(Message message) {
    if (message instanceof Announcement announcement) {
      Epoch epoch = announcement.epoch();
      int termId =
          announcement.terms().termsByActor().get(epoch.actor()).reversed().stream()
              .filter(term -> term.firstEpoch() <= epoch.number())
              .findFirst()
              .orElseThrow()
              .id();
      termIdsByEpoch.computeIfAbsent(epoch.number(), _ -> new HashSet<>()).add(termId);
    }
  }
}
