package io.curie.cli.bench;

import io.curie.bench.BenchOptions;
import io.curie.bench.driver.Endpoints;
import io.curie.bench.driver.HttpDriver;
import io.curie.bench.driver.JavaClientDriver;
import io.curie.bench.run.FaultInjector;
import io.curie.bench.run.Testbed;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.verify.Difference;
import io.curie.cli.verify.ProgressPoller;
import io.curie.cli.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Presents the cluster of a directory to the benchmark. */
public final class Testbeds {
  private static final Duration VERIFICATION_REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private Testbeds() {}

  /**
   * Opens the cluster in {@code cluster.json}. One that `curie dev` does not run can have faults
   * only through {@code faultOptions}.
   */
  public static Testbed open(
      Path directory,
      BenchOptions options,
      CostOptions costOptions,
      FaultOptions faultOptions,
      Consumer<String> output)
      throws IOException {
    ClusterFile cluster = ClusterFile.read(directory);
    Endpoints endpoints = toEndpoints(cluster);
    var javaDriver = new JavaClientDriver(endpoints);
    boolean isLocal = DevCluster.exists(directory);
    var metrics = new NodeMetrics(cluster);
    var verificationMethod =
        options.hasSeveralProcesses() ? Verifier.Method.NODE_DIGESTS : Verifier.Method.CLIENT_SCAN;
    FaultInjector faultInjector = null;
    if (faultOptions.isExternal && faultOptions.program != null) {
      throw new IllegalArgumentException("set either --external-faults or --fault-program");
    } else if (faultOptions.isExternal) {
      faultInjector = new ExternalFaultInjector(cluster, metrics, output);
    } else if (faultOptions.program != null) {
      faultInjector = new ProgramFaultInjector(faultOptions.program, cluster.sites(), metrics);
    } else if (isLocal) {
      faultInjector = new DevFaultInjector(DevCluster.open(directory));
    }
    return new Testbed(
        cluster.sites().size(),
        options.getInterface() == BenchOptions.Interface.HTTP
            ? new HttpDriver(endpoints)
            : javaDriver,
        javaDriver,
        isLocal
            ? new ProcessCpuMeter(directory)
            : () -> metrics.readSeries(listNodes(cluster), "process_cpu_seconds_total"),
        costOptions.createMeter(directory, metrics),
        series -> metrics.readSeries(listNodes(cluster), series),
        () -> metrics.sampleNodes(cluster.sites()),
        table -> findDifferences(cluster, table, verificationMethod, output),
        faultInjector,
        isLocal
            ? listNodes(cluster).stream()
                .map(ClusterFile.Node::dataDirectory)
                .filter(Objects::nonNull)
                .map(Path::of)
                .toList()
            : List.of());
  }

  public static Endpoints toEndpoints(ClusterFile cluster) {
    return new Endpoints(
        cluster.sites().stream()
            .map(site -> site.nodes().stream().map(ClusterFile.Node::http).toList())
            .toList(),
        cluster.token(),
        cluster.caCertificate() == null ? null : Path.of(cluster.caCertificate()));
  }

  static List<ClusterFile.Node> listNodes(ClusterFile cluster) {
    return cluster.sites().stream().flatMap(site -> site.nodes().stream()).toList();
  }

  private static List<String> findDifferences(
      ClusterFile cluster, String table, Verifier.Method method, Consumer<String> output)
      throws IOException {
    List<Verifier.Site> sites = Verifier.listSites(cluster, VERIFICATION_REQUEST_TIMEOUT);
    try (var _ = new ProgressPoller(sites, output)) {
      return new Verifier(sites, List.of(table), method)
          .verifyOnce().differences().stream().map(Difference::toString).toList();
    }
  }
}
