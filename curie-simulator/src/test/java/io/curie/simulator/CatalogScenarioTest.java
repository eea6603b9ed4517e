package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Credential;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions and credentials across splits, restarts and restores. */
final class CatalogScenarioTest {
  private final ScriptedCluster script = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @ParameterizedTest
  @ValueSource(strings = {"restart", "pause", "cut"})
  void returningNodeEnforcesASettingThatItMissed(String outage) {
    script.update(0, "case", Update.builder().set("status", "open"));
    script.runSeconds(40); // A checkpoint stores the catalog.
    SimulatedNode node = script.cluster.getNodes(0).get(2);
    switch (outage) {
      case "restart" -> node.kill();
      case "pause" -> node.setPaused(true);
      default ->
          script
              .cluster
              .getNetwork()
              .cut((from, to) -> node.hasAddress(from) != node.hasAddress(to));
    }
    script.runSeconds(2);
    call(0, new Request.PutTable(TABLE, true));
    node.start();
    node.setPaused(false);
    script.heal();

    List<Response> responses = new ArrayList<>();
    Update overwrite = Update.builder().set("status", "closed").build();
    for (int attempt = 0; attempt < 200; attempt++) {
      node.submit(new Request.UpdateRecord(TABLE, "case", overwrite, null), responses::add);
      script.runSeconds(0.01);
    }
    script.runSeconds(10);

    assertThat(responses).hasSize(200).hasOnlyElementsOfType(Response.Failure.class);
    assertThat(((Response.Failure) responses.getLast()).code())
        .isEqualTo(ErrorCode.CONTEXT_REQUIRED);
  }

  @Test
  void tokenDigestDiffersUntilTheSitesHaveTheSameTokens() {
    script.isolate(1);
    List<SiteOperator> operators =
        List.of(new SiteOperator(script, 0), new SiteOperator(script, 1));
    for (int site = 0; site < 2; site++) {
      operators
          .get(site)
          .execute(
              "credential.create",
              Map.of(
                  "name",
                  "clinic",
                  "role",
                  "read",
                  "token_hash",
                  Integer.toString(site).repeat(64)));
    }
    Function<SiteOperator, Value> getDigest =
        operator -> operator.execute("credential.list", Map.of()).get("digest");
    assertThat(operators.stream().map(getDigest).distinct()).hasSize(2);

    script.heal();
    script.runSeconds(10);

    assertThat(operators.stream().map(getDigest).distinct()).hasSize(1);
  }

  @Test
  void unchangedDefinitionsUndoNoConcurrentChange() {
    List<FieldPath> oldFields = FieldPath.parseAll(List.of("postcode"));
    List<FieldPath> newFields = FieldPath.parseAll(List.of("postcode", "status"));
    List<Request> declarations =
        List.of(
            new Request.PutTable("other", null),
            new Request.PutIndex("other", "redefined", oldFields),
            new Request.PutIndex("other", "dropped", oldFields));
    declarations.forEach(request -> call(0, request));
    splitSites();
    call(0, new Request.PutTable("other", false));
    call(0, new Request.PutIndex("other", "redefined", newFields));
    call(0, new Request.DropIndex("other", "dropped"));
    declarations.forEach(request -> call(1, request));
    healSites();

    assertThat(call(1, new Request.GetTable("other")))
        .isEqualTo(new Response.TableInfo("other", false));
    assertThat(((Response.Indexes) call(1, new Request.ListIndexes("other"))).indexes())
        .containsExactly(new Response.IndexInfo("redefined", newFields, true));
  }

  @Test
  void concurrentTokensOfOneNameAreAllValidAndAllRevoked() {
    splitSites();
    call(0, createToken("clinic", "write", "east"));
    call(1, createToken("clinic", "write", "west"));
    healSites();
    assertThat(listStates(0)).containsExactly("clinic=valid", "clinic=valid");

    call(0, createAdmin("revoke", Map.of("name", "clinic")));
    assertThat(listStates(0)).isEmpty();
  }

  @Test
  void tokenWithTwoNamesIsListedTwiceAndRevokedByEither() {
    splitSites();
    call(0, createToken("first", "admin", "shared"));
    assertThat(script.call(0, createToken("second", "read", "shared")))
        .isInstanceOf(Response.Failure.class);
    call(1, createToken("second", "read", "shared"));
    healSites();
    assertThat(listStates(0)).containsExactly("first=valid", "second=valid");

    call(0, createAdmin("revoke", Map.of("name", "second")));
    assertThat(listStates(0)).isEmpty();
  }

  @Test
  void rotationExpiresTheOldTokenAndLaterDeletesIt() {
    call(0, createToken("clinic", "write", "first"));
    call(0, rotateToken("clinic", "second"));
    assertThat(listStates(0)).containsExactly("clinic=valid", "clinic=valid");

    script.runSeconds(31);
    assertThat(listStates(1)).containsExactly("clinic=expired", "clinic=valid");
    call(1, rotateToken("clinic", "third"));
    assertThat(listStates(1)).containsExactly("clinic=valid", "clinic=valid");
  }

  @ParameterizedTest(name = "rotationCount={0}")
  @ValueSource(ints = {1, 3})
  void revocationEndsTheTokensOfConcurrentRotations(int rotationCount) {
    call(0, createToken("clinic", "write", "leaked"));
    splitSites();
    call(0, createAdmin("revoke", Map.of("name", "clinic")));
    for (int index = 0; index < rotationCount; index++) {
      call(1, rotateToken("clinic", "successor" + index));
      script.runSeconds(31);
    }
    healSites();

    assertThat(listStates(0)).isEmpty();
    assertThat(listStates(1)).isEmpty();
  }

