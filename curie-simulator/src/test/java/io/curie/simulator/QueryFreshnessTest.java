package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Restriction;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import io.curie.simulator.SimulatedNetwork.LinkFault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Site 1 changes a key of partition 1 and then one of partition 0. In site 0, partition 1 admits
 * late.
 */
@ParameterizedClass(name = "hasCachedData={0}")
@ValueSource(booleans = {false, true})
final class QueryFreshnessTest {
  private final ScriptedCluster sites;
  private final String causeKey;
  private final String effectKey;

  /** Only a cached record may be checked without a second barrier. */
  QueryFreshnessTest(boolean hasCachedData) {
    var settings = ClusterSettings.of(2, 3, 2, 1, Tuning.DEFAULT);
    sites = new ScriptedCluster(1, hasCachedData ? settings.withCachedData() : settings);
    causeKey = sites.findKey(1);
    effectKey = sites.findKey(0);
  }

  @BeforeEach
  void delayAnnouncements() {
    sites
        .cluster
        .getNetwork()
        .addFault(
            new LinkFault(
                (_, to) -> to.site() == 0 && to.node() == 1,
                Traffic.EPOCH_ANNOUNCEMENTS,
                0,
                0,
                1,
                80_000_000));
  }

  @Test
  void getSeesTheCauseAlthoughItsLeaderHasNotLearnedTheEpoch() {
    SimulatedNode leader = sites.cluster.getNodes(0).get(1);
    for (int round = 1; round <= 5; round++) {
      changeStatusAndAwaitEffect(round);
      var found =
          (Response.Found)
              sites.cluster.call(leader, new Request.Get(Schema.TABLE, causeKey, null));
      assertThat(found.record().decodeBody().fields().get("status").asLong()).isEqualTo(round);
    }
  }

  @Test
  void lateAdmissionHidesNewMatchesButReturnsNoOldOne() {
    int missedCount = 0;
    for (int round = 1; round <= 30; round++) {
      long writeMillis = changeStatusAndAwaitEffect(round);
      switch (round % 3) {
        case 0 -> assertThat(readPage(createQuery(round - 1)).keys()).isEmpty();
        case 1 ->
            assertThat(
                    readPage(new Request.After(List.of(readVersion()), createQuery(round))).keys())
                .containsExactlyInAnyOrder(causeKey, effectKey);
        default -> {
          Response.QueryPage page = readPage(createQuery(round));
          if (!page.keys().contains(causeKey)) {
            missedCount++;
            assertThat(page.asOfMillis().get("site1")).isLessThanOrEqualTo(writeMillis);
          }
        }
      }
    }
    assertThat(missedCount).as("queries that did not wait for the admission").isPositive();
  }

  /**
   * The index has no field {@code ward}, so these hits are right only if their records are read.
   */
  @Test
  void lateAdmissionReturnsNoKeyThatHasLeftItsFilterOrRestriction() {
    sites.update(1, causeKey, Update.builder().set("status", 0).set("ward", 0));
    for (int round = 1; round <= 20; round++) {
      sites.update(1, causeKey, Update.builder().set("ward", round));
      awaitEffect(round);
      List<Response> responses = new ArrayList<>();
      if (round % 2 == 0) {
        Where where = Where.equal("status", 0).andFilter(Where.equal("ward", round - 1));
        responses.add(
            readPage(
                new Request.Query(Schema.TABLE, Schema.INDEX, where, Order.ANY, 10, null, null)));
      } else {
        var limit = new Restriction.Limit(FieldPath.of("ward"), List.of(Value.of(round - 1)));
        Caller caller =
            LocalCaller.NODE.withRestriction(new Restriction(List.of(limit), List.of()));
        sites.cluster.submit(0, createQuery(0), caller, responses::add);
        sites.cluster.awaitResponses();
      }
      assertThat(((Response.QueryPage) responses.getFirst()).keys()).isEmpty();
    }
  }

  @Test
  void lateAdmissionReturnsNoDeletedKey() {
    for (int round = 1; round <= 10; round++) {
      sites.update(1, causeKey, Update.builder().set("status", 0));
      sites.runSeconds(1);
      sites.delete(1, causeKey);
      awaitEffect(round);

      assertThat(readPage(createQuery(0)).keys()).isEmpty();
    }
  }

  @Test
  void timeOfAnAnswerPrecedesEachWriteThatItMisses() {
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(30_000_000));
    for (int round = 1; round <= 10; round++) {
      // The first write starts an epoch, so that the second is long before the end of that.
      sites.update(1, effectKey, Update.builder().set("note", round));
      sites.runSeconds(0.01 * round);
      sites.update(1, causeKey, Update.builder().set("status", round));
      long writeMillis = sites.cluster.getNodes(1).getFirst().getWallMillis();
      Response.QueryPage page = readPage(createQuery(round));
      for (int attempt = 0; attempt < 2000 && page.keys().isEmpty(); attempt++) {
        assertThat(page.asOfMillis().get("site1")).isLessThanOrEqualTo(writeMillis);
        sites.runSeconds(0.002);
        page = readPage(createQuery(round));
      }
      assertThat(page.keys()).containsExactly(causeKey);
    }
  }

  /** Returns site 1's time when the cause was acknowledged. */
  private long changeStatusAndAwaitEffect(int status) {
    sites.update(1, causeKey, Update.builder().set("status", status));
    long writeMillis = sites.cluster.getNodes(1).getFirst().getWallMillis();
    awaitEffect(status);
    return writeMillis;
  }

  private void awaitEffect(int status) {
    sites.update(1, effectKey, Update.builder().set("status", status));
    for (int attempt = 0; attempt < 2000; attempt++) {
      var record = sites.get(0, effectKey);
      if (record != null && record.fields().get("status").asLong() == status) {
        return;
      }
      readPage(createQuery(-1));
    }
    throw new AssertionError("status=" + status + " did not arrive");
  }

  private byte[] readVersion() {
    return ((Response.Found) sites.call(0, new Request.Get(Schema.TABLE, effectKey, null)))
        .record()
        .version();
  }

  private Response.QueryPage readPage(Request request) {
    return (Response.QueryPage) sites.call(0, request);
  }

  private static Request.Query createQuery(int status) {
    return new Request.Query(
        Schema.TABLE, Schema.INDEX, Where.equal("status", status), Order.ANY, 10, null, null);
  }
}
