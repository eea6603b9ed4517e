package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.migration.Version3Epoch;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Credentials;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0, 1 and 2 hold the system table, and all five are control members. */
final class CatalogFreshnessTest {
  private static final String TOKEN_HASH = Credential.hashToken("secret");
  private static final Request REVOCATION =
      new Request.Admin("credential.revoke", Value.from(Map.of("name", "lab")));

  private final FakeSite site = new FakeSite(5, 1, 10, 1);

  @BeforeEach
  void createToken() {
    Value arguments = Value.from(Map.of("name", "lab", "role", "read", "token_hash", TOKEN_HASH));
    site.execute(new Request.Admin("credential.create", arguments), Response.Admin.class);
  }

  private void cutLinks(int node, int... peers) {
    for (int peer : peers) {
      site.cutLinks.addAll(List.of(List.of(node, peer), List.of(peer, node)));
    }
  }

  private boolean acceptsToken(int node) {
    RequestRouter router = site.getRouter(node);
    return router.isCatalogFresh()
        && router.getCatalog().getCredentials().findValid(TOKEN_HASH, site.getLayout(), 0) != null;
  }

  @Test
  void revocationReachesNodeThatIsCutOffFromTheSystemPartition() {
    cutLinks(4, 0, 1);
    site.damagedReplicas.add(List.of(2, 0));
    site.runFor(Duration.ofSeconds(10));
    assertThat(acceptsToken(4)).isTrue();

    assertThat(site.execute(0, REVOCATION)).isInstanceOf(Response.Admin.class);
    site.runFor(Duration.ofSeconds(2));
    assertThat(acceptsToken(4)).isFalse();
    assertThat(site.getRouter(4).isCatalogFresh()).isTrue();
  }

