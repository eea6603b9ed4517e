package io.curie.server.monitoring;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exports the site's status document as gauges. A value that is unknown has no sample. */
final class StatusCollector implements MultiCollector {
  private static final double MILLIS_PER_SECOND = 1000;
  private static final List<String> WARNING_CODES =
      List.of(
          "zone_loss",
          "rebuild_space",
          "release_mismatch",
          "incompatible_release",
          "replication_lag",
          "slow_node");

  private final Supplier<Value> statusSource;

  StatusCollector(Supplier<Value> statusSource) {
    this.statusSource = statusSource;
  }

  @Override
  public MetricSnapshots collect() {
    Value status = statusSource.get();
    List<Value> peers = listElements(status, "peers");
    return new MetricSnapshots(
        Stream.of(
                createOperationGauges(status, peers),
                createReplicationGauges(status, peers),
                createStageGauges(peers))
            .flatMap(MetricSnapshots::stream)
            .toList());
  }

  private static MetricSnapshots createStageGauges(List<Value> peers) {
    record PeerStage(Labels labels, Value stage) {}
    List<PeerStage> stages = new ArrayList<>();
    for (Value peer : peers) {
      for (Value stage : listElements(peer, "lag_stages")) {
        Labels labels =
            Labels.of("peer_site", findText(peer, "site"), "stage", findText(stage, "stage"));
        stages.add(new PeerStage(labels, stage));
      }
    }
    return MetricSnapshots.of(
        createGauge(
            "replication_stage_lag_seconds",
            "Age of the peer site's oldest write that has not passed the stage",
            stages,
            PeerStage::labels,
            item -> findNumber(item.stage(), "lag_ms", MILLIS_PER_SECOND)),
        createGauge(
            "replication_slowest_partition",
            "The partition that is furthest behind in the stage",
            stages,
            PeerStage::labels,
            item -> findNumber(item.stage(), "partition", 1)),
        createGauge(
            "replication_slowest_node",
            "The id of the node that leads the slowest partition",
            stages,
            PeerStage::labels,
            item -> findNumber(item.stage(), "node", 1)));
  }

  private static MetricSnapshots createOperationGauges(Value status, List<Value> peers) {
    List<Value> sites = Stream.concat(Stream.of(status), peers.stream()).toList();
    return MetricSnapshots.of(
        createGauge(
            "release",
            "1, labelled with the release that this node runs",
            List.of(Release.VERSION),
            release -> Labels.of("release", release),
            _ -> 1.0),
        createGauge(
            "site_availability",
            "1, labelled with the status of /sitez",
            List.of(findText(status, "availability")),
            name -> Labels.of("availability", name),
            name -> name.isEmpty() ? null : 1.0),
        createGauge(
            "site_warning",
            "Whether the status has the warning",
            WARNING_CODES,
            code -> Labels.of("code", code),
            code ->
                (double)
                    listElements(status, "warnings").stream()
                        .filter(warning -> findText(warning, "code").equals(code))
                        .count()),
        createGauge(
            "outage_partitions",
            "Partitions without a majority, in this site or another",
            sites.stream()
                .filter(
                    site -> !List.of("", "no_coordinator").contains(findText(site, "availability")))
                .toList(),
            site ->
                Labels.of(
                    "stalled_site",
                    findText(site, "site"),
                    "nodes_to_start",
                    listElements(site, "outage.nodes_to_start").stream()
                        .map(id -> Long.toString(id.asLong()))
                        .collect(Collectors.joining(","))),
            site -> (double) listElements(site, "outage.partitions").size()),
        createSiteGauge(
            "site_last_backup_timestamp_seconds",
            "End of the site's last backup, or 0",
            findNumber(status, "last_backup_ms", MILLIS_PER_SECOND)));
  }

  private static MetricSnapshots createReplicationGauges(Value status, List<Value> peers) {
    Function<Value, Labels> peerLabels = peer -> Labels.of("peer_site", findText(peer, "site"));
    return MetricSnapshots.of(
        createSiteGauge(
            "site_healthy",
            "Whether the site's state is healthy",
            findText(status, "state").equals("healthy") ? 1.0 : 0.0),
        createSiteGauge("site_epoch", "The site's latest epoch", findNumber(status, "epoch", 1)),
        createSiteGauge(
            "site_nodes_down", "Nodes of the site that do not respond", countDownNodes(status)),
        createSiteGauge(
            "site_partitions", "Partitions of the site", findNumber(status, "partitions.count", 1)),
        createSiteGauge(
            "site_partitions_available",
            "Partitions that have a leader",
            findNumber(status, "partitions.available_count", 1)),
        createSiteGauge(
            "scrub_pending_checks",
            "Replicas and indexes whose check is due or running",
            findNumber(status, "scrub.pending_count", 1)),
        createSiteGauge(
            "scrub_replica_mismatches",
            "Mismatches between replicas in the last 24 hours",
            findNumber(status, "scrub.replica_mismatch_count", 1)),
        createSiteGauge(
            "scrub_index_mismatches",
            "Wrong indexes in the last 24 hours",
            findNumber(status, "scrub.index_mismatch_count", 1)),
        createSiteGauge(
            "replication_backlog_bytes",
            "Deltas kept for other sites",
            findNumber(status, "partitions.backlog_bytes", 1)),
        createSiteGauge(
            "replication_change_index_ratio",
            "Keys in the fullest change index, relative to the bound that forces a full sync",
            findNumber(status, "partitions.change_index_percent", 100)),
        createSiteGauge(
            "replication_dropped_change_indexes",
            "Partitions from which a lagging site needs a full sync",
            findNumber(status, "partitions.change_index_dropped_count", 1)),
        createSiteGauge(
            "replication_former_incarnation_sites",
            "Rebuilt sites whose former incarnation is not retired, so that no tombstone is pruned",
            findMember(status, "former_incarnation_sites") instanceof Value.ArrayValue sites
                ? Double.valueOf(sites.elements().size())
                : null),
        createGauge(
            "replication_full_sync_partitions",
            "Partitions that receive a full sync from the peer site",
            peers,
            peerLabels,
            item ->
                Objects.requireNonNullElse(findNumber(item, "catch_up.full_sync_count", 1), 0.0)),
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
            "Estimated progress of the whole catch-up from the peer site",
            peers,
            peerLabels,
            item -> findNumber(item, "catch_up.percent", 100)));
  }

  private static GaugeSnapshot createSiteGauge(String name, String help, @Nullable Double value) {
    return createGauge(name, help, List.of(Labels.EMPTY), labels -> labels, _ -> value);
  }

  private static <T> GaugeSnapshot createGauge(
      String name,
      String help,
      List<T> items,
      Function<T, Labels> labelReader,
      Function<T, @Nullable Double> valueReader) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("curie_" + name).help(help);
    for (T item : items) {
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

  private static List<Value> listElements(Value item, String path) {
    return findMember(item, path) instanceof Value.ArrayValue array ? array.elements() : List.of();
  }

  private static String findText(Value item, String path) {
    return findMember(item, path) instanceof Value.StringValue text ? text.value() : "";
  }

  private static @Nullable Value findMember(Value item, String path) {
    return item instanceof Value.ObjectValue object ? object.get(FieldPath.parse(path)) : null;
  }
}
