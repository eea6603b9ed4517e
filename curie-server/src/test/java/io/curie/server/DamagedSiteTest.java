package io.curie.server;

import static io.curie.server.ShardOpenerTest.listFiles;
import static io.curie.server.TestSupport.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.Row;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Restarts the nodes of a site with two shards and one record, on damaged or unreadable files. */
@EnabledOnOs(OS.LINUX)
final class DamagedSiteTest {
  private static final String RECORD_PATH = "/v1/tables/cases/records/case-1";
  private static final int LARGE_VALUE_BYTES = 100_000;

  private final HttpClient client = HttpClient.newHttpClient();
  private final ExecutorService starter = Executors.newCachedThreadPool();
  private final Map<Integer, Future<Server>> servers = new TreeMap<>();
  @TempDir private Path directory;
  private ClusterInitializer.Result cluster;

  @BeforeEach
  void writeRecord() throws Exception {
    cluster = ClusterInitializer.initialize(directory, TestSupport.createSites(1, 3), 4, 2, false);
    startNodes(0, 1, 2);
    awaitResponse(0, "PUT", "/v1/tables/cases", "{}");
    awaitResponse(0, "PATCH", RECORD_PATH, "{\"set\": {\"status\": \"confirmed\"}}");
    awaitRecord(0, 1, 2);
  }

  @AfterEach
  void stopCluster() {
    starter.shutdownNow();
    starter.close();
    stopNodes(0, 1, 2);
  }

  @Test
  void readErrorsOnAllNodesThatOutlastTheRetriesEmptyNoShard() throws Exception {
    stopNodes(0, 1, 2);
    List<UnreadableFile> files = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      for (Path file : listFiles(getDataDirectory(node).resolve("shard0/log"), "{end?,*.wal}")) {
        files.add(UnreadableFile.create(file, directory));
      }
    }
    startNodes(0, 1, 2);
    Thread.sleep(ShardOpener.RETRY_TIMEOUT.plusSeconds(3));
    assertThat(servers.values()).noneMatch(Future::isDone);

    for (UnreadableFile file : files) {
      file.restoreFile();
    }

