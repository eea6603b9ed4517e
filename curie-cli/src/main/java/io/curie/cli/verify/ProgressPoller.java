package io.curie.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiRequest;
import io.curie.protocol.AdminOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reports periodically, until it is closed, which nodes a verification waits for and what the
 * others have found. So a check that is interrupted has still left its results.
 */
public final class ProgressPoller implements AutoCloseable {
  private static final int PERIOD_SECONDS = 10;
  private static final int MAX_NAMED_NODE_COUNT = 5;

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final List<Verifier.Site> sites;
  private final Consumer<String> output;
  private final Set<Difference> reportedDifferences = new HashSet<>();

  public ProgressPoller(List<Verifier.Site> sites, Consumer<String> output) {
    this.sites = sites;
    this.output = output;
    var _ =
        executor.scheduleWithFixedDelay(
            this::reportProgress, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  synchronized void reportProgress() {
    Map<Verifier.Site, JsonNode> resultsBySite = new LinkedHashMap<>();
    boolean isRunning = false;
    for (Verifier.Site site : sites) {
      try {
        JsonNode progress =
            site.client().send(ApiRequest.administer(AdminOperation.VERIFY_PROGRESS, Map.of()));
        if (countRemainingTasks(progress) > 0) {
          isRunning = true;
          output.accept(site.name() + ": " + describeRemainder(progress));
        }
        if (progress.has("partial_result")) {
          resultsBySite.put(site, progress.path("partial_result"));
        }
      } catch (IOException e) {
        if (!executor.isShutdown()) {
          output.accept(site.name() + " does not report its progress: " + e.getMessage());
        }
      }
    }
    if (isRunning && !resultsBySite.isEmpty()) {
      reportResults(new NodeReports(resultsBySite));
    }
  }

  private static long countRemainingTasks(JsonNode progress) {
    return progress.path("remaining_replica_count").asLong()
        + progress.path("remaining_index_count").asLong();
  }

  private static String describeRemainder(JsonNode progress) {
    List<JsonNode> nodes =
        progress
            .path("unfinished_nodes")
            .valueStream()
            .sorted(Comparator.comparingLong(ProgressPoller::countRemainingTasks).reversed())
            .toList();
    var text =
        new StringBuilder(
            "%s replicas and %s shard indexes remain to be checked"
                .formatted(
                    progress.path("remaining_replica_count"),
                    progress.path("remaining_index_count")));
    if (!nodes.isEmpty()) {
      text.append(
          nodes.stream()
              .limit(MAX_NAMED_NODE_COUNT)
              .map(node -> "node %s (%d)".formatted(node.path("node"), countRemainingTasks(node)))
              .collect(Collectors.joining(", ", ", on ", "")));
    }
    if (nodes.size() > MAX_NAMED_NODE_COUNT) {
      text.append(" and %d more".formatted(nodes.size() - MAX_NAMED_NODE_COUNT));
    }
    if (!progress.path("silent_nodes").isEmpty()) {
      text.append("; no answer from nodes ").append(progress.path("silent_nodes"));
    }
    return text.toString();
  }

  private void reportResults(NodeReports reports) {
    List<Difference> differences = new ArrayList<>();
    for (Verifier.Site site : reports.resultsBySite().keySet()) {
      // The warning about replicas that were not compared would only repeat what remains.
      reports.addFindings(site, differences, new ArrayList<>());
    }
    differences.stream()
        .filter(reportedDifferences::add)
        .forEach(difference -> output.accept("So far: " + difference));
    output.accept("So far: " + reports.describeAgreement());
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
