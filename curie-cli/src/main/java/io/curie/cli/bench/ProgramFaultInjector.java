package io.curie.cli.bench;

import io.curie.bench.run.FaultInjector;
import io.curie.cli.api.ClusterFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Injects faults on separate machines by running the user's program. */
final class ProgramFaultInjector implements FaultInjector {
  private final Path program;
  private final List<ClusterFile.Site> sites;
  private final NodeMetrics metrics;

  ProgramFaultInjector(Path program, List<ClusterFile.Site> sites, NodeMetrics metrics) {
    this.program = program;
    this.sites = sites;
    this.metrics = metrics;
  }

  @Override
  public void cutLinks(List<Link> links) throws IOException {
    runProgram(
        "cut",
        links.stream()
            .map(link -> getName(link.sourceSite()) + ":" + getName(link.targetSite()))
            .toList());
  }

  @Override
  public void healLinks() throws IOException {
    runProgram("heal", List.of());
  }

  @Override
  public void injectFault(NodeFault fault, int site, @Nullable Integer node) throws IOException {
    runProgram(
        fault.name().toLowerCase(Locale.ROOT),
        node == null ? List.of(getName(site)) : List.of(getName(site), node.toString()));
  }

  @Override
  public void evictPageCache(List<Path> localDirectories) throws IOException {
    runProgram("evict", List.of());
  }

  @Override
  public Map<Link, Long> readLinkBytes() {
    return readLinkBytes(sites, metrics);
  }

  static Map<Link, Long> readLinkBytes(List<ClusterFile.Site> sites, NodeMetrics metrics) {
    Map<Link, Long> bytesByLink = new HashMap<>();
    for (int source = 0; source < sites.size(); source++) {
      String series =
          "curie_peer_received_bytes_total{peer_site=\"" + sites.get(source).name() + "\"}";
      for (int target = 0; target < sites.size(); target++) {
        if (target != source) {
          bytesByLink.put(
              new Link(source, target),
              metrics.readSeries(sites.get(target).nodes(), series).values().stream()
                  .mapToLong(Double::longValue)
                  .sum());
        }
      }
    }
    return bytesByLink;
  }

  private String getName(int site) {
    return sites.get(site).name();
  }

  private void runProgram(String action, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(program.toAbsolutePath().toString(), action));
    command.addAll(arguments);
    runCommand(command);
  }

  static void runCommand(List<String> command) throws IOException {
    try {
      int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
      if (exitCode != 0) {
        throw new IOException("`%s` exited with %d".formatted(String.join(" ", command), exitCode));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + command.getFirst());
    }
  }
}
