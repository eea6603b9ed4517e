package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RemoteRestrictionTest {
  private ScriptedCluster script = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteThatShowsAWriteEnforcesTheRestrictionsBeforeIt(boolean isSplit) {
    verifyRestrictions(isSplit, /* isRetry= */ false);
  }

  @Test
  void retryOfARestrictionWaitsToo() {
    verifyRestrictions(/* isSplit= */ false, /* isRetry= */ true);
  }

  @Test
  void gatewayThatMissesTheEpochOfAHealEnforcesItsRestrictions() {
    // Node 5 has no replica, and is no control member.
    script = new ScriptedCluster(1, ClusterSettings.of(2, 6, 1, 1, ScriptedCluster.SMALL_BOUNDS));
    verifyRestrictions(/* isSplit= */ true, /* isRetry= */ false);
  }

  @Test
  void gatewayEnforcesTheRestrictionsOfAnEpochThatOnlyAReplyShows() {
    script = new ScriptedCluster(1, ClusterSettings.of(2, 6, 1, 1, ScriptedCluster.SMALL_BOUNDS));
    verifyGatewayWithoutAnnouncements(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void gatewayEnforcesTheRestrictionsOfAnEpochThatOnlyItsReplicaHas(int node) {
    script = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, ScriptedCluster.SMALL_BOUNDS));
    verifyGatewayWithoutAnnouncements(node);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherPartitionsServeAfterTheSystemPartitionFailsWithoutAHeal(boolean hasWrites) {
    for (int seed = 0; seed < 5; seed++) {
      script =
          new ScriptedCluster(seed, ClusterSettings.of(3, 5, 10, 1, ScriptedCluster.SMALL_BOUNDS));
      for (int step = 0; step < 30 + 5 * seed; step++) {
        if (hasWrites) {
          script.update(step % 3, "case", Update.builder().increment("count", 1));
        }
        script.runSeconds(0.047);
      }
      script.cluster.getNodes(1).subList(0, 2).forEach(SimulatedNode::crash);
      script.runSeconds(8);

      assertThat(
              IntStream.range(0, 10)
                  .mapToObj(
                      partition ->
                          new Request.Get(ScriptedCluster.TABLE, script.findKey(partition), null))
                  .map(get -> ((Response.Failure) script.call(1, get)).code()))
          .startsWith(ErrorCode.NO_QUORUM)
          .contains(ErrorCode.NOT_FOUND);
    }
  }

  @Test
  void versionCoversTheDefinitionsBeforeItsWrite() {
    for (int round = 0; round < 5; round++) {
      String table = "table" + round;
      script.call(0, new Request.PutTable(table, true));
      script.runSeconds(3 + 0.2 * round);
      script.call(0, new Request.PutTable(table, false));
      var written = (Response.Written) script.call(0, createWrite(table, "positive"));

      assertThat(
              script.call(
                  1, new Request.After(List.of(written.version()), createWrite(table, "negative"))))
          .isInstanceOf(Response.Written.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recreatedTableRequiresAContextWhereItsRecordsShow(boolean isRetry) {
    script = new ScriptedCluster(1, 3, ScriptedCluster.SMALL_BOUNDS);
    script.isolate(2);
    for (int round = 0; round < 5; round++) {
      String table = "table" + round;
      script.call(0, new Request.PutTable(table, false));
      script.runSeconds(10 + 0.2 * round);
      assertThat(
              script.call(
                  0,
                  new Request.Admin(AdminOperation.TABLE_DROP, Value.from(Map.of("table", table)))))
          .isInstanceOf(Response.Admin.class);
      if (isRetry) {
        script.cluster.submit(0, new Request.PutTable(table, null), _ -> {});
        script.runSeconds(0.1);
      }
      assertThat(script.call(0, new Request.PutTable(table, null))).isEqualTo(new Response.Done());
      script.call(0, createWrite(table, "positive"));
      awaitRecord(script.cluster.getNodes(1).getFirst(), table);

      script.cluster.getNodes(1).forEach(node -> assertRequiresContext(node, table));
    }
  }

  private void awaitRecord(SimulatedNode node, String table) {
    var get = new Request.Get(table, "case", null);
    for (int attempt = 0; !(script.cluster.call(node, get) instanceof Response.Found); attempt++) {
      assertThat(attempt).isLessThan(2000);
      script.runSeconds(0.01);
    }
  }

  private void verifyGatewayWithoutAnnouncements(int node) {
    SimulatedNode gateway = script.cluster.getNodes(1).get(node);
    for (int round = 0; round < 5; round++) {
      String table = "table" + round;
      script.call(0, new Request.PutTable(table, false));
      script.runSeconds(3 + 0.2 * round);
      script.isolate(0);
      script.call(0, new Request.PutTable(table, true));
      script.call(0, createWrite(table, "positive"));
      script.heal();
      script
          .cluster
          .getNetwork()
          .drop(Traffic.EPOCH_ANNOUNCEMENTS, (_, to) -> gateway.hasAddress(to));
      awaitRecord(script.cluster.getNodes(1).get((node + 1) % 3), table);
      script.runSeconds(0.2);

      assertThat(script.cluster.call(gateway, new Request.Get(table, "case", null)))
          .isInstanceOf(Response.Found.class);
      assertRequiresContext(gateway, table);
      script.heal();
    }
  }

  private void assertRequiresContext(SimulatedNode node, String table) {
    assertThat(script.cluster.call(node, createWrite(table, "negative")))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CONTEXT_REQUIRED));
  }

  private void verifyRestrictions(boolean isSplit, boolean isRetry) {
    for (int round = 0; round < 5; round++) {
      String table = "table" + round;
      script.call(0, new Request.PutTable(table, false));
      script.runSeconds(3 + 0.2 * round);
      if (isSplit) {
        script.isolate(0);
      }
      if (isRetry) {
        script.cluster.submit(0, new Request.PutTable(table, true), _ -> {});
        script.runSeconds(0.05);
      }
      assertThat(script.call(0, new Request.PutTable(table, true))).isEqualTo(new Response.Done());
      script.call(0, createWrite(table, "positive"));
      script.heal();
      script
          .cluster
          .getNetwork()
          .drop(Traffic.EPOCH_ANNOUNCEMENTS, (_, to) -> to.site() == 1 && to.node() == 5);
      for (int attempt = 0;
          !(script.call(1, new Request.Get(table, "case", null)) instanceof Response.Found);
          attempt++) {
        assertThat(attempt).isLessThan(2000);
        script.runSeconds(0.01);
      }

      for (SimulatedNode node : script.cluster.getNodes(1).reversed()) {
        assertRequiresContext(node, table);
      }
    }
  }

  private static Request createWrite(String table, String result) {
    return new Request.UpdateRecord(
        table, "case", Update.builder().set("result", result).build(), null);
  }
}
