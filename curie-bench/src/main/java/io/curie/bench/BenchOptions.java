package io.curie.bench;

import io.curie.bench.workload.WorkloadOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options of a benchmark, apart from those that locate the cluster. */
public final class BenchOptions {
  /** The protocol of the measured operations. */
  public enum Interface {
    JAVA,
    HTTP
  }

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "registry, site, classes, patterns, heal, failover, hot-term, mass-delete, hot-record, large-set, feed or node-changes.")
  @Nullable String workloadName;

  @Option(names = "--trace", paramLabel = "FILE", description = "Replay a trace instead.")
  @Nullable Path traceFile;

  @Option(names = "--json", paramLabel = "FILE", description = "Write the results as JSON.")
  @Nullable Path jsonFile;

  @Option(names = "--interface", paramLabel = "NAME", description = "java (default) or http.")
  private Interface clientInterface = Interface.JAVA;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the data (default: random).")
  @Nullable Long seed;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "An empty table, or the one to reuse (default: a new one).")
  @Nullable String table;

  @Option(
      names = "--clients-per-site",
      paramLabel = "N",
      description = "Clients, each with two threads, per site (default: ${DEFAULT-VALUE}).")
  int sessionsPerSite = 1;

  @Option(
      names = "--bulks-in-flight",
      paramLabel = "N",
      description =
          "Bulks in flight over all sites: of 200 KB, or up to 2 MB in a large site (default: ${DEFAULT-VALUE}).")
  int bulksInFlight = 48;

  @Option(
      names = "--convergence-timeout",
      paramLabel = "SECONDS",
      description = "Fail if the sites take longer to converge (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 600;

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  public boolean hasSeveralProcesses() {
    return !workloadOptions.getProcess().isAlone();
  }

  public Interface getInterface() {
    return clientInterface;
  }
}