  @Test
  void revocationIsAcknowledgedOnlyOnceSilentNodeRefusesTheToken() {
    site.runFor(Duration.ofSeconds(3));
    cutLinks(4, 0, 1, 2, 3);
    assertThat(site.execute(0, REVOCATION)).isInstanceOf(Response.Admin.class);
    assertThat(acceptsToken(4)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void revocationOutlastsOldCopiesOnlyIfItsGatewayMayNotKnowAllNodes(
      long layoutVersion, boolean isWaitExpected) {
    site.committedLayoutVersion = layoutVersion;
    List<Response> responses = site.submit(0, REVOCATION);
    site.runFor(CatalogCache.MAX_AGE.minusMillis(50));
    assertThat(responses.isEmpty()).isEqualTo(isWaitExpected);

    site.runFor(CatalogCache.MAX_AGE);
    assertThat(responses).singleElement().isInstanceOf(Response.Admin.class);
  }

  @Test
  void retryCompletesAnInterruptedRotation() {
    for (int delayMillis = 1; delayMillis <= 40; delayMillis++) {
      String token = "token-" + delayMillis;
      Value arguments =
          Value.from(
              Map.of("name", "lab", "grace_s", 3600, "token_hash", Credential.hashToken(token)));
      var request = new Request.Keyed(token, new Request.Admin("credential.rotate", arguments));
      site.submit(3, request);
      site.runFor(Duration.ofMillis(delayMillis).dividedBy(2));
      site.stoppedNodes.add(3);
      assertThat(site.execute(4, request)).isInstanceOf(Response.Admin.class);
      site.stoppedNodes.clear();
      site.runFor(Duration.ofSeconds(3));
      Credentials credentials = site.getRouter(4).getCatalog().getCredentials();
      assertThat(credentials.getAll())
          .filteredOn(credential -> !credentials.isReplaced(credential.tokenHash()))
          .hasSize(1);
    }
  }

  @Test
  void overlappingAttemptsOfACreationBothSucceed() {
    for (int delayMillis = 1; delayMillis <= 10; delayMillis++) {
      String name = "clinic-" + delayMillis;
      Value arguments =
          Value.from(
              Map.of("name", name, "role", "read", "token_hash", Credential.hashToken(name)));
      var request = new Request.Keyed(name, new Request.Admin("credential.create", arguments));
      List<Response> first = site.submit(3, request);
      site.runFor(Duration.ofMillis(delayMillis));
      List<Response> second = site.submit(4, request);
      site.runFor(Duration.ofSeconds(3));
      assertThat(first).isEqualTo(second).singleElement().isInstanceOf(Response.Admin.class);
    }
  }

  private static Request createRotation(String token, int graceSeconds) {
    return new Request.Admin(
        "credential.rotate",
        Value.from(
            Map.of(
                "name",
                "lab",
                "grace_s",
                graceSeconds,
                "token_hash",
                Credential.hashToken(token))));
  }

  @ParameterizedTest
  @CsvSource({"0, 86400", "86400, 0"})
  void overlappingRotationsKeepTheShorterGracePeriod(int firstSeconds, int secondSeconds) {
    List<Response> first = site.submit(3, createRotation("first", firstSeconds));
    List<Response> second = site.submit(4, createRotation("second", secondSeconds));
    site.runFor(Duration.ofSeconds(3));
    assertThat(List.of(first.getFirst(), second.getFirst()))
        .hasOnlyElementsOfType(Response.Admin.class);
    Value listing =
        site.execute(
                new Request.Admin("credential.list", Value.from(Map.of())), Response.Admin.class)
            .result();
    assertThat(listing.asMap().get("credentials").asList())
        .map(credential -> credential.asMap().get("state").asString())
        .containsExactlyInAnyOrder("expired", "valid", "valid");
  }

  @Test
  void partlyAppliedRotationHasAnUnknownOutcome() {
    site.runFor(Duration.ofSeconds(3));
    site.maxProposalCount = site.proposalCount + 1;
    assertThat(site.execute(site.groups.getFirst().getLeaderNode(), createRotation("next", 3600)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    assertThat(site.getRouter(0).getCatalog().getCredentials().getAll()).hasSize(2);
  }

  @Test
  void retriedRotationSparesTheTokenOfAConcurrentOne() {
    var request = new Request.Keyed("rotation", createRotation("first", 0));
    site.submit(3, request);
    site.submit(4, createRotation("second", 0));
    site.runFor(Duration.ofSeconds(3));
    var listing = new Request.Admin("credential.list", Value.from(Map.of()));
    Response before = site.execute(listing, Response.Admin.class);

    site.execute(request, Response.Admin.class);

    assertThat(site.execute(listing, Response.Admin.class)).isEqualTo(before);
  }

  @Test
  void retriedRevocationGetsItsFirstResult() {
    var request = new Request.Keyed("revocation", REVOCATION);
    Response first = site.execute(request, Response.Admin.class);
    assertThat(site.execute(3, request)).isEqualTo(first);
  }

  @Test
  void retriesChangeNothingAfterTheNameIsReused() {
    site.execute(REVOCATION, Response.Admin.class);
    List<Request> requests =
        List.of(createCreation("first", "read"), new Request.Keyed("revocation", REVOCATION));
    requests.forEach(request -> site.execute(request, Response.Admin.class));
    site.execute(createCreation("second", "write"), Response.Admin.class);
    requests.forEach(request -> site.execute(3, request));
    site.runFor(Duration.ofSeconds(2));
    assertThat(site.getRouter(0).getCatalog().getCredentials().getAll())
        .map(Credential::tokenHash)
        .containsExactly(Credential.hashToken("second"));
  }

  private static Request createCreation(String token, String role) {
    Value arguments =
        Value.from(Map.of("name", "lab", "role", role, "token_hash", Credential.hashToken(token)));
    return new Request.Keyed(token, new Request.Admin("credential.create", arguments));
  }

  @Test
  void restartedNodeAcceptsTokensWithoutTheSystemPartition() {
    site.stoppedNodes.addAll(List.of(0, 1));
    site.crashNode(3, /* isWiped= */ false);
    assertThat(acceptsToken(3)).isFalse();
    site.runFor(Duration.ofSeconds(1));
    assertThat(acceptsToken(3)).isTrue();
  }

  @Test
  void copyNeverExpiresWhileOnlyTheSystemPartitionIsDown() {
    site.stoppedNodes.addAll(List.of(0, 1));
    for (int step = 0; step < 1000; step++) {
      site.runFor(Duration.ofMillis(10));
      assertThat(acceptsToken(3)).isTrue();
    }
  }

  @Test
  void copyStaysStaleWhileTheSystemPartitionIsUnreadableAfterAHeal() {
    site.damagedReplicas.addAll(List.of(List.of(0, 0), List.of(1, 0), List.of(2, 0)));
    site.admitCatalogChange(VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 1000));
    site.runFor(Duration.ofSeconds(3));
    assertThat(acceptsToken(3)).isFalse();
  }

  @Test
  void copyStaysFreshIfTheLastEpochsFollowTheLossOfTheSystemPartition() {
    site.damagedReplicas.addAll(List.of(List.of(0, 0), List.of(1, 0), List.of(2, 0)));
    site.remoteEpochs = VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 3);
    site.runFor(Duration.ofSeconds(3));
    assertThat(acceptsToken(3)).isTrue();
  }

  @Test
  void copyStaysStaleThroughARestartOfAllMembers() {
    site.damagedReplicas.addAll(List.of(List.of(0, 0), List.of(1, 0), List.of(2, 0)));
    site.admitCatalogChange(VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 1000));
    for (int node = 0; node < 5; node++) {
      site.crashNode(node, /* isWiped= */ false);
    }
    site.runFor(Duration.ofSeconds(3));
    assertThat(acceptsToken(3)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "150, true", "150, false"})
  void restartOfAllMembersKeepsTheirDecision(int epochCount, boolean isAccepted) {
    site.damagedReplicas.addAll(List.of(List.of(0, 0), List.of(1, 0), List.of(2, 0)));
    site.remoteEpochs = VersionVector.EMPTY.with(FakeSite.ACTOR + 1, epochCount);
    if (!isAccepted) {
      site.admitCatalogChange(site.remoteEpochs);
    }
    site.runFor(Duration.ofSeconds(3));
    restartAllNodes();
    assertThat(acceptsToken(3)).isEqualTo(isAccepted);

    site.damagedReplicas.clear();
    site.runFor(Duration.ofSeconds(3));
    assertThat(acceptsToken(3)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"30, 10", "1, 1000"})
  void membersKeepTheirCatalogEpochThroughARestart(int stepCount, int epochsPerStep) {
    for (int step = 1; step <= stepCount; step++) {
      site.admitCatalogChange(
          VersionVector.EMPTY.with(FakeSite.ACTOR + 1, (long) step * epochsPerStep));
      site.runFor(Duration.ofSeconds(1));
    }
    site.stoppedNodes.addAll(List.of(0, 1));
    restartAllNodes();
    assertThat(acceptsToken(3)).isTrue();
  }

  @Test
  void oldEpochOfTheOnlyRunningMemberDoesNotCountAsAHeal() {
    site.runFor(Duration.ofSeconds(3));
    site.stoppedNodes.add(2);
    site.damagedReplicas.add(List.of(2, 0)); // A stopped fake node still reads its own replica.
    for (int epochCount = 10; epochCount <= 130; epochCount += 10) {
      site.remoteEpochs = VersionVector.EMPTY.with(FakeSite.ACTOR + 1, epochCount);
      site.runFor(Duration.ofSeconds(1));
    }
    site.stoppedNodes.addAll(List.of(0, 1));
    site.crashNode(3, /* isWiped= */ false);
    site.crashNode(4, /* isWiped= */ false);
    site.stoppedNodes.remove(2);
    site.runFor(Duration.ofSeconds(3));
    assertThat(List.of(2, 3, 4)).allMatch(this::acceptsToken);
  }

  @Test
  void memberThatMissedAnUnreadHealDoesNotOverruleTheOthers() {
    site.stoppedNodes.add(4);
    site.runFor(Duration.ofSeconds(3));
    site.damagedReplicas.addAll(List.of(List.of(0, 0), List.of(1, 0), List.of(2, 0)));
    site.admitCatalogChange(VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 150));
    site.runFor(Duration.ofSeconds(3));
    site.crashNode(4, /* isWiped= */ false);
    site.stoppedNodes.clear();
    site.runFor(Duration.ofSeconds(3));
    assertThat(List.of(2, 3, 4)).noneMatch(this::acceptsToken);
  }

