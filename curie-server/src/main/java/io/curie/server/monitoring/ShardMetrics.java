package io.curie.server.monitoring;

import io.curie.runtime.work.WorkClass;
import io.curie.server.net.ShardLoop;
import io.curie.shard.ShardStatistics;
import io.curie.storage.Store;
import io.curie.storage.wal.FileDisk;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Exports how the shards of a node spend their time, and their conflict counts. Thread-safe. */
public final class ShardMetrics {
  private static final List<WorkClass> CATCH_UP_CLASSES =
      List.of(WorkClass.CATCH_UP_SEND, WorkClass.CATCH_UP_RECEIVE, WorkClass.WRITE_BACK);
  private static final double[] BUCKET_SECONDS = {
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.4
  };

  /** Each shard publishes its statistics, so that a scrape does not wait for a busy one. */
  static final Duration SAMPLE_PERIOD = Duration.ofMillis(500);

  private static final Duration TOKEN_SAMPLE_PERIOD = Duration.ofSeconds(5);

  private final PrometheusRegistry registry;
  private final StoreMetrics storeMetrics;
  private final CpuMetrics cpuMetrics;
  private final Histogram iterationDurations;
  private final Histogram queueDelays;
  private final Histogram syncDurations;
  private final Map<String, ShardStatistics> statisticsByShard = new ConcurrentHashMap<>();

