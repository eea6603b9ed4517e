package io.curie.server.monitoring;

import io.curie.runtime.Scheduler;
import io.curie.storage.Store;
import io.curie.storage.StoreStatistics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Exports the compactions, the block cache and the loads of each shard's store. Thread-safe. */
final class StoreMetrics {
  private final PrometheusRegistry registry;
  private final Map<String, StoreStatistics> statisticsByShard = new ConcurrentHashMap<>();

  StoreMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    addGauge(
        "curie_store_compaction_backlog_bytes",
        "Bytes that compactions must rewrite to bring each level to its target size",
        store -> (double) store.files().compactionBacklogBytes());
    addGauge(
        "curie_store_level0_files",
        "The most level-0 files of any table of the store",
        store -> (double) store.files().level0FileCount());
    addCounter("curie_store_writes_total", "Puts and deletes of rows", StoreStatistics::writeCount);
    addCounter(
        "curie_store_block_cache_hits_total",
        "Blocks of data files that were found in the block cache",
        store -> store.files().blockCacheHitCount());
    addCounter(
        "curie_store_block_cache_misses_total",
        "Blocks that were read from data files, also by scans and compactions",
        store -> store.files().blockCacheMissCount());
    addCounter(
        "curie_store_loaded_keys_total",
        "Rows that other threads have loaded for the shard",
        store -> store.loads().keyCount());
    addCounter(
        "curie_store_load_batches_total",
        "Multi-gets that loaded those rows",
        store -> store.loads().batchCount());
    addCounter(
        "curie_store_blocking_record_reads_total",
        "Records that the shard's own thread had to get from the data files",
        store -> store.loads().blockingRecordReadCount());
  }

  /** Samples {@code store} periodically. Call on its thread. */
  void observeStore(String shard, Store store, Scheduler scheduler) {
    store.readStatistics(
        statistics -> {
          statisticsByShard.put(shard, statistics);
          scheduler.schedule(
              ShardMetrics.SAMPLE_PERIOD, () -> observeStore(shard, store, scheduler));
        });
  }

  private void addCounter(String name, String help, ToLongFunction<StoreStatistics> value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("shard")
        .callback(
            counter ->
                statisticsByShard.forEach(
                    (shard, statistics) ->
                        counter.call((double) value.applyAsLong(statistics), shard)))
        .register(registry);
  }

  private void addGauge(String name, String help, ToDoubleFunction<StoreStatistics> value) {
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