  @Test
  void revokedNameCanBeCreatedAndRotatedAgain() {
    call(0, createToken("clinic", "write", "first"));
    splitSites();
    call(0, createAdmin("revoke", Map.of("name", "clinic")));
    call(0, createToken("clinic", "read", "first"));
    call(0, rotateToken("clinic", "second"));
    call(1, rotateToken("clinic", "concurrent"));
    healSites();

    assertThat(listCredentials(1))
        .extracting(credential -> credential.asMap().get("role").asString())
        .containsExactly("read", "read");
  }

  @Test
  void tokensOfLostSitesStaySuspendedEverywhereUntilEnabled() {
    suspendToken(0, "restored", VersionVector.EMPTY.with(2, 9));
    call(0, createToken("clinic", "write", "restored"));
    script.runSeconds(5);
    assertThat(listStates(1)).containsExactly("clinic=suspended");

    call(1, createAdmin("enable", Map.of("name", "clinic")));
    script.runSeconds(3);
    assertThat(listStates(0)).containsExactly("clinic=valid");
  }

  @Test
  void restoreSuspendsNoTokenThatItsSiteHolds() {
    call(0, createToken("operator", "admin", "held"));
    script.isolate(0);
    suspendToken(0, "held", VersionVector.EMPTY.with(2, 9));
    assertThat(listStates(0)).containsExactly("operator=valid");
  }

  @Test
  void siteThatHeldATokenConfirmsItWithoutEverRefusingIt() {
    splitSites();
    call(1, createToken("clinic", "write", "held"));
    suspendToken(0, "held", VersionVector.EMPTY.with(getActor(1), 1));
    script.runSeconds(3);
    script.heal();
    for (int step = 0; step < 200; step++) {
      script.runSeconds(0.05);
      assertThat(listStates(1)).containsExactly("clinic=valid");
    }
    assertThat(listStates(0)).containsExactly("clinic=valid");
  }

  @Test
  void siteThatNeverHeldATokenDoesNotConfirmIt() {
    splitSites();
    suspendToken(0, "restored", VersionVector.EMPTY.with(getActor(1), 1));
    call(0, createToken("clinic", "write", "restored"));
    healSites();
    assertThat(listStates(1)).containsExactly("clinic=suspended");
  }

  @Test
  void rotationRestoresNoRemovedField() {
    call(
        0,
        createAdmin(
            "create",
            Map.of(
                "name",
                "map",
                "role",
                "count",
                "fields",
                List.of("status", "patient_id"),
                "token_hash",
                Credential.hashToken("first"))));
    call(
        0,
        createAdmin(
            "rotate",
            Map.of(
                "name",
                "map",
                "fields",
                List.of("status"),
                "grace_s",
                200,
                "expires_in_s",
                100,
                "token_hash",
                Credential.hashToken("second"))));
    Response rotation =
        call(
            0,
            createAdmin(
                "rotate",
                Map.of(
                    "name",
                    "map",
                    "grace_s",
                    0,
                    "expires_in_s",
                    900,
                    "token_hash",
                    Credential.hashToken("third"))));
    assertThat(((Response.Admin) rotation).result().asMap())
        .containsEntry("fields", Value.from(List.of("status")));
  }

  @Test
  void onlyRetryOfAppliedTokenOperationSucceeds() {
    for (Request request :
        List.of(
            createToken("clinic", "write", "first"),
            rotateToken("clinic", "second"),
            createAdmin("revoke", Map.of("name", "clinic")))) {
      call(0, new Request.Keyed("retried", request));
      List<Value> credentials = listCredentials(0);
      call(0, new Request.Keyed("retried", request));
      assertThat(script.call(0, new Request.Keyed("other", request)))
          .isInstanceOf(Response.Failure.class);
      assertThat(listCredentials(0)).isEqualTo(credentials);
    }
  }

  private int getActor(int site) {
    var identity =
        (Response.Admin) call(site, new Request.Admin("salvage.identify", Value.from(Map.of())));
    return (int) identity.result().asMap().get("actor").asLong();
  }

  private void suspendToken(int site, String token, VersionVector backupVector) {
    call(
        site,
        createAdmin(
            "suspend",
            Map.of(
                "vector",
                AdminArguments.encode(backupVector::encode),
                "token_hashes",
                List.of(Credential.hashToken(token)))));
  }

  private void splitSites() {
    script.runSeconds(3);
    script.isolate(0);
  }

  private void healSites() {
    script.heal();
    script.runSeconds(10);
  }

  private Response call(int site, Request request) {
    Response response = script.call(site, request);
    assertThat(response).isNotInstanceOf(Response.Failure.class);
    return response;
  }

  private List<Value> listCredentials(int site) {
    var response = (Response.Admin) call(site, createAdmin("list", Map.of()));
    return response.result().asMap().get("credentials").asList();
  }

  private List<String> listStates(int site) {
    return new SiteOperator(script, site).listTokenStates();
  }

  private static Request createToken(String name, String role, String token) {
    return createAdmin(
        "create", Map.of("name", name, "role", role, "token_hash", Credential.hashToken(token)));
  }

  private static Request rotateToken(String name, String token) {
    return createAdmin(
        "rotate", Map.of("name", name, "grace_s", 30, "token_hash", Credential.hashToken(token)));
  }

  private static Request createAdmin(String operation, Map<String, ?> arguments) {
    return new Request.Admin("credential." + operation, Value.from(arguments));
  }
}
