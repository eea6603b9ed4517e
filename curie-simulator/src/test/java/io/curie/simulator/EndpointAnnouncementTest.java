package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.coordinator.PeerUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EndpointAnnouncementTest {
  @Test
  void siteThatCannotAnswerIsToldTheEndpoints() {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    List<PeerUpdate> updates = new ArrayList<>();
    sites.cluster.getNetwork().cut((from, to) -> from.site() == 0 && to.site() == 1);
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.site() == 1 && message instanceof PeerUpdate update) {
                updates.add(update);
              }
            });

    sites.runSeconds(5);

    assertThat(updates.getLast().nodes())
        .isEqualTo(sites.cluster.getConfig().sites().get(1).nodes());
  }
}