  public ShardMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    storeMetrics = new StoreMetrics(registry);
    cpuMetrics = new CpuMetrics(registry);
    iterationDurations =
        addHistogram(
            "curie_shard_iteration_seconds", "Duration of a loop iteration, without its wait");
    queueDelays =
        addHistogram(
            "curie_shard_queue_delay_seconds", "Wait of a disk completion for the shard's loop");
    syncDurations = addHistogram("curie_log_sync_seconds", "Duration of a log write and its sync");
    addGauge(
        "curie_shard_background_share_ratio",
        "Fraction of the time that background work may take",
        ShardStatistics::backgroundShare);
    addGauge(
        "curie_shard_apply_backlog_entries",
        "Log entries that are committed but not applied",
        ShardStatistics::applyBacklogEntryCount);
    addGauge(
        "curie_shard_diverged_peers",
        "Nodes of the site that hold other writes, because a node ran on an old or cloned disk",
        ShardStatistics::divergedPeerCount);
    addGauge(
        "curie_unresolved_conflicts",
        "Records with conflicts in the partitions that the shard leads",
        ShardStatistics::conflictCount);
    addGauge(
        "curie_purge_pending_partitions",
        "Partitions whose erased or dropped data may still be in the shard's files",
        ShardStatistics::purgingPartitionCount);
    CounterWithCallback.builder()
        .name("curie_shard_work_seconds_total")
        .help("Time spent on each class of work")
        .labelNames("shard", "class")
        .callback(
            counter ->
                statisticsByShard.forEach(
                    (shard, statistics) -> reportWork(counter, shard, statistics)))
        .register(registry);
    CounterWithCallback.builder()
        .name("curie_record_cache_lookups_total")
        .help("Lookups of records and index blocks in the shard's cache")
        .labelNames("shard", "result")
        .callback(
            counter ->
                statisticsByShard.forEach(
                    (shard, statistics) -> {
                      counter.call((double) statistics.recordCache().hitCount(), shard, "hit");
                      counter.call((double) statistics.recordCache().missCount(), shard, "miss");
                    }))
        .register(registry);
    addTotal(
        "curie_leaderships_lost_total",
        "Times that a replica stopped leading, planned hand-overs included",
        ShardStatistics::lostLeadershipCount);
    addTotal(
        "curie_log_entries_total",
        "Raft entries written to the logs",
        ShardStatistics::loggedEntryCount);
    addTotal(
        "curie_query_bundles_total",
        "Bundles of index reads that the node has sent",
        statistics -> statistics.bundles().bundleCount());
    addTotal(
        "curie_bundled_reads_total",
        "Index reads in those bundles",
        statistics -> statistics.bundles().bundledReadCount());
    addTotal(
        "curie_forwarded_reads_total",
        "Index reads that the node has passed to the shard whose turn it was",
        statistics -> statistics.bundles().forwardedReadCount());
    addTotal(
        "curie_deferred_reads_total",
        "Parts of bundled reads that needed a call of their own",
        statistics -> statistics.bundles().deferredPartCount());
    addTotal(
        "curie_hedged_calls_total",
        "Slow calls of bundles that the node has also sent to other replicas",
        statistics -> statistics.bundles().hedgedCallCount());
  }

  /** Starts to observe the shard {@code shardIndex}. Call on its {@code loop}. */
  public void addShard(
      int shardIndex,
      ShardLoop loop,
      FileDisk logDisk,
      Store store,
      Supplier<ShardStatistics> statistics) {
    String shard = Integer.toString(shardIndex);
    loop.setObservers(
        createObserver(iterationDurations, shard), createObserver(queueDelays, shard));
    logDisk.setSyncObserver(createObserver(syncDurations, shard));
    cpuMetrics.addCurrentThread(shard);
    storeMetrics.observeStore(shard, store, loop.getScheduler());
    Runnable sample = () -> statisticsByShard.put(shard, statistics.get());
    sample.run();
    loop.getScheduler().repeat(SAMPLE_PERIOD, sample);
  }

  /** Returns the total time that the shards have spent on catch-ups. Any thread may call it. */
  public long getCatchUpNanos() {
    return statisticsByShard.values().stream()
        .map(ShardStatistics::workNanos)
        .flatMap(workNanos -> CATCH_UP_CLASSES.stream().map(workNanos::get))
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Exports the result of {@code expiryMillisSource}, which is {@link Long#MAX_VALUE} for none. */
  public void observeTokenExpiry(ShardLoop loop, LongSupplier expiryMillisSource) {
    var expiryMillis = new AtomicLong(Long.MAX_VALUE);
    loop.getScheduler()
        .repeat(TOKEN_SAMPLE_PERIOD, () -> expiryMillis.set(expiryMillisSource.getAsLong()));
    GaugeWithCallback.builder()
        .name("curie_token_expiry_timestamp_seconds")
        .help("Earliest expiry of a valid token that has no successor, or infinity")
        .callback(
            gauge -> {
              long millis = expiryMillis.get();
              gauge.call(
                  millis == Long.MAX_VALUE
                      ? Double.POSITIVE_INFINITY
                      : Unit.millisToSeconds(millis));
            })
        .register(registry);
  }

  private static void reportWork(
      CounterWithCallback.Callback counter, String shard, ShardStatistics statistics) {
    statistics
        .workNanos()
        .forEach(
            (workClass, nanos) ->
                counter.call(
                    Unit.nanosToSeconds(nanos), shard, workClass.name().toLowerCase(Locale.ROOT)));
  }

  private static LongConsumer createObserver(Histogram histogram, String shard) {
    DistributionDataPoint durations = histogram.labelValues(shard);
    return nanos -> durations.observe(Unit.nanosToSeconds(nanos));
  }

  private Histogram addHistogram(String name, String help) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .labelNames("shard")
        .classicOnly()
        .classicUpperBounds(BUCKET_SECONDS)
        .withoutExemplars()
        .register(registry);
  }

  private void addTotal(String name, String help, ToDoubleFunction<ShardStatistics> value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(
            counter -> counter.call(statisticsByShard.values().stream().mapToDouble(value).sum()))
        .register(registry);
  }

  private void addGauge(String name, String help, ToDoubleFunction<ShardStatistics> value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("shard")
        .callback(
            gauge ->
                statisticsByShard.forEach(
                    (shard, statistics) -> gauge.call(value.applyAsDouble(statistics), shard)))
        .register(registry);
  }
}
