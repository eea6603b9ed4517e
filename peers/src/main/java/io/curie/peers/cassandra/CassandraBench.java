package io.curie.peers.cassandra;

import io.curie.bench.Report;
import io.curie.bench.workload.ClassesWorkload;
import io.curie.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each operation class of the registry on a Cassandra cluster, in one or more layouts. */
@Command(name = "cassandra-bench")
public final class CassandraBench implements Callable<Integer> {
  @Option(names = "--directory", description = "State directory of `cluster.sh up`.")
  private Path directory = Path.of(".");

  @Option(names = "--hosts", split = ",", description = "Instead, the hosts of `cluster.sh join`.")
  private List<String> hosts = List.of();

  @Option(names = "--phases", split = ",", description = "The timed phases (default: all).")
  private List<String> phaseNames = ClassesWorkload.PHASE_NAMES;

  @Option(names = "--json", required = true, description = "File for the results.")
  private Path jsonFile;

  @Option(names = "--layouts", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Layout> layouts = List.of(Layout.COUNTERS, Layout.UNINDEXED);

  @Option(names = "--rounds", description = "Repetitions of the timed phases.")
  private int roundCount = 1;

  @Option(names = "--cpus-per-node", description = "For the timed phases; 0 for no pinning.")
  private int cpusPerNode;

  @Option(names = "--seed", description = "Seed of the data (default: random).")
  private long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  @Mixin private WorkloadOptions options;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CassandraBench()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.validate();
    var cluster = hosts.isEmpty() ? Cluster.openLocal(directory) : Cluster.openRemote(hosts);
    var report = new Report(seed, "cases", cluster.getSiteCount(), new ArrayList<>());
    System.out.println("seed " + seed);
    for (Layout layout : layouts) {
      try (var run =
          new LayoutRun(
              cluster,
              layout,
              options,
              seed,
              result -> {
                report.phases().add(result);
                System.out.println(result.describe());
              })) {
        run.execute(phaseNames, roundCount, cpusPerNode);
      } finally {
        report.writeTo(jsonFile);
      }
    }
    return 0;
  }
}
