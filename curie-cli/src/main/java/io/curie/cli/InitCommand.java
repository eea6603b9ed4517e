package io.curie.cli;

import io.curie.cli.api.ClusterFile;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import io.curie.server.net.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      defaultValue = "1024",
      description = "Partition count; it cannot change later (default: ${DEFAULT-VALUE}).")
  private int partitionCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      defaultValue = "4",
      description = "Shard threads per node; it cannot change later (default: ${DEFAULT-VALUE}).")
  private int shardCount;

  @Option(names = "--no-tls", description = "Use plain text, which is allowed on loopback only.")
  private boolean noTls;

  @Override
  void run() throws IOException {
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
        Copy each node's directory to its machine, and run there: curie server --config DIR/curie.yaml
        Keep %s private: it holds the administrator's token and the cluster's keys."""
            .formatted(directory));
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
