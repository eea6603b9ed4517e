package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.history.HistoryMessage;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DelayedHistoryTest extends HistoryScenario {
  @Test
  void historyThatArrivesAfterThePurgeReachesNoLog() {
    startSites(2);
    SimulatedNetwork network = sites.cluster.getNetwork();
    sites.isolate(0);
    write(0, "erased", null, Update.builder().set("name", PurgeScenarioTest.MARKER));
    for (int index = 0; index < 600; index++) {
      write(0, "other-" + index % 40, null, Update.builder().set("name", "x".repeat(200) + index));
    }
    sites.heal();
    Runnable endLoss = network.drop(Traffic.RECORD_HISTORY_ITEMS, (_, _) -> true);
    List<Runnable> deliveries = new ArrayList<>();
    Runnable removeObserver =
        network.addObserver(
            (source, destination, message) -> {
              if (message instanceof HistoryMessage.Items reply
                  && reply.items().stream()
                      .anyMatch(item -> item.key().getKey().equals("erased"))) {
                deliveries.add(() -> network.send(source, destination, message));
              }
            });
    new SiteOperator(sites, 1).waitUntil(_ -> !deliveries.isEmpty());
    removeObserver.run();
    sites.call(0, new Request.EraseRecord(TABLE, "erased", null));
    for (int site = 0; site < 2; site++) {
      new SiteOperator(sites, site)
          .waitUntil(operator -> PurgeScenarioTest.isPurged(operator, "erased"));
    }

    endLoss.run();
    deliveries.forEach(Runnable::run);

    for (int step = 0; step < 100; step++) {
      sites.runSeconds(0.01);
      assertThat(sites.cluster.getNodes(1)).noneMatch(PurgeScenarioTest::hasMarkerInLog);
    }
    assertThat(awaitHistory(1, "erased")).isEmpty();
    assertThat(awaitHistory(1, "other-0")).hasSize(15);
  }
}
