package io.curie.server.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import com.sun.management.ThreadMXBean;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.server.api.Backend;
import io.curie.server.net.TlsContexts;
import io.curie.shard.gateway.LocalCaller;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Renders {@code /metrics}. Thread-safe. */
public final class MetricsScraper {
  private static final long STATUS_TIMEOUT_MILLIS = 500;
  private static final Request STATUS_REQUEST =
      new Request.Admin(AdminOperation.STATUS, Value.from(Map.of()));

  /** The coordinator builds each status, so a burst of scrapes must not reach it. */
  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(1);

  private final PrometheusRegistry registry;
  private final Executor shardExecutor;
  private final Backend shard;

  /** Adds the metrics of the process, the disk, the certificate and {@code shard}'s site status. */
  public MetricsScraper(
      PrometheusRegistry registry,
      Path dataDirectory,
      @Nullable TlsContexts tls,
      Executor shardExecutor,
      Backend shard) {
    this.registry = registry;
    this.shardExecutor = shardExecutor;
    this.shard = shard;
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    File disk = dataDirectory.toFile();
    addGauge(
        "curie_disk_free_bytes",
        "Usable space on the data disk",
        () -> (double) disk.getUsableSpace());
    addGauge("curie_disk_size_bytes", "Size of the data disk", () -> (double) disk.getTotalSpace());
    if (tls != null) {
      addGauge(
          "curie_certificate_expiry_timestamp_seconds",
          "End of the node certificate's validity",
          () -> (double) tls.getCertificateExpiry().getEpochSecond());
    }
    CounterWithCallback.builder()
        .name("curie_disk_written_bytes_total")
        .help("Bytes that the process has written to disks")
        .callback(MetricsScraper::reportWrittenBytes)
        .register(registry);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    CounterWithCallback.builder()
        .name("curie_allocated_bytes_total")
        .help("Bytes that the process has allocated on the heap")
        .callback(counter -> counter.call((double) threads.getTotalThreadAllocatedBytes()))
        .register(registry);
    registry.register(
        new StatusCollector(Suppliers.memoizeWithExpiration(this::fetchStatus, MAX_STATUS_AGE)));
  }

  private static void reportWrittenBytes(CounterWithCallback.Callback counter) {
    var counters = new Properties();
    try (InputStream input = Files.newInputStream(Path.of("/proc/self/io"))) {
      counters.load(input);
      counter.call(Double.parseDouble(counters.getProperty("write_bytes")));
    } catch (IOException e) {
      // Only Linux has this file.
    }
  }

  private void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(gauge -> gauge.call(value.getAsDouble()))
        .register(registry);
  }

  /** Blocks, so it must not run on a shard's loop. Scrapes run in turn, to use at most one core. */
  public synchronized byte[] scrape() {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  /** Returns JSON null if the status is unavailable, so that a scrape works without a quorum. */
  private Value fetchStatus() {
    var status = new CompletableFuture<Value>();
    shardExecutor.execute(
        () ->
            shard.submit(
                STATUS_REQUEST,
                LocalCaller.NODE,
                response ->
                    status.complete(
                        response instanceof Response.Admin admin ? admin.result() : Value.NULL)));
    return status.completeOnTimeout(Value.NULL, STATUS_TIMEOUT_MILLIS, MILLISECONDS).join();
  }
}
