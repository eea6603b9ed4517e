package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Attribution;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Update;
import io.curie.records.HistoryRows;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;

/** The sites of a history test, and the requests that it sends. */
abstract class HistoryScenario {
  static final String JOB = "recode";

  ScriptedCluster sites;

  void startSites(int siteCount) {
    sites = new ScriptedCluster(1, siteCount, ScriptedCluster.SMALL_BOUNDS);
    sites.call(0, new Request.PutTable(TABLE, null, null, 1));
    sites.runSeconds(2);
  }

  Runnable dropHistoryMessages() {
    return sites.cluster.getNetwork().drop(Traffic.RECORD_HISTORIES, (_, _) -> true);
  }

  void writeDuringSplit(String key, int writeCount) {
    Runnable heal =
        sites.cluster.getNetwork().cut((from, to) -> (from.site() == 0) != (to.site() == 0));
    for (int index = 0; index < writeCount; index++) {
      write(0, key, JOB, Update.builder().increment("count", 1));
    }
    sites.runSeconds(5);
    heal.run();
  }

  void write(int site, String key, String job, Update.Builder update) {
    var request = new Request.UpdateRecord(TABLE, key, update.build(), null);
    assertThat(sites.call(site, new Attribution(null, job).applyTo(request)))
        .isInstanceOf(Response.Written.class);
  }

  List<RevertResult> revert(int site, boolean isDryRun) {
    List<RevertResult> results = new ArrayList<>();
    byte[] cursor = null;
    do {
      var page =
          (RevertPage) sites.call(site, new RevertJob(TABLE, JOB, isDryRun, null, 12, cursor));
      results.addAll(page.results());
      cursor = page.cursor();
    } while (cursor != null);
    return results;
  }

  HistoryPage readHistory(int site, String key) {
    return (HistoryPage) sites.call(site, new ReadHistory(TABLE, key, 1000, null));
  }

  List<HistoryEntry> awaitHistory(int site, String key) {
    new SiteOperator(sites, site)
        .waitUntil(
            _ ->
                sites.call(site, new ReadHistory(TABLE, key, 1, null)) instanceof HistoryPage page
                    && page.isComplete());
    return readHistory(site, key).entries();
  }

  long countRows(int site) {
    return sites.listRows(site, StoreTable.RECORDS).stream()
        .filter(row -> row.contains(HistoryRows.getTable(TABLE)))
        .count();
  }
}
