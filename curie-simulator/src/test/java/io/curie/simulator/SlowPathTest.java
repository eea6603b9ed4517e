package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Links and nodes that are slow or return briefly, but are not dead. */
final class SlowPathTest {
  @Test
  void outageOfTheSourceOfACatchUpDoesNotStopTheConnectedSites() {
    var sites =
        new ScriptedCluster(1, ClusterSettings.of(3, 3, 1, 1, ScriptedCluster.SMALL_BOUNDS));
    SimulatedNetwork network = sites.cluster.getNetwork();
    // One more epoch of site 2 is on its way to site 0 when the split begins.
    List<Runnable> queuedDeltas = new ArrayList<>();
    Runnable removeObserver =
        network.addObserver(
            (from, to, message) -> {
              if (from.site() == 2 && to.site() == 0 && Traffic.STREAM_DELTAS.includes(message)) {
                queuedDeltas.add(() -> network.send(from, to, message));
              }
            });
    sites.isolate(2);
    sites.update(2, "queued", Update.builder().set("status", "open"));
    sites.runSeconds(0.6);
    removeObserver.run();
    for (int index = 0; index < 100; index++) {
      sites.update(2, "case-" + index, Update.builder().set("status", "open"));
      sites.runSeconds(0.1);
    }
    sites.heal();
    network.drop(Traffic.CATCH_UP_ROWS, (_, _) -> true);
    sites.runSeconds(1);
    queuedDeltas.forEach(Runnable::run);
    sites.runSeconds(5);

    sites.isolate(2);
    sites.runSeconds(3);
    sites.update(0, "later", Update.builder().set("status", "open"));
    sites.runSeconds(1.5);

    assertThat(sites.get(1, "later")).isNotNull();
    sites.heal();
    assertThat(sites.awaitConvergence()).hasSize(102);
  }

  @Test
  void nodeWithSlowLinksLosesItsLoad() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(1, 3, 6, 1, Tuning.DEFAULT));
    sites
        .cluster
        .getNetwork()
        .setExtraDelay((from, to) -> from.node() == 2 || to.node() == 2, Duration.ofMillis(50));

    sites.runSeconds(9);

    assertThat(listWeights(sites)).containsExactly(100L, 100L, 0L);
    assertThat(sites.listLeaders(0)).doesNotContain(2);
  }

  @Test
  void nodeMayNotStopWhileItsRestartedPeerHasNoWeight() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(1, 3, 6, 1, Tuning.DEFAULT));
    var operator = new SiteOperator(sites, 0);
    SimulatedNode restarted = sites.cluster.getNodes(0).get(2);
    restarted.kill();
    sites.runSeconds(3);
    restarted.setLogDelayNanos(Duration.ofMillis(8).toNanos());
    restarted.start();
    var load = new RoutedLoad(sites.cluster, 500);
    sites.runSeconds(3);
    assertThat(listWeights(sites)).containsExactly(100L, 100L, 0L);

    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 1)))
        .containsEntry("blocking_nodes", Value.from(List.of(2)));

    restarted.setLogDelayNanos(0);
    sites.runSeconds(3);
    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 1)))
        .containsEntry("ok", Value.from(true));
    var _ = load.stopLoad();
  }

  private static List<Long> listWeights(ScriptedCluster sites) {
    var operator = new SiteOperator(sites, 0);
    return IntStream.range(0, 3)
        .mapToObj(index -> operator.getStatus("nodes", index, "weight_percent").asLong())
        .toList();
  }
}
