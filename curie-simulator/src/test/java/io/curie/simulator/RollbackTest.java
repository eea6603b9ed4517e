package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.ContextAuthenticator;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Credential;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Contexts and tokens that clients still hold after the rollback of a whole site. */
final class RollbackTest {
  private static final String KEY = "case";

  private final ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
  private final SimulatedCluster cluster = sites.cluster;
  private final SiteOperator operator = new SiteOperator(sites, 1);

  @ParameterizedTest
  @ValueSource(strings = {"delete", "unset", "set"})
  void contextOfOneBranchIsRefusedOnTheOther(String operation) {
    byte[] commonContext = setStatusAndRead("new", 1);
    sites.awaitQuiescence();
    var image = cluster.copySite(1);
    byte[] lostContext = setStatusAndRead("open", 3);
    sites.awaitQuiescence();
    cluster.restoreSite(1, image);
    sites.isolate(1);
    assertThat(cluster.startNodes()).isTrue();
    // The start of the branch takes one sequence, so both contexts end at the same dot.
    byte[] reusedContext = setStatusAndRead("closed", 2);

    assertRefused(sites.call(1, createWrite(operation, lostContext)));
    assertRefused(sites.call(0, createWrite(operation, reusedContext)));

    assertThat(sites.get(0, KEY).fields().get("status")).isEqualTo(Value.of("open"));
    assertThat(sites.get(1, KEY).fields().get("status")).isEqualTo(Value.of("closed"));
    assertThat(
            List.of(
                sites.call(0, createWrite(operation, lostContext)),
                sites.call(1, createWrite(operation, commonContext)),
                sites.call(1, createWrite(operation, reusedContext))))
        .hasOnlyElementsOfType(Response.Written.class);
  }

  @ParameterizedTest(name = "fieldCount={0}")
  @ValueSource(ints = {1, 200})
  void entityTagOfOneBranchIsRefusedForTheSameDotsOnTheOther(int fieldCount) {
    Update.Builder creation = Update.builder();
    IntStream.range(0, fieldCount).forEach(index -> creation.set("field" + index, index));
    sites.update(0, KEY, creation);
    sites.awaitQuiescence();
    var image = cluster.copySite(1);
    byte[] lostTag = ContextAuthenticator.getEntityTag(setStatusAndRead("open", 1), null);
    sites.awaitQuiescence();

    cluster.restoreSite(1, image);
    sites.isolate(1);
    assertThat(cluster.startNodes()).isTrue();
    byte[] reusedTag = ContextAuthenticator.getEntityTag(setStatusAndRead("closed", 1), null);

    assertRefused(sites.call(1, createWrite("if-match", lostTag)));
    assertRefused(sites.call(0, createWrite("if-match", reusedTag)));
    assertThat(
            List.of(
                sites.call(0, createWrite("if-match", lostTag)),
                sites.call(1, createWrite("if-match", reusedTag))))
        .hasOnlyElementsOfType(Response.Written.class);
  }

  /** The lost write shares its epoch with the image, and has left the site only if replicated. */
  @ParameterizedTest(name = "isReplicated={0}")
  @ValueSource(booleans = {false, true})
  void versionOfOneBranchIsRefusedOnTheOther(boolean isReplicated) {
    if (!isReplicated) {
      sites.isolate(1);
    }
    byte[] commonVersion = setStatus("new");
    var image = cluster.copySite(1);
    byte[] lostVersion = setStatus("open");
    sites.runSeconds(30);

    cluster.restoreSite(1, image);
    sites.heal();
    assertThat(cluster.startNodes()).isTrue();
    assertThat(acceptsVersion(1, lostVersion)).isFalse();
    byte[] reusedVersion = setStatus("closed");
    sites.runSeconds(10);

    assertThat(
            Stream.of(commonVersion, lostVersion, reusedVersion)
                .map(version -> acceptsVersion(1, version)))
        .containsExactly(true, false, true);
    assertThat(
            Stream.of(commonVersion, lostVersion, reusedVersion)
                .map(version -> acceptsVersion(0, version)))
        .containsExactly(true, isReplicated, !isReplicated);
    assertThat(operator.getStatus("peers", 0, "link"))
        .isEqualTo(Value.of(isReplicated ? "diverged" : "up"));
  }

  @Test
  void rolledBackSiteSuspendsItsTokensUntilItRejoins() {
    List.of("enabled", "kept", "revoked").forEach(this::createToken);
    sites.awaitQuiescence();
    var image = cluster.copySite(1);
    operator.execute("credential.revoke", Map.of("name", "revoked"));
    sites.awaitQuiescence();
    cluster.restoreSite(1, image);
    assertThat(cluster.startNodes()).isTrue();
    operator.waitUntil(site -> site.getStatus("state").equals(Value.of("rolled_back")));
    assertThat(operator.listTokenStates())
        .containsExactly("enabled=suspended", "kept=suspended", "revoked=suspended");

    operator.execute("credential.enable", Map.of("name", "enabled"));
    createToken("new");
    assertThat(operator.listTokenStates())
        .containsExactly("enabled=valid", "kept=suspended", "new=valid", "revoked=suspended");

    var backups = new Backups(cluster, new AdminCalls(cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    cluster.wipeSite(1);
    assertThat(cluster.startNodes()).isTrue();
    backups.rejoin(1, salvage);
    sites.awaitQuiescence();
    for (int site = 0; site < 2; site++) {
      assertThat(new SiteOperator(sites, site).listTokenStates())
          .containsExactly("enabled=valid", "kept=valid", "new=valid");
    }
  }

  private void createToken(String name) {
    operator.execute(
        "credential.create",
        Map.of("name", name, "role", "read", "token_hash", Credential.hashToken(name)));
  }

  private byte[] setStatus(String status) {
    Update update = Update.builder().set("status", status).build();
    return ((Response.Written) sites.call(1, new Request.UpdateRecord(TABLE, KEY, update, null)))
        .version();
  }

  private boolean acceptsVersion(int site, byte[] version) {
    if (sites.call(site, new Request.After(List.of(version), new Request.ListTables()))
        instanceof Response.Failure failure) {
      assertThat(failure.code()).isEqualTo(ErrorCode.SITE_BEHIND);
      assertThat(failure.message()).contains("another branch");
      return false;
    }
    return true;
  }

  private byte[] setStatusAndRead(String status, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      sites.update(1, KEY, Update.builder().set("status", status).set("revision", index));
    }
    return ((Response.Found) sites.call(1, new Request.Get(TABLE, KEY, null))).record().context();
  }

  private static Request createWrite(String operation, byte[] context) {
    Update.Builder update = Update.builder().context(context);
    return switch (operation) {
      case "delete" -> new Request.DeleteRecord(TABLE, KEY, context, null);
      case "if-match" ->
          new Request.UpdateRecord(
              TABLE,
              KEY,
              update.require(Requirement.UNCHANGED).set("status", "void").build(),
              null);
      case "unset" -> new Request.UpdateRecord(TABLE, KEY, update.unset("status").build(), null);
      default -> new Request.UpdateRecord(TABLE, KEY, update.set("status", "void").build(), null);
    };
  }

  private static void assertRefused(Response response) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.PRECONDITION_FAILED));
  }
}
