package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site 1 writes while site 0 is cut off. Each of its four change indexes may hold 100 keys. */
final class ChangeIndexTest {
  private final ScriptedCluster sites =
      new ScriptedCluster(
          1,
          2,
          new Tuning(
              32 << 10, 16 << 10, 64, 100, 64 << 10, 64, 2000, 128 << 20, Duration.ofDays(1)));
  private final RowObserver rows = new RowObserver(sites, 0);

  @BeforeEach
  void cutLink() {
    sites.isolate(0);
    sites.runSeconds(4);
  }

  @Test
  void writesToOneKeyNeverCauseAFullSync() {
    for (int index = 0; index < 1000; index++) {
      sites.update(1, "hot", Update.builder().increment("count", 1));
    }
    sites.runSeconds(1);
    assertThat(readPartitionFigure("change_index_percent")).isLessThan(5);
    sites.heal();

    assertThat(sites.awaitTotalCount()).isEqualTo(1000);
    assertThat(rows.keys).containsExactly("hot");
    assertThat(rows.fullSyncPartitions).isEmpty();
  }

  @Test
  void statusWarnsOfAFullSyncAndThenNamesIt() {
    writeKeys(240);
    assertThat(readPartitionFigure("change_index_percent")).isBetween(55L, 85L);
    assertThat(readPartitionFigure("change_index_dropped_count")).isZero();

    writeKeys(600);
    sites.cluster.getNodes(1).forEach(SimulatedNode::crash);
    sites.cluster.startNodes();
    sites.runSeconds(5);
    assertThat(readPartitionFigure("change_index_dropped_count")).isEqualTo(4);

    sites.heal();
    rows.awaitRows(100);
    sites.cluster.getNetwork().drop(Traffic.CATCH_UP_ROWS, (_, _) -> true);
    sites.runSeconds(1);
    Value catchUp = readStatus(0).get("peers").asList().getFirst().asMap().get("catch_up");
    assertThat(catchUp.asMap().get("full_sync_count")).isEqualTo(Value.from(4));

    sites.heal();
    assertThat(sites.awaitQuiescence()).hasSize(600);
    assertThat(readPartitionFigure("change_index_percent")).isZero();
    assertThat(readPartitionFigure("change_index_dropped_count")).isZero();
  }

  private void writeKeys(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      sites.update(1, "case-" + index, Update.builder().increment("count", 1));
    }
    sites.runSeconds(1);
  }

  private long readPartitionFigure(String name) {
    return readStatus(1).get("partitions").asMap().get(name).asLong();
  }

  private Map<String, Value> readStatus(int site) {
    var request = new Request.Admin("status", Value.from(Map.of()));
    return ((Response.Admin) sites.call(site, request)).result().asMap();
  }
}
