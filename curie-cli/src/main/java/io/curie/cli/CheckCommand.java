package io.curie.cli;

import io.curie.bench.check.CheckOptions;
import io.curie.bench.check.CheckReport;
import io.curie.bench.check.FaultKind;
import io.curie.bench.check.HistoryCheck;
import io.curie.bench.driver.Endpoints;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.bench.ManagedDevCluster;
import io.curie.cli.bench.Testbeds;
import io.curie.cli.dev.DevCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description =
        "Record what clients see under load and faults, and check it against each guarantee.",
    footer = {
      "",
      "Faults are injected only into a cluster of `curie dev up`. For any other, inject them from",
      "outside, and end them before the duration does. The exit code is 1 after a violation.",
      "Use a test cluster: the check's tables remain."
    })
final class CheckCommand extends DirectoryCommand {
  @Option(names = "--seed", paramLabel = "N", description = "Default: random.")
  private long seed = new Random().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description = "Of load and faults (default: ${DEFAULT-VALUE}).")
  private int durationSeconds;

  @Option(
      names = "--clients",
      paramLabel = "N",
      defaultValue = "6",
      description = "Per site (default: ${DEFAULT-VALUE}).")
  private int clientCount;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES} (default: those before MEMBERSHIP).")
  private @Nullable Set<FaultKind> faults;

  @Option(
      names = "--membership",
      description = "Also change nodes and sites. It adds a site to the cluster.")
  private boolean includesMembership;

  @Option(names = "--reverts", description = "Also run a job, and revert it while it runs.")
  private boolean sendsReverts;

  @Option(names = "--external-faults", description = "Inject no faults, even into a local cluster.")
  private boolean areFaultsExternal;

  @Option(names = "--json", paramLabel = "FILE", description = "Write the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write the history as JSON Lines.")
  private @Nullable Path historyFile;

  @Override
  void run() throws IOException, InterruptedException {
    Endpoints endpoints = Testbeds.toEndpoints(ClusterFile.read(directory));
    boolean isManaged = DevCluster.exists(directory) && !areFaultsExternal;
    if (!isManaged && (faults != null || includesMembership)) {
      throw new IllegalArgumentException(
          "--faults and --membership need a cluster of `curie dev up`, and no --external-faults");
    }
    var options =
        new CheckOptions(
            seed,
            Duration.ofSeconds(durationSeconds),
            clientCount,
            selectFaults(),
            sendsReverts,
            historyFile);
    CheckReport report =
        HistoryCheck.run(
            endpoints,
            isManaged ? new ManagedDevCluster(DevCluster.open(directory)) : null,
            options,
            this::printRemark);
    report.formatLines().forEach(this::printResult);
    if (reportFile != null) {
      report.write(reportFile);
    }
    if (report.hasViolations()) {
      throw new IOException("the history violates a guarantee");
    }
  }

  private Set<FaultKind> selectFaults() {
    Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    for (FaultKind kind : FaultKind.values()) {
      boolean isListed = faults == null ? !kind.changesMembership() : faults.contains(kind);
      if (isListed || (includesMembership && kind.changesMembership())) {
        kinds.add(kind);
      }
    }
    return kinds;
  }
}
