package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.cli.dev.RunOptions;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import io.curie.server.Server;
import io.curie.support.FreePorts;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Adds a site to a running cluster, and rebuilds one that lost a partition's majority. */
@Timeout(600)
final class SiteCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Map<String, Server> servers = new HashMap<>();
  @TempDir private Path directory;

  @Test
  void addedSiteSyncsWhileTheOthersServe() throws IOException {
    CommandResult.execute(
            "init -d %s --no-tls --partitions 8 --shards 1 --site east=%s --site west=%s"
                .formatted(directory, describeFreeNodes(), describeFreeNodes()))
        .assertSuccess();
    try {
      for (int node = 0; node < 3; node++) {
        restartNode("east", node);
        restartNode("west", node);
      }
      Polling.waitUntil(
          "the table is created", TIMEOUT, () -> execute("table create cases").exitCode() == 0);
      execute("update cases old --set status=open").assertSuccess();
      execute("verify --scan --wait 120").assertSuccess();

      execute("site add east=" + describeFreeNodes()).assertFailure(2, "site east exists");
      execute("site add north=" + describeFreeNodes()).assertSuccess();
      for (String site : List.of("east", "west")) {
        for (int node = 0; node < 3; node++) {
          String check = "node ok-to-stop " + node + " -s " + site;
          Polling.waitUntil("the node can stop", TIMEOUT, () -> execute(check).exitCode() == 0);
          restartNode(site, node);
          execute("update cases old --increment count=1 -s " + site).assertSuccess();
        }
      }
      for (int node = 0; node < 3; node++) {
        restartNode("north", node);
      }
      Polling.waitUntil(
          "the new site has the record",
          TIMEOUT,
          () -> execute("get cases old -s north").exitCode() == 0);
      execute("update cases old --increment count=1 -s north").assertSuccess();

      execute("verify --scan --wait 120").assertSuccess();
      assertThat(execute("get cases old").parseJson().at("/fields/count").asInt()).isEqualTo(7);
      verifyNodeCommandsFollowTheUrl();
    } finally {
      servers.values().parallelStream().forEach(Server::close);
    }
  }

  @Test
  void siteThatLostPartitionsRejoinsWithTheWritesOfTheOthers() throws IOException {
    try (DevCluster cluster = DevCluster.create(directory, ClusterShape.of(2, 5))) {
      cluster.start(RunOptions.SMALL);
      execute("table create cases").assertSuccess();
      for (int index = 0; index < 20; index++) {
        execute("update cases old" + index + " --set status=open").assertSuccess();
      }
      execute("verify --scan --wait 120").assertSuccess();
      cluster.cutGroups(List.of(List.of(0)));
      for (int index = 0; index < 40; index++) {
        execute("update cases new" + index + " --set status=open").assertSuccess();
      }
      cluster.kill(List.of(new NodeId(0, 1), new NodeId(0, 2)));
      Set<String> readableKeys = ConcurrentHashMap.newKeySet();
      Parallel.runForRange(
          40,
          40,
          index -> {
            if (execute("get cases new" + index + " --timeout 8").exitCode() == 0) {
              readableKeys.add("new" + index);
            }
          });
      assertThat(readableKeys).hasSizeBetween(1, 39);

      Path salvage = directory.resolve("salvage");
      CommandResult incomplete = execute("site salvage --yes --accept-loss node-1 " + salvage);
      incomplete.assertFailure(1, "--accept-loss node-1,node-2");
      assertThat(incomplete.errors()).doesNotContain("Wipe");
      assertThat(
              execute("site salvage --yes --accept-loss node-1,node-2 " + salvage)
                  .assertSuccess()
                  .errors())
          .contains("Wipe");
      cluster.wipe(cluster.listNodes(0));
      cluster.start(RunOptions.SMALL);
      cluster.heal();
      execute("site rejoin " + salvage).assertSuccess();

      execute("verify --scan --wait 120").assertSuccess();
      // Every partition has a survivor, which holds the writes that were no longer readable too.
      assertThat(scanKeys("cases")).hasSize(60);
    }
  }

  private void verifyNodeCommandsFollowTheUrl() throws IOException {
    ClusterFile before = ClusterFile.read(directory);
    String urlOption = " --url " + before.sites().get(1).nodes().getFirst().http();
    execute("node add 127.0.0.1:" + FreePorts.findRange(2) + urlOption).assertSuccess();
    assertThat(ClusterFile.read(directory).sites())
        .extracting(site -> site.nodes().size())
        .containsExactly(3, 4, 3);
    execute("node remove 3" + urlOption).assertSuccess();
    List<ClusterFile.Site> sites = new ArrayList<>(before.sites());
    sites.set(1, new ClusterFile.Site(sites.get(1).name(), sites.get(1).nodes(), List.of(3)));
    assertThat(ClusterFile.read(directory))
        .isEqualTo(new ClusterFile(before.token(), before.caCertificate(), sites));
  }

  private List<String> scanKeys(String table) {
    return execute("scan " + table).getLines().stream()
        .map(line -> Json.parse(line).path("key").asText())
        .toList();
  }

  private CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " -d " + directory);
  }

  private void restartNode(String site, int node) throws IOException {
    Server running = servers.remove(site + node);
    if (running != null) {
      running.close();
    }
    servers.put(
        site + node,
        Server.start(NodeConfig.read(ClusterInitializer.getConfigFile(directory, site, node))));
  }

  private static String describeFreeNodes() throws IOException {
    int base = FreePorts.findRange(6);
    return "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(base, base + 2, base + 4);
  }
}
