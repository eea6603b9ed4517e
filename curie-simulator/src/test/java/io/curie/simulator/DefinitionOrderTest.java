package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Credential;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes of tables, indexes and tokens that are concurrent, or arrive again after later ones. */
final class DefinitionOrderTest {
  private static final Request DROP_TABLE =
      createAdmin(AdminOperation.TABLE_DROP, Map.of("table", TABLE));
  private static final Request PUT_TABLE = new Request.PutTable(TABLE, null);
  private static final Request GET_TABLE = new Request.GetTable(TABLE);
  private static final Request PUT_INDEX =
      new Request.PutIndex(TABLE, INDEX, List.of(FieldPath.parse("status")));
  private static final Request DROP_INDEX = new Request.DropIndex(TABLE, INDEX);
  private static final Request GET_INDEX = new Request.GetIndex(TABLE, INDEX);

  private final ScriptedCluster script = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @Test
  void lateDropUndoesNoCreation() {
    repeatAround(DROP_INDEX, PUT_INDEX);
    assertThat(script.call(0, GET_INDEX)).isInstanceOf(Response.IndexInfo.class);

    repeatAround(DROP_TABLE, PUT_TABLE);
    assertThat(script.call(0, GET_TABLE)).isInstanceOf(Response.TableInfo.class);
  }

  @Test
  void lateAttemptChangesNothingIfItsRetryChangedNothing() {
    repeatAround(new Request.PutTable(TABLE, false), new Request.PutTable(TABLE, true));
    assertThat(script.call(0, GET_TABLE)).isEqualTo(new Response.TableInfo(TABLE, true));

    repeatAround(PUT_INDEX, DROP_INDEX);
    assertThat(script.call(0, GET_INDEX)).isInstanceOf(Response.Failure.class);
  }

  @Test
  void lateCreationRevivesNoToken() {
    repeatAround(
        createAdmin(
            AdminOperation.CREDENTIAL_CREATE,
            Map.of("name", "clinic", "role", "admin", "token_hash", Credential.hashToken("token"))),
        createAdmin(AdminOperation.CREDENTIAL_REVOKE, Map.of("name", "clinic")));
    assertThat(new SiteOperator(script, 0).listTokenStates()).isEmpty();
  }

  @Test
  void pausedRecreationDropsNoLaterIndex() {
    SimulatedNode gateway = script.cluster.getNodes(0).get(2);
    List<Request> declarations =
        IntStream.range(0, 12)
            .<Request>mapToObj(
                index ->
                    new Request.PutIndex(
                        TABLE, "index" + index, List.of(FieldPath.parse("status"))))
            .toList();
    declarations.forEach(declaration -> callAll(0, declaration));
    for (int pauseMillis = 2; pauseMillis <= 40; pauseMillis += 2) {
      callAll(0, DROP_TABLE);
      gateway.submit(PUT_TABLE, _ -> {});
      script.runSeconds(pauseMillis / 1000.0);
      gateway.setPaused(true);
      callAll(0, PUT_TABLE);
      declarations.forEach(
          declaration -> script.cluster.getNodes(0).getFirst().submit(declaration, _ -> {}));
      script.runSeconds(0.5);
      gateway.setPaused(false);
      script.runSeconds(3);

      assertThat(((Response.Indexes) script.call(0, new Request.ListIndexes(TABLE))).indexes())
          .as("pauseMillis=%d", pauseMillis)
          .hasSameSizeAs(declarations);
    }
  }

  @Test
  void retryOfAppliedDeclarationSucceeds() {
    var declaration = new Request.Keyed("retried", new Request.PutTable("other", true));
    callAll(0, declaration, declaration);
    assertThat(script.call(0, new Request.GetTable("other")))
        .isEqualTo(new Response.TableInfo("other", true));
  }

  @Test
  void explicitRequireContextDefeatsConcurrentRemoval() {
    callAll(0, new Request.PutTable(TABLE, true));
    script.runSeconds(3);
    script.isolate(0);
    callAll(1, new Request.PutTable(TABLE, true));
    callAll(0, new Request.PutTable(TABLE, false));
    healSites();

    assertThat(script.call(0, GET_TABLE)).isEqualTo(new Response.TableInfo(TABLE, true));
  }

