package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FirstSyncTest {
  private static final Request GET = new Request.Get(ScriptedCluster.TABLE, "case", null);

  /** The absent site makes the source keep its oldest epochs, which precede the record. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void rebuiltSiteRefusesUntilItHasTheRecords(long seed) {
    var sites = new ScriptedCluster(seed, 3, ScriptedCluster.SMALL_BOUNDS);
    sites.isolate(2);
    rebuildSite(sites, 2);
    rebuildSite(sites, 1);
    sites.runSeconds(10);
    sites.update(1, "case", Update.builder().set("status", "open"));
    sites.runSeconds(1);

    rebuildSite(sites, 0);
    assertThat(awaitAnswer(sites, 0)).isInstanceOf(Response.Found.class);
    assertThat(new SiteOperator(sites, 0).getStatus("awaiting_first_sync")).isEqualTo(Value.FALSE);
    assertThat(new SiteOperator(sites, 2).getStatus("awaiting_first_sync")).isEqualTo(Value.TRUE);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void rebuiltSiteOpensWithItsIndexesBuilt(long seed) {
    var sites = new ScriptedCluster(seed, 2, ScriptedCluster.SMALL_BOUNDS);
    int recordCount = 600;
    for (int index = 0; index < recordCount; index++) {
      sites.update(0, "case-" + index, Update.builder().set("status", "open"));
    }
    sites.runSeconds(3);
    rebuildSite(sites, 1);
    SimulatedNode node = sites.cluster.getNodes(1).getFirst();
    assertThat(sites.cluster.getEvents().runUntil(node::isReady, Duration.ofSeconds(60))).isTrue();

    var query =
        new Request.Query(
            ScriptedCluster.TABLE,
            ScriptedCluster.INDEX,
            Where.equal("status", "open"),
            Order.ANY,
            10_000,
            null,
            null);
    assertThat(sites.call(1, query))
        .isInstanceOfSatisfying(
            Response.QueryPage.class, page -> assertThat(page.keys()).hasSize(recordCount));
  }

  @Test
  void nodeWithASlowDiskDoesNotRefuseOnceAnotherHasServed() {
    var sites = new ScriptedCluster(4, 2, ScriptedCluster.SMALL_BOUNDS);
    sites.update(0, "case", Update.builder().set("status", "open"));
    sites.isolate(1);
    rebuildSite(sites, 1);
    sites.runSeconds(5);
    SimulatedNode slowNode = sites.cluster.getNodes(1).getLast();
    slowNode.setSyncNanos(Duration.ofMillis(500).toNanos());
    sites.heal();

    assertThat(awaitAnswer(sites, 1)).isInstanceOf(Response.Found.class);
    assertThat(sites.cluster.call(slowNode, GET)).isInstanceOf(Response.Found.class);
  }

  @Test
  void nodeThatIsNotAddedYetLearnsOfTheOpening() {
    var sites = new ScriptedCluster(4, 2, ScriptedCluster.SMALL_BOUNDS);
    sites.update(0, "case", Update.builder().set("status", "open"));
    sites.runSeconds(1);
    sites.isolate(1);
    rebuildSite(sites, 1);
    SimulatedNode node = sites.cluster.createNode(1);
    node.start();
    sites.runSeconds(5);
    sites.heal();

    assertThat(awaitAnswer(sites, 1)).isInstanceOf(Response.Found.class);
    assertThat(sites.cluster.call(node, GET)).isInstanceOf(Response.Found.class);
  }

  @Test
  void wipedSitesDoNotOpenEachOther() {
    var sites = new ScriptedCluster(4, 3, ScriptedCluster.SMALL_BOUNDS);
    sites.update(0, "case", Update.builder().set("status", "open"));
    sites.isolate(0);
    rebuildSite(sites, 1);
    rebuildSite(sites, 2);
    sites.runSeconds(20);
    for (Request request :
        List.of(GET, new Request.ListTables(), new Request.PutTable("new", false))) {
      assertThat(sites.call(1, request))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SITE_BEHIND));
    }
    assertThat(sites.cluster.getNodes(1)).noneMatch(SimulatedNode::isReady);

    sites.heal();
    assertThat(awaitAnswer(sites, 1)).isInstanceOf(Response.Found.class);
  }

  @Test
  void rebuiltSiteWaitsForItsOwnWritesThatAConnectedSiteHolds() {
    var sites = new ScriptedCluster(5, 3, ScriptedCluster.SMALL_BOUNDS);
    sites.isolate(1);
    sites.update(0, "case", Update.builder().set("status", "open"));
    sites.runSeconds(1);
    sites.heal();
    sites.cluster.getNetwork().cut((from, to) -> from.site() * to.site() == 2);
    rebuildSite(sites, 0);
    assertThat(awaitAnswer(sites, 0)).isInstanceOf(Response.Found.class);
  }

  @Test
  void operatorOpensOneSiteOfANewClusterAndItStaysOpen() {
    var cluster =
        new SimulatedCluster(6, ClusterSettings.of(3, 3, 4, 1, ScriptedCluster.SMALL_BOUNDS));
    cluster.getNodes(0).forEach(SimulatedNode::start);
    cluster.getEvents().runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNodes(0)).noneMatch(SimulatedNode::isReady);
    assertThat(cluster.call(0, new Request.Admin("site.open", Value.from(Map.of()))))
        .isInstanceOf(Response.Admin.class);

    cluster.getNodes(1).forEach(SimulatedNode::start);
    cluster.getEvents().runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNodes(1)).allMatch(SimulatedNode::isReady);

    cluster.getNodes(0).forEach(SimulatedNode::crash);
    cluster.getNodes(1).forEach(SimulatedNode::crash);
    cluster.getNodes(0).forEach(SimulatedNode::start);
    cluster.getEvents().runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNodes(0)).allMatch(SimulatedNode::isReady);
  }

  private static void rebuildSite(ScriptedCluster sites, int site) {
    sites.cluster.wipeSite(site);
    sites.cluster.getNodes(site).forEach(SimulatedNode::start);
  }

  /** Returns the first response to {@link #GET} that is not a retryable refusal. */
  private static Response awaitAnswer(ScriptedCluster sites, int site) {
    for (int attempt = 0; attempt < 3000; attempt++) {
      Response response = sites.call(site, GET);
      if (!(response instanceof Response.Failure failure
          && failure.code().getHttpStatus() == 503)) {
        return response;
      }
      sites.runSeconds(0.01);
    }
    throw new AssertionError("site=" + site + " refused for 30 s");
  }
}
