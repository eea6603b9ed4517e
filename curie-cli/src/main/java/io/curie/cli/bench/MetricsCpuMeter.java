package io.curie.cli.bench;

import io.curie.bench.measure.CpuMeter;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.HttpClients;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads the CPU time of nodes on other machines from their metrics. Skips a node that is down. */
final class MetricsCpuMeter implements CpuMeter {
  private static final String METRIC_PREFIX = "process_cpu_seconds_total ";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final ClusterFile cluster;
  private final HttpClient client;

  MetricsCpuMeter(ClusterFile cluster) throws IOException {
    this.cluster = cluster;
    client =
        HttpClients.getClient(
            cluster.caCertificate() == null ? null : Path.of(cluster.caCertificate()));
  }

  @Override
  public Map<String, Double> readCpuSeconds() {
    Map<String, CompletableFuture<String>> metricsByUrl = new HashMap<>();
    Testbeds.listNodes(cluster)
        .forEach(node -> metricsByUrl.put(node.http(), fetchMetrics(node.http())));
    Map<String, Double> secondsByUrl = new HashMap<>();
    metricsByUrl.forEach(
        (url, metrics) ->
            metrics
                .join()
                .lines()
                .filter(line -> line.startsWith(METRIC_PREFIX))
                .forEach(
                    line ->
                        secondsByUrl.put(
                            url, Double.valueOf(line.substring(METRIC_PREFIX.length())))));
    return secondsByUrl;
  }

  private CompletableFuture<String> fetchMetrics(String url) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url).resolve("/metrics")).timeout(TIMEOUT).build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body)
        .exceptionally(_ -> "");
  }
}
