package io.curie.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.bench.run.FaultInjector;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.verify.Verifier;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the operator to cut or restore links, and waits until the sites' statuses show that. */
final class ExternalFaultInjector implements FaultInjector {

  private static final Duration OPERATOR_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterFile cluster;
  private final List<Verifier.Site> sites;
  private final NodeMetrics metrics;
  private final Consumer<String> output;
  private final List<Link> cutLinks = new ArrayList<>();

  ExternalFaultInjector(ClusterFile cluster, NodeMetrics metrics, Consumer<String> output)
      throws IOException {
    this.cluster = cluster;
    this.metrics = metrics;
    this.output = output;
    sites = Verifier.listSites(cluster, REQUEST_TIMEOUT);
  }

  @Override
  public void cutLinks(List<Link> links) throws IOException {
    cutLinks.addAll(links);
    output.accept(
        links.stream()
            .map(link -> getName(link.sourceSite()) + ":" + getName(link.targetSite()))
            .collect(Collectors.joining(" ", "operator: cut the links ", "")));
    Polling.waitUntil(
        "the links are cut", OPERATOR_TIMEOUT, () -> readLinkStates().equals(Set.of("down")));
  }

  @Override
  public void healLinks() throws IOException {
    output.accept("operator: restore the links");
    Polling.waitUntil(
        "a link is restored",
        OPERATOR_TIMEOUT,
        () -> !Collections.disjoint(readLinkStates(), Set.of("up", "one_way")));
    output.accept("the first link was up at " + Instant.now());
    cutLinks.clear();
  }

  @Override
  public void injectFault(NodeFault fault, int site, @Nullable Integer node) {
    throw new IllegalArgumentException("faults of nodes need `curie dev up` or --fault-program");
  }

  @Override
  public void evictPageCache(List<Path> localDirectories) {
    throw new IllegalArgumentException(
        "--evict-page-cache needs `curie dev up` or --fault-program");
  }

  @Override
  public Map<Link, Long> readLinkBytes() {
    return ProgramFaultInjector.readLinkBytes(cluster.sites(), metrics);
  }

  /** Returns the states that the receiving sites report for {@link #cutLinks}. */
  private Set<String> readLinkStates() throws IOException {
    Set<String> states = ConcurrentHashMap.newKeySet();
    Parallel.runForEachIndex(
        sites,
        target -> {
          for (JsonNode peer :
              sites.get(target).client().send(ApiRequest.getStatus()).path("peers")) {
            String source = peer.path("site").asText();
            if (cutLinks.stream()
                .anyMatch(
                    link ->
                        link.targetSite() == target && getName(link.sourceSite()).equals(source))) {
              states.add(peer.path("link").asText());
            }
          }
        });
    return states;
  }

  private String getName(int site) {
    return sites.get(site).name();
  }
}
