package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the first of three nodes in a child process, because a fatal error halts the JVM. */
@EnabledOnOs(OS.LINUX)
final class FatalErrorTest {
  private static final int FATAL_EXIT_STATUS = 70;
  private static final int NO_RESPONSE = -1;
  private static final String TABLE_PATH = "/v1/tables/cases";
  private static final String KEY_PREFIX = "confidential-";
  private static final int VALUE_BYTES = 2 << 20;

  /** The entry point of the child process. */
  static final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) throws Exception {
      Server.run(NodeConfig.read(Path.of(arguments[0])));
    }
  }

  private final HttpClient client = HttpClient.newHttpClient();
  private final List<Server> peers = new ArrayList<>();
  private final Random random = new Random(1);
  @TempDir private Path directory;
  private ClusterInitializer.Result cluster;
  private Path shardDirectory;
  private Process process;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = ClusterInitializer.initialize(directory, TestSupport.createSites(1, 3), 2, 1, false);
    shardDirectory = cluster.nodes().getFirst().config().dataDirectory().resolve("shard0");
    startNode();
    for (ClusterInitializer.NodeFile peer : cluster.nodes().subList(1, 3)) {
      peers.add(Server.start(peer.config()));
    }
    waitUntil("the table is declared", () -> send("PUT", TABLE_PATH, "{}") == 200);
  }

  @AfterEach
  void stopCluster() throws InterruptedException {
    killNode();
    peers.parallelStream().forEach(Server::close);
  }

  @Test
  void haltsAfterAFailedSync() throws Exception {
    Path logDirectory = shardDirectory.resolve("log");
    waitUntil("a spare segment exists", () -> listFiles(logDirectory, ".wal").size() > 1);
    // Linux accepts a write to the null device, and fails its fdatasync with EINVAL.
    for (Path segment : listFiles(logDirectory, ".wal")) {
      Files.delete(segment);
      Files.createSymbolicLink(segment, Path.of("/dev/null"));
    }

    waitUntil("a write gets no response", () -> writeRecord() == NO_RESPONSE);

    assertThat(process.waitFor()).isEqualTo(FATAL_EXIT_STATUS);
    assertThat(Files.readString(getLogFile()))
        .contains("write-ahead log I/O failed", "force")
        .doesNotContain(KEY_PREFIX);
  }

  @Test
  void haltsOnACorruptBlockAndQuarantinesTheShardAtTheNextStart() throws Exception {
    // A later data file proves that the checkpoint of the first is complete.
    waitUntil(
        "two checkpoints have records", () -> writeRecord() == 200 && listRecordFiles().size() > 1);
    killNode();
    for (Path file : listRecordFiles()) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.write(ByteBuffer.allocate(64), VALUE_BYTES / 2);
      }
    }

    startNode();
    waitUntil(
        "the node halts",
        () -> send("GET", TABLE_PATH + "/records", "") == NO_RESPONSE && !process.isAlive());

    assertThat(process.exitValue()).isEqualTo(FATAL_EXIT_STATUS);
    assertThat(Files.readString(getLogFile()))
        .contains("StoreCorruptedException")
        .doesNotContain(KEY_PREFIX);
    startNode();
    waitUntil(
        "the shard is quarantined",
        () -> Files.readString(getLogFile()).contains("corrupt-shard0-"));
    waitUntil(
        "the node serves again", () -> send("GET", TABLE_PATH + "/records?limit=1", "") == 200);
  }

  private void startNode() throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                NodeMain.class.getName(),
                cluster.nodes().getFirst().file().toString())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile().toFile())
            .start();
  }

  private void killNode() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  private Path getLogFile() {
    return directory.resolve("output.log");
  }

  private int writeRecord() throws InterruptedException {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return send(
        "PATCH",
        TABLE_PATH + "/records/" + KEY_PREFIX + random.nextLong(),
        "{\"set\": {\"scan\": \"" + Base64.getEncoder().encodeToString(value) + "\"}}");
  }

  private int send(String method, String path, String body) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(cluster.nodes().getFirst().config().getClientUrl() + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + cluster.adminToken())
            .build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    } catch (IOException e) {
      return NO_RESPONSE;
    }
  }

  /** One checkpoint also writes large files for other tables, so the size alone is not enough. */
  private List<Path> listRecordFiles() throws IOException {
    return listFiles(shardDirectory.resolve("store"), ".sst").stream()
        .filter(file -> file.toFile().length() > VALUE_BYTES && isInRecordsTable(file))
        .toList();
  }

  /** The properties at the end of a complete file name its column family. */
  private static boolean isInRecordsTable(Path file) {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer tail = ByteBuffer.allocate(4096);
      channel.read(tail, channel.size() - tail.capacity());
      return new String(tail.array(), StandardCharsets.ISO_8859_1).contains("records");
    } catch (NoSuchFileException e) {
      return false; // A compaction has replaced it.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> listFiles(Path parent, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
