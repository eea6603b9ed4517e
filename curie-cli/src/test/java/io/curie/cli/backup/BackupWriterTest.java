package io.curie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpServer;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.Json;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.Author;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordBuffer;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.stream.BranchTipCodec;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Limits;
import io.curie.protocol.Update;
import io.curie.records.HistoryRows;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupWriterTest {
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final AtomicBoolean checksTokens = new AtomicBoolean(true);
  private final AtomicBoolean hasTable = new AtomicBoolean(true);
  private final AtomicBoolean hasPinnedState = new AtomicBoolean(true);
  private final Set<Integer> refusingPorts = ConcurrentHashMap.newKeySet();
  private volatile Runnable onChunk = () -> {};

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void eachIncarnationIsSalvagedThroughItsNewestLayout(@TempDir Path root) throws IOException {
    var directory = new BackupDirectory(root);

    BackupWriter.createSalvages(
        List.of(startNode(2, 1), startNode(2, 7), startNode(2, 3), startNode(4, 1)),
        directory,
        _ -> {});

    assertThat(directory.listSalvages())
        .map(Manifest::site)
        .containsExactlyInAnyOrder("actor2-layout7", "actor4-layout1");
  }

  @Test
  void damagedSourceIsReported(@TempDir Path root) throws IOException {
    List<String> warnings = new ArrayList<>();

    BackupWriter.createSalvages(List.of(startNode(2, 1)), new BackupDirectory(root), warnings::add);

    assertThat(warnings).singleElement().asString().contains("The nodes [1] have lost data");
  }

  @Test
  void salvageNamesEachLoss(@TempDir Path root) throws IOException {
    ApiClient survivor =
        startNode(
            Map.of(
                "actor",
                2,
                "node",
                0,
                "source_nodes",
                List.of(-1),
                "damaged_nodes",
                List.of(0),
                "silent_nodes",
                List.of(1, 2)));
    ApiClient emptied =
        startNode(
            Map.of(
                "actor", 4, "node", 1, "silent_nodes", List.of(0, 2), "source_nodes", List.of(-1)));

    BackupWriter.Salvages salvages =
        BackupWriter.createSalvages(List.of(survivor, emptied), new BackupDirectory(root), _ -> {});

    assertThat(salvages.losses()).containsExactly("node-0", "node-2", "partitions");
  }

  @ParameterizedTest(name = "isListed={0}")
  @ValueSource(booleans = {false, true})
  void silentNodeHidesNoOtherUnreachableOne(boolean isListed, @TempDir Path root)
      throws IOException {
    ApiClient refusing = startNode(Map.of(), Duration.ofMillis(1));
    String endpoint = "127.0.0.1:" + servers.getLast().getAddress().getPort();
    refusingPorts.add(servers.getLast().getAddress().getPort());
    Map<String, Object> response = new HashMap<>(Map.of("actor", 2, "node", 0));
    response.put("source_nodes", List.of(-1));
    response.put("silent_nodes", List.of(1));
    response.put("silent_endpoints", List.of(isListed ? endpoint : "removed:7100"));

    BackupWriter.Salvages salvages =
        BackupWriter.createSalvages(
            List.of(startNode(response), refusing), new BackupDirectory(root), _ -> {});

    assertThat(salvages.losses()).contains("node-1");
    assertThat(salvages.losses().contains("unreachable-nodes")).isEqualTo(!isListed);
  }

  @ParameterizedTest(name = "isRunning={0}")
  @ValueSource(booleans = {false, true})
  void damagedSalvageBlocksARejoinUnlessItsSiteRuns(boolean isRunning, @TempDir Path root)
      throws IOException {
    var directory = new BackupDirectory(root);
    Map<String, Object> response =
        createSiteResponse(BackupPage.readAll(new TreeMap<>(), VersionVector.EMPTY));
    response.putAll(Map.of("source_nodes", List.of(0), "committed_sequences", List.of(0)));
    response.put("running_actors", isRunning ? List.of(6) : List.of());
    ApiClient node = startNode(response);
    BackupWriter.createSalvages(List.of(node), directory, _ -> {});
    response.putAll(Map.of("site", "west", "actor", 6));
    Manifest damaged =
        BackupWriter.createSalvages(List.of(node), directory, _ -> {}).manifests().getFirst();
    Files.delete(directory.getPartitionFile(damaged.id(), 0));
    response.put("site", "east");
    var rejoin = new SiteRejoin(node, directory, /* isForced= */ false);

    if (isRunning) {
      rejoin.run(_ -> {});
    } else {
      assertThatIOException()
          .isThrownBy(() -> rejoin.run(_ -> {}))
          .withMessageContaining(damaged.id());
    }

    assertThat(listRequestPaths().contains("/v1/admin/site.retire")).isEqualTo(isRunning);
    assertThat(requests).noneMatch(request -> request.matches(".*site.fence.*\"actor\":6.*"));
  }

  @Test
  void backupStartsAgainIfALeaderHasLostItsPinnedState(@TempDir Path root) throws IOException {
    Map<String, Object> response =
        createSiteResponse(BackupPage.readAll(new TreeMap<>(), VersionVector.EMPTY));
    hasPinnedState.set(false);
    var directory = new BackupDirectory(root);

    Manifest backup =
        new BackupWriter(startNode(response, Duration.ofSeconds(1)), directory, _ -> {})
            .createBackup(BackupWriter.Mode.FULL);

    assertThat(directory.listIds()).containsExactly(backup.id());
    assertThat(directory.listIncompleteIds()).isEmpty();
  }

  @Test
  void backupOfAnEarlierReleaseNamesTheCommandToUse(@TempDir Path root) throws IOException {
    BackupPage page = BackupPage.readAll(new TreeMap<>(), VersionVector.EMPTY);
    Map<String, Object> response = createSiteResponse(page);
    // Version 4 lacks the last two members.
    response.put("page", Arrays.copyOf(page.toBytes(), page.toBytes().length - 2));
    var writer = new BackupWriter(startNode(response), new BackupDirectory(root), _ -> {});

    assertThatIOException()
        .isThrownBy(() -> writer.createBackup(BackupWriter.Mode.FULL))
        .withMessageContaining("the curie command of that release");

    assertThat(root).isEmptyDirectory();
  }

  @Test
  void siteOfAnEarlierReleaseIsNotStopped(@TempDir Path root) throws IOException {
    ApiClient node = startNode(Map.of("actor", 2, "layout_version", 1));

    assertThatIOException()
        .isThrownBy(
            () -> BackupWriter.createSalvages(List.of(node), new BackupDirectory(root), _ -> {}))
        .withMessageContaining("release before 0.3.1");

    assertThat(listRequestPaths()).containsExactly("/v1/admin/salvage.identify");
  }

  @Test
  void rejoinReportsMissingPartitions(@TempDir Path root) throws IOException {
    SiteRejoin rejoin = createRejoin(root);

    rejoin.run(_ -> {});

    assertThat(rejoin.lacksPartitions()).isTrue();
  }

  @Test
  void backupOrSalvageThatARestoreWouldRefuseIsNotCompleted(@TempDir Path root) throws IOException {
    // Both partitions get this page, whose key belongs to one of them.
    CrdtRecord record = createRecord(Update.builder().set("status", "open"), 1);
    Map<String, Object> response =
        createSiteResponse(
            BackupPage.readAll(
                new TreeMap<>(Map.of(RecordKey.of("cases", "k"), record)), record.getFrontier()));
    response.putAll(Map.of("partition_count", 2, "source_nodes", List.of(0, 0)));
    ApiClient node = startNode(response);
    var directory = new BackupDirectory(root);

    assertThatIOException()
        .isThrownBy(
            () -> new BackupWriter(node, directory, _ -> {}).createBackup(BackupWriter.Mode.FULL))
        .withMessageContaining("cannot be restored");
    assertThatIOException()
        .isThrownBy(() -> BackupWriter.createSalvages(List.of(node), directory, _ -> {}))
        .withMessageContaining("cannot be restored");

    assertThat(root).isEmptyDirectory();
  }

  @ParameterizedTest(name = "isApplied={0}")
  @ValueSource(booleans = {false, true})
  void backupThatOmitsAStagedHistoryRowHasNoFeedPosition(boolean isApplied, @TempDir Path root)
      throws IOException {
    Mutation update = Mutation.of(Update.builder().set("status", "open").build());
    Delta delta =
        RecordedWrite.evaluateWrite(
                new Mutation.Recorded(new Author("app", null, null), 1, update),
                CrdtRecord.EMPTY,
                null,
                new Dot(2, 1),
                1,
                0,
                VersionVector.EMPTY,
                null)
            .getLast();
    RecordKey rowKey =
        HistoryRows.getRowKey(RecordKey.of("cases", "k"), RecordedWrite.fromDelta(delta).getId());
    CrdtRecord row = RecordedWrite.convertToRow(delta, new RecordBuffer());
    Map<String, Object> response =
        createSiteResponse(
            BackupPage.readVisible(
                List.of(rowKey), _ -> row, isApplied ? row.getFrontier() : VersionVector.EMPTY));
    response.put("end", "position");
    var writer = new PartitionWriter(startNode(response), _ -> root.resolve("partition"), _ -> {});

    Manifest.PartitionFile file = writer.writeBackup(0, 1, List.of(), /* allowsSparse= */ true);

    assertThat(file.feedPosition()).isEqualTo(isApplied ? "position" : null);
  }

  @Test
  void restoreSendsTheClosedActorsThatTheBackupHasSaved(@TempDir Path root) throws IOException {
    Map<String, Object> response =
        createSiteResponse(BackupPage.readAll(new TreeMap<>(), VersionVector.EMPTY));
    response.put("closed_actors", List.of(7));
    response.put("continues_closed_actor", true);
    ApiClient node = startNode(response);
    var directory = new BackupDirectory(root);
    new BackupWriter(node, directory, _ -> {}).createBackup(BackupWriter.Mode.FULL);
    Manifest manifest = directory.readManifest(null);
    var restore = new SiteRestore(node, directory);

    assertThatIOException()
        .isThrownBy(() -> restore.restoreBackup(manifest, Map.of("west", node), false, _ -> {}))
        .withMessageContaining("west has later writes");

    assertThat(requests)
        .filteredOn(request -> request.startsWith("/v1/admin/backup.check"))
        .singleElement()
        .asString()
        .contains("\"closed_actors\":[7]");
  }

  @Test
  void writesAfterAGapAreSavedAndListedByTheRejoin(@TempDir Path root) throws IOException {
    RecordKey deletedKey = RecordKey.of("cases", "deleted");
    BackupPage page =
        BackupPage.readAll(
            new TreeMap<>(Map.of(deletedKey, CrdtRecord.EMPTY)), VersionVector.EMPTY);
    ApiClient node =
        startNode(
            Map.of(
                "actor",
                2,
                "node",
                0,
                "incarnation",
                "2",
                "site",
                "east",
                "source_nodes",
                List.of(-1),
                "detached_nodes",
                List.of(List.of(0)),
                "vector",
                AdminArguments.encode(VersionVector.EMPTY::encode),
                "page",
                page.toBytes()));
    var directory = new BackupDirectory(root);

    BackupWriter.createSalvages(List.of(node), directory, _ -> {});

    assertThat(directory.listSalvages()).map(Manifest::holdsEstimates).containsExactly(false, true);
    var rejoin = new SiteRejoin(node, directory, /* isForced= */ false);
    assertThatIOException()
        .isThrownBy(() -> rejoin.run(_ -> {}))
        .withMessageContaining("wipe it first");
    assertThat(rejoin.getIncompleteKeys()).containsExactly(deletedKey);
  }

  @Test
  void rejoinRepeatsTheErasuresAndRevocationsOfAnEstimate(@TempDir Path root) throws IOException {
    createRejoin(root).run(_ -> {});

    assertThat(requests)
        .anyMatch(request -> request.startsWith("/v1/tables/cases/records/erased/erase"))
        .contains("/v1/admin/credential.revoke {\"lineages\":[\"abc-1\"]}");
  }

  @Test
  void rejoinErasesBeforeItMerges(@TempDir Path root) throws IOException {
    createRejoin(root).run(_ -> {});

    assertThat(listRequestPaths())
        .containsSubsequence("/v1/tables/cases/records/erased/erase", "/v1/admin/backup.pin")
        .doesNotContain("/v1/tables/cases");
  }

  @Test
  void rejoinErasesInATableWhoseDefinitionIsLost(@TempDir Path root) throws IOException {
    hasTable.set(false);

    createRejoin(root).run(_ -> {});

    assertThat(listRequestPaths())
        .containsSubsequence(
            "/v1/admin/site.retire", "/v1/tables/cases", "/v1/tables/cases/records/erased/erase");
  }

  @ParameterizedTest(name = "erasedKey={0}")
  @CsvSource({"counted, 0", "other, 1"})
  void rejoinMergesNoRecordThatItCanEraseOnlyAfterward(
      String erasedKey, long expectedCount, @TempDir Path root) throws IOException {
    Map<String, Object> response = createSiteResponse(createCounterPage(/* sequence= */ 200));
    response.put("source_nodes", List.of(0));
    response.put("committed_sequences", List.of(Long.MAX_VALUE));
    response.put("fenced_actors", List.of(2));
    onChunk = () -> response.putAll(Map.of("state", "done", "id", 1));
    ApiClient node = startNode(response);
    var directory = new BackupDirectory(root);
    BackupWriter.createSalvages(List.of(node), directory, _ -> {});
    CrdtRecord erased =
        CrdtRecord.EMPTY.apply(
            CrdtRecord.EMPTY.evaluate(new Mutation.Erase(), null, new Dot(2, 300), 0));
    response.putAll(
        createSiteResponse(
            BackupPage.readAll(
                new TreeMap<>(Map.of(RecordKey.of("cases", erasedKey), erased)),
                VersionVector.EMPTY)));
    response.putAll(Map.of("source_nodes", List.of(-1), "detached_nodes", List.of(List.of(0))));
    BackupWriter.createSalvages(List.of(node), directory, _ -> {});
    response.putAll(createSiteResponse(createCounterPage(/* sequence= */ 1)));
    hasTable.set(false);

    long changedCount = new SiteRejoin(node, directory, /* isForced= */ true).run(_ -> {});

    assertThat(changedCount).isEqualTo(expectedCount);
    assertThat(listRequestPaths())
        .containsSubsequence(
            "/v1/tables/cases", "/v1/tables/cases/records/" + erasedKey + "/erase");
  }

  @Test
  void rejoinOfATrimmedHistoryNeedsForce(@TempDir Path root) throws IOException {
    Map<String, Object> response = createSiteResponse(createCounterPage(/* sequence= */ 200));
    response.put("source_nodes", List.of(0));
    response.put("committed_sequences", List.of(Long.MAX_VALUE));
    response.put("fenced_actors", List.of(2));
    onChunk = () -> response.putAll(Map.of("state", "done", "id", 1));
    ApiClient node = startNode(response);
    var directory = new BackupDirectory(root);
    BackupWriter.createSalvages(List.of(node), directory, _ -> {});
    response.putAll(createSiteResponse(createCounterPage(/* sequence= */ 1)));
    var rejoin = new SiteRejoin(node, directory, /* isForced= */ false);

    assertThatIOException().isThrownBy(() -> rejoin.run(_ -> {})).withMessageContaining("--force");

    assertThat(rejoin.getIncompleteKeys()).containsExactly(RecordKey.of("cases", "counted"));
    assertThat(listRequestPaths())
        .doesNotContain("/v1/admin/backup.restore", "/v1/admin/site.retire");
    new SiteRejoin(node, directory, /* isForced= */ true).run(_ -> {});
    assertThat(listRequestPaths()).contains("/v1/admin/backup.restore", "/v1/admin/site.retire");
  }

  @Test
  void everyRepetitionListsTheInexactKeysOfAnInterruptedRejoin(@TempDir Path root)
      throws IOException {
    Map<String, Object> response = createSiteResponse(createCounterPage(/* sequence= */ 200));
    response.put("source_nodes", List.of(0));
    response.put("committed_sequences", List.of(Long.MAX_VALUE));
    response.put("fenced_actors", List.of(2));
    // The first run fails right after its last chunk.
    onChunk = () -> response.putAll(Map.of("state", "aborted", "id", 1));
    ApiClient node = startNode(response);
    var directory = new BackupDirectory(root);
    BackupWriter.createSalvages(List.of(node), directory, _ -> {});
    response.putAll(createSiteResponse(createCounterPage(/* sequence= */ 1)));
    assertThatIOException()
        .isThrownBy(() -> new SiteRejoin(node, directory, /* isForced= */ true).run(_ -> {}))
        .withMessageContaining("aborted");
    response.putAll(createSiteResponse(createCounterPage(/* sequence= */ 200)));

    for (int repetition = 0; repetition < 2; repetition++) {
      var rejoin = new SiteRejoin(node, directory, /* isForced= */ false);
      assertThat(rejoin.run(_ -> {})).isZero();
      assertThat(rejoin.getIncompleteKeys()).containsExactly(RecordKey.of("cases", "counted"));
    }
  }

  @Test
  void rejoinWaitsBeyondItsTimeoutUntilTheSiteChecksTokens(@TempDir Path root) throws IOException {
    SiteRejoin rejoin = createRejoin(root);
    checksTokens.set(false);

    rejoin.run(remark -> checksTokens.compareAndSet(false, remark.contains("to check the token")));

    assertThat(requests).anyMatch(request -> request.startsWith("/v1/admin/site.retire"));
  }

  private List<String> listRequestPaths() {
    return requests.stream().map(request -> request.substring(0, request.indexOf(' '))).toList();
  }

  /**
   * Returns a partition whose only known branch starts at {@code sequence} and has one increment.
   */
  private static BackupPage createCounterPage(long sequence) {
    byte[] branches =
        new ByteWriter()
            .writeList(
                List.of(sequence), (first, writer) -> writer.writeVarLong(first).writeLong(first))
            .toByteArray();
    Update.Builder history =
        Update.builder().set("branches", Base64.getEncoder().encodeToString(branches));
    return BackupPage.readAll(
        new TreeMap<>(
            Map.of(
                RecordKey.of("_branches", "2/0"), createRecord(history, sequence),
                RecordKey.of("cases", "counted"),
                    createRecord(Update.builder().increment("count", 5), sequence + 1))),
        VersionVector.EMPTY.with(2, sequence + 1));
  }

  private static CrdtRecord createRecord(Update.Builder update, long sequence) {
    return CrdtRecord.EMPTY.apply(
        CrdtRecord.EMPTY.evaluate(Mutation.of(update.build()), null, new Dot(2, sequence), 0));
  }

  private static Map<String, Object> createSiteResponse(BackupPage page) {
    Map<String, Object> response =
        new ConcurrentHashMap<>(
            Map.of("actor", 2, "incarnation", "4", "site", "east", "awaiting_first_sync", false));
    response.put("node", 0);
    response.put("partition_count", 1);
    response.put("vector", AdminArguments.encode(VersionVector.EMPTY::encode));
    response.put("page", page.toBytes());
    response.put(
        "tips",
        AdminArguments.encode(writer -> writer.writeList(List.of(), BranchTipCodec::encode)));
    return response;
  }

  /** One mock answers for the salvaged site and for the rebuilt one. */
  private SiteRejoin createRejoin(Path root) throws IOException {
    Map<RecordKey, Mutation> writes =
        Map.of(
            RecordKey.of("cases", "erased"),
            new Mutation.Erase(),
            RecordKey.of(Limits.SYSTEM_TABLE, "revocation/abc-1"),
            Mutation.of(Update.builder().set("value", List.of()).build()));
    BackupPage page =
        BackupPage.readAll(
            Maps.transformValues(
                new TreeMap<>(writes),
                write ->
                    CrdtRecord.EMPTY.apply(
                        CrdtRecord.EMPTY.evaluate(write, null, new Dot(2, 1), 0))),
            VersionVector.EMPTY);
    Map<String, Object> response = createSiteResponse(page);
    response.put("source_nodes", List.of(-1));
    response.put("detached_nodes", List.of(List.of(0)));
    ApiClient node = startNode(response, Duration.ofSeconds(5));
    var directory = new BackupDirectory(root);
    BackupWriter.createSalvages(List.of(node), directory, _ -> {});
    return new SiteRejoin(node, directory, /* isForced= */ false);
  }

  /** Starts a mock node of the incarnation {@code actor}, which holds no replica. */
  private ApiClient startNode(int actor, int layoutVersion) throws IOException {
    return startNode(
        Map.of(
            "actor",
            actor,
            "node",
            0,
            "layout_version",
            layoutVersion,
            "site",
            "actor%d-layout%d".formatted(actor, layoutVersion),
            "damaged_nodes",
            List.of(1),
            "source_nodes",
            List.of(-1)));
  }

  private ApiClient startNode(Map<String, ?> response) throws IOException {
    return startNode(response, ApiClient.DEFAULT_TIMEOUT);
  }

  private ApiClient startNode(Map<String, ?> response, Duration timeout) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(
              exchange.getRequestURI().getPath()
                  + " "
                  + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          if (exchange.getRequestURI().getPath().endsWith("backup.write")) {
            onChunk.run();
          }
          hasTable.compareAndSet(false, exchange.getRequestMethod().equals("PUT"));
          boolean lacksTable =
              !hasTable.get() && exchange.getRequestURI().getPath().startsWith("/v1/tables/");
          hasPinnedState.compareAndSet(false, exchange.getRequestURI().getPath().endsWith("unpin"));
          boolean isRefusing =
              refusingPorts.contains(exchange.getLocalAddress().getPort())
                  || (!hasPinnedState.get()
                      && exchange.getRequestURI().getPath().endsWith(".read"));
          int status = lacksTable ? 404 : checksTokens.get() && !isRefusing ? 200 : 503;
          Map<String, ?> refusal =
              Map.of("error", Map.of("code", lacksTable ? "unknown_table" : "no_quorum"));
          byte[] body = Json.toTree(status == 200 ? response : refusal).toString().getBytes(UTF_8);
          if (status == 200 && exchange.getRequestURI().getPath().endsWith(".read")) {
            body = (byte[]) response.get("page");
          }
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    servers.add(server);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return new ApiClient(List.of(url), "token", null, timeout);
  }
}
