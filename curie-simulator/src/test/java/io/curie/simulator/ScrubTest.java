package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages stores in ways that no checksum detects, and lets the background scrub repair them. */
final class ScrubTest {
  /** Enough for several steps in each of the four partitions. */
  private static final int RECORD_COUNT = 600;

  private static final int PERIOD_SECONDS = 10;

  private final ScriptedCluster sites =
      new ScriptedCluster(
          1,
          1,
          new Tuning(
              32 << 10,
              16 << 10,
              512,
              1 << 20,
              64 << 10,
              256,
              2000,
              128 << 20,
              Duration.ofSeconds(PERIOD_SECONDS)));
  private final SiteOperator operator = new SiteOperator(sites, 0);
  private Map<String, RecordBody> expectedRecords;

  @BeforeEach
  void loadRecords() {
    for (int number = 0; number < RECORD_COUNT; number++) {
      sites.update(0, "case-" + number, Update.builder().set("status", "open").set("age", number));
    }
    expectedRecords = sites.awaitConvergence();
  }

  @Test
  void concurrentWritesCauseNoMismatch() {
    int pendingStatusCount = 0;
    for (int number = 0; number < 1000; number++) {
      sites.update(0, "case-" + number * 7 % 900, Update.builder().set("status", "s" + number % 5));
      sites.runSeconds(0.03);
      pendingStatusCount += getScrubCount("pending_count") > 0 ? 1 : 0;
    }
    assertThat(pendingStatusCount).isPositive();
    assertMismatchCounts(0, 0);
  }

  /** Of the three nodes, one leads the damaged partition and two follow. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replicaThatLostARecordRecoversFromTheOthers(int node) {
    deleteRow(node, StoreTable.RECORDS, RECORD_COUNT - 5);
    assertRepaired();
    assertThat(getScrubCount("replica_mismatch_count")).isOne();
  }

  @Test
  void replicaWithAChangedRecordRecoversFromTheOthers() {
    List<byte[]> keys = listKeys(1, StoreTable.RECORDS);
    getStore(1)
        .put(StoreTable.RECORDS, keys.get(300), getStore(1).get(StoreTable.RECORDS, keys.get(301)));
    assertRepaired();
    assertThat(getScrubCount("replica_mismatch_count")).isOne();
  }

  @Test
  void replicaWithAWrongConflictFlagRecoversFromTheOthers() {
    byte[] key = listKeys(1, StoreTable.RECORDS).get(300);
    byte[] row = getStore(1).get(StoreTable.RECORDS, key).clone();
    // A row starts with its record's length, version and flags.
    var reader = new ByteReader(row);
    reader.readVarInt();
    row[reader.position() + 1] ^= 1 << 2;
    getStore(1).put(StoreTable.RECORDS, key, row);
    assertThat(operator.execute("verify", Map.of())).containsEntry("consistent", Value.from(false));
    assertRepaired();
    assertThat(getScrubCount("replica_mismatch_count")).isOne();
  }

  @Test
  void wrongIndexIsRebuilt() {
    byte[] blockKey = listKeys(2, StoreTable.POSTING_BLOCKS).getLast();
    getStore(2).put(StoreTable.POSTING_BLOCKS, blockKey, new byte[0]);
    assertRepaired();
    assertMismatchCounts(0, 1);
  }

  @Test
  void threeDifferentReplicasAreReportedAndKept() {
    deleteRow(0, StoreTable.RECORDS, RECORD_COUNT - 5);
    deleteRow(1, StoreTable.RECORDS, RECORD_COUNT - 6);
    operator.waitUntil(_ -> getScrubCount("replica_mismatch_count") > 0);
    sites.runSeconds(PERIOD_SECONDS);
    int intactCount = listKeys(2, StoreTable.RECORDS).size();
    assertThat(listKeys(0, StoreTable.RECORDS)).hasSize(intactCount - 1);
    assertThat(listKeys(1, StoreTable.RECORDS)).hasSize(intactCount - 1);
  }

  @Test
  void replicaIsKeptWhileAnotherIsDown() {
    operator.getNode(2).crash();
    deleteRow(1, StoreTable.RECORDS, 300);
    sites.runSeconds(3 * PERIOD_SECONDS);
    operator.increment("probe", "first");
    assertThat(getScrubCount("replica_mismatch_count")).isZero();
    sites.delete(0, "probe");
    operator.getNode(2).start();
    assertRepaired();
  }

  @ParameterizedTest
  @EnumSource(names = {"RECORDS", "POSTING_BLOCKS"})
  void damagedShardIsNotRead(StoreTable table) {
    operator.getNode(1).runOnShard(shard -> shard.markDamaged(/* hasInconsistentIndex= */ false));
    sites.runSeconds(1);

    if (table == StoreTable.RECORDS) {
      deleteRow(1, table, 300);
    } else {
      getStore(1).put(table, listKeys(1, table).getLast(), new byte[0]);
    }
    sites.runSeconds(4 * PERIOD_SECONDS);

    assertMismatchCounts(0, 0);
  }

  private void assertRepaired() {
    sites.runSeconds(4 * PERIOD_SECONDS);

    assertThat(operator.execute("verify", Map.of()))
        .containsEntry("consistent", Value.from(true))
        .containsEntry("unverified_partitions", Value.from(List.of()));
    assertThat(sites.awaitConvergence()).isEqualTo(expectedRecords);
  }

  private void assertMismatchCounts(long expectedReplicaCount, long expectedIndexCount) {
    assertThat(getScrubCount("replica_mismatch_count")).isEqualTo(expectedReplicaCount);
    assertThat(getScrubCount("index_mismatch_count")).isEqualTo(expectedIndexCount);
  }

  private long getScrubCount(String name) {
    return operator.getStatus("scrub", name).asLong();
  }

  private void deleteRow(int node, StoreTable table, int rowIndex) {
    getStore(node).delete(table, listKeys(node, table).get(rowIndex));
  }

  private List<byte[]> listKeys(int node, StoreTable table) {
    List<byte[]> keys = new ArrayList<>();
    try (StoreCursor cursor = getStore(node).openCursor(table, new byte[0], null, false)) {
      while (cursor.next()) {
        keys.add(cursor.getKey());
      }
    }
    return keys;
  }

  private Store getStore(int node) {
    return operator.getNode(node).getStores().getFirst();
  }
}
