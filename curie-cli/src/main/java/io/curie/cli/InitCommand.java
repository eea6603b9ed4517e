package io.curie.cli;

import static java.util.Objects.requireNonNullElse;

import io.curie.cli.api.ClusterFile;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import io.curie.server.net.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Generate the configurations, certificates and first token of a new cluster.",
    footer = {
      "%nA NODE is "
          + NodeSpecification.SYNTAX
          + ". PORT (default 7100) serves clients; PORT+1 peers.",
      "Example: curie init -d registry --site east=e1,e2,e3 --site west=w1,w2,w3"
    })
final class InitCommand extends BaseCommand {
  private static final int MIN_DEFAULT_SHARD_COUNT = 2;

  /** A node's sockets grow with the square of the shard count. */
  private static final int MAX_DEFAULT_SHARD_COUNT = 12;

  private static final int MAX_DEFAULT_PARTITION_COUNT = 4096;

  /** Lets each shard of a site of 40 nodes lead three partitions. */
  private static final int PARTITIONS_PER_SHARD = 128;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "D",
      required = true,
      description = "The output directory.")
  private Path directory;

  @Option(
      names = "--site",
      paramLabel = "NAME=NODE,...",
      required = true,
      description = "A site and its nodes, at least 3. Repeat for each site.")
  private List<String> siteSpecifications;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partition count; it cannot change later (default: 128 for each shard).")
  private @Nullable Integer requestedPartitionCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Shard threads per node; it cannot change later (default: 3/4 of --cores, from 2 to 12).")
  private @Nullable Integer requestedShardCount;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Cores of each node (default: those of this machine).")
  private int coreCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--no-tls", description = "Use plain text, which is allowed on loopback only.")
  private boolean noTls;

  @Override
  void run() throws IOException {
    int shardCount = requireNonNullElse(requestedShardCount, getDefaultShardCount());
    int partitionCount =
        requireNonNullElse(
            requestedPartitionCount,
            Math.clamp((long) PARTITIONS_PER_SHARD * shardCount, 1, MAX_DEFAULT_PARTITION_COUNT));
    List<ClusterConfig.Site> sites =
        siteSpecifications.stream().map(text -> parseSite(text, noTls)).toList();
    ClusterInitializer.Result result =
        ClusterInitializer.initialize(directory, sites, partitionCount, shardCount, !noTls);

    Path caCertificate = result.caCertificate();
    var cluster =
        new ClusterFile(
            result.adminToken(),
            caCertificate == null ? null : caCertificate.toAbsolutePath().toString(),
            sites.stream().map(site -> new ClusterFile.Site(site.name(), List.of())).toList());
    for (ClusterInitializer.NodeFile nodeFile : result.nodes()) {
      cluster = cluster.withNode(nodeFile.config());
      printResult(nodeFile.config().node().clientEndpoint() + "\t" + nodeFile.file());
    }
    cluster.write(directory);
    printRemark(
        """
        Each node runs %d shards, and the cluster has %d partitions. Neither can change in place.
        Copy each node's directory to its machine, and run there: curie server --config DIR/curie.yaml
        Keep %s private: it holds the administrator's token and the cluster's keys."""
            .formatted(shardCount, partitionCount, directory));
  }

  private int getDefaultShardCount() {
    if (coreCount < 1) {
      throw new IllegalArgumentException("--cores is " + coreCount + "; the minimum is 1");
    }
    // Loads, compactions, the log and the collector take about a quarter of a node's CPU time.
    int shardCount =
        Math.clamp(3L * coreCount / 4, MIN_DEFAULT_SHARD_COUNT, MAX_DEFAULT_SHARD_COUNT);
    return Math.min(shardCount, requireNonNullElse(requestedPartitionCount, shardCount));
  }

  static ClusterConfig.Site parseSite(String text, boolean noTls) {
    String[] parts = text.split("=", 2);
    if (parts.length < 2) {
      throw new IllegalArgumentException("--site must be NAME=NODE,..., but is " + text);
    }
    List<ClusterConfig.Node> nodes = new ArrayList<>();
    for (String nodeText : parts[1].split(",", -1)) {
      nodes.add(NodeSpecification.parse(nodes.size(), nodeText));
      if (noTls && !Endpoint.parse(nodes.getLast().clientEndpoint()).isLoopback()) {
        throw new IllegalArgumentException("--no-tls needs loopback hosts, but got " + nodeText);
      }
    }
    return new ClusterConfig.Site(parts[0], nodes);
  }
}
