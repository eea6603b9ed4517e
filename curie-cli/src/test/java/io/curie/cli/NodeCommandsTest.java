package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.client.CurieClient;
import io.curie.client.Table;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.server.ClusterInitializer;
import io.curie.support.FreePorts;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Restarts and replaces the processes of a site from {@code curie init}, under load. */
@Timeout(600)
final class NodeCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int CLIENT_THREAD_COUNT = 8;
  private static final int MAX_NODE_COUNT = 5;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final Map<Integer, Process> processes = new HashMap<>();
  private int basePort;
  private volatile boolean isLoadStopped;

  @BeforeEach
  void findPorts() throws IOException {
    basePort = FreePorts.findRange(2 * MAX_NODE_COUNT);
  }

  @AfterEach
  void killNodes() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void noRequestFailsWhileNodesRestartJoinAndLeave() throws Exception {
    String nodes = String.join(",", describeNode(0), describeNode(1), describeNode(2));
    execute("init --no-tls --partitions 8 --shards 2 --site east=" + nodes).assertSuccess();
    for (int id = 0; id < 3; id++) {
      startNode(id);
    }
    waitUntilSettled(0, 1, 2);

    ClusterFile cluster = ClusterFile.read(directory);
    String url = cluster.sites().getFirst().nodes().getFirst().http();
    try (CurieClient client = CurieClient.builder(url).token(cluster.token()).build();
        ExecutorService executor = Executors.newFixedThreadPool(CLIENT_THREAD_COUNT)) {
      Table table = client.getTable("cases");
      table.create();
      List<Future<Integer>> writeCounts =
          IntStream.range(0, CLIENT_THREAD_COUNT)
              .mapToObj(index -> executor.submit(() -> incrementAndRead(table, "case-" + index)))
              .toList();
      try {
        restartEachNode();
        replaceNodes();
      } finally {
        isLoadStopped = true;
      }
      for (Future<Integer> writeCount : writeCounts) {
        assertThat(writeCount.get()).isPositive();
      }
    }
    execute("verify --scan --wait 60").assertSuccess();
    verifyIdsAreNotReused();
  }

  private void verifyIdsAreNotReused() throws IOException {
    execute("node add " + describeNode(0)).assertSuccess();
    execute("node remove 5").assertSuccess();
    for (int id : List.of(0, 4, 5)) {
      Files.delete(ClusterInitializer.getConfigFile(directory, "east", id));
    }

    assertThat(execute("node add " + describeNode(0)).output()).contains("node6");
  }

  private void restartEachNode() throws IOException {
    for (int id = 0; id < 3; id++) {
      String command = "node ok-to-stop " + id;
      Polling.waitUntil(command + " succeeds", TIMEOUT, () -> execute(command).exitCode() == 0);
      stopNode(id);
      // The coordinator has not missed the node yet, but a second stop would cost the majority.
      assertThat(execute("node ok-to-stop " + (id + 1) % 3).exitCode()).isNotZero();
      startNode(id);
    }
  }

  private void replaceNodes() throws IOException {
    Path blockingFile = Files.createFile(directory.resolve("east/node3"));
    assertThat(execute("node add " + describeNode(3)).exitCode()).isNotZero();
    assertThat(Json.parse(execute("status --json").output()).path("nodes")).hasSize(3);
    Files.delete(blockingFile);

    execute("node add " + describeNode(3)).assertSuccess();
    startNode(3);
    waitUntilSettled(0, 1, 2, 3);

    execute("node drain 3").assertSuccess();
    execute("node drain 3 --cancel").assertSuccess();
    // With node 3 still drained, this would leave too few nodes.
    execute("node drain 0").assertSuccess();
    ClusterFile beforeRemoval = ClusterFile.read(directory);
    execute("node remove 0").assertSuccess();
    beforeRemoval.write(directory);
    execute("node remove 0").assertSuccess();
    execute("node remove 0").assertFailure(3, "no node 0");
    stopNode(0);
    waitUntilSettled(1, 2, 3);

    processes.get(1).destroyForcibly().onExit().join();
    execute("rotate secret add").assertSuccess();
    execute("node replace 1 " + describeNode(4)).assertSuccess();
    assertThat(readSecretLines(4)).isEqualTo(readSecretLines(2)).isNotEqualTo(readSecretLines(0));
    startNode(4);
    execute("node remove 1").assertSuccess();
    waitUntilSettled(2, 3, 4);
  }

  private List<String> readSecretLines(int id) throws IOException {
    Path configFile = ClusterInitializer.getConfigFile(directory, "east", id);
    return Files.readAllLines(configFile).stream().filter(line -> line.contains("secret")).toList();
  }

  /** Returns the number of increments, each of which must be visible exactly once. */
  private int incrementAndRead(Table table, String key) throws IOException {
    int writeCount = 0;
    while (!isLoadStopped) {
      table.update(key, Update.builder().increment("count", 1).build());
      assertThat(table.get(key).orElseThrow().getField("count")).contains(Value.from(++writeCount));
      Polling.sleep(Duration.ofMillis(10));
    }
    return writeCount;
  }

  /** Waits until the site is healthy, and has exactly {@code nodeIds}, which all lead. */
  private void waitUntilSettled(Integer... nodeIds) throws IOException {
    Polling.waitUntil(
        "the site has settled on the nodes " + List.of(nodeIds),
        TIMEOUT,
        () -> {
          CommandResult result = execute("status --json");
          if (result.exitCode() != 0) {
            return false;
          }
          JsonNode status = result.parseJson();
          JsonNode nodes = status.path("nodes");
          return status.path("state").asText().equals("healthy")
              && status.at("/partitions/moving_count").asInt() == 0
              && nodes.findValues("id").stream()
                  .map(JsonNode::asInt)
                  .toList()
                  .equals(List.of(nodeIds))
              && nodes.findValues("leader_count").stream().allMatch(count -> count.asInt() > 0);
        });
  }

  private void startNode(int id) throws IOException {
    Path configFile = ClusterInitializer.getConfigFile(directory, "east", id);
    processes.put(
        id,
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "server",
                "--config",
                configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(configFile.resolveSibling("output.log").toFile()))
            .start());
  }

  /** Sends SIGTERM, and waits for the exit. */
  private void stopNode(int id) {
    processes.get(id).destroy();
    processes.get(id).onExit().join();
  }

  private CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + directory);
  }

  private String describeNode(int id) {
    return "127.0.0.1:%d/zone%d".formatted(basePort + 2 * id, id % 3);
  }
}