  @Test
  void recreatedTableSurvivesOnlyConcurrentDrop() {
    script.isolate(0);
    callAll(0, DROP_TABLE, PUT_TABLE);
    callAll(1, DROP_TABLE);
    healSites();
    assertThat(script.call(1, GET_TABLE)).isInstanceOf(Response.TableInfo.class);

    callAll(1, DROP_TABLE);
    assertThat(script.call(1, GET_TABLE)).isInstanceOf(Response.Failure.class);
  }

  @Test
  void concurrentWriteRestoresTheIndexesOfRecreatedTable() {
    script.isolate(0);
    script.update(1, "case", Update.builder().set("status", "open"));
    callAll(0, DROP_TABLE, PUT_TABLE);
    healSites();

    assertThat(script.call(1, GET_INDEX)).isInstanceOf(Response.IndexInfo.class);
  }

  @Test
  void recreationWaitsForAConcurrentWriteOfAConnectedSite() {
    script.cluster.getNodes(0).getFirst().submit(DROP_TABLE, _ -> {});
    script.update(1, "case", Update.builder().set("status", "open"));
    callAll(0, PUT_TABLE);
    script.runSeconds(3);

    assertThat(script.call(1, GET_INDEX)).isInstanceOf(Response.IndexInfo.class);
  }

  @Test
  void unusedTableIsRecreatedWithoutIndexes() {
    callAll(0, DROP_TABLE, PUT_TABLE);

    assertThat(script.call(0, new Request.ListIndexes(TABLE)))
        .isEqualTo(new Response.Indexes(List.of()));
  }

  @Test
  void indexThatARecreationKeptYieldsToAConcurrentReplacement() {
    List<FieldPath> fields = List.of(FieldPath.parse("ward"));
    script.isolate(0);
    callAll(1, new Request.PutIndex(TABLE, INDEX, fields));
    callAll(0, DROP_TABLE, PUT_TABLE);
    healSites();

    assertThat(((Response.IndexInfo) script.call(0, GET_INDEX)).fields()).isEqualTo(fields);
    callAll(0, DROP_INDEX);
    assertThat(script.call(0, GET_INDEX)).isInstanceOf(Response.Failure.class);
  }

  @Test
  void recreationDefeatsARemoteDropThatArrivesMeanwhile() {
    for (int delayMillis = 0; delayMillis <= 200; delayMillis += 4) {
      script.cluster.getNodes(1).getFirst().submit(DROP_TABLE, _ -> {});
      callAll(0, DROP_TABLE);
      script.runSeconds(delayMillis / 1000.0);
      callAll(0, PUT_TABLE, GET_TABLE);
      script.runSeconds(1);
    }
  }

  @Test
  void defaultRecreationLeavesTheSettingOfAConcurrentOne() {
    var unprotected = new Request.PutTable(TABLE, false);
    callAll(0, unprotected, DROP_TABLE);
    for (SimulatedNode node : script.cluster.getNodes(0)) {
      node.submit(unprotected, _ -> {});
      node.submit(PUT_TABLE, _ -> {});
    }
    script.runSeconds(5);

    assertThat(script.call(0, GET_TABLE)).isEqualTo(new Response.TableInfo(TABLE, false));
  }

  @Test
  void retryOfAppliedDropSucceeds() {
    for (Request drop : List.of(DROP_INDEX, DROP_TABLE)) {
      var keyed = new Request.Keyed("retried", drop);
      Response first = script.call(0, keyed);
      assertThat(script.call(0, keyed)).isEqualTo(first).isNotInstanceOf(Response.Failure.class);
      var refused = new Request.Keyed("other", drop);
      assertThat(List.of(script.call(0, refused), script.call(0, refused)))
          .hasOnlyElementsOfType(Response.Failure.class);
    }
  }

  /** Sends {@code request} before and after {@code later}, as a retry and a delayed attempt do. */
  private void repeatAround(Request request, Request later) {
    var keyed = new Request.Keyed("retried", request);
    callAll(0, keyed, later);
    script.call(0, keyed);
  }

  private void callAll(int site, Request... requests) {
    for (Request request : requests) {
      assertThat(script.call(site, request)).isNotInstanceOf(Response.Failure.class);
    }
  }

  private void healSites() {
    script.heal();
    script.runSeconds(10);
  }

  private static Request createAdmin(AdminOperation operation, Map<String, ?> arguments) {
    return new Request.Admin(operation, Value.from(arguments));
  }
}
