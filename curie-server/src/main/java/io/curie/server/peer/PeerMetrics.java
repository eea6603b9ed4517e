package io.curie.server.peer;

import io.curie.runtime.ClusterConfig;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;

/** A node's traffic with one site, which may be its own. Thread-safe. */
record PeerMetrics(
    CounterDataPoint sentMessages,
    CounterDataPoint sentFrames,
    CounterDataPoint sentBytes,
    CounterDataPoint receivedBytes,
    CounterDataPoint droppedMessages,
    CounterDataPoint connections) {
  /** Returns the metrics of each site, by site index. */
  static List<PeerMetrics> register(ClusterConfig cluster, PrometheusRegistry registry) {
    Counter messages = createCounter("sent_messages", "Messages sent", registry);
    Counter frames = createCounter("sent_frames", "Frames that carried those messages", registry);
    Counter sent = createCounter("sent_bytes", "Frame bytes sent, after compression", registry);
    Counter received = createCounter("received_bytes", "Frame bytes received", registry);
    Counter dropped =
        createCounter("dropped_messages", "Messages refused by a full send buffer", registry);
    Counter connections =
        createCounter("connections", "Outgoing connections established", registry);
    return cluster.sites().stream()
        .map(ClusterConfig.Site::name)
        .map(
            name ->
                new PeerMetrics(
                    messages.labelValues(name),
                    frames.labelValues(name),
                    sent.labelValues(name),
                    received.labelValues(name),
                    dropped.labelValues(name),
                    connections.labelValues(name)))
        .toList();
  }

  private static Counter createCounter(String name, String help, PrometheusRegistry registry) {
    return Counter.builder()
        .name("curie_peer_" + name + "_total")
        .help(help)
        .labelNames("peer_site")
        .withoutExemplars()
        .register(registry);
  }
}