  @Test
  void restartedMemberDoesNotOverruleAMinorityThatSawTheHeal() {
    site.stoppedNodes.add(2);
    site.damagedReplicas.add(List.of(2, 0));
    site.runFor(Duration.ofSeconds(3));
    site.stoppedNodes.addAll(List.of(0, 1));
    site.admitCatalogChange(VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 150));
    site.runFor(Duration.ofSeconds(8));
    site.crashNode(2, /* isWiped= */ false);
    site.stoppedNodes.remove(2);
    site.runFor(Duration.ofSeconds(3));
    assertThat(List.of(2, 3, 4)).noneMatch(this::acceptsToken);

    site.stoppedNodes.clear();
    site.damagedReplicas.clear();
    site.runFor(Duration.ofSeconds(3));
    assertThat(List.of(2, 3, 4)).allMatch(this::acceptsToken);
  }

  @Test
  void onlyCopyWithAnAdmittedChangeReachesTheOtherShards() {
    // Node 5 is no control member.
    var largeSite = new FakeSite(6, 1, 10, 1);
    largeSite.runFor(Duration.ofMillis(100));
    largeSite.admitCatalogChange(VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 1));
    largeSite.getRouter(5).refreshCatalog(_ -> {});
    largeSite.runUntil(largeSite.getRouter(5)::isCatalogFresh);
    largeSite.damagedReplicas.addAll(List.of(List.of(0, 0), List.of(1, 0), List.of(2, 0)));
    List<RequestRouter> members = IntStream.range(0, 5).mapToObj(largeSite::getRouter).toList();
    assertThat(members).noneMatch(RequestRouter::isCatalogFresh);

    largeSite.runFor(Duration.ofSeconds(3));
    assertThat(members).allMatch(RequestRouter::isCatalogFresh);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void copyOfAnEarlierReleaseLoadsButDoesNotAuthorize(int format) {
    Value table = Catalog.toDefinition(new Catalog.Table("contacts", true));
    var row = new ByteWriter().writeByte(format);
    if (format == 3) {
      row.writeVarLong(1);
    }
    Value.from(Map.of(Catalog.getTableKey("contacts"), table)).encode(row);
    site.damagedReplicas.addAll(List.of(List.of(0, 0), List.of(1, 0), List.of(2, 0)));
    site.admitCatalogChange(VersionVector.EMPTY); // Each epoch of an earlier release counts as one.
    for (int node = 0; node < 5; node++) {
      Store store = site.getRecords(node, 0).getStore();
      store.put(StoreTable.METADATA, new byte[] {'k'}, row.toByteArray());
      store.checkpoint(() -> {});
    }

    restartAllNodes();
    assertThat(site.getRouter(3).getCatalog().findTable("contacts")).isNotNull();
    assertThat(site.getRouter(3).isCatalogFresh()).isFalse();

    site.damagedReplicas.clear();
    site.runFor(Duration.ofSeconds(3));
    assertThat(acceptsToken(3)).isTrue();
  }

  @Test
  void epochOfAnEarlierReleaseCountsAsACatalogChange() {
    var writer = new ByteWriter().writeVarLong(17).writeInt(FakeSite.ACTOR);
    VersionVector.EMPTY.with(FakeSite.ACTOR, 17).encode(writer);
    writer.writeRaw(new byte[4]); // No pins, catch-up, closed actors or times.
    assertThat(Version3Epoch.decode(new ByteReader(writer.toByteArray())).catalogEpoch())
        .isEqualTo(17);
  }

  private void restartAllNodes() {
    for (int node = 0; node < 5; node++) {
      site.crashNode(node, /* isWiped= */ false);
    }
    site.runFor(Duration.ofSeconds(3));
  }

  private void revokeWithoutNodes3And4() {
    site.stoppedNodes.addAll(List.of(3, 4));
    assertThat(site.execute(0, REVOCATION)).isInstanceOf(Response.Admin.class);
    site.stoppedNodes.clear();
    site.stoppedNodes.addAll(List.of(0, 1));
  }

  @Test
  void revocationSurvivesCrashOfItsOnlyReachableCopy() {
    revokeWithoutNodes3And4();
    site.crashNode(2, /* isWiped= */ false);
    site.runFor(Duration.ofSeconds(2));
    assertThat(acceptsToken(4)).isFalse();
    assertThat(site.getRouter(4).isCatalogFresh()).isTrue();
  }

  @Test
  void wipedMemberDoesNotCountTowardTheMajority() {
    revokeWithoutNodes3And4();
    site.crashNode(2, /* isWiped= */ true);
    site.runFor(Duration.ofSeconds(10));
    assertThat(List.of(2, 3, 4)).noneMatch(this::acceptsToken);
  }

  @Test
  void revocationIsNotAcknowledgedWithoutMajorityOfControlMembers() {
    cutLinks(0, 2, 3, 4);
    assertThat(site.execute(0, REVOCATION))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }
}
