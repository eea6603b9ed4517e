package io.curie.server.monitoring;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Exports the site's status document as gauges. A value that is unknown has no sample. */
final class StatusCollector implements MultiCollector {
  private static final double MILLIS_PER_SECOND = 1000;

  private final Supplier<Value> statusSource;

  StatusCollector(Supplier<Value> statusSource) {
    this.statusSource = statusSource;
  }

  @Override
  public MetricSnapshots collect() {
    Value status = statusSource.get();
    List<Value> site = List.of(status);
    List<Value> peers =
        findMember(status, "peers") instanceof Value.ArrayValue array
            ? array.elements()
            : List.of();
    Function<Value, Labels> noLabels = _ -> Labels.EMPTY;
    Function<Value, Labels> peerLabels = peer -> Labels.of("peer_site", findText(peer, "site"));
    return MetricSnapshots.of(
        createGauge(
            "site_healthy",
            "Whether the site's state is healthy",
            site,
            noLabels,
            item -> findText(item, "state").equals("healthy") ? 1.0 : 0.0),
        createGauge(
            "site_epoch",
            "The site's latest epoch",
            site,
            noLabels,
            item -> findNumber(item, "epoch", 1)),
        createGauge(
            "site_nodes_down",
            "Nodes of the site that do not respond",
            site,
            noLabels,
            StatusCollector::countDownNodes),
        createGauge(
            "site_partitions",
            "Partitions of the site",
            site,
            noLabels,
            item -> findNumber(item, "partitions.count", 1)),
        createGauge(
            "site_partitions_available",
            "Partitions that have a leader",
            site,
            noLabels,
            item -> findNumber(item, "partitions.available_count", 1)),
        createGauge(
            "scrub_pending_checks",
            "Replicas and indexes whose check is due or running",
            site,
            noLabels,
            item -> findNumber(item, "scrub.pending_count", 1)),
        createGauge(
            "scrub_replica_mismatches",
            "Mismatches between replicas in the last 24 hours",
            site,
            noLabels,
            item -> findNumber(item, "scrub.replica_mismatch_count", 1)),
        createGauge(
            "scrub_index_mismatches",
            "Wrong indexes in the last 24 hours",
            site,
            noLabels,
            item -> findNumber(item, "scrub.index_mismatch_count", 1)),
        createGauge(
            "replication_backlog_bytes",
            "Deltas kept for other sites",
            site,
            noLabels,
            item -> findNumber(item, "partitions.backlog_bytes", 1)),
        createGauge(
            "replication_link_up",
            "Whether the link works in both directions",
            peers,
            peerLabels,
            item -> findText(item, "link").equals("up") ? 1.0 : 0.0),
        createGauge(
            "replication_lag_seconds",
            "Age of the newest visible state of the peer site",
            peers,
            peerLabels,
            item -> findNumber(item, "lag_ms", MILLIS_PER_SECOND)),
        createGauge(
            "replication_catch_up_ratio",
            "Progress of a catch-up from the peer site",
            peers,
            peerLabels,
            item -> findNumber(item, "catch_up.percent", 100)));
  }

  private static GaugeSnapshot createGauge(
      String name,
      String help,
      List<Value> items,
      Function<Value, Labels> labelReader,
      Function<Value, @Nullable Double> valueReader) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("curie_" + name).help(help);
    for (Value item : items) {
      Double value = valueReader.apply(item);
      if (value != null) {
        gauge.dataPoint(
            GaugeDataPointSnapshot.builder().labels(labelReader.apply(item)).value(value).build());
      }
    }
    return gauge.build();
  }

  private static @Nullable Double countDownNodes(Value status) {
    if (!(findMember(status, "nodes") instanceof Value.ArrayValue nodes)) {
      return null;
    }
    return (double)
        nodes.elements().stream().filter(node -> findText(node, "state").equals("down")).count();
  }

  private static @Nullable Double findNumber(Value item, String path, double divisor) {
    return findMember(item, path) instanceof Value.NumberValue number
        ? number.toBigDecimal().doubleValue() / divisor
        : null;
  }

  private static String findText(Value item, String path) {
    return findMember(item, path) instanceof Value.StringValue text ? text.value() : "";
  }

  private static @Nullable Value findMember(Value item, String path) {
    return item instanceof Value.ObjectValue object ? object.get(FieldPath.parse(path)) : null;
  }
}
