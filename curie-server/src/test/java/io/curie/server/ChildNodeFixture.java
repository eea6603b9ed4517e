package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A site with one table, whose first node runs in a child process with 256 MiB of heap. */
abstract class ChildNodeFixture {
  static final int NO_RESPONSE = -1;
  static final String TABLE_PATH = "/v1/tables/cases";

  /** The entry point of the child process. */
  static final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) throws Exception {
      Server.run(NodeConfig.read(Path.of(arguments[0])), List.of());
    }
  }

  private final HttpClient client = HttpClient.newHttpClient();
  private final List<Server> peers = new ArrayList<>();
  @TempDir private Path directory;
  private ClusterInitializer.Result cluster;
  Process process;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = ClusterInitializer.initialize(directory, TestSupport.createSites(1, 3), 2, 1, false);
    prepareDisk();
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

  void startNode() throws IOException {
    List<String> command = new ArrayList<>(getCommandPrefix());
    Collections.addAll(
        command,
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx256m",
        "-XX:+UseSerialGC",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        System.getProperty("java.class.path"),
        NodeMain.class.getName(),
        cluster.nodes().getFirst().file().toString());
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(getLogFile().toFile())
            .start();
  }

  void killNode() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
  }

  void stopPeer() {
    peers.removeLast().close();
  }

  /** Starts the peer of the last {@link #stopPeer} again. */
  void restartPeer() throws IOException {
    startPeer(peers.size() + 1);
  }

  void startPeer(int node) throws IOException {
    peers.add(Server.start(cluster.nodes().get(node).config()));
  }

  Path getLogFile() {
    return directory.resolve("output.log");
  }

  int send(String method, String path, String body) throws InterruptedException {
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

  /** Opens an authenticated connection of the binary protocol to the child process. */
  PipelinedClient connect(String token) throws IOException {
    return new PipelinedClient(
        URI.create(cluster.nodes().getFirst().config().getClientUrl()), token);
  }

  String getAdminToken() {
    return cluster.adminToken();
  }

  /** Runs before the first start of the child process. */
  void prepareDisk() throws Exception {}

  /** Returns the program that runs the child's JVM, if any. */
  List<String> getCommandPrefix() {
    return List.of();
  }

  Path getDataDirectory() {
    return getDataDirectory(0);
  }

  Path getDataDirectory(int node) {
    return cluster.nodes().get(node).config().dataDirectory();
  }
}
