package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.replica.Tokens;
import io.curie.shard.replica.Version;
import io.curie.shard.rpc.Scatter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that race with the admission of another site's definitions. */
final class RemoteDefinitionTest {
  private static final int GATEWAY_NODE = 4;
  private static final VersionVector REMOTE_EPOCHS =
      VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 1);

  private final FakeSite site = new FakeSite(5, 1, 10, 1);

  @ParameterizedTest
  @ValueSource(ints = {1300, 2500})
  void versionAwaitsAnOverdueReadOfTheDefinitions(int stallMillis) {
    site.putIndex("by_field", "district");
    site.update("case", Update.builder().set("district", "north").set("status", "open"));
    site.isSystemPartitionStalled = true;
    site.runFor(Duration.ofMillis(1250));
    admitDefinition(
        Catalog.getIndexKey(TABLE, "by_field"),
        Catalog.toDefinition(List.of(FieldPath.of("status"))));
    site.runFor(Duration.ofMillis(stallMillis));

    List<Response> responses =
        site.submit(
            GATEWAY_NODE,
            addVersion(new Request.Count(TABLE, "by_field", Where.equal("status", "open"), null)));
    site.runFor(Duration.ofMillis(300));
    assertThat(responses).isEmpty();
    site.isSystemPartitionStalled = false;
    site.runUntil(() -> !responses.isEmpty());

    assertThat(responses.getFirst())
        .isInstanceOfSatisfying(
            Response.Counts.class, counts -> assertThat(counts.count()).isOne());
  }

  @Test
  void versionWithoutACatalogChangeDoesNotNeedTheSystemPartition() {
    Request write = addVersion(createWrite());
    site.stoppedNodes.addAll(List.of(0, 1));
    site.remoteEpochs = REMOTE_EPOCHS;

    List<Response> responses = site.submit(GATEWAY_NODE, write);
    site.runFor(Duration.ofMillis(50));
    assertThat(responses).singleElement().isInstanceOf(Response.Written.class);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void writeIsCheckedAgainIfItsLeaderKnowsAHeal(boolean isBulk, boolean isRevoked) {
    Request.UpdateRecord write = createWrite();
    var isTokenInvalid = new AtomicBoolean();
    List<Response> responses =
        submitAsClient(
            isBulk ? new Request.Bulk(TABLE, List.of(write), null) : write, isTokenInvalid);
    site.runUntil(() -> true);
    site.admitCatalogChange(REMOTE_EPOCHS);
    isTokenInvalid.set(isRevoked);
    site.runUntil(() -> !responses.isEmpty());

    Response result =
        responses.getFirst() instanceof Response.BulkResults bulk
            ? bulk.results().getFirst()
            : responses.getFirst();
    assertThat(result.equals(Caller.TOKEN_INVALIDATED)).isEqualTo(isRevoked);
    assertThat(site.groups.get(2).changes).hasSize(isRevoked ? 0 : 1);
  }

  @Test
  void writeIsCheckedAgainAfterItsVersionArrives() {
    var isTokenInvalid = new AtomicBoolean();
    List<Response> responses = submitAsClient(addVersion(createWrite()), isTokenInvalid);
    site.runFor(Duration.ofSeconds(1));
    site.admitCatalogChange(REMOTE_EPOCHS);
    isTokenInvalid.set(true);
    site.runUntil(() -> !responses.isEmpty());

    assertThat(responses).containsExactly(Caller.TOKEN_INVALIDATED);
    assertThat(site.groups.get(2).changes).isEmpty();
  }

  static List<Request> listAdministrativeRequests() {
    var putTable = new Request.PutTable("contacts", false);
    Value credential =
        Value.from(Map.of("name", "clerk", "role", "admin", "token_hash", "a".repeat(64)));
    return List.of(
        putTable,
        new Request.Keyed("key-1", putTable),
        new Request.DropIndex(TABLE, "by_field"),
        new Request.Admin("credential.create", credential),
        new Request.GetTopology(),
        new Request.Keyed("key-2", new Request.Admin("node.drain", Value.from(Map.of()))));
  }

  @ParameterizedTest
  @MethodSource("listAdministrativeRequests")
  void administrationIsCheckedAgainAfterItsVersionArrives(Request request) {
    site.putIndex("by_field", "district");
    int changeCount = site.groups.getFirst().changes.size();
    var isTokenInvalid = new AtomicBoolean();
    List<Response> responses = submitAsClient(addVersion(request), isTokenInvalid);
    site.runFor(Duration.ofSeconds(1));
    site.admitCatalogChange(REMOTE_EPOCHS);
    isTokenInvalid.set(true);
    site.runUntil(() -> !responses.isEmpty());

    assertThat(responses).containsExactly(Caller.TOKEN_INVALIDATED);
    assertThat(site.groups.getFirst().changes).hasSize(changeCount);
  }

  @ParameterizedTest
  @EnumSource
  void everyOperationAwaitsItsVersionAndChecksItsTokenAgain(AdminOperation operation) {
    var isTokenInvalid = new AtomicBoolean();
    List<Response> responses =
        submitAsClient(
            addVersion(new Request.Admin(operation, Value.from(Map.of()))), isTokenInvalid);
    site.runFor(Duration.ofSeconds(1));
    assertThat(responses).isEmpty();

    site.admitCatalogChange(REMOTE_EPOCHS);
    isTokenInvalid.set(true);
    site.runUntil(() -> !responses.isEmpty());
    assertThat(responses).containsExactly(Caller.TOKEN_INVALIDATED);
  }

  @Test
  void nodeOperationKeepsItsIdempotencyKeyAfterItsVersionArrives() {
    var drain = new Request.Keyed("key-1", new Request.Admin("node.drain", Value.from(Map.of())));
    site.admitCatalogChange(REMOTE_EPOCHS);
    // The fake coordinator returns its arguments.
    assertThat(site.execute(GATEWAY_NODE, addVersion(drain)))
        .isEqualTo(new Response.Admin(Value.from(Map.of(AdminArguments.IDEMPOTENCY_KEY, "key-1"))));
  }

  @Test
  void restrictionOfAShortSplitSurvivesTheLossOfTheSystemPartition() {
    site.execute(createWrite(), Response.Written.class);
    site.stoppedNodes.addAll(List.of(0, 1));
    admitDefinition(
        Catalog.getTableKey(TABLE), Catalog.toDefinition(new Catalog.Table(TABLE, true)));
    site.runFor(Duration.ofSeconds(3));

    assertThat(site.execute(GATEWAY_NODE, createWrite()))
        .isEqualTo(Scatter.createNoQuorumFailure(0));
  }

  @Test
  void requestAfterAPauseSucceedsWithoutTheSystemPartition() {
    assertThat(writeAfterPause(Duration.ZERO)).isInstanceOf(Response.Written.class);
  }

  @Test
  void requestASecondAfterAPauseSucceedsWithoutTheSystemPartition() {
    assertThat(writeAfterPause(Duration.ofSeconds(1))).isInstanceOf(Response.Written.class);
  }

  private Response writeAfterPause(Duration delay) {
    site.stoppedNodes.addAll(List.of(0, 1));
    site.runFor(Duration.ofSeconds(6));
    site.pauseFor(Duration.ofSeconds(3));
    site.runFor(delay);
    return site.execute(GATEWAY_NODE, createWrite());
  }

  private List<Response> submitAsClient(Request request, AtomicBoolean isTokenInvalid) {
    List<Response> responses = new ArrayList<>();
    site.getRouter(GATEWAY_NODE)
        .submit(request, LocalCaller.NODE.withTokenCheck(isTokenInvalid::get), responses::add);
    return responses;
  }

  /** Returns a write to partition 2, whose replicas are on nodes 2 to 4. */
  private Request.UpdateRecord createWrite() {
    int index = 0;
    while (site.getPartition("case-" + index) != 2) {
      index++;
    }
    Update update = Update.builder().set("result", site.random.nextInt()).build();
    return new Request.UpdateRecord(TABLE, "case-" + index, update, null);
  }

  private Request addVersion(Request request) {
    var tokens = new Tokens(site.cluster.secrets().current());
    return new Request.After(
        List.of(tokens.signVersion(new Version(REMOTE_EPOCHS, 0, null))), request);
  }

  /** Changes the system table without notifying any shard, as an admission does. */
  private void admitDefinition(String key, Value definition) {
    Update update = Update.builder().set(Catalog.DEFINITION_FIELD, definition).build();
    site.groups
        .getFirst()
        .apply(
            new WriteCommand(
                RecordKey.of(Limits.SYSTEM_TABLE, key),
                Mutation.of(update, Mutation.Protection.NONE),
                null,
                WriteId.of(new IdempotencyKey.Serial(new UUID(1, 1), 0), 0)));
    site.admitCatalogChange(REMOTE_EPOCHS);
  }
}
