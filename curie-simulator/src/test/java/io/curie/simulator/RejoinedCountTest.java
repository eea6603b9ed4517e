package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients of every node of a site read and count a record while a rejoin brings it. */
final class RejoinedCountTest {
  private long firstFoundNanos = Long.MAX_VALUE;
  private long lastEmptyCountNanos;
  private long lastCount;

  private Where where = Where.ALL;

  /** A count without a condition is shared, and one of a rare term is routed. */
  @ParameterizedTest(name = "seed={0} site={1} isRouted={2}")
  @CsvSource({
    "1, 0, false",
    "2, 1, false",
    "3, 0, false",
    "4, 1, false",
    "1, 0, true",
    "3, 0, true"
  })
  void countHasARejoinedRecordAsSoonAsAGet(int seed, int site, boolean isRouted) {
    where = isRouted ? Where.equal("status", "open") : Where.ALL;
    var sites =
        new ScriptedCluster(seed, ClusterSettings.of(2, 7, 14, 1, ScriptedCluster.SMALL_BOUNDS));
    SimulatedCluster cluster = sites.cluster;
    var backups = new Backups(cluster, new AdminCalls(cluster));
    sites.isolate(1);
    sites.update(1, "case", Update.builder().set("status", "open"));
    Backups.Salvage salvage = backups.createSalvage(1);
    cluster.wipeSite(1);
    sites.heal();
    assertThat(cluster.startNodes()).isTrue();
    cluster.getNodes(site).forEach(node -> pollNode(cluster, node));

    backups.rejoin(1, salvage);
    sites.runSeconds(2);

    assertThat(lastCount).isEqualTo(1);
    assertThat(firstFoundNanos - lastEmptyCountNanos)
        .isBetween(0L, Duration.ofSeconds(1).toNanos());
  }

  private void pollNode(SimulatedCluster cluster, SimulatedNode node) {
    long startNanos = cluster.getEvents().getNowNanos();
    node.submit(
        new Request.Get(TABLE, "case", null),
        response -> {
          if (response instanceof Response.Found) {
            firstFoundNanos = Math.min(firstFoundNanos, cluster.getEvents().getNowNanos());
          }
        });
    node.submit(
        new Request.Count(TABLE, INDEX, where, null),
        response -> {
          if (response instanceof Response.Counts counts) {
            lastCount = counts.count();
            if (lastCount == 0) {
              lastEmptyCountNanos = Math.max(lastEmptyCountNanos, startNanos);
            }
          }
        });
    cluster.getEvents().schedule(Duration.ofMillis(20).toNanos(), () -> pollNode(cluster, node));
  }
}
