package io.curie.cli;

import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.cli.api.RetiredSites;
import io.curie.cli.verify.ProgressPoller;
import io.curie.cli.verify.Report;
import io.curie.cli.verify.Verifier;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = "Compare the records and indexes of all sites, and each index with a full scan.",
    footer = "%nWith --url, give one node of each site. The exit code is 1 if anything differs.")
final class VerifyCommand extends BaseCommand {
  @Mixin private Target target;

  @Parameters(paramLabel = "TABLE", description = "The tables to verify (default: all).")
  private List<String> tables = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      arity = "0..1",
      fallbackValue = "300",
      description = "Repeat until the sites have converged, for at most SECONDS (default: 300).")
  private int waitSeconds;

  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "1000",
      description = "Print at most N differences (default: ${DEFAULT-VALUE}).")
  private long limit;

  @Option(
      names = "--scan",
      description = "Read every record and query every term here, instead of comparing hashes.")
  private boolean scansAllRecords;

  @Option(names = "--json", description = "Print the whole report as JSON.")
  private boolean json;

  @Override
  void run() throws IOException {
    var method = scansAllRecords ? Verifier.Method.CLIENT_SCAN : Verifier.Method.NODE_DIGESTS;
    List<Verifier.Site> sites = listSites();
    Report report;
    try (var _ = new ProgressPoller(sites, this::printRemark)) {
      report =
          new Verifier(sites, tables, method)
              .verifyUntilConsistent(Duration.ofSeconds(waitSeconds));
    }
    report.warnings().forEach(warning -> printRemark("curie: warning: " + warning));
    if (json) {
      printResult(Json.toTree(report));
    } else {
      report.differences().stream().limit(limit).forEach(this::printResult);
      printResult(report.summarize());
    }
    if (!report.isConsistent()) {
      throw new IOException("verification failed");
    }
  }

  private List<Verifier.Site> listSites() throws IOException {
    List<Verifier.Site> sites = new ArrayList<>();
    if (target.getUrls().isEmpty()) {
      Map<String, ApiClient> clientsByName = target.connectToAllSites();
      for (String name : RetiredSites.findSkippedNames(clientsByName)) {
        printRemark("Skipping " + name + ", which is retired and unreachable.");
        clientsByName.remove(name);
      }
      clientsByName.forEach((name, client) -> sites.add(new Verifier.Site(name, client)));
    } else {
      ClusterFile cluster = target.describeCluster();
      for (String url : target.getUrls()) {
        sites.add(new Verifier.Site(url, cluster.connect(List.of(url), target.getTimeout())));
      }
    }
    return sites;
  }
}
