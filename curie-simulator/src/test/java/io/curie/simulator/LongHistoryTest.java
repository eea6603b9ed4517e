package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.state.BranchHistory;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Rollbacks and rejoins of a site that has had more leaders than one page of its history holds. */
final class LongHistoryTest {
  private static final String KEY = "case";

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, ScriptedCluster.SMALL_BOUNDS));
  private final SimulatedCluster cluster = sites.cluster;
  private final SiteOperator operator = new SiteOperator(sites, 1);

  @Test
  void rollbackIsDetectedAndBothBranchesRejoin() {
    rollBackOneWrite();
    changeLeaders();
    sites.heal();

    operator.waitUntil(site -> site.getStatus("state").equals(Value.of("rolled_back")));

    assertThat(salvageAndRejoin().get(KEY).fields().asMap())
        .containsOnlyKeys("name", "note", "allergy");
  }

  @Test
  void contextOfTheLostBranchIsRefused() {
    byte[] context = rollBackOneWrite();
    changeLeaders();

    assertThat(sites.call(1, new Request.DeleteRecord(TABLE, KEY, context, null)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.PRECONDITION_FAILED));
    assertThat(sites.get(1, KEY).fields().asMap()).containsOnlyKeys("name", "allergy");
  }

  @Test
  void siteRejoinsAfterALongSplit() {
    sites.update(1, KEY, Update.builder().set("name", "A"));
    sites.awaitQuiescence();
    sites.isolate(1);
    sites.update(1, KEY, Update.builder().set("allergy", "penicillin"));
    changeLeaders();

    assertThat(salvageAndRejoin().get(KEY).fields().asMap()).containsOnlyKeys("name", "allergy");
  }

  /** Leaves site 1 cut off, and returns a context of its lost branch. */
  private byte[] rollBackOneWrite() {
    sites.update(1, KEY, Update.builder().set("name", "A"));
    sites.awaitQuiescence();
    var image = cluster.copySite(1);
    sites.update(1, KEY, Update.builder().set("note", "duplicate"));
    byte[] context =
        ((Response.Found) sites.call(1, new Request.Get(TABLE, KEY, null))).record().context();
    sites.awaitQuiescence();
    cluster.restoreSite(1, image);
    sites.isolate(1);
    assertThat(cluster.startNodes()).isTrue();
    sites.update(1, KEY, Update.builder().set("allergy", "penicillin"));
    return context;
  }

  /**
   * Each round over the nodes replaces the partition's leader and the coordinator at least once.
   */
  private void changeLeaders() {
    for (int round = 0; round <= BranchHistory.PAGE_SIZE; round++) {
      for (SimulatedNode node : cluster.getNodes(1)) {
        node.setPaused(true);
        sites.runSeconds(1);
        node.setPaused(false);
        sites.runSeconds(0.2);
        operator.increment("marker", round + "-" + node.getId());
      }
    }
  }

  private Map<String, RecordBody> salvageAndRejoin() {
    var backups = new Backups(cluster, new AdminCalls(cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    cluster.wipeSite(1);
    sites.heal();
    assertThat(cluster.startNodes()).isTrue();
    backups.rejoin(1, salvage);
    return sites.awaitQuiescence();
  }
}
