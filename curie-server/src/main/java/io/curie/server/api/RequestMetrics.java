package io.curie.server.api;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** Counts and times a node's client requests. Thread-safe. */
public final class RequestMetrics {
  private static final double[] BUCKET_SECONDS = {
    0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5
  };

  private final Map<Operation, DistributionDataPoint> durations = new EnumMap<>(Operation.class);
  private final Counter errors;

  public RequestMetrics(PrometheusRegistry registry) {
    Histogram histogram =
        Histogram.builder()
            .name("curie_request_duration_seconds")
            .help("Time from a parsed request to its result")
            .labelNames("operation")
            .classicOnly()
            .classicUpperBounds(BUCKET_SECONDS)
            .withoutExemplars()
            .register(registry);
    for (Operation operation : Operation.values()) {
      durations.put(operation, histogram.labelValues(operation.label));
    }
    errors =
        Counter.builder()
            .name("curie_request_errors_total")
            .help("Failed requests and failed operations of bulks")
            .labelNames("code")
            .withoutExemplars()
            .register(registry);
    for (ErrorCode code : ErrorCode.values()) {
      errors.initLabelValues(code.getWireName());
    }
  }

  void recordDuration(Operation operation, long durationNanos) {
    Objects.requireNonNull(durations.get(operation)).observe(Unit.nanosToSeconds(durationNanos));
  }

  void recordErrors(Response response) {
    if (response instanceof Response.Failure failure) {
      errors.labelValues(failure.code().getWireName()).inc();
    } else if (response instanceof Response.BulkResults bulk) {
      bulk.results().forEach(this::recordErrors);
    }
  }
}
