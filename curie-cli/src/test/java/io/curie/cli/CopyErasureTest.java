package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.backup.Manifest;
import io.curie.cli.backup.TableRestore;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.client.CurieClient;
import io.curie.protocol.AdminOperation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An erasure is complete only when no copy by {@code restore-table} has the values. */
@Timeout(300)
final class CopyErasureTest {
  private static final String MARKER = "~Qx7#Vk2@Zp9!Jw4";
  private static final String COPIED_ERROR = "a copy of the table still holds the record";

  @TempDir private Path directory;
  private DevCluster cluster;

  @BeforeEach
  void writeRecord() throws IOException {
    cluster = DevCluster.create(directory.resolve("cluster"), ClusterShape.of(1, 1));
    cluster.start(RunOptions.SMALL);
    execute("table create cases").assertSuccess();
    execute("update cases patient --set name=" + MARKER).assertSuccess();
    execute("update cases other --set name=other").assertSuccess();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void deleteInACopyDoesNotCompleteTheErasure() throws IOException {
    execute("table create scratch --history-days 30").assertSuccess();
    copyTable("cases", "scratch");
    execute("erase cases patient --yes").assertFailure(1, COPIED_ERROR);

    execute("delete scratch patient --overwrite").assertSuccess();

    execute("erasure-status cases patient --wait 120").assertFailure(1, COPIED_ERROR);
    eraseInCopies("scratch");
  }

  @Test
  void erasureAlsoPurgesTheRemovedHistoryOfADroppedCopy() throws IOException {
    execute("table create scratch --history-days 30").assertSuccess();
    copyTable("cases", "scratch");
    execute("table drop scratch --delete-all-records").assertSuccess();

    execute("erase cases patient --yes --wait 120").assertSuccess();

    eraseInCopies();
  }

  @Test
  void copyOfACopyStaysListedAfterItsSourceIsReused() throws IOException {
    execute("table create visits").assertSuccess();
    execute("update visits visit --set status=planned").assertSuccess();
    copyTable("cases", "scratch");
    copyTable("scratch", "review");
    execute("table drop scratch --delete-all-records").assertSuccess();
    copyTable("visits", "scratch");

    CommandResult erasure = execute("erase cases patient --yes");

    erasure.assertFailure(1, COPIED_ERROR);
    assertThat(erasure.output()).contains("copy review: holds the record");
    eraseInCopies("review", "scratch");
  }

  @Test
  void erasureLeavesTheKeyUsableInATableThatReusesTheNameOfACopy() {
    reuseNameOfCopy();

    execute("erase cases patient --yes --wait 0").assertSuccess();

    execute("update scratch patient --set invoice=unrelated").assertSuccess();
  }

  @Test
  void copyOfAnotherTableInheritsNoErasures() {
    execute("table create invoices").assertSuccess();
    execute("update invoices patient --set invoice=unrelated").assertSuccess();
    execute("erase cases patient --yes --wait 0").assertSuccess();
    copyTable("cases", "scratch");
    execute("table drop scratch --delete-all-records").assertSuccess();

    copyTable("invoices", "scratch");

    assertThat(execute("get scratch patient").assertSuccess().output()).contains("unrelated");
  }

  @Test
  void erasureCompletesBesideAnUnrelatedRecordUnderTheNameOfACopy() {
    reuseNameOfCopy();
    execute("update scratch patient --set invoice=unrelated").assertSuccess();

    execute("erase cases patient --yes --wait 120").assertSuccess();
  }

  @Test
  void laterCopyLeavesAnErasureComplete() {
    execute("erase cases other --yes --wait 0").assertSuccess();
    Path backups = directory.resolve("backups");
    execute("backup create " + backups).assertSuccess();
    execute("erase cases patient --yes --wait 0").assertSuccess();

    execute("backup restore-table " + backups + " cases scratch").assertSuccess();

    execute("erasure-status cases other --wait 120").assertSuccess();
    execute("erasure-status cases patient --wait 120").assertSuccess();
  }

  @Test
  void erasurePurgesARecordThatIsDeletedInAnIndexedCopy() throws IOException {
    writeLargeRecords();
    copyTable("cases", "scratch");
    changeIndexedName();
    execute("erase cases patient --yes").assertFailure(1, COPIED_ERROR);

    execute("delete scratch patient --overwrite").assertSuccess();

    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
    execute("erasure-status cases patient").assertSuccess();

    execute("update scratch patient --set name=" + MARKER).assertSuccess();
    execute("delete scratch patient --overwrite").assertSuccess();
    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
  }

  @Test
  void erasurePurgesADroppedCopyAndKeepsTheUnrelatedRecordOfItsSuccessor() throws IOException {
    writeLargeRecords();
    copyTable("cases", "scratch");
    changeIndexedName();
    execute("table drop scratch --delete-all-records").assertSuccess();
    execute("table create scratch --history-days 30").assertSuccess();
    execute("index create scratch by_name name").assertSuccess();
    execute("update scratch patient --set name=unrelated").assertSuccess();

    execute("erase cases patient --yes --wait 120").assertSuccess();

    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
    assertThat(execute("get scratch patient").assertSuccess().output()).contains("unrelated");
  }

  @Test
  void nameThatIsACopyAgainHoldsTheRecord() {
    reuseNameOfCopy();
    copyTable("cases", "scratch");

    execute("erase cases patient --yes --wait 120").assertFailure(1, COPIED_ERROR);
  }

  @Test
  void copyOfATableThatReusesTheNameOfACopyIsUnrelated() {
    reuseNameOfCopy();
    execute("update scratch patient --set invoice=unrelated").assertSuccess();
    copyTable("scratch", "invoices");

    execute("erase cases patient --yes --wait 120").assertSuccess();

    execute("backup restore-table %s scratch later".formatted(directory.resolve("backups")))
        .assertSuccess();
    execute("get later patient").assertSuccess();
  }

  @Test
  void copyOfADroppedCopySkipsTheKeysThatAreErasedInTheOriginal() {
    Path backups = directory.resolve("backups");
    copyTable("cases", "scratch");
    copyTable("scratch", "review");
    execute("backup create " + backups).assertSuccess();
    execute("table drop scratch --delete-all-records").assertSuccess();
    execute("table drop review --delete-all-records").assertSuccess();
    execute("erase cases patient --yes --wait 0").assertSuccess();

    for (String table : List.of("scratch", "review")) {
      execute("backup restore-table %s %s %2$s".formatted(backups, table)).assertSuccess();

      execute("get %s patient".formatted(table)).assertFailure(3, "does not exist");
      execute("get %s other".formatted(table)).assertSuccess();
    }
  }

  @Test
  void statusOfACopyPurgesNothingUnlessTheKeyIsErasedInItsSource() throws IOException {
    copyTable("cases", "scratch");
    execute("delete scratch patient --overwrite").assertSuccess();
    Map<String, String> arguments = Map.of("table", "scratch", "key", "patient", "source", "cases");

    JsonNode status =
        cluster
            .connectToSite(0)
            .send(ApiRequest.administer(AdminOperation.ERASURE_STATUS, arguments));

    assertThat(status.path("state").asText()).isEqualTo("not_erased");
  }

  @Test
  void copyFromASalvageWithoutTheCatalogSkipsTheKeysThatAreErasedInTheOriginal()
      throws IOException {
    Path backups = directory.resolve("backups");
    copyTable("cases", "scratch");
    String id = execute("backup create --full " + backups).getLines().getFirst();
    execute("erase cases patient --yes --wait 0").assertSuccess();
    Manifest backup = new BackupDirectory(backups).readManifest(id);
    var salvage =
        new Manifest(
            backup.formatVersion(),
            id,
            null,
            backup.site(),
            backup.cluster(),
            backup.vector(),
            new Manifest.Salvage(backup.actor(), null, /* isEstimate= */ false),
            backup.partitionCount(),
            backup.files().subList(1, backup.partitionCount()),
            null,
            null,
            null,
            null);

    restoreTable(getNodeUrl(), salvage, "scratch", "later");

    execute("get later patient").assertFailure(3, "does not exist");
    execute("get later other").assertSuccess();
  }

  @Test
  void suspendedCopyStopsAndMarksATableThatHasReplacedItsTarget() throws IOException {
    Runnable replaceTarget =
        () -> {
          execute("table drop scratch --delete-all-records").assertSuccess();
          execute("table create scratch").assertSuccess();
        };

    assertThatIOException()
        .isThrownBy(() -> copyWithInterruption(replaceTarget))
        .withMessageContaining("was dropped and created again");

    execute("erase cases patient --yes --wait 120").assertFailure(1, COPIED_ERROR);
  }

  @Test
  void suspendedCopyKeepsNoRecordThatWasErasedBeforeAnotherRunEnded() throws IOException {
    copyWithInterruption(
        () -> {
          execute("erase cases patient --yes --wait 0").assertSuccess();
          execute("backup restore-table %s cases scratch".formatted(directory.resolve("backups")))
              .assertSuccess();
        });

    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(execute("scan scratch").output()).doesNotContain(MARKER);
  }

  @Test
  void interruptedRepetitionLeavesTheFieldTypes() throws IOException {
    execute("table create cases --field-types {\"name\":\"string\"}").assertSuccess();
    execute("delete cases other --overwrite").assertSuccess();
    copyTable("cases", "scratch");
    ApiClient site = cluster.connectToSite(0);
    JsonNode expectedTables = site.send(ApiRequest.listTables());
    var tables = new AtomicReference<JsonNode>();

    copyWithInterruption(
        () -> tables.set(assertDoesNotThrow(() -> site.send(ApiRequest.listTables()))));

    assertThat(tables.get()).isEqualTo(expectedTables);
  }

  /**
   * Copies the patient to {@code scratch}, and runs {@code action} after the check for erasures.
   */
  private void copyWithInterruption(Runnable action) throws IOException {
    Path backups = directory.resolve("backups");
    execute("delete cases other --overwrite").assertSuccess();
    execute("backup create " + backups).assertSuccess();
    String nodeUrl = getNodeUrl();
    var hasRun = new AtomicBoolean();
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var client = HttpClient.newHttpClient()) {
      proxy.createContext(
          "/",
          exchange -> {
            var request =
                HttpRequest.newBuilder(URI.create(nodeUrl + exchange.getRequestURI()))
                    .method(
                        exchange.getRequestMethod(),
                        BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
                    .header(
                        "Authorization", exchange.getRequestHeaders().getFirst("Authorization"));
            HttpResponse<byte[]> response =
                client.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
            if (exchange.getRequestURI().getPath().endsWith("erasure.filter")
                && !hasRun.getAndSet(true)) {
              action.run();
            }
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
            exchange.close();
          });
      proxy.start();
      String proxyUrl = "http://127.0.0.1:" + proxy.getAddress().getPort();
      restoreTable(proxyUrl, new BackupDirectory(backups).readManifest(null), "cases", "scratch");
    } finally {
      proxy.stop(0);
    }
  }

  /** Sends the administrative requests to {@code adminUrl}. */
  private void restoreTable(String adminUrl, Manifest manifest, String source, String target)
      throws IOException {
    String token = cluster.describe().token();
    var site = new ApiClient(List.of(adminUrl), token, null, ApiClient.DEFAULT_TIMEOUT);
    try (CurieClient client = CurieClient.builder(getNodeUrl()).token(token).build()) {
      new TableRestore(site, client, new BackupDirectory(directory.resolve("backups")), _ -> {})
          .copyTable(manifest, source, target);
    }
  }

  private String getNodeUrl() throws IOException {
    return cluster.describe().sites().getFirst().nodes().getFirst().http();
  }

  /** The copy's record goes to a value file that has too little garbage to be collected. */
  private void writeLargeRecords() {
    var random = new Random(1);
    for (String key : List.of("patient", "a", "b", "c", "d", "e")) {
      var bytes = new byte[3000];
      random.nextBytes(bytes);
      String notes = "x" + HexFormat.of().formatHex(bytes);
      execute("update cases %s --overwrite --set notes=%s".formatted(key, notes)).assertSuccess();
    }
  }

  /** Moves the marker to the term history, after a purge has written the copy to the data files. */
  private void changeIndexedName() {
    execute("index create scratch by_name name").assertSuccess();
    execute("erase scratch other --yes --wait 120").assertSuccess();
    execute("update scratch patient --overwrite --set name=renamed").assertSuccess();
  }

  private void reuseNameOfCopy() {
    copyTable("cases", "scratch");
    execute("table drop scratch --delete-all-records").assertSuccess();
    execute("table create scratch").assertSuccess();
  }

  private void eraseInCopies(String... copies) throws IOException {
    for (String copy : copies) {
      execute("erase " + copy + " patient --yes --allow-absent --wait 0").assertSuccess();
    }
    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
  }

  private void copyTable(String source, String target) {
    Path backups = directory.resolve("backups");
    execute("backup create " + backups).assertSuccess();
    execute("backup restore-table %s %s %s".formatted(backups, source, target)).assertSuccess();
  }

  private CommandResult execute(String command) {
    return CommandResult.execute(command + " --directory " + cluster.getDirectory());
  }
}
