package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A cluster of several sites, with the steps that recover them. */
abstract class RejoinTestBase {
  final ScriptedCluster sites;
  final SimulatedCluster cluster;
  final Backups backups;

  RejoinTestBase() {
    this(3);
  }

  RejoinTestBase(int siteCount) {
    sites = new ScriptedCluster(1, siteCount, ScriptedCluster.SMALL_BOUNDS);
    cluster = sites.cluster;
    backups = new Backups(cluster, new AdminCalls(cluster));
  }

  void retireSite(int site, List<Integer> survivors) {
    var admin = new AdminCalls(cluster);
    String name = "site" + site;
    List<Map<String, Value>> descriptions =
        survivors.stream()
            .map(survivor -> admin.call(survivor, "site.describe", Map.of("name", name)))
            .toList();
    Map<String, ?> arguments =
        Map.of(
            "name",
            name,
            "actors",
            descriptions.getFirst().get("actors"),
            "surviving_actors",
            descriptions.stream().map(description -> description.get("local_actor")).toList());
    survivors.forEach(survivor -> admin.call(survivor, "site.retire", arguments));
  }

  void salvageAndRejoin(int site) {
    Backups.Salvage salvage = backups.createSalvage(site);
    rebuildSites(site);
    backups.rejoin(site, salvage);
  }

  void restoreCutOffSite(Backups.Image backup) {
    sites.isolate(2);
    cluster.wipeSite(2);
    cluster.getNodes(2).forEach(SimulatedNode::start);
    backups.restore(2, backup);
  }

  void rebuildSites(int... indexes) {
    IntStream.of(indexes).forEach(cluster::wipeSite);
    sites.heal();
    assertThat(cluster.startNodes()).isTrue();
  }

  void increment(int site, String key, long amount) {
    sites.update(site, key, Update.builder().increment("count", amount));
  }

  void markRecord() {
    increment(0, "case", 1);
    sites.awaitQuiescence();
    sites.isolate(2);
    sites.delete(0, "case");
    sites.update(2, "case", Update.builder().set("status", "open"));
    sites.heal();
    sites.awaitQuiescence();
  }

  void keepRecord() {
    sites.update(2, "case", createKeep());
  }

  Update.Builder createKeep() {
    var found =
        (Response.Found) sites.call(2, new Request.Get(ScriptedCluster.TABLE, "case", null));
    return Update.builder().keep(true).set("phone", "555").context(found.record().context());
  }

  void assertKeepIsRefused() {
    assertThat(
            sites.call(
                2,
                new Request.UpdateRecord(
                    ScriptedCluster.TABLE, "case", createKeep().build(), null)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.message()).contains("restored from a backup"));
  }
}
