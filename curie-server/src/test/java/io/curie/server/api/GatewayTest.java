package io.curie.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.Row;
import io.curie.partition.history.JobSet;
import io.curie.protocol.Condition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.server.audit.AuditBuffer;
import io.curie.server.audit.AuditLog;
import io.curie.server.audit.AuditLogTest;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.StallDetector;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Role;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import io.curie.support.Polling;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewayTest implements Backend {
  private static final Response PAGE = new Response.KeyPage(List.of("case-17"), null);

  @TempDir private Path directory;
  @TempDir private Path journalDirectory;
  private final List<Throwable> fatalErrors = new ArrayList<>();
  private final ShardLoop loop = new ShardLoop(0, fatalErrors::add);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Session session = new Session("token", channel);
  private final List<Response> responses = new ArrayList<>();
  private AuditLog auditLog;
  private AuditBuffer auditBuffer;
  private Gateway gateway;
  private Role role = Role.ADMIN;
  private List<String> tables = List.of();
  private long expiryMillis = Long.MAX_VALUE;
  private long clockCorrectionMillis;
  private long clockDisagreementMillis;
  private boolean isCatalogFresh = true;
  private boolean isEpochReadable = true;
  private boolean isAwaitingFirstSync;
  private BootstrapState bootstrapState = BootstrapState.ENABLED;
  private Runnable epochListener = () -> {};
  private Runnable submitListener = () -> {};
  private Consumer<Response> responder;
  private Caller caller = LocalCaller.NODE;
  private Consumer<Boolean> refreshCallback;

  @BeforeEach
  void createGateway() throws IOException {
    new StallDetector(List.of(), Duration.ofHours(1), () -> 0).trackChannel(channel);
    var registry = new PrometheusRegistry();
    auditLog = new AuditLog(directory, journalDirectory.resolve("journal"), 1 << 30, registry);
    auditBuffer = loop.submit(() -> auditLog.createBuffer(loop)).syncUninterruptibly().getNow();
    Polling.waitUntil("the journal exists", Duration.ofSeconds(30), auditBuffer::hasJournal);
    replaceGateway(Duration.ofHours(1));
  }

  private void replaceGateway(Duration transferTimeout) {
    runOnLoop(
        () ->
            gateway =
                new Gateway(
                    loop,
                    this,
                    Credential.hashToken("bootstrap"),
                    auditBuffer,
                    new RequestMetrics(new PrometheusRegistry()),
                    new ConnectionLimits(loop, new MemoryBudget(256 << 20), transferTimeout)));
  }

  @AfterEach
  void stopGateway() {
    if (!loop.isShutdown()) {
      loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
      auditLog.close();
    }
    assertThat(fatalErrors).isEmpty();
  }

  /** Waits for {@code task}, and for the tasks and audit events that it has queued. */
  private void runOnLoop(Runnable task) {
    assertTimeoutPreemptively(
        Duration.ofSeconds(60),
        () -> {
          loop.submit(task).sync();
          while (!Thread.interrupted() && loop.submit(auditBuffer::hasWaitingCallbacks).get()) {
            Thread.onSpinWait();
          }
        });
  }

  /** Ends each read of the catalog that the gateway starts with {@code isSuccess}. */
  private void completeRefreshes(boolean isSuccess) {
    do {
      Consumer<Boolean> callback = refreshCallback;
      refreshCallback = null;
      runOnLoop(() -> callback.accept(isSuccess));
    } while (refreshCallback != null);
  }

  private void startRequest(Request request) {
    runOnLoop(() -> gateway.serve(session, request, responses::add));
  }

  private void readBackupPage(BackupPage page) {
    startRequest(new Request.Admin("backup.read", Value.from(Map.of("after", ""))));
    runOnLoop(() -> responder.accept(new Response.Binary(page.toBytes())));
  }

  private void runAdmin(String operation, Map<String, ?> arguments, Map<String, ?> result) {
    startRequest(new Request.Admin(operation, Value.from(arguments)));
    runOnLoop(() -> responder.accept(new Response.Admin(Value.from(result))));
  }

  private List<String> readAuditLog() throws IOException {
    stopGateway();
    return AuditLogTest.readLines(directory);
  }

  @Test
  void tokenExpiresByTheTimeOfTheSite() {
    expiryMillis = loop.getWallMillis() - Duration.ofDays(1).toMillis();
    clockCorrectionMillis = -Duration.ofDays(2).toMillis();

    startRequest(new Request.Scan("cases", 1, null, null));

    assertThat(responder).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"0, UNAUTHENTICATED", "1, UNAUTHENTICATED", "3, NO_QUORUM"})
  void tokenThatOnlyOneClockHasExpiredGetsARetryableError(int dayCount, ErrorCode expectedError) {
    expiryMillis = loop.getWallMillis() - Duration.ofDays(2).toMillis();
    clockDisagreementMillis = Duration.ofDays(dayCount).toMillis();

    startRequest(new Request.Scan("cases", 1, null, null));
    completeRefreshes(true);

    assertThat(responses)
        .map(each -> ((Response.Failure) each).code())
        .containsExactly(expectedError);
  }

  @ParameterizedTest
  @CsvSource({"READ, true,", ", true, UNAUTHENTICATED", "READ, false, NO_QUORUM"})
  void withholdsResultOfReadUntilCatalogIsFresh(
      Role currentRole, boolean isRefreshed, ErrorCode expectedError) {
    startRequest(new Request.Scan("cases", 1, null, null));
    isCatalogFresh = false;
    runOnLoop(() -> responder.accept(PAGE));
    assertThat(responses).isEmpty();

    role = currentRole;
    completeRefreshes(isRefreshed);
    assertThat(responses)
        .<Object>map(
            response -> response instanceof Response.Failure failure ? failure.code() : response)
        .containsExactly(expectedError == null ? PAGE : expectedError);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unknownTokenGetsSiteBehindBeforeTheFirstSync(boolean isRefreshed) {
    isAwaitingFirstSync = true;
    role = null;
    runOnLoop(() -> gateway.authenticate(session, responses::add));
    completeRefreshes(isRefreshed);
    startRequest(new Request.Get("cases", "case-17", null));
    completeRefreshes(isRefreshed);

    assertThat(responder).isNull();
    assertThat(responses)
        .map(response -> ((Response.Failure) response).code())
        .containsExactly(ErrorCode.SITE_BEHIND, ErrorCode.SITE_BEHIND);
  }

  @Test
  void refusesAdministrationWithATokenThatAMissedHealHasRevoked() {
    epochListener = () -> isCatalogFresh = false;
    startRequest(new Request.PutTable("cases", false));
    assertThat(responder).isNull();

    role = null;
    completeRefreshes(true);
    assertThat(responses)
        .map(response -> ((Response.Failure) response).code())
        .containsExactly(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void refusesAdministrationIfTheCurrentEpochIsUnknown() {
    isEpochReadable = false;
    startRequest(new Request.PutTable("cases", false));
    assertThat(responder).isNull();
    assertThat(responses)
        .map(response -> ((Response.Failure) response).code())
        .containsExactly(ErrorCode.NO_QUORUM);
  }

  @Test
  void writeThatARevocationHasStoppedIsUnauthenticated() {
    startRequest(new Request.DeleteRecord("cases", "case-17", null, null));
    assertThat(caller.hasInvalidToken()).isFalse();
    role = null;
    assertThat(caller.hasInvalidToken()).isTrue();

    runOnLoop(() -> responder.accept(Caller.TOKEN_INVALIDATED));
    assertThat(responses)
        .map(response -> ((Response.Failure) response).code())
        .containsExactly(ErrorCode.UNAUTHENTICATED);
  }

  @ParameterizedTest
  @CsvSource({"READ, cases", "WRITE, other"})
  void writeThatALostPermissionHasStoppedIsForbidden(Role currentRole, String currentTable) {
    startRequest(new Request.DeleteRecord("cases", "case-17", null, null));
    role = Role.WRITE;
    assertThat(caller.hasInvalidToken()).isFalse();
    role = currentRole;
    tables = List.of(currentTable);
    assertThat(caller.hasInvalidToken()).isTrue();

    runOnLoop(() -> responder.accept(Caller.TOKEN_INVALIDATED));
    assertThat(responses)
        .map(response -> ((Response.Failure) response).code())
        .containsExactly(ErrorCode.FORBIDDEN);
  }

  @ParameterizedTest
  @CsvSource({
    "COUNT, cases, true, FORBIDDEN",
    "COUNT, cases, false, FORBIDDEN",
    "READ, other, true, FORBIDDEN",
    "READ, cases, true,"
  })
  void resultOfReadNeedsTheCurrentPermission(
      Role currentRole, String currentTable, boolean isFresh, ErrorCode expectedError) {
    startRequest(new Request.Scan("cases", 1, null, null));
    role = currentRole;
    tables = List.of(currentTable);
    isCatalogFresh = isFresh;
    runOnLoop(() -> responder.accept(PAGE));
    if (!isFresh) {
      completeRefreshes(true);
    }

    assertThat(responses)
        .<Object>map(
            response -> response instanceof Response.Failure failure ? failure.code() : response)
        .containsExactly(expectedError == null ? PAGE : expectedError);
  }

  @Test
  void acknowledgesWriteWhoseTokenWasRevokedMeanwhile() {
    startRequest(new Request.PutTable("cases", false));
    role = null;
    runOnLoop(() -> responder.accept(new Response.Done()));
    assertThat(responses).containsExactly(new Response.Done());
  }

  /** Returns the text of the journal and the log. */
  private String readAuditFiles() {
    var text = new StringBuilder();
    try {
      // The log moves events in the order of these reads.
      text.append(Files.readString(journalDirectory.resolve("journal-shard0"), ISO_8859_1));
      return text + AuditLogTest.readLines(directory).toString();
    } catch (IOException e) {
      // A frame is being written, so the journal has its events.
      return text.toString();
    }
  }

  @Test
  void writeAndResponseFollowTheirEvents() {
    List<String> texts = new ArrayList<>();
    submitListener = () -> texts.add(readAuditFiles());
    var delete = new Request.DeleteRecord("cases", "case-1", null, null);
    runOnLoop(() -> gateway.serve(session, delete, _ -> texts.add(readAuditFiles())));
    runOnLoop(() -> responder.accept(new Response.Written(new byte[0])));

    assertThat(texts)
        .satisfiesExactly(
            atStart -> assertThat(atStart).contains("\"started\",\"keys\":[\"case-1\"]"),
            atEnd -> assertThat(atEnd).contains("\"ok\",\"keys\":[\"case-1\"]"));
  }

  @Test
  void unwritableAuditLogRefusesRecordsButNotRepairsOrOutcomes() throws Exception {
    var delete = new Request.DeleteRecord("cases", "case-1", null, null);
    var written = new Response.Written(new byte[0]);
    Files.delete(directory);
    startRequest(new Request.Scan("cases", 1, null, null));
    Consumer<Response> runningRead = responder;
    startRequest(delete);
    Consumer<Response> runningWrite = responder;
    runAdmin("node.drain", Map.of(), Map.of());
    Polling.waitUntil("the log fails", Duration.ofSeconds(30), () -> !gateway.isReady());
    responses.clear();

    runOnLoop(() -> runningWrite.accept(written));
    runOnLoop(() -> runningRead.accept(PAGE));
    responder = null;
    startRequest(delete);
    startRequest(new Request.Get("cases", "case-1", null));
    startRequest(new Request.Admin("backup.read", Value.from(Map.of())));
    assertThat(responder).isNull();
    for (String operation : List.of("status", "node.remove", "credential.revoke")) {
      runAdmin(operation, Map.of(), Map.of());
    }

    assertThat(responses)
        .map(each -> each instanceof Response.Failure failure ? failure.code().getWireName() : "ok")
        .containsExactly(
            "ok", "no_quorum", "no_quorum", "no_quorum", "no_quorum", "ok", "ok", "ok");
    Files.createDirectory(directory);
    Polling.waitUntil("the log resumes", Duration.ofSeconds(30), gateway::isReady);
    assertThat(String.join("", readAuditLog()))
        .contains("node.drain", "node.remove", "credential.revoke")
        .contains("\"delete\",\"table\":\"cases\",\"result\":\"ok\"");
  }

  @Test
  void writeThatHasWaitedTooLongForItsEventDoesNotStart() {
    replaceGateway(Duration.ZERO);
    startRequest(new Request.DeleteRecord("cases", "case-1", null, null));

    assertThat(responder).isNull();
    assertThat(responses).containsExactly(Gateway.OVERLOADED);
  }

  @Test
  void salvageWorksWhileTheAuditLogIsUnwritable() throws Exception {
    Files.delete(directory);
    runAdmin("node.drain", Map.of(), Map.of());
    Polling.waitUntil("the log fails", Duration.ofSeconds(30), () -> !gateway.isReady());
    for (String operation : List.of("salvage.identify", "salvage.stop", "salvage.read")) {
      responses.clear();
      runAdmin(operation, Map.of(), Map.of());
      assertThat(responses).singleElement().isInstanceOf(Response.Admin.class);
    }

    Files.createDirectory(directory);
    assertThat(String.join("", readAuditLog())).contains("salvage.read");
  }

  @Test
  void nodeWithAnUnwritableAuditLogSendsNoReadyTopology() throws Exception {
    Files.delete(directory);
    runAdmin("node.drain", Map.of(), Map.of());
    Polling.waitUntil("the log fails", Duration.ofSeconds(30), () -> !gateway.isReady());

    startRequest(new Request.GetTopology());
    var topology = new Topology("east", 1, List.of(), new int[1], SiteAvailability.READY);
    runOnLoop(() -> responder.accept(topology));

    assertThat(((Topology) responses.getLast()).availability())
        .isEqualTo(SiteAvailability.NO_COORDINATOR);
  }

  @Test
  void auditsTheKeysOfImportsAndPreviews() throws IOException {
    role = Role.READ;
    var row = new RecordImport(RecordImport.Mode.MERGE, RecordContent.EMPTY);
    var write = new Request.ImportRecord("cases", "case-17", row, null, null);

    startRequest(write);
    startRequest(new Request.PreviewImports("cases", List.of(write)));

    assertThat(readAuditLog())
        .hasSize(2)
        .allMatch(line -> line.endsWith("\"forbidden\",\"keys\":[\"case-17\"]}"));
  }

  @Test
  void boundsTheAuditEventsOfForbiddenRequests() throws IOException {
    role = Role.COUNT;
    String text = "x".repeat(1 << 20);
    for (int index = 0; index < 10; index++) {
      startRequest(
          new Request.Admin(
              "erasure.status", Value.from(Map.of("name", text, "table", text, "key", text))));
      startRequest(
          new Request.MultiGet("cases", Collections.nCopies(1000, "k".repeat(1024)), null));
    }
    startRequest(new Request.Get("cases", "case-17", null));

    List<String> lines = readAuditLog();
    assertThat(lines.stream().mapToInt(String::length).sum()).isLessThan(300_000);
    assertThat(lines).hasSize(21);
    assertThat(lines.get(19)).endsWith("\"keys\":[],\"omitted_key_count\":1000}");
    assertThat(lines.getLast()).endsWith("\"forbidden\",\"keys\":[\"case-17\"]}");
  }

  @Test
  void auditsAdministrativeAndRefusedRequests() throws IOException {
    var row = new Row(RecordKey.of("cases", "case-17"), CrdtRecord.EMPTY.diff(VersionVector.EMPTY));
    var page =
        new BackupPage(
            VersionVector.EMPTY,
            1,
            Row.encodeAll(List.of(row)),
            0,
            null,
            List.of(),
            JobSet.EMPTY,
            false);
    readBackupPage(page);
    runAdmin("erasure.status", Map.of("table", "cases", "key", "case-18"), Map.of());
    runAdmin("table.drop", Map.of("table", "contacts"), Map.of());
    tables = List.of("statistics");
    startRequest(new Request.ListIndexes("cases"));
    runOnLoop(() -> gateway.auditInvalidRequest(session, ErrorCode.TOO_LARGE));

    assertThat(readAuditLog())
        .map(line -> line.substring(line.indexOf("operation")).replace("\"", ""))
        .containsExactly(
            "operation:admin,table:cases,target:backup.read,result:ok,keys:[case-17]}",
            "operation:admin,table:cases,target:backup.read,result:ok,keys:[],omitted_key_count:1}",
            "operation:admin,table:cases,target:erasure.status,result:ok,keys:[case-18]}",
            "operation:admin,table:contacts,target:table.drop,result:ok,keys:[]}",
            "operation:describe,table:cases,result:forbidden,keys:[]}",
            "operation:unparsed,result:too_large,keys:[]}");
  }

  @ParameterizedTest
  @CsvSource({
    "erasure.status, cases, false",
    "erasure.status, other, true",
    "table.drop, cases, true"
  })
  void adminOfTableMayOnlyReadItsErasureStatus(
      String operation, String table, boolean isForbidden) {
    tables = List.of("cases");
    startRequest(
        new Request.Admin(operation, Value.from(Map.of("table", table, "key", "case-17"))));
    assertThat(responder == null).isEqualTo(isForbidden);
  }

  /** Two large counts can differ by one person, so the result cannot decide. */
  @Test
  void countTokenCannotBisectOtherFields() {
    role = Role.COUNT;
    startCount(new Condition.Range(null, new Condition.Bound(Value.of("1961-07-01"), true)));
    startCount(new Condition.In(List.of(Value.of("1961-07-01"), Value.of("1961-07-02"))));
    assertThat(responder).isNull();
    assertThat(responses)
        .map(response -> ((Response.Failure) response).code())
        .containsExactly(ErrorCode.FORBIDDEN, ErrorCode.FORBIDDEN);
  }

  @Test
  void countTokenCannotTellRareValueFromAbsentOne() {
    role = Role.COUNT;
    for (int count : List.of(0, 1, 4, 5)) {
      startCount(new Condition.Equal(Value.of("1961-07-01")));
      runOnLoop(() -> responder.accept(new Response.Counts(count, List.of(), false, Map.of())));
    }
    assertThat(responses.getFirst()).isInstanceOf(Response.Failure.class);
    assertThat(responses.subList(1, 3)).containsOnly(responses.getFirst());
    assertThat(responses.getLast()).isInstanceOf(Response.Counts.class);
  }

  @Test
  void countTokenGetsNoSmallCellOfAnEqualityOnAnotherField() {
    role = Role.COUNT;
    var where =
        new Where(Map.of(FieldPath.of("hiv_status"), new Condition.Equal(Value.of("positive"))));
    var oneNumber = new Response.Aggregate(1, Value.of(7), Value.of(7), Value.of(7), Value.of(7));
    var town = new Response.Group(Value.of("town"), 5);
    List<Response.Group> groups =
        List.of(
            new Response.Group(Value.of("village"), 1),
            town,
            new Response.Group(Value.of("city"), 9, oneNumber));
    for (Response.Aggregate total : Arrays.asList(null, oneNumber)) {
      startRequest(new Request.Count("cases", "by_status", where, FieldPath.of("area")));
      runOnLoop(
          () -> responder.accept(new Response.Counts(15, groups, false, Map.of(), total, false)));
    }

    assertThat(responses.getFirst())
        .isEqualTo(new Response.Counts(15, List.of(town), false, Map.of(), null, true));
    assertThat(((Response.Failure) responses.getLast()).code()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void auditNamesTheRecordsOfAFeedWithAliases() throws IOException {
    String alias = Response.Change.ALIAS_PREFIX;
    List<Response.Change> changes =
        List.of(
            new Response.Change(
                alias + "a", new RecordData("case-17", new byte[0], new byte[0], new byte[0])),
            new Response.Change(alias + "b", null));
    startRequest(new Request.ReadChanges("cases", 2, null, 0));
    runOnLoop(() -> responder.accept(new Response.ChangePage(changes, new byte[0])));

    assertThat(readAuditLog()).singleElement().asString().endsWith("\"keys\":[\"case-17\"]}");
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN, UNKNOWN, false",
    "UNCONFIRMED, DISABLED, false",
    "UNCONFIRMED, UNCONFIRMED, true"
  })
  void bootstrapTokenStopsASiteOnlyIfTheCatalogOrItsStoredCopyAllowsIt(
      BootstrapState initialState, BootstrapState laterState, boolean isAccepted) {
    role = null;
    isCatalogFresh = false;
    bootstrapState = initialState;
    var stop = new Request.Admin("salvage.stop", Value.from(Map.of()));
    runOnLoop(() -> gateway.serve(new Session("bootstrap", channel), stop, responses::add));
    runOnLoop(() -> {});
    assertThat(responder).isNull();

    bootstrapState = laterState;
    completeRefreshes(laterState == BootstrapState.DISABLED);
    assertThat(responder != null).isEqualTo(isAccepted);
  }

  @Override
  public BootstrapState getBootstrapState() {
    return bootstrapState;
  }

  private void startCount(Condition birthDate) {
    var where = new Where(Map.of(FieldPath.of("birth_date"), birthDate));
    startRequest(new Request.Count("cases", "by_birth_date", where, null));
  }

  @Test
  void auditNamesEachKeyOfBackup() throws IOException {
    assertThat(auditBackupPage())
        .satisfiesExactly(
            keys -> assertThat(keys).endsWith("\"keys\":[\"a\",\"b\",\"c\"]}"),
            event -> assertThat(event).endsWith("\"keys\":[],\"omitted_key_count\":3}"));
  }

  @Test
  void auditNamesEachKeyOfRestore() throws IOException {
    String keys =
        AdminArguments.encode(
            writer -> writer.writeList(List.of(RecordKey.of("cases", "a")), RecordKey::encode));
    runAdmin("backup.write", Map.of(), Map.of("keys", keys));
    assertThat(readAuditLog().getFirst()).contains("\"cases\"").endsWith("\"keys\":[\"a\"]}");
  }

  private List<String> auditBackupPage() throws IOException {
    List<Row> rows =
        Stream.of("a", "b", "c")
            .map(
                key ->
                    new Row(RecordKey.of("cases", key), CrdtRecord.EMPTY.diff(VersionVector.EMPTY)))
            .toList();
    var page =
        new BackupPage(
            VersionVector.EMPTY,
            3,
            Row.encodeAll(rows),
            0,
            rows.getLast().key(),
            List.of(),
            JobSet.EMPTY,
            false);
    readBackupPage(page);
    return readAuditLog();
  }

  @Test
  void boundsLongAbsentKeysButListsEveryReturnedOne() throws IOException {
    List<String> keys = new ArrayList<>(Collections.nCopies(1000, "k".repeat(1024)));
    keys.add("case-17");
    startRequest(new Request.MultiGet("cases", keys, null));
    runOnLoop(() -> responder.accept(new Response.Records(Collections.nCopies(1001, null))));
    String returnedKey = "r".repeat(1024);
    startRequest(new Request.Scan("cases", 1, null, null));
    runOnLoop(() -> responder.accept(new Response.KeyPage(List.of(returnedKey), null)));
    assertThat(String.join("", readAuditLog()))
        .hasSizeLessThan(300_000)
        .contains("case-17", returnedKey);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void auditsWriteThatIsStillRunning(boolean isBulk) throws IOException {
    var write =
        new Request.UpdateRecord("cases", "case-17", Update.builder().set("a", 1).build(), null);
    startRequest(isBulk ? new Request.Bulk("cases", List.of(write), null) : write);
    assertThat(readAuditLog())
        .singleElement()
        .asString()
        .endsWith("\"started\",\"keys\":[\"case-17\"]}");
  }

  @Override
  public void submit(Request request, Caller submitter, Consumer<Response> callback) {
    caller = submitter;
    responder = callback;
    submitListener.run();
  }

  @Override
  public Credential findCredential(String tokenHash, long nowMillis) {
    return role == null || nowMillis >= expiryMillis
        ? null
        : new Credential("clinic", role, tables, List.of(FieldPath.of("area")), tokenHash);
  }

  @Override
  public long correctWallMillis(long nodeMillis) {
    return nodeMillis + clockCorrectionMillis;
  }

  @Override
  public long getEarliestMillis(long nodeMillis) {
    return correctWallMillis(nodeMillis) - clockDisagreementMillis;
  }

  @Override
  public boolean isCatalogFresh() {
    return isCatalogFresh;
  }

  @Override
  public void refreshCatalog(Consumer<Boolean> callback) {
    refreshCallback = callback;
  }

  @Override
  public void awaitFreshCatalog(Consumer<Boolean> callback) {
    if (isCatalogFresh) {
      callback.accept(true);
    } else {
      refreshCallback = callback;
    }
  }

  @Override
  public void refreshEpoch(Consumer<Boolean> callback) {
    epochListener.run();
    callback.accept(isEpochReadable);
  }

  @Override
  public boolean isReady() {
    return !isAwaitingFirstSync;
  }

  @Override
  public boolean isAwaitingFirstSync() {
    return isAwaitingFirstSync;
  }

  @Override
  public boolean isSlow() {
    return false;
  }
}