    awaitRecord(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      assertThat(listQuarantinedNames(node)).isEmpty();
    }
  }

  @Test
  void damagedShardWaitsForItsSecondPeer() throws Exception {
    stopNodes(0, 1);
    damageOwner(0, 0);
    startNodes(0);
    Thread.sleep(ShardOpener.RETRY_INTERVAL.multipliedBy(4));
    assertThat(listQuarantinedNames(0)).isEmpty();

    startNodes(1);

    awaitRecord(0);
    assertThat(listQuarantinedNames(0)).hasSize(1);
  }

  @Test
  void twoNodesWithDifferentDamagedShardsRefillEachOther() throws Exception {
    stopNodes(0, 1, 2);
    damageOwner(0, 0);
    damageOwner(1, 1);

    startNodes(0, 1, 2);

    awaitRecord(0, 1);
    assertThat(listQuarantinedNames(0)).singleElement().asString().startsWith("corrupt-shard0-");
    assertThat(listQuarantinedNames(1)).singleElement().asString().startsWith("corrupt-shard1-");
  }

  @Test
  void nodeWithAnUnwritableAuditLogDoesNotReportItsSiteAsReady() throws Exception {
    stopNodes(0);
    Path journal = getDataDirectory(0).resolve("audit-journal-shard0");
    Files.delete(journal);
    Files.createDirectory(journal);
    startNodes(0);
    waitUntil(
        "the status is ready",
        () ->
            awaitResponse(0, "POST", "/v1/admin/status", "{}")
                .toString()
                .contains("\"availability\":\"ready\""));

    assertThat(sendRequest(0, "GET", RECORD_PATH, "").statusCode()).isEqualTo(503);
    assertThat(sendRequest(0, "GET", "/sitez", "").body()).contains("unavailable");
    Files.delete(journal);
    awaitResponse(0, "GET", "/sitez", "");
  }

  @Test
  void salvageReadsQuarantinedFiles() throws Exception {
    startSalvage();

    JsonNode sources = stopForSalvage();

    assertThat(sources).map(JsonNode::asInt).containsExactly(0, 0, 0, 0);
    List<String> pages = new ArrayList<>();
    for (int partition = 0; partition < sources.size(); partition++) {
      HttpResponse<String> response = readSalvagePage(partition);
      assertThat(response.statusCode()).isEqualTo(200);
      pages.add(response.body());
    }
    assertThat(pages).anyMatch(page -> page.contains("confirmed"));
  }

  @Test
  void nodeOnQuarantinedFilesFormsNoMajority() throws Exception {
    startSalvage();
    startNodes(1);

    assertThat(sendRequest(1, "GET", RECORD_PATH, "").statusCode()).isEqualTo(503);
    assertThat(sendRequest(0, "GET", "/readyz", "").statusCode()).isEqualTo(503);
  }

  @Test
  void repeatedSalvageEstimatesThePartitionOfACorruptBlock() throws Exception {
    int partition = salvageWithACorruptBlock().indexOf(-1);

    JsonNode stop = awaitResponse(0, "POST", "/v1/admin/salvage.stop", "{}");

    assertThat(stop.path("detached_nodes").path(0).path(partition).asInt(-1)).isZero();
  }

  @Test
  void repeatedSalvageOmitsOnlyTheRecordOfACorruptBlock() throws Exception {
    for (int index = 0; index < 40; index++) {
      awaitResponse(0, "PATCH", RECORD_PATH + "-" + index, "{\"set\": {\"status\": \"open\"}}");
    }
    List<Integer> sources = salvageWithACorruptBlock();

    assertThat(sources).contains(0, -1);
    assertThat(stopForSalvage()).map(JsonNode::asInt).isEqualTo(sources);

    List<String> keys = new ArrayList<>();
    for (int partition = 0; partition < sources.size(); partition++) {
      String detached = sources.get(partition) < 0 ? ", \"detached\": true" : "";
      String body =
          "{\"node\": 0, \"partition\": "
              + partition
              + detached
              + ", \"keeps_missing_history\": true}";
      byte[] page =
          sendRequest(
                  0,
                  "POST",
                  "/v1/admin/salvage.read",
                  body,
                  HttpResponse.BodyHandlers.ofByteArray())
              .body();
      Row.decodeAll(BackupPage.fromBytes(page).rows()).stream()
          .filter(row -> row.key().getTable().equals("cases"))
          .forEach(row -> keys.add(row.key().getKey()));
    }
    assertThat(keys).hasSize(40).doesNotContain("case-1");
  }

  /** Returns for each partition the node 0, or -1 if its read has failed. */
  private List<Integer> salvageWithACorruptBlock() throws Exception {
    byte[] bytes = new byte[LARGE_VALUE_BYTES];
    new Random(1).nextBytes(bytes);
    String text = Base64.getEncoder().encodeToString(bytes);
    awaitResponse(0, "PATCH", RECORD_PATH, "{\"set\": {\"scan\": \"" + text + "\"}}");
    List<Path> files = new ArrayList<>();
    waitUntil("a checkpoint has the record", () -> files.addAll(listLargeRecordFiles()));
    waitUntil("the manifest lists the file", () -> isInManifest(files.getFirst()));
    stopNodes(0);
    try (FileChannel channel = FileChannel.open(files.getFirst(), StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(64), LARGE_VALUE_BYTES / 2);
    }
    startSalvage();
    stopForSalvage();

    List<Integer> expectedSources = new ArrayList<>();
    for (int partition = 0; partition < 4; partition++) {
      expectedSources.add(readSalvagePage(partition).statusCode() == 200 ? 0 : -1);
    }
    return expectedSources;
  }

  @Test
  void salvageRefusesADirectoryThatIsNotQuarantined() {
    stopNodes(0);

    assertThatThrownBy(() -> Server.start(readConfig(0), List.of("shard0")))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith("--salvage: shard0 must name a directory corrupt-shardN-TIME");
  }

  @Test
  void nodeThatStartsUnconfirmedNeedsBothPeers() throws Exception {
    stopNodes(0, 1);
    Path file = cluster.nodes().getFirst().file();
    Files.writeString(file, Files.readString(file).replace("after_reboot", "always"));
    startNodes(0);

    assertThat(sendRequest(0, "GET", RECORD_PATH, "").statusCode()).isEqualTo(503);

    startNodes(1);
    awaitRecord(0);
  }

  @Test
  void operatorConfirmsTheDiskOfANodeWhosePeerIsGone() throws Exception {
    stopNodes(0, 1);
    Path file = cluster.nodes().getFirst().file();
    Files.writeString(file, Files.readString(file).replace("after_reboot", "always"));
    Path confirmation = Files.createFile(getDataDirectory(0).resolve("disk-not-restored"));
    startNodes(0);
    Server server = servers.get(0).get(60, SECONDS);
    server.pollConfirmation();
    assertThat(sendRequest(0, "GET", RECORD_PATH, "").statusCode()).isEqualTo(503);
    assertThat(awaitResponse(0, "POST", "/v1/admin/status", "{}").toString())
        .contains("disk-not-restored");

    Files.createFile(confirmation);
    server.pollConfirmation();

    awaitRecord(0, 2);
    assertThat(confirmation).doesNotExist();
  }

  @Test
  void rebootMakesANodeUnconfirmedByDefault() throws IOException {
    assertThat(readConfig(0).startUnconfirmed()).isEqualTo(StartUnconfirmed.AFTER_REBOOT);
    Path file = cluster.nodes().getFirst().file();
    Files.writeString(file, Files.readString(file).replaceAll("start_unconfirmed:.*", ""));
    assertThat(readConfig(0).startUnconfirmed()).isEqualTo(StartUnconfirmed.AFTER_REBOOT);
  }

  /** Leaves only node 0 running, on the files that it has quarantined. */
  private void startSalvage() throws Exception {
    stopNodes(0);
    damageOwner(0, 0);
    damageOwner(0, 1);
    startNodes(0);
    servers.get(0).get(60, SECONDS);
    stopNodes(0, 1, 2);
    servers.put(0, starter.submit(() -> Server.start(readConfig(0), listQuarantinedNames(0))));
  }

  private JsonNode stopForSalvage() throws Exception {
    return awaitResponse(0, "POST", "/v1/admin/salvage.stop", "{}").get("source_nodes");
  }

  private HttpResponse<String> readSalvagePage(int partition) throws Exception {
    return sendRequest(
        0, "POST", "/v1/admin/salvage.read", "{\"node\": 0, \"partition\": " + partition + "}");
  }

  private List<Path> listLargeRecordFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path shard : listFiles(getDataDirectory(0), "shard*")) {
      files.addAll(listFiles(shard.resolve("store"), "*.values"));
    }
    files.removeIf(file -> file.toFile().length() < LARGE_VALUE_BYTES);
    return files;
  }

  /** A checkpoint writes the manifest after all its data files. */
  private static boolean isInManifest(Path file) throws IOException {
    Path manifest = listFiles(file.getParent(), "MANIFEST*").getLast();
    return Files.getLastModifiedTime(manifest).compareTo(Files.getLastModifiedTime(file)) >= 0;
  }

  private void damageOwner(int node, int shard) throws IOException {
    Files.writeString(getDataDirectory(node).resolve("shard" + shard + "/log/owner"), "damaged");
  }

  private List<String> listQuarantinedNames(int node) throws IOException {
    return listFiles(getDataDirectory(node), "corrupt-*").stream()
        .map(path -> path.getFileName().toString())
        .toList();
  }

  private void startNodes(int... nodes) {
    for (int node : nodes) {
      servers.put(node, starter.submit(() -> Server.start(readConfig(node))));
    }
  }

  private void stopNodes(Integer... nodes) {
    List.of(nodes).stream().map(servers::remove).toList().parallelStream()
        .filter(server -> server != null && server.state() == Future.State.SUCCESS)
        .forEach(server -> server.resultNow().close());
  }

  private NodeConfig readConfig(int node) {
    return NodeConfig.read(cluster.nodes().get(node).file());
  }

  private Path getDataDirectory(int node) {
    return readConfig(node).dataDirectory();
  }

  private void awaitRecord(int... nodes) throws Exception {
    for (int node : nodes) {
      assertThat(awaitResponse(node, "GET", RECORD_PATH, "").toString()).contains("confirmed");
    }
  }

  private JsonNode awaitResponse(int node, String method, String path, String body)
      throws Exception {
    List<HttpResponse<String>> responses = new ArrayList<>();
    waitUntil(
        method + " " + path + " succeeds",
        () -> {
          responses.add(sendRequest(node, method, path, body));
          return responses.getLast().statusCode() == 200;
        });
    return new ObjectMapper().readTree(responses.getLast().body());
  }

  private HttpResponse<String> sendRequest(int node, String method, String path, String body)
      throws Exception {
    return sendRequest(node, method, path, body, HttpResponse.BodyHandlers.ofString());
  }

  private <T> HttpResponse<T> sendRequest(
      int node, String method, String path, String body, HttpResponse.BodyHandler<T> handler)
      throws Exception {
    servers.get(node).get(60, SECONDS);
    return client.send(
        HttpRequest.newBuilder(URI.create(readConfig(node).getClientUrl() + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + cluster.adminToken())
            .build(),
        handler);
  }
}
