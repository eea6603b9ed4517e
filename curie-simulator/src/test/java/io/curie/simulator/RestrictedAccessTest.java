package io.curie.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.Author;
import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.WriteId;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.shard.catalog.AccessRules;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Role;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.replica.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token for the region north, in two sites that also hold the records of other regions. */
final class RestrictedAccessTest {
  private static final String TABLE = ScriptedCluster.TABLE;
  private static final Restriction NORTH = createRestriction("north");
  private static final Restriction CLERK = createRestriction("north", "hiv", "tests");

  private ScriptedCluster sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);

  private static Restriction createRestriction(String region, String... hiddenFields) {
    return new Restriction(
        List.of(new Restriction.Limit(FieldPath.of("region"), List.of(Value.of(region)))),
        FieldPath.parseAll(List.of(hiddenFields)));
  }

  private Response call(Restriction restriction, Request request) {
    List<Response> responses = new ArrayList<>();
    sites.cluster.submit(0, request, LocalCaller.NODE.withRestriction(restriction), responses::add);
    sites.cluster.awaitResponses();
    return responses.getFirst();
  }

  private ErrorCode findError(Restriction restriction, Request request) {
    return call(restriction, request) instanceof Response.Failure failure ? failure.code() : null;
  }

  private RecordData getRecord(Restriction restriction, String key) {
    return ((Response.Found) call(restriction, new Request.Get(TABLE, key, null))).record();
  }

  private static Request.UpdateRecord createUpdate(String key, Update.Builder update) {
    return new Request.UpdateRecord(TABLE, key, update.build(), null);
  }

  private static Update.Builder createCase(String region) {
    return Update.builder().set("region", region).set("status", "open");
  }

  private static Request.Query createQuery(String index, Where where, byte[] cursor) {
    return new Request.Query(TABLE, index, where, Order.ASCENDING, 4, cursor, null);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void editThatSurvivesADeleteStaysAccessibleToItsRegion(int laterWriteCount) {
    // With these bounds, the larger count heals by a catch-up.
    sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    sites.call(0, new Request.PutTable(TABLE, false, null, 365));
    sites.update(0, "case", createCase("north"));
    sites.awaitConvergence();
    sites.isolate(0);
    sites.update(1, "case", Update.builder().set("region", "south"));
    sites.delete(1, "case");
    assertThat(findError(NORTH, createUpdate("case", Update.builder().set("result", "positive"))))
        .isNull();
    for (int index = 0; index < 2 * laterWriteCount; index++) {
      sites.update(index % 2, "other" + index, Update.builder().set("note", "x".repeat(100)));
    }
    sites.heal();
    sites.awaitQuiescence();

    assertThat(getRecord(NORTH, "case").decodeBody().fields().members()).containsOnlyKeys("result");
    assertThat(findError(createRestriction("south"), new Request.Get(TABLE, "case", null)))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(((HistoryPage) call(NORTH, new ReadHistory(TABLE, "case", 10, null))).entries())
        .map(HistoryEntry::operation)
        .containsExactly(HistoryEntry.Operation.UPDATE, HistoryEntry.Operation.CREATE);
    assertThat(findError(NORTH, createUpdate("case", createCase("north").keep(true)))).isNull();
    assertThat(sites.awaitConvergence().get("case").deletedConcurrently()).isFalse();
  }

  @Test
  void laterEditOfASurvivorShowsNoHistoryOfAnotherRegion() {
    sites.call(0, new Request.PutTable(TABLE, false, null, 365));
    sites.update(0, "case", createCase("north"));
    sites.awaitConvergence();
    sites.isolate(0);
    sites.update(1, "case", Update.builder().set("region", "south"));
    sites.update(1, "case", Update.builder().set("diagnosis", "measles"));
    sites.delete(1, "case");
    call(NORTH, createUpdate("case", Update.builder().set("result", "positive")));
    sites.heal();
    sites.awaitQuiescence();

    call(NORTH, createUpdate("case", Update.builder().set("note", "called")));

    var page = (HistoryPage) call(NORTH, new ReadHistory(TABLE, "case", 10, null));
    assertThat(page.entries().toString()).doesNotContain("measles");
  }

  @Test
  void everyReadReturnsExactlyTheAccessibleRecords() {
    List<Request.RecordWrite> writes = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 700; index++) {
      String region = index % 70 == 0 ? "north" : "south";
      writes.add(createUpdate(region + index, createCase(region).set("hiv", "positive")));
      if (region.equals("north")) {
        expected.add(region + index);
      }
    }
    sites.call(0, new Request.Bulk(TABLE, writes, null));
    sites.update(0, "unassigned", Update.builder().set("status", "open"));
    sites.call(0, new Request.PutIndex(TABLE, "by_region", List.of(FieldPath.of("region"))));
    sites.runSeconds(2);

    assertThat(call(CLERK, new Request.Get(TABLE, "south1", null)))
        .isEqualTo(call(CLERK, new Request.Get(TABLE, "absent", null)));
    var records =
        (Response.Records)
            call(
                CLERK,
                new Request.MultiGet(
                    TABLE,
                    List.of("north0", "south1", "unassigned"),
                    FieldPath.parseAll(List.of("hiv", "status"))));
    assertThat(records.records().subList(1, 3)).containsOnlyNulls();
    assertThat(records.records().getFirst().decodeBody().fields().members())
        .containsOnlyKeys("status");
    var scan = (Response.RecordPage) call(CLERK, new Request.Scan(TABLE, 100, null, null));
    assertThat(scan.records())
        .extracting(RecordData::key)
        .containsExactlyInAnyOrderElementsOf(expected);

    Where open = Where.equal("status", "open");
    List<String> hits = new ArrayList<>();
    byte[] cursor = null;
    do {
      var page = (Response.QueryPage) call(CLERK, createQuery(ScriptedCluster.INDEX, open, cursor));
      hits.addAll(page.keys());
      cursor = page.cursor();
      if (cursor != null) {
        assertThat(new String(cursor, UTF_8)).doesNotContain("north", "south");
        assertThat(findError(NORTH, createQuery(ScriptedCluster.INDEX, open, cursor)))
            .isEqualTo(ErrorCode.INVALID_REQUEST);
      }
    } while (cursor != null);
    assertThat(hits).containsExactlyInAnyOrderElementsOf(expected);

    for (Where where :
        List.of(
            Where.ALL,
            Where.equal("region", "north"),
            Where.ALL.andIn("region", List.of("north", "south")))) {
      var counts =
          (Response.Counts)
              call(CLERK, new Request.Count(TABLE, "by_region", where, FieldPath.of("region")));
      assertThat(counts.groups())
          .containsExactly(new Response.Group(Value.of("north"), expected.size()));
    }
    var page =
        (Response.QueryPage)
            call(CLERK, createQuery("by_region", Where.equal("region", "south"), null));
    assertThat(page.keys()).isEmpty();
    assertThat(page.cursor()).isNull();
  }

  @Test
  void writeNeitherReachesNorCreatesAnotherRegionsRecord() {
    sites.update(0, "other", createCase("south"));
    assertThat(findError(NORTH, createUpdate("own", createCase("north")))).isNull();
    Map<String, RecordBody> expected = sites.scan(0);

    for (Request.RecordWrite write :
        List.of(
            createUpdate("other", createCase("north")),
            createUpdate("other", Update.builder().increment("status", 1)),
            createUpdate("other", createCase("north").require(Requirement.ABSENT)),
            new Request.DeleteRecord(TABLE, "other", null, null),
            createUpdate("new", createCase("south")),
            createUpdate("new", Update.builder().set("status", "open")),
            createUpdate("own", Update.builder().set("region", List.of("north", "south"))),
            createUpdate("own", Update.builder().unset("region")))) {
      assertThat(findError(NORTH, write)).as("%s", write).isEqualTo(ErrorCode.FORBIDDEN);
      var bulk = (Response.BulkResults) call(NORTH, new Request.Bulk(TABLE, List.of(write), null));
      assertThat(bulk.countFailures()).isOne();
    }

    assertThat(sites.awaitConvergence()).isEqualTo(expected);
    assertThat(findError(NORTH, new Request.DeleteRecord(TABLE, "own", null, null))).isNull();
    assertThat(sites.get(0, "own")).isNull();
  }

  @Test
  void refusesWhatCouldRevealOrRemoveAHiddenField() {
    sites.call(
        0,
        new Request.PutIndex(
            TABLE, "by_result", FieldPath.parseAll(List.of("status", "hiv.result"))));
    Where open = Where.equal("status", "open");
    Where filtered = open.andFilter(Where.equal("hiv.result", "positive"));

    assertThat(
            List.of(
                createQuery("by_result", open, null),
                createQuery(ScriptedCluster.INDEX, filtered, null),
                new Request.Count(TABLE, "by_result", open, FieldPath.parse("hiv.result")),
                new Request.Count(TABLE, ScriptedCluster.INDEX, filtered, null),
                new Request.ListConflicts(TABLE, 10, null, FieldPath.of("hiv")),
                createUpdate("k", createCase("north").set("hiv.result", "positive")),
                new Request.Bulk(
                    TABLE, List.of(createUpdate("k", Update.builder().unset("hiv"))), null),
                new Request.DeleteRecord(TABLE, "k", null, null),
                new Request.EraseRecord(TABLE, "k", null),
                new Request.PreviewImports(TABLE, List.of()),
                new Request.Admin(AdminOperation.VERIFY, Value.from(Map.of()))))
        .allSatisfy(
            request -> assertThat(findError(CLERK, request)).isEqualTo(ErrorCode.FORBIDDEN));
  }

  @Test
  void previewGivesAliasesOnlyForWritableKeysOfTheCursorsTable() {
    sites.update(0, "own", createCase("north"));
    sites.update(0, "foreign", createCase("south"));
    sites.cluster.call(0, new Request.PutTable("other", false));
    var page = (Response.ChangePage) call(NORTH, new Request.ReadChanges(TABLE, 100, null, 0));
    String ownAlias =
        page.changes().stream().filter(change -> change.record() != null).findAny().get().key();

    assertThat(previewAliases(TABLE, page.cursor())).containsExactly(ownAlias, "");
    assertThat(previewAliases("other", page.cursor())).isEmpty();
  }

  private List<String> previewAliases(String table, byte[] cursor) {
    var fields = new TreeMap<FieldPath, List<TypedValue>>();
    fields.put(FieldPath.of("region"), List.of(TypedValue.plain(Value.of("north"))));
    var row = new RecordImport(RecordImport.Mode.OVERWRITE, new RecordContent(fields, false));
    List<Request.ImportRecord> imports =
        Stream.of("own", "foreign")
            .map(key -> new Request.ImportRecord(table, key, row, null, null))
            .toList();
    Response response = call(NORTH, new Request.PreviewImports(table, imports, cursor));
    return ((Response.ImportPreviews) response).aliases();
  }

  @Test
  void contextAndEntityTagWorkWithoutShowingHiddenFields() {
    sites.update(0, "k", createCase("north").increment("visits", 1));
    RecordData before = getRecord(CLERK, "k");
    sites.update(0, "k", Update.builder().add("hiv", "a", "b").increment("tests", 3));
    RecordData after = getRecord(CLERK, "k");

    assertThat(after.body()).isEqualTo(before.body());
    assertThat(after.context()).hasSameSizeAs(before.context());
    for (RecordData read : List.of(before, getRecord(NORTH, "k"), after)) {
      Update.Builder update =
          Update.builder()
              .set("status", "new")
              .require(Requirement.UNCHANGED)
              .context(ContextAuthenticator.getEntityTag(read.context(), null));
      assertThat(findError(CLERK, createUpdate("k", update)))
          .isEqualTo(read.equals(after) ? null : ErrorCode.PRECONDITION_FAILED);
    }
    Update.Builder form =
        Update.builder()
            .form(Map.of("status", "closed", "visits", 4, "phone", "1"))
            .context(getRecord(CLERK, "k").context());
    assertThat(findError(CLERK, createUpdate("k", form))).isNull();
    assertThat(sites.get(0, "k").fields())
        .isEqualTo(
            Value.from(
                Map.of(
                    "region",
                    "north",
                    "status",
                    "closed",
                    "visits",
                    4,
                    "phone",
                    "1",
                    "hiv",
                    List.of("a", "b"),
                    "tests",
                    3)));
    assertThat(sites.get(0, "k").conflicts()).isEmpty();
  }

  @Test
  void sizeLimitDoesNotDependOnHiddenValues() {
    sites.update(0, "k", createCase("north").set("hiv", "positive"));

    Response refusal =
        call(CLERK, createUpdate("k", Update.builder().set("text", "x".repeat(2 << 20))));

    assertThat(((Response.Failure) refusal).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void multiGetLimitDoesNotMeasureAnotherRegionsRecords() {
    sites.isolate(0);
    List<String> keys = IntStream.range(0, 17).mapToObj(index -> "k" + index).toList();
    keys.forEach(
        key -> sites.update(0, key, createCase("south").set("text", "x".repeat(3_950_000))));
    var read = new Request.MultiGet(TABLE, keys, List.of(FieldPath.of("status")));

    assertThat(findError(Restriction.NONE, read)).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(Stream.generate(() -> findError(NORTH, read)).limit(3)).containsNull();
  }

  @Test
  void regionInConflictIsVisibleToBothAndHiddenConflictToNone() {
    sites.update(0, "moved", createCase("west"));
    sites.update(0, "tested", createCase("north"));
    sites.awaitConvergence();
    sites.isolate(0);
    for (int site = 0; site < 2; site++) {
      sites.update(site, "moved", Update.builder().set("region", site == 0 ? "north" : "south"));
      sites.update(site, "tested", Update.builder().set("hiv", site));
    }
    sites.heal();
    sites.awaitConvergence();

    assertThat(getRecord(NORTH, "moved").body())
        .isEqualTo(getRecord(createRestriction("south"), "moved").body());
    var list = new Request.ListConflicts(TABLE, 10, null);
    assertThat(((Response.KeyPage) call(NORTH, list)).keys())
        .containsExactlyInAnyOrder("moved", "tested");
    assertThat(((Response.KeyPage) call(CLERK, list)).keys()).containsExactly("moved");
    assertThat(((Response.KeyPage) call(createRestriction("west"), list)).keys()).isEmpty();
    assertThat(getRecord(CLERK, "tested").decodeBody().conflicts()).isEmpty();
    assertThat(findError(NORTH, createUpdate("moved", Update.builder().set("region", "south"))))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(findError(NORTH, createUpdate("moved", Update.builder().set("region", "north"))))
        .isNull();
    assertThat(findError(createRestriction("south"), new Request.Get(TABLE, "moved", null)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void copyFromTheFeedLosesARecordThatLeavesTheRegion() {
    sites.update(0, "staying", createCase("north").set("hiv", "positive"));
    sites.update(0, "leaving", createCase("north"));
    sites.update(0, "arriving", createCase("south"));
    Map<String, RecordData> copy = new HashMap<>();
    byte[] cursor = followFeed(copy, null);
    assertThat(copy.values())
        .extracting(RecordData::key)
        .containsExactlyInAnyOrder("staying", "leaving");

    sites.update(0, "leaving", createCase("south"));
    sites.update(0, "arriving", createCase("north").set("hiv", "positive"));
    sites.update(0, "foreign", createCase("south"));
    followFeed(copy, cursor);

    assertThat(copy.values())
        .extracting(RecordData::key)
        .containsExactlyInAnyOrder("staying", "arriving");
  }

  @Test
  @ExpectedToFail(
      value = "the feed has one deletion for each changed record of another region",
      withExceptions = AssertionError.class)
  void feedDoesNotCountTheChangesOfOtherRegions() {
    byte[] cursor = followFeed(new HashMap<>(), null);
    for (int index = 0; index < 5; index++) {
      sites.update(0, "foreign" + index, createCase("south"));
    }
    sites.runSeconds(1);

    var page = (Response.ChangePage) call(CLERK, new Request.ReadChanges(TABLE, 100, cursor, 0));

    assertThat(page.changes()).hasSizeLessThan(2);
  }

  private byte[] followFeed(Map<String, RecordData> copy, byte[] cursor) {
    var page = (Response.ChangePage) call(CLERK, new Request.ReadChanges(TABLE, 2, cursor, 0));
    var encoded = new ByteWriter();
    page.encode(encoded);
    assertThat(new String(encoded.toByteArray(), UTF_8))
        .doesNotContain("foreign", "south", "positive");
    page.changes().forEach(change -> copy.compute(change.key(), (_, _) -> change.record()));
    return page.changes().isEmpty() ? page.cursor() : followFeed(copy, page.cursor());
  }

  @Test
  void tokenWithConcurrentRestrictionsGetsNeither() {
    String hash = Credential.hashToken("token");
    sites.isolate(0);
    sites.call(
        0,
        new Request.Admin(
            AdminOperation.CREDENTIAL_CREATE,
            Value.from(Map.of("name", "clinic", "role", "read", "token_hash", hash))));
    sites.call(
        1,
        new Request.Admin(
            AdminOperation.CREDENTIAL_CREATE,
            Value.from(
                Map.of(
                    "name",
                    "clinic",
                    "role",
                    "write",
                    "token_hash",
                    hash,
                    "where",
                    Map.of("region", "north")))));
    sites.heal();
    sites.runSeconds(8);

    for (int site = 0; site < 2; site++) {
      var list =
          (Response.Admin)
              sites.call(
                  site, new Request.Admin(AdminOperation.CREDENTIAL_LIST, Value.from(Map.of())));
      assertThat(list.result().asMap().get("credentials").asList())
          .extracting(item -> item.asMap().get("state").asString())
          .containsExactly("contradictory", "contradictory");
    }
  }

  @Test
  void groupWithConcurrentRestrictionsGetsNeither() {
    sites.isolate(0);
    List<Map<String, Object>> rules =
        List.of(
            Map.of("where", Map.of("region", "north")), Map.of("hidden_fields", List.of("hiv")));
    for (int site = 0; site < 2; site++) {
      Map<String, Object> members = new HashMap<>(rules.get(site));
      members.putAll(Map.of("name", "nurses", "group", "nurses", "role", "read"));
      sites.call(site, new Request.Admin(AdminOperation.CREDENTIAL_CREATE, Value.from(members)));
    }
    sites.heal();
    sites.runSeconds(8);

    assertThat(listCredentialStates(0)).containsExactly("contradictory", "contradictory");
  }

  @Test
  void orderOfAGroupsTablesIsNoContradiction() {
    sites.isolate(0);
    List<String> tables = List.of("cases", "staff");
    for (int site = 0; site < 2; site++) {
      Map<String, Object> members =
          Map.of(
              "name",
              "nurses",
              "group",
              "nurses",
              "role",
              "read",
              "tables",
              site == 0 ? tables : tables.reversed());
      sites.call(site, new Request.Admin(AdminOperation.CREDENTIAL_CREATE, Value.from(members)));
    }
    sites.heal();
    sites.runSeconds(8);

    assertThat(listCredentialStates(0)).containsExactly("valid", "valid");
  }

  @Test
  void newGroupDoesNotInheritTheSuspensionOfARevokedOne() {
    Map<String, Object> members = Map.of("name", "nurses", "group", "nurses", "role", "read");
    var rules = new AccessRules(Restriction.NONE, "nurses", Map.of());
    String hash = Credential.forGroup("nurses", Role.READ, List.of(), List.of(), rules).tokenHash();
    Map<String, Object> backup =
        Map.of(
            "vector",
            AdminArguments.encode(VersionVector.EMPTY::encode),
            "token_hashes",
            List.of(hash));
    assertThat(
            sites.call(0, new Request.Admin(AdminOperation.CREDENTIAL_SUSPEND, Value.from(backup))))
        .isInstanceOf(Response.Admin.class);

    sites.call(0, new Request.Admin(AdminOperation.CREDENTIAL_CREATE, Value.from(members)));

    assertThat(listCredentialStates(0)).containsExactly("valid");
  }

  private List<String> listCredentialStates(int site) {
    var list =
        (Response.Admin)
            sites.call(
                site, new Request.Admin(AdminOperation.CREDENTIAL_LIST, Value.from(Map.of())));
    return list.result().asMap().get("credentials").asList().stream()
        .map(item -> item.asMap().get("state").asString())
        .toList();
  }

  @Test
  void deleteCannotLeaveAnInaccessibleRest() {
    sites.update(0, "k", createCase("north"));
    byte[] context = getRecord(NORTH, "k").context();
    sites.update(0, "k", Update.builder().set("phone", "1"));

    assertThat(findError(NORTH, new Request.DeleteRecord(TABLE, "k", context, null)))
        .isEqualTo(ErrorCode.FORBIDDEN);
  }

  private static Request createKeyedWrite(String key, Update.Builder update, boolean isAtomic) {
    var idempotencyKey = new IdempotencyKey.Named("message-1");
    return isAtomic
        ? new Request.Bulk(TABLE, List.of(createUpdate(key, update)), idempotencyKey, true)
        : new Request.UpdateRecord(TABLE, key, update.build(), idempotencyKey);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void idempotencyKeyShowsNoWriteToAnotherRegionsRecord(boolean isAtomic, boolean isDeleted) {
    sites.call(0, createKeyedWrite("k", createCase("south").set("hiv", "positive"), isAtomic));
    if (isDeleted) {
      sites.call(0, new Request.DeleteRecord(TABLE, "k", null, null));
    }

    assertThat(
            Stream.of("positive", "negative")
                .map(
                    guess ->
                        createKeyedWrite("k", createCase("south").set("hiv", guess), isAtomic)))
        .map(write -> findError(NORTH, write))
        .containsOnly(isDeleted ? ErrorCode.IDEMPOTENCY_KEY_REUSED : ErrorCode.FORBIDDEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryWithAnotherTokenDoesNotReviveADeletedRecord(boolean isAtomic) {
    Request creation = createKeyedWrite("k", createCase("north"), isAtomic);
    sites.call(0, creation);
    sites.delete(0, "k");

    assertThat(findError(NORTH, creation)).isEqualTo(ErrorCode.IDEMPOTENCY_KEY_REUSED);
    assertThat(sites.get(0, "k")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedWriteDoesNotUseAnotherCallersIdempotencyKey(boolean isAtomic) {
    sites.update(0, "k", createCase("south"));
    Request write = createKeyedWrite("k", Update.builder().set("hiv", "positive"), isAtomic);

    assertThat(findError(NORTH, write)).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(findError(NORTH, createKeyedWrite("k", createCase("north"), isAtomic)))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(findError(Restriction.NONE, write)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void retryAppliesOnceWithAnotherTokenAndAfterAMove(boolean isAtomic, boolean isFirstRestricted) {
    sites.update(0, "k", createCase("north"));
    Request write = createKeyedWrite("k", Update.builder().increment("visits", 1), isAtomic);

    assertThat(findError(isFirstRestricted ? NORTH : Restriction.NONE, write)).isNull();
    assertThat(findError(isFirstRestricted ? Restriction.NONE : NORTH, write))
        .isEqualTo(isAtomic && !isFirstRestricted ? ErrorCode.IDEMPOTENCY_KEY_REUSED : null);
    sites.update(0, "k", createCase("south"));
    assertThat(findError(NORTH, write)).isEqualTo(isFirstRestricted ? null : ErrorCode.FORBIDDEN);
    assertThat(sites.get(0, "k").fields().get("visits")).isEqualTo(Value.of(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokensWithEqualRestrictionsShareARefusal(boolean isAtomic) {
    Update.Builder update = Update.builder().require(Requirement.EXISTS).increment("visits", 1);
    List<Response> responses = new ArrayList<>();
    for (String token : List.of("first", "second")) {
      var author = new Author(token, null, null);
      sites.cluster.submit(
          0,
          createKeyedWrite("k", update, isAtomic),
          LocalCaller.NODE.withRestriction(NORTH).withPrincipal(author),
          responses::add);
      sites.cluster.awaitResponses();
      sites.update(0, "k", createCase("north"));
    }

    assertThat(responses.getLast())
        .isInstanceOf(Response.Failure.class)
        .isEqualTo(responses.getFirst());
  }

  @Test
  void historyCursorOfRelease030Expires() {
    var scope =
        new ByteWriter().writeString("history").writeBytes(RecordKey.of(TABLE, "k").toBytes());
    NORTH.encode(scope);
    // One limit with one anchor, which is a dot and no vector.
    ByteWriter payload =
        new ByteWriter()
            .writeString("id")
            .writeVarInt(1)
            .writeVarInt(1)
            .writeInt(1)
            .writeVarInt(1)
            .writeBoolean(false);
    byte[] cursor =
        new Tokens(sites.cluster.getConfig().secrets().current())
            .withEncryption(NORTH)
            .sign(scope.toByteArray(), payload);

    assertThat(findError(NORTH, new ReadHistory(TABLE, "k", 10, cursor)))
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void serialKeyCannotCollideWithANamedKey() {
    WriteId.Group hash =
        WriteId.of(new IdempotencyKey.Named("message-1"), 0, RecordKey.of(TABLE, "k"), 1).group();
    var serial = new IdempotencyKey.Serial(new UUID(hash.high(), hash.low()), 0);
    sites.call(0, new Request.UpdateRecord(TABLE, "k", createCase("north").build(), serial));

    assertThat(findError(Restriction.NONE, createKeyedWrite("k", createCase("south"), false)))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"north,", "south, FORBIDDEN"})
  void batchLimitMeasuresNeitherHiddenValuesNorOtherRegions(String region, ErrorCode expected) {
    int partitionCount = sites.cluster.getConfig().partitionCount();
    List<String> keys =
        IntStream.range(0, 1000)
            .mapToObj(index -> "k" + index)
            .filter(key -> Partitioner.getPartition(TABLE, key, partitionCount) == 0)
            .limit(3)
            .toList();
    for (String key : keys.subList(0, 2)) {
      sites.update(0, key, createCase("north").set("text", "x".repeat((2 << 20) - 2048)));
    }
    sites.update(0, keys.getLast(), createCase(region).set("hiv", "x".repeat(8192)));
    List<Request.RecordWrite> checks =
        keys.stream()
            .<Request.RecordWrite>map(
                key -> createUpdate(key, Update.builder().require(Requirement.EXISTS)))
            .toList();
    var batch = new Request.Bulk(TABLE, checks, null, true);

    assertThat(findError(Restriction.NONE, batch)).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(findError(CLERK, batch)).isEqualTo(expected);
  }
}
