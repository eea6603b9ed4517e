package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Repeats a coordinator operation that keeps a pin or a restore alive, until it is closed. */
final class Lease implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  /** Covers a catch-up that has to be applied first. */
  private static final Duration STATE_TIMEOUT = Duration.ofHours(12);

  private final ApiClient site;
  private final ApiRequest request;
  private final ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor();

  Lease(ApiClient site, ApiRequest request) {
    this.site = site;
    this.request = request;
    long seconds = RENEWAL_INTERVAL.toSeconds();
    var _ = renewer.scheduleWithFixedDelay(this::renew, seconds, seconds, TimeUnit.SECONDS);
  }

  /** Returns the first response whose state is not one of {@code transientStates}. */
  JsonNode awaitStateOtherThan(String... transientStates) throws IOException {
    var response = new AtomicReference<JsonNode>();
    Polling.waitUntil(
        "the site is no longer " + String.join(" or ", transientStates),
        STATE_TIMEOUT,
        () -> {
          JsonNode latest = site.send(request);
          response.set(latest);
          return !List.of(transientStates).contains(latest.path("state").asText());
        });
    return Objects.requireNonNull(response.get());
  }

  @Override
  public void close() {
    renewer.shutdownNow();
    renewer.close();
  }

  private void renew() {
    try {
      site.send(request);
    } catch (IOException _) {
      // The next renewal may succeed. If the lease expires, the transfer's own requests fail.
    }
  }
}
