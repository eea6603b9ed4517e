package io.curie.cli.bench;

import io.curie.bench.measure.Clock;
import io.curie.bench.run.Testbed.NodeSample;
import io.curie.cli.api.ClusterFile;
import io.curie.support.HttpClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Reads the metrics of nodes on other machines. Skips a node that is down. */
final class NodeMetrics {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Pattern SAMPLE_PATTERN =
      Pattern.compile("^(\\w+)(.*) ([-+.\\dE]+)$", Pattern.MULTILINE);

  private final HttpClient client;

  NodeMetrics(ClusterFile cluster) throws IOException {
    client =
        HttpClient.getShared(
            cluster.caCertificate() == null ? null : Path.of(cluster.caCertificate()));
  }

  /** Returns the value of {@code series}, a name with its labels, by the URL of each node. */
  Map<String, Double> readSeries(List<ClusterFile.Node> nodes, String series) {
    Map<String, CompletableFuture<String>> metricsByUrl = new HashMap<>();
    nodes.forEach(node -> metricsByUrl.put(node.http(), fetchMetrics(node.http())));
    Map<String, Double> valuesByUrl = new HashMap<>();
    metricsByUrl.forEach(
        (url, metrics) -> {
          Double value = parseSeries(metrics.join()).get(series);
          if (value != null) {
            valuesByUrl.put(url, value);
          }
        });
    return valuesByUrl;
  }

  /** Returns the sum of each metric over its labels and over {@code nodes}, by its name. */
  Map<String, Double> readTotals(List<ClusterFile.Node> nodes) {
    Map<String, Double> totals = new HashMap<>();
    List<CompletableFuture<String>> replies =
        nodes.stream().map(node -> fetchMetrics(node.http())).toList();
    for (CompletableFuture<String> reply : replies) {
      SAMPLE_PATTERN
          .matcher(reply.join())
          .results()
          .forEach(
              sample ->
                  totals.merge(sample.group(1), Double.valueOf(sample.group(3)), Double::sum));
    }
    return totals;
  }

  List<NodeSample> sampleNodes(List<ClusterFile.Site> sites) {
    List<CompletableFuture<NodeSample>> samples = new ArrayList<>();
    for (int index = 0; index < sites.size(); index++) {
      int site = index;
      for (ClusterFile.Node node : sites.get(site).nodes()) {
        samples.add(
            fetchMetrics(node.http())
                .thenApply(
                    text -> new NodeSample(site, node.id(), Clock.getNanos(), parseSeries(text))));
      }
    }
    return samples.stream().map(CompletableFuture::join).toList();
  }

  private static Map<String, Double> parseSeries(String text) {
    Map<String, Double> values = new HashMap<>();
    SAMPLE_PATTERN
        .matcher(text)
        .results()
        .forEach(
            sample ->
                values.put(sample.group(1) + sample.group(2), Double.valueOf(sample.group(3))));
    // The nodes of a shared process each get an equal part of its time.
    double nodeCount = values.getOrDefault("curie_process_nodes", 1.0);
    values.computeIfPresent("process_cpu_seconds_total", (_, seconds) -> seconds / nodeCount);
    return values;
  }

  private CompletableFuture<String> fetchMetrics(String url) {
    return client
        .sendAsync(url, HttpClient.createRequest("GET", "/metrics", Map.of(), ""), TIMEOUT)
        .thenApply(reply -> new String(reply.body(), StandardCharsets.UTF_8))
        .exceptionally(_ -> "");
  }
}
