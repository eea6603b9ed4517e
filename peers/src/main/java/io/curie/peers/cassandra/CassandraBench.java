package io.curie.peers.cassandra;

import io.curie.bench.measure.PhaseResult;
import io.curie.peers.PeerOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each operation class of the registry on a Cassandra cluster, in one or more layouts. */
@Command(name = "cassandra-bench")
public final class CassandraBench implements Callable<Integer> {
  @Option(
      names = "--hosts",
      split = ",",
      description = "The hosts of `cluster.sh join`, instead of --directory.")
  private List<String> hosts = List.of();

  @Option(names = "--layouts", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Layout> layouts = List.of(Layout.COUNTERS, Layout.UNINDEXED);

  @Option(names = "--cpus-per-node", description = "For the timed phases; 0 for no pinning.")
  private int cpusPerNode;

  @Mixin private PeerOptions options = new PeerOptions();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CassandraBench()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.workload.validate();
    var cluster =
        hosts.isEmpty() ? Cluster.openLocal(options.directory) : Cluster.openRemote(hosts);
    Consumer<PhaseResult> resultListener = options.startReport(cluster.getSiteCount());
    for (Layout layout : layouts) {
      try (var run =
          new LayoutRun(cluster, layout, options.workload, options.seed, resultListener)) {
        run.execute(options.phaseNames, options.roundCount, cpusPerNode);
      }
    }
    return 0;
  }
}
