package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.records.IndexStore;
import io.curie.records.RecordStore;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Role;
import io.curie.shard.replica.RecordExecutor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CatalogTest {
  private static final Request COUNT_ALL = new Request.Count(TABLE, "index", Where.ALL, null);

  private final FakeSite site = new FakeSite(5, 1, 10, 1);

  private static Request.Admin createAdmin(String operation, Map<String, Object> arguments) {
    return new Request.Admin(operation, Value.from(arguments));
  }

  private Map<String, Value> verifySite(String... tables) {
    return site.execute(
            createAdmin("verify", Map.of("tables", List.of(tables))), Response.Admin.class)
        .result()
        .asMap();
  }

  @Test
  void unknownAndReservedNamesAreRefused() {
    assertThat(site.executeFailing(new Request.Get("other", "key", null)))
        .isEqualTo(ErrorCode.UNKNOWN_TABLE);
    assertThat(site.executeFailing(COUNT_ALL)).isEqualTo(ErrorCode.UNKNOWN_INDEX);
    assertThat(site.executeFailing(new Request.Scan(Limits.SYSTEM_TABLE, 9, null, null)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void indexIsUsableOnEveryNodeOnceDefinedAndOnNoneOnceDropped() {
    site.update("key", Update.builder().set("a", 1));
    site.putIndex("index", "a");
    for (int node = 0; node < 5; node++) {
      assertThat(((Response.Counts) site.execute(node, COUNT_ALL)).count()).isOne();
    }
    assertThat(site.execute(new Request.GetIndex(TABLE, "index"), Response.IndexInfo.class).ready())
        .isTrue();

    site.putIndex("index", "b");
    assertThat(site.execute(COUNT_ALL, Response.Counts.class).count()).isZero();

    site.execute(new Request.DropIndex(TABLE, "index"), Response.Done.class);
    assertThat(site.executeFailing(COUNT_ALL)).isEqualTo(ErrorCode.UNKNOWN_INDEX);
    assertThat(site.execute(new Request.ListIndexes(TABLE), Response.Indexes.class).indexes())
        .isEmpty();
  }

  @Test
  void replacedIndexServesUntilItsSuccessorIsReady() {
    site.putIndex("index", "a");
    IntStream.range(0, 30).forEach(id -> site.update("key" + id, Update.builder().set("a", 1)));
    IndexStore indexes = site.getRecords(1, 0).getIndexes();
    site.stoppedNodes.add(4);
    site.submit(0, new Request.PutIndex(TABLE, "index", FieldPath.parseAll(List.of("a", "b"))));
    site.runFor(Duration.ofMillis(100));
    // The stopped node delays the switch. A reset index stays unbuilt until the catalog changes.
    var successor = site.getRouter(1).getCatalog().findIndex(TABLE, "index");
    IntStream.range(0, 4).forEach(node -> site.getRecords(node, 0).getIndexes().reset(successor));
    site.stoppedNodes.clear();

    assertThat(indexes.getDefinitions()).map(indexes::isReady).containsExactly(true, false);
    assertThat(((Response.Counts) site.execute(1, COUNT_ALL)).count()).isEqualTo(30);
    site.execute(new Request.PutTable("other", false), Response.Done.class);
    site.runFor(Duration.ofSeconds(5));
    assertThat(site.execute(new Request.GetIndex(TABLE, "index"), Response.IndexInfo.class).ready())
        .isTrue();
    site.runFor(Duration.ofSeconds(60));
    assertThat(indexes.getDefinitions()).map(index -> index.fields().size()).containsExactly(2);
  }

  @Test
  void gatewayThatMissedAReplacementUsesTheReplacedIndex() {
    site.putIndex("index", "a");
    site.stoppedNodes.add(4);
    site.submit(0, new Request.PutIndex(TABLE, "index", FieldPath.parseAll(List.of("b"))));
    site.runFor(Duration.ofMillis(100));
    site.stoppedNodes.clear();

    assertThat(site.execute(4, COUNT_ALL)).isInstanceOf(Response.Counts.class);
  }

  @Test
  void listOfTablesChecksDroppedOnesTogether() {
    IntStream.range(0, 200).forEach(number -> createAndDropTable("import-" + number));
    long startNanos = site.getMonotonicNanos();

    assertThat(site.execute(new Request.ListTables(), Response.Tables.class).tables()).hasSize(1);

    assertThat(Duration.ofNanos(site.getMonotonicNanos() - startNanos))
        .isLessThan(Duration.ofMillis(200));
  }

  @Test
  void listOfTablesScansOnlyTheDroppedOnesWithRows() {
    IntStream.range(0, 40).forEach(number -> createAndDropTable("import-" + number));
    site.stoppedNodes.add(4);
    site.submit(0, createAdmin("table.drop", Map.of("table", TABLE)));
    site.runUntil(() -> site.getRouter(0).getCatalog().findTable(TABLE) == null);
    site.stoppedNodes.clear();
    Update update = Update.builder().set("a", 1).build();
    site.execute(4, new Request.UpdateRecord(TABLE, findKey(7), update, null));
    int startCount = site.callCount;

    Response tables = site.execute(0, new Request.ListTables());

    assertThat(((Response.Tables) tables).tables())
        .map(Response.TableInfo::name)
        .containsExactly(TABLE);
    assertThat(site.callCount - startCount).isLessThan(40);
  }

  @Test
  void droppedTableIsForgotten() {
    createAndDropTable("import");

    IntStream.range(0, 7).forEach(_ -> site.runFor(Duration.ofMinutes(1)));

    assertThat(site.getRouter(0).getCatalog().getDroppedTables()).isEmpty();
  }

  @Test
  void catalogDoesNotGrowWithDroppedTables() {
    createAndDropTable("import");
    long digest = site.getRouter(0).getCatalog().getDigest();

    for (String table : List.of("import-1", "import1", "impor")) {
      site.execute(new Request.PutTable(table, false, Map.of(), 7), Response.Done.class);
      site.execute(
          new Request.PutIndex(table, "index", FieldPath.parseAll(List.of("a"))),
          Response.Done.class);
      site.execute(createAdmin("table.drop", Map.of("table", table)), Response.Admin.class);
    }

    assertThat(site.getRouter(0).getCatalog().getDigest()).isEqualTo(digest);
    site.execute(new Request.EraseRecord("import1", "key", null), Response.Written.class);
    assertThat(site.executeFailing(new Request.EraseRecord("import2", "key", null)))
        .isEqualTo(ErrorCode.UNKNOWN_TABLE);
  }

  @Test
  void shardsMaintainNoIndexOfADroppedTableUntilAWriteBringsItBack() {
    site.putIndex("index", "a");
    site.stoppedNodes.add(4);
    site.submit(0, createAdmin("table.drop", Map.of("table", TABLE)));
    site.runUntil(() -> site.getRouter(0).getCatalog().findTable(TABLE) == null);
    assertThat(site.getRecords(0, 0).getIndexes().getDefinitions()).isEmpty();

    site.stoppedNodes.clear();
    Update update = Update.builder().set("a", 1).build();
    assertThat(site.execute(4, new Request.UpdateRecord(TABLE, findKey(0), update, null)))
        .isInstanceOf(Response.Written.class);

    assertThat(((Response.Counts) site.execute(0, COUNT_ALL)).count()).isOne();
  }

  @Test
  void nodeThatMissedADefinitionFetchesItOnDemand() {
    site.stoppedNodes.add(4);
    site.execute(new Request.PutTable("other", false), Response.Done.class);
    assertThat(site.getRouter(4).getCatalog().findTable("other")).isNull();
    site.stoppedNodes.clear();

    assertThat(site.execute(4, new Request.Get("other", "key", null)))
        .isEqualTo(RecordExecutor.NOT_FOUND);
  }

  @Test
  void runningNodeServesKnownTablesWithoutTheSystemPartition() {
    site.stoppedNodes.addAll(List.of(0, 1));
    site.runFor(Duration.ofSeconds(30));

    assertThat(site.execute(3, new Request.Get(TABLE, findKey(2), null)))
        .isEqualTo(RecordExecutor.NOT_FOUND);
    assertThat(site.executeFailing(new Request.Get("other", findKey(2), null)))
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void restartedNodeUsesNoStoredDefinitionForARequest() {
    site.stoppedNodes.addAll(List.of(0, 1, 4));
    site.startRouters(3);

    assertThat(
            ((Response.Failure) site.execute(3, new Request.Get(TABLE, findKey(2), null))).code())
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(site.getRouter(3).isCatalogFresh()).isFalse();

    site.stoppedNodes.clear();
    assertThat(site.execute(3, new Request.Get(TABLE, findKey(2), null)))
        .isEqualTo(RecordExecutor.NOT_FOUND);
  }

  private String findKey(int partition) {
    return IntStream.range(0, 99)
        .mapToObj(id -> "key" + id)
        .filter(each -> site.getPartition(each) == partition)
        .findFirst()
        .orElseThrow();
  }

  private Credential findCredential(int node, String token) {
    return site.getRouter(node)
        .getCatalog()
        .getCredentials()
        .findValid(Credential.hashToken(token), site.getLayout(), 0);
  }

  @Test
  void credentialsAreScopedAndRevocable() {
    Request create =
        createAdmin(
            "credential.create",
            Map.of(
                "name",
                "lab",
                "role",
                "read",
                "tables",
                List.of(TABLE),
                "token_hash",
                Credential.hashToken("secret")));
    site.execute(create, Response.Admin.class);
    assertThat(site.executeFailing(create)).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(site.executeFailing(createAdmin("credential.create", Map.of("name", "x"))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);

    Credential credential = findCredential(4, "secret");
    assertThat(credential.allows(Role.COUNT, TABLE)).isTrue();
    assertThat(credential.allows(Role.WRITE, TABLE)).isFalse();
    assertThat(credential.allows(Role.READ, "other")).isFalse();
    assertThat(credential.allows(Role.READ, null)).isFalse();
    assertThat(
            site.execute(createAdmin("credential.list", Map.of()), Response.Admin.class)
                .result()
                .asMap())
        .containsOnlyKeys("credentials", "digest")
        .containsEntry(
            "credentials",
            Value.from(
                List.of(
                    Map.of(
                        "name",
                        "lab",
                        "role",
                        "read",
                        "tables",
                        List.of(TABLE),
                        "state",
                        "valid"))));

    site.stoppedNodes.add(3);
    site.execute(createAdmin("credential.revoke", Map.of("name", "lab")), Response.Admin.class);
    assertThat(findCredential(4, "secret")).isNull();
    site.stoppedNodes.clear();
    site.runFor(Duration.ofSeconds(2));
    assertThat(findCredential(3, "secret")).isNull();
  }

  @Test
  void verifyFindsDivergedReplicasAndMissingPostings() {
    site.putIndex("index", "a");
    IntStream.range(0, 50).forEach(id -> site.update("key" + id, Update.builder().set("a", id)));
    assertThat(verifySite())
        .containsEntry("consistent", Value.TRUE)
        .containsEntry("unverified_partitions", Value.from(List.of()));

    int partition = site.getPartition("key0");
    RecordStore records = site.getRecords(site.getLeaderNode(partition), partition);
    var key = RecordKey.of(TABLE, "key0");
    records.put(partition, key, records.get(partition, key), CrdtRecord.EMPTY);
    // The second call restores the record but not its posting, because it claims no change.
    int otherPartition = site.getPartition("key1");
    int otherNode = site.getLeaderNode(otherPartition);
    RecordStore otherRecords = site.getRecords(otherNode, otherPartition);
    var otherKey = RecordKey.of(TABLE, "key1");
    CrdtRecord record = otherRecords.get(otherPartition, otherKey);
    otherRecords.put(otherPartition, otherKey, record, CrdtRecord.EMPTY);
    otherRecords.put(otherPartition, otherKey, record, record);

    Map<String, Value> report = verifySite();
    assertThat(report)
        .containsEntry("consistent", Value.FALSE)
        .containsEntry("diverged_partitions", Value.from(List.of(partition)));
    assertThat(report.get("index_mismatches").asList())
        .singleElement()
        .satisfies(
            mismatch -> assertThat(mismatch.asMap()).containsEntry("node", Value.of(otherNode)));
    assertThat(verifySite("absent", TABLE).get("diverged_partitions"))
        .isEqualTo(report.get("diverged_partitions"));
    assertThat(verifySite(TABLE).get("index_mismatches")).isEqualTo(report.get("index_mismatches"));
    assertThat(verifySite("absent")).containsEntry("consistent", Value.TRUE);
  }

  private void createAndDropTable(String table) {
    site.execute(new Request.PutTable(table, false), Response.Done.class);
    site.execute(createAdmin("table.drop", Map.of("table", table)), Response.Admin.class);
  }
}
