package io.curie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.Json;
import io.curie.cli.transfer.Progress;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Update;
import io.curie.support.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two writers share one backup of a mock site. The token of a request names its writer. */
final class BackupAssistTest {
  /** The creator's threads cannot claim all partitions at once. */
  private static final int PARTITION_COUNT = BackupDirectory.THREAD_COUNT + 5;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final VersionVector SEQUENCES = VersionVector.EMPTY.with(2, 1);

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CountDownLatch assistantEnd = new CountDownLatch(1);
  private final CountDownLatch assistantResumption = new CountDownLatch(1);
  private final CountDownLatch creatorClaims = new CountDownLatch(BackupDirectory.THREAD_COUNT);
  private final Multiset<String> readsByToken = ConcurrentHashMultiset.create();
  private HttpServer server;
  private BackupDirectory directory;

  @BeforeEach
  void startSite(@TempDir Path root) throws IOException {
    directory = new BackupDirectory(root);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::respond);
    server.setExecutor(executor);
    server.start();
  }

  @AfterEach
  void stopSite() {
    assistantEnd.countDown();
    assistantResumption.countDown();
    server.stop(0);
    executor.close();
  }

  @Test
  void assistantWritesExactlyTheUnclaimedPartitions() throws Exception {
    Future<Manifest> backup = startBackup();

    createWriter("assistant").assistBackup(TIMEOUT);

    assertComplete(backup);
    assertThat(readsByToken.count("assistant")).isEqualTo(5);
    assertThat(readsByToken.count("creator")).isEqualTo(PARTITION_COUNT - 5);
  }

  @Test
  void creatorRewritesThePartitionsOfAFailedAssistant() throws Exception {
    Future<Manifest> backup = startBackup();

    assertThatIOException().isThrownBy(() -> createWriter("refused").assistBackup(TIMEOUT));

    assertComplete(backup);
    assertThat(readsByToken.count("refused")).isPositive();
    assertThat(readsByToken.count("creator")).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void assistantWithoutABackupTimesOut() {
    assertThatIOException()
        .isThrownBy(() -> createWriter("assistant").assistBackup(Duration.ZERO))
        .withMessageContaining("a backup is being created");
  }

  @Test
  void creatorReplacesASuspendedAssistant() throws Exception {
    Future<Manifest> backup = startBackup();
    Future<?> assistant =
        executor.submit(
            () -> {
              createWriter("suspended").assistBackup(TIMEOUT);
              return null;
            });
    Polling.waitUntil(
        "the assistant has claims", TIMEOUT, () -> readsByToken.count("suspended") == 5);

    assertComplete(backup);
    assistantResumption.countDown();
    assistant.get();

    assertComplete(backup);
    assertThat(readsByToken.count("creator")).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void filesOfAResumedAssistantDoNotFailTheBackup() throws Exception {
    Future<Manifest> backup = startBackup();
    Path job = directory.root().resolve(directory.listIncompleteIds().getFirst(), "job");
    var fileCount = new AtomicInteger();
    Future<?> assistant =
        executor.submit(
            () -> {
              while (assistantResumption.getCount() > 0) {
                Files.write(job.resolve("late-" + fileCount.incrementAndGet() % 500), new byte[0]);
              }
              return null;
            });
    Polling.waitUntil("the assistant writes", TIMEOUT, () -> fileCount.get() > 500);

    assertComplete(backup);

    assertThatThrownBy(assistant::get).hasCauseInstanceOf(NoSuchFileException.class);
  }

  @Test
  void assistantIgnoresAnAbandonedBackup() throws IOException {
    String id = directory.createId(Instant.EPOCH, "east");
    Path job = Files.createDirectories(directory.root().resolve(id, "job"));
    Files.createFile(job.resolveSibling(UnfinishedBackup.MARKER));
    Files.writeString(
        job.resolve("job.json"), Json.toTree(new BackupJob(id, 1, 1, null, false)).toString());

    assertThat(BackupJob.findLatest(directory)).isNull();
  }

  /** Returns once each thread of the creator waits for its first page. */
  private Future<Manifest> startBackup() throws InterruptedException {
    Future<Manifest> backup =
        executor.submit(() -> createWriter("creator").createBackup(BackupWriter.Mode.FULL));
    assertThat(creatorClaims.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return backup;
  }

  private void assertComplete(Future<Manifest> backup) throws Exception {
    assistantEnd.countDown();
    Manifest manifest = backup.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    directory.verifyBackup(manifest);
    assertThat(manifest.files()).hasSize(PARTITION_COUNT).allMatch(file -> file.rowCount() == 1);
    assertThat(directory.root().resolve(manifest.id(), "job")).doesNotExist();
  }

  private BackupWriter createWriter(String token) throws IOException {
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return new BackupWriter(
        new ApiClient(List.of(url), token, null, TIMEOUT),
        directory,
        _ -> {},
        Progress.createSilent(),
        Duration.ofSeconds(1));
  }

  private void respond(HttpExchange exchange) throws IOException {
    String token = exchange.getRequestHeaders().getFirst("Authorization").replace("Bearer ", "");
    Map<String, ?> pin =
        Map.of(
            "id",
            1,
            "site",
            "east",
            "partition_count",
            PARTITION_COUNT,
            "vector",
            AdminArguments.encode(VersionVector.EMPTY::encode));
    byte[] body = Json.toTree(pin).toString().getBytes(UTF_8);
    int status = 200;
    if (exchange.getRequestURI().getPath().endsWith(".read")) {
      readsByToken.add(token);
      int partition =
          Json.parse(exchange.getRequestBody().readAllBytes()).path("partition").asInt();
      body = createPage(partition).toBytes();
      if (token.equals("creator")) {
        creatorClaims.countDown();
        Uninterruptibles.awaitUninterruptibly(assistantEnd);
      } else if (token.equals("suspended")) {
        Uninterruptibles.awaitUninterruptibly(assistantResumption);
      } else if (token.equals("refused")) {
        status = 403;
        body = "{\"error\": {\"code\": \"forbidden\"}}".getBytes(UTF_8);
      }
    }
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private static BackupPage createPage(int partition) {
    String key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "k" + index)
            .filter(name -> Partitioner.getPartition("cases", name, PARTITION_COUNT) == partition)
            .findFirst()
            .orElseThrow();
    Mutation mutation = Mutation.of(Update.builder().set("status", "open").build());
    CrdtRecord record =
        CrdtRecord.EMPTY.apply(CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(2, 1), 0));
    return BackupPage.readAll(new TreeMap<>(Map.of(RecordKey.of("cases", key), record)), SEQUENCES);
  }
}
