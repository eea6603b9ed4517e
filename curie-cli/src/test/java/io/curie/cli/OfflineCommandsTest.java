package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import io.curie.support.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that need no running node. */
final class OfflineCommandsTest {
  @TempDir private Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # command (D is a stopped cluster)        | exit code | message
          dev up -d D/new --nodes 2                 | 2 | nodes is 2; it must be 1, or at least 3
          dev up -d D/new --link-mbit 0             | 2 | link-mbit is 0.0
          dev up -d D --sites 3                     | 2 | holds a cluster with --sites 2
          dev heal -d D/new                         | 1 | holds no local cluster
          dev cut -d D 0 1                          | 1 | the link proxy is not running
          dev cut -d D 0,1 1                        | 2 | site 1 is in more than one group
          dev cut -d D --link 0:2                   | 2 | site is 2, but the sites are 0 to 1
          dev cut -d D --link 0-1                   | 2 | --link must be like 0:2
          dev kill -d D --site 0 --node 3           | 2 | site0/node3 does not exist
          dev pause -d D --site 0                   | 1 | is running
          dev add-site -d D                         | 1 | the cluster is not running
          site add -d D north=x,y,z                 | 2 | curie dev add-site
          site rebuild -d D north                   | 2 | site is north
          get -d D/new cases k                      | 1 | cluster.json: not found
          get -d D --site north cases k             | 2 | site is north
          update -d D cases k --set status          | 2 | expected FIELD=STRING
          update -d D cases k --set a=1 --set a=2   | 2 | field a is given twice
          update -d D cases k --set a:=open         | 2 | invalid JSON
          count -d D cases i --filter age>=65       | 2 | write a comparison as
          query -d D cases i -w status!=open        | 2 | write a comparison as
          erase -d D cases k                        | 2 | confirm it with --yes
          erase --yes -d D cases -hQ12              | 2 | put -- before
          delete -d D cases -V7k                    | 2 | put -- before
          token create -d D x --role read --table , | 2 | --table has only commas
          update -d D cases k --set a:="\\ud83e"    | 2 | unpaired surrogate
          update -d D cases k {"form":{"a":1}} --form {"a":2}       | 2 | a is given twice
          update -d D cases k {"require":"absent"} --require exists | 2 | require differs
          server --config D/missing.yaml            | 2 | missing.yaml
          init -d D/new --site a                    | 2 | --site must be NAME=NODE
          init -d D/new --site a=x,y,z --no-tls     | 2 | --no-tls needs loopback hosts
          init -d D --site a=x,y,z                  | 1 | already holds a cluster
          """)
  void reportsError(String command, int expectedExitCode, String expectedMessage)
      throws IOException {
    DevCluster.create(directory, ClusterShape.of(2, 3));
    CommandResult.execute(command.replace(" D", " " + directory))
        .assertFailure(expectedExitCode, expectedMessage);
    assertThat(directory.resolve("new")).doesNotExist();
  }

  @ParameterizedTest(name = "{0} {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          token create x --role read --hide   | hiv, notes
          token create x --role read --hide   | hiv ,notes
          token create x --role read --hide   | hiv,\u00a0notes
          token create x --role count --field | age, region
          export cases file.csv --fields      | age, region
          index create cases by-age           | age, region
          """)
  void listWithWhitespaceBesideACommaIsRefused(String command, String list) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.addAll(List.of(list, "-d", directory.toString()));
    var output = new StringWriter();
    var writer = new PrintWriter(output);

    assertThat(Main.execute(writer, writer, arguments.toArray(String[]::new))).isEqualTo(2);
    assertThat(output.toString()).contains("has whitespace beside a comma");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # the URL that is down | endpoints in the status of the other | exit code
          is of another site     | [{"endpoint": "UP"}]                 | 2
          is of this site        | [{"endpoint": "UP"}, {"endpoint": "DOWN"}] | 0
          may be an alias        | [{"endpoint": "e1:7100"}]            | 2
          """)
  void writeWithOwnKeyStaysInOneSite(String name, String nodes, int expectedExitCode)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String up = "127.0.0.1:" + server.getAddress().getPort();
    String down = "127.0.0.1:" + FreePorts.findRange(1);
    String status =
        "{\"site\": \"east\", \"nodes\": %s}"
            .formatted(nodes.replace("UP", up).replace("DOWN", down));
    server.createContext("/", HttpHandlers.of(200, Headers.of(), status));
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    server.start();
    try {
      CommandResult result =
          CommandResult.execute(
              "update cases k --increment n=1 --idempotency-key a --token-file %s --url http://%s,http://%s"
                  .formatted(tokenFile, down, up));
      assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"not_found, 1", "unknown_table, 3"})
  void revertThatMayHaveMissedWritesIsAFailure(String code, int expectedExitCode)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String refusal = "{\"error\": {\"code\": \"%s\", \"message\": \"the cause\"}}".formatted(code);
    server.createContext("/", HttpHandlers.of(404, Headers.of(), refusal));
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    server.start();
    try {
      CommandResult.execute(
              "revert cases --job recode --token-file %s --url http://127.0.0.1:%d"
                  .formatted(tokenFile, server.getAddress().getPort()))
          .assertFailure(expectedExitCode, "the cause");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void inventoryIsWrittenForTheDirectoryOfAnEarlierRelease(@TempDir Path root) throws IOException {
    CommandResult.execute("init -d %s --site east=e1,e2,e3".formatted(root)).assertSuccess();
    Path inventory = root.resolve("inventory.json");
    String expected = Files.readString(inventory);
    Files.delete(inventory);

    CommandResult.execute("site inventory -d " + root).assertSuccess();

    assertThat(inventory).hasContent(expected);
  }

  @Test
  void serverCheckNamesAnInvalidSettingAndStartsNothing(@TempDir Path root) throws IOException {
    CommandResult.execute("init -d %s --site east=e1,e2,e3".formatted(root)).assertSuccess();
    Path file = root.resolve("east/node0/curie.yaml");

    CommandResult.execute("server --check --config " + file).assertSuccess();
    Files.writeString(file, Files.readString(file) + "change_feed_hour: 6\n");
    CommandResult.execute("server --check --config " + file).assertFailure(2, "change_feed_hour");

    assertThat(file.resolveSibling("data")).doesNotExist();
  }

  @Test
  void rebuildListsThePresentNodesAsFounders() throws IOException {
    CommandResult.execute("init -d %s --site east=e1,e2,e3,e4".formatted(directory))
        .assertSuccess();
    ClusterFile.read(directory).withoutNode(0, 0).write(directory);

    CommandResult.execute("site rebuild -d %s east".formatted(directory)).assertSuccess();

    NodeConfig config = NodeConfig.read(ClusterInitializer.getConfigFile(directory, "east", 3));
    assertThat(config.cluster().sites().getFirst().nodes())
        .extracting(ClusterConfig.Node::id)
        .containsExactly(1, 2, 3);
  }

  @Test
  void initWritesPrivateConfigurationsWithTls() throws IOException {
    CommandResult.execute(
            "init -d %s --site east=e1,e2:9000/rack2,[::1] --site west=w1,w2,w3"
                .formatted(directory))
        .assertSuccess();

    NodeConfig config = NodeConfig.read(directory.resolve("east/node1/curie.yaml"));
    assertThat(config.tls()).isNotNull();
    assertThat(config.node().zone()).isEqualTo("rack2");
    assertThat(config.node().peerEndpoint()).isEqualTo("e2:9001");
    assertThat(ClusterFile.read(directory).sites().getFirst().nodes())
        .extracting(ClusterFile.Node::http)
        .containsExactly("https://e1:7100", "https://e2:9000", "https://[::1]:7100");
    assertThat(Files.getPosixFilePermissions(directory.resolve("cluster.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @ParameterizedTest
  @CsvSource({
    "--cores 1, 2, 256",
    "--cores 8, 6, 768",
    "--cores 64, 12, 1536",
    "--cores 8 --shards 8, 8, 1024",
    "--cores 8 --partitions 30, 6, 30",
    "--cores 8 --partitions 4, 4, 4"
  })
  void initDerivesShardsFromCoresAndPartitionsFromShards(
      String options, int expectedShardCount, int expectedPartitionCount) throws IOException {
    CommandResult.execute("init -d %s --site east=e1,e2,e3 %s".formatted(directory, options))
        .assertSuccess();

    ClusterConfig cluster = NodeConfig.read(directory.resolve("east/node0/curie.yaml")).cluster();
    assertThat(cluster.shardCount()).isEqualTo(expectedShardCount);
    assertThat(cluster.partitionCount()).isEqualTo(expectedPartitionCount);
  }

  @Test
  void stopIgnoresAReusedPid() throws IOException {
    DevCluster cluster = DevCluster.create(directory, ClusterShape.of(1, 3));
    Process unrelatedProcess = new ProcessBuilder("sleep", "60").start();
    try {
      Files.writeString(directory.resolve("site0/node0/pid"), "" + unrelatedProcess.pid());
      cluster.stop();
      assertThat(unrelatedProcess.isAlive()).isTrue();
    } finally {
      unrelatedProcess.destroyForcibly();
    }
  }
}
