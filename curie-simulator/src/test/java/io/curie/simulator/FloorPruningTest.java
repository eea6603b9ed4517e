package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tombstones and floors stay bounded while deletes continue. */
final class FloorPruningTest {
  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(3, 3, 1, 1, Tuning.DEFAULT));

  @Test
  void deletesInKeyOrderLeaveOnlyRecentTombstones() {
    deleteInKeyOrder(/* keyCount= */ 3000);

    assertThat(
            new SiteOperator(sites, 0).execute("verify", Map.of()).get("tombstone_count").asLong())
        .isLessThan(750);
  }

  /** Site 2 is cut off, and site 1 receives the writes of site 0. */
  @ParameterizedTest(name = "isRestarted={0} otherTombstoneCount={1}")
  @CsvSource({"true, 0", "false, 1500"})
  void recreatedKeyDoesNotGrowInASplit(boolean isRestarted, int otherTombstoneCount) {
    sites.isolate(2);
    if (isRestarted) {
      sites.cluster.getNodes(0).forEach(SimulatedNode::crash);
      assertThat(sites.cluster.startNodes()).isTrue();
    }
    deleteInKeyOrder(otherTombstoneCount);

    int maxSizeBytes = 0;
    for (int cycle = 0; cycle < 600; cycle++) {
      sites.update(0, "slot", Update.builder().increment("count", 1));
      sites.delete(0, "slot");
      sites.runSeconds(0.02);
      maxSizeBytes = Math.max(maxSizeBytes, getSizeBytes(0));
      maxSizeBytes = Math.max(maxSizeBytes, getSizeBytes(1));
    }

    assertThat(maxSizeBytes).isLessThan(5000);
    sites.heal();
    assertThat(sites.awaitQuiescence()).isEmpty();
  }

  /** Creates and deletes 250 keys a second. */
  private void deleteInKeyOrder(int keyCount) {
    Update update = Update.builder().set("status", "open").build();
    for (int index = 0; index < keyCount; index++) {
      String key = "case-%05d".formatted(index);
      sites.cluster.submit(
          0,
          new Request.UpdateRecord(Schema.TABLE, key, update, null),
          _ ->
              sites.cluster.submit(
                  0, new Request.DeleteRecord(Schema.TABLE, key, null, null), _ -> {}));
      sites.runSeconds(0.004);
    }
  }

  private int getSizeBytes(int site) {
    SimulatedNode node = sites.cluster.getNodes(site).getFirst();
    return RecordStore.read(node.getStores().getFirst(), 0, RecordKey.of(Schema.TABLE, "slot"))
        .getSizeBytes();
  }
}
