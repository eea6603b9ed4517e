package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import io.curie.storage.StoreTable;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A drop removes the history of its table from the stores of all sites. */
final class DroppedHistoryTest {
  private static final String NAME = "Synthetic Name";
  private static final String OTHER_TABLE = TABLE + "2";
  private static final Attribution JOB = new Attribution(null, "recode");

  private ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @Test
  void dropRemovesOnlyItsHistoryInAllSites() {
    createTable(OTHER_TABLE);
    createTable(TABLE);
    sites.call(0, createUpdate(OTHER_TABLE, "case", "Another Name"));
    createAndDelete(1, 300);
    sites.awaitConvergence();
    sites.runSeconds(2);
    assertThat(countRows(0, StoreTable.RECORDS, NAME)).isEqualTo(3 * 600);

    dropTable(0);
    sites.runSeconds(10);

    for (int site = 0; site < 2; site++) {
      assertThat(countRows(site, StoreTable.RECORDS, NAME)).isZero();
      assertThat(countRows(site, StoreTable.STREAMS, "recode")).isZero();
      assertThat(countEntries(site, OTHER_TABLE, "case")).isOne();
      assertThat(listPendingTables(site)).isEmpty();
    }
    createTable(TABLE);
    sites.awaitQuiescence();
  }

  @Test
  void removalSurvivesRestartsAndKeepsTheHistoryOfTheNextTable() {
    createTable(TABLE);
    createAndDelete(0, 600);
    dropTable(0);
    createTable(TABLE);
    sites.call(0, createUpdate(TABLE, "case0", "Another Name"));
    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      listPendingTables(0);
      node.crash();
      assertThat(sites.cluster.startNodes()).isTrue();
    }
    sites.runSeconds(25);

    for (int site = 0; site < 2; site++) {
      assertThat(countRows(site, StoreTable.RECORDS, NAME)).isZero();
      assertThat(countEntries(site, TABLE, "case0")).isOne();
      assertThat(listPendingTables(site)).isEmpty();
    }
    sites.awaitQuiescence();
  }

  @Test
  void siteThatWasCutOffRemovesTheHistoryButKeepsThatOfItsOwnWrites() {
    createTable(TABLE);
    createAndDelete(0, 10);
    sites.awaitConvergence();
    sites.isolate(1);
    createAndDelete(0, 100);
    dropTable(0);
    sites.call(1, createUpdate(TABLE, "case0", "Another Name"));
    sites.heal();
    sites.runSeconds(20);

    for (int site = 0; site < 2; site++) {
      assertThat(countRows(site, StoreTable.RECORDS, NAME)).isZero();
      assertThat(countEntries(site, TABLE, "case0")).isOne();
    }
    sites.awaitQuiescence();
  }

  @Test
  void revertRestoresNoValueThatARemovedWriteMayHaveDeleted() {
    createTable(TABLE);
    sites.call(0, createUpdate(TABLE, "case", NAME));
    sites.awaitConvergence();
    sites.isolate(1);
    sites.delete(0, "case");
    dropTable(0);
    sites.call(1, JOB.applyTo(createUpdate(TABLE, "case", "Wrong Name")));
    sites.heal();
    sites.runSeconds(20);

    var page = (RevertPage) sites.call(1, new RevertJob(TABLE, "recode", false, null, 100, null));

    assertThat(page.results().getFirst().failure().code()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(sites.get(1, "case").fields().get("name")).isEqualTo(Value.of("Wrong Name"));
  }

  @Test
  void refusedDropRemovesNothing() {
    createTable(TABLE);
    createAndDelete(0, 1);
    sites.call(0, createUpdate(TABLE, "case", NAME));

    assertThat(sites.call(0, new Request.Admin("table.drop", Value.from(Map.of("table", TABLE)))))
        .isInstanceOf(Response.Failure.class);
    sites.runSeconds(5);

    assertThat(countEntries(0, TABLE, "case0")).isEqualTo(2);
  }

  @Test
  void removalWaitsForTheUpgradeOfAllSites() {
    var cluster = new SimulatedCluster(1, ClusterSettings.of(2, 3, 4, 1, Tuning.DEFAULT));
    SimulatedNode oldNode = cluster.getNodes(1).getLast();
    oldNode.setFormatVersion(FormatVersion.V5);
    sites = new ScriptedCluster(cluster);
    createTable(TABLE);
    createAndDelete(0, 5);
    dropTable(0);
    sites.runSeconds(10);
    assertThat(countRows(0, StoreTable.RECORDS, NAME)).isEqualTo(3 * 10);

    oldNode.setFormatVersion(FormatVersion.V6);
    sites.runSeconds(10);

    assertThat(countRows(0, StoreTable.RECORDS, NAME)).isZero();
    assertThat(countRows(1, StoreTable.RECORDS, NAME)).isZero();
  }

  private void createTable(String table) {
    assertThat(sites.call(0, new Request.PutTable(table, false, null, 30)))
        .isEqualTo(new Response.Done());
    sites.call(0, new Request.PutIndex(table, ScriptedCluster.INDEX, List.of(Schema.STATUS)));
    sites.runSeconds(1);
  }

  private void dropTable(int site) {
    new SiteOperator(sites, site).execute("table.drop", Map.of("table", TABLE));
  }

  private static Request.UpdateRecord createUpdate(String table, String key, String name) {
    return new Request.UpdateRecord(table, key, Update.builder().set("name", name).build(), null);
  }

  private void createAndDelete(int site, int recordCount) {
    List<String> keys = IntStream.range(0, recordCount).mapToObj(index -> "case" + index).toList();
    for (boolean isDelete : List.of(false, true)) {
      List<Request.RecordWrite> writes =
          keys.stream()
              .<Request.RecordWrite>map(
                  key ->
                      isDelete
                          ? new Request.DeleteRecord(TABLE, key, null, null)
                          : createUpdate(TABLE, key, NAME))
              .toList();
      assertThat(sites.call(site, JOB.applyTo(new Request.Bulk(TABLE, writes, null))))
          .isNotInstanceOf(Response.Failure.class);
    }
  }

  private long countRows(int site, StoreTable table, String text) {
    return sites.listRows(site, table).stream()
        .filter(row -> row.contains(text) && row.contains("_history." + TABLE + "\0"))
        .count();
  }

  private int countEntries(int site, String table, String key) {
    return ((HistoryPage) sites.call(site, new ReadHistory(table, key, 100, null)))
        .entries()
        .size();
  }

  private List<Value> listPendingTables(int site) {
    return new AdminCalls(sites.cluster)
        .call(site, "table.purge_history", Map.of())
        .get("pending_tables")
        .asList();
  }
}
