package io.curie.cli;

import static java.util.Objects.requireNonNullElse;

import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Create a cluster or start an existing one, and wait until all nodes serve.",
    footer = "%nAn existing cluster keeps its data, and the settings that are not given.")
final class DevUpCommand extends DirectoryCommand {
  private static final ClusterShape DEFAULT_SHAPE = ClusterShape.of(5, 3);

  @Option(names = "--sites", paramLabel = "N", description = "Default: 5.")
  private @Nullable Integer siteCount;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes per site; a site of 1 keeps one replica. Default: 3.")
  private @Nullable Integer nodeCount;

  @Option(names = "--round-trip-ms", paramLabel = "MS", description = "Between sites. Default: 80.")
  private @Nullable Double roundTripMillis;

  @Option(
      names = "--link-mbit",
      paramLabel = "MBIT",
      description = "Bandwidth per site pair and direction. Default: 1000.")
  private @Nullable Double linkMbit;

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: any free range.")
  private @Nullable Integer basePort;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: 4 x nodes x shards.")
  private @Nullable Integer partitionCount;

  @Option(names = "--shards", paramLabel = "N", description = "Threads per node. Default: 1.")
  private @Nullable Integer shardCount;

  @Option(names = "--tls", description = "Use TLS for clients and between nodes.")
  private @Nullable Boolean tls;

  @Option(names = "--heap-mib", paramLabel = "MIB", description = "Per node. Default: up to 1024.")
  private @Nullable Integer heapMebibytes;

  @Option(names = "--cache-mib", paramLabel = "MIB", description = "Per node. Default: up to 256.")
  private @Nullable Integer cacheMebibytes;

  @Option(
      names = "--backlog-timeout-s",
      paramLabel = "S",
      description = "A longer split can end with a catch-up. Default: 30.")
  private @Nullable Integer backlogTimeoutSeconds;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For the nodes. Repeatable.")
  private @Nullable List<String> jvmOptions;

  @Override
  void run() throws IOException {
    DevCluster cluster = DevCluster.exists(directory) ? openExistingCluster() : createCluster();
    RunOptions options = mergeOptions(cluster.getOptions());
    boolean wasRunning = cluster.isRunning();
    try {
      cluster.start(options);
    } catch (IOException e) {
      if (!wasRunning) {
        cluster.close();
      }
      throw e;
    }
    printResult(DevCommand.tabulateNodes(cluster));
    printRemark("The addresses and the token are in " + directory.resolve("cluster.json"));
  }

  private DevCluster createCluster() throws IOException {
    ClusterShape shape = mergeShape(DEFAULT_SHAPE);
    // Invalid options must not leave a cluster behind.
    mergeOptions(RunOptions.getDefault(shape));
    return DevCluster.create(directory, shape);
  }

  private DevCluster openExistingCluster() throws IOException {
    DevCluster cluster = DevCluster.open(directory);
    ClusterShape shape = cluster.getShape();
    if (!mergeShape(shape).equals(shape)) {
      throw new IllegalArgumentException(
          "%s holds a cluster with --sites %d --nodes %d --partitions %d --shards %d --base-port %d"
                  .formatted(
                      directory,
                      shape.siteCount(),
                      shape.nodeCount(),
                      shape.partitionCount(),
                      shape.shardCount(),
                      shape.basePort())
              + (shape.tls() ? " --tls" : " and no TLS")
              + "; these settings cannot change");
    }
    return cluster;
  }

  private ClusterShape mergeShape(ClusterShape base) {
    int nodes = requireNonNullElse(nodeCount, base.nodeCount());
    int shards = requireNonNullElse(shardCount, base.shardCount());
    int defaultPartitionCount =
        nodes == base.nodeCount() && shards == base.shardCount()
            ? base.partitionCount()
            : ClusterShape.getDefaultPartitionCount(nodes, shards);
    return new ClusterShape(
        requireNonNullElse(siteCount, base.siteCount()),
        nodes,
        requireNonNullElse(partitionCount, defaultPartitionCount),
        shards,
        requireNonNullElse(tls, base.tls()),
        requireNonNullElse(basePort, base.basePort()));
  }

  private RunOptions mergeOptions(RunOptions base) {
    return new RunOptions(
        requireNonNullElse(roundTripMillis, base.roundTripMillis()),
        requireNonNullElse(linkMbit, base.linkMbit()),
        requireNonNullElse(heapMebibytes, base.heapMebibytes()),
        requireNonNullElse(cacheMebibytes, base.cacheMebibytes()),
        backlogTimeoutSeconds == null ? base.backlogTimeoutSeconds() : backlogTimeoutSeconds,
        requireNonNullElse(jvmOptions, base.jvmOptions()));
  }
}
