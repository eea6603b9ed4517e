package io.curie.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiRequest;
import io.curie.protocol.AdminOperation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reports periodically what the nodes of each site have still to verify, until it is closed. */
public final class ProgressPoller implements AutoCloseable {
  private static final int PERIOD_SECONDS = 10;

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  public ProgressPoller(List<Verifier.Site> sites, Consumer<String> output) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> sites.forEach(site -> reportProgress(site, output)),
            PERIOD_SECONDS,
            PERIOD_SECONDS,
            TimeUnit.SECONDS);
  }

  private static void reportProgress(Verifier.Site site, Consumer<String> output) {
    try {
      JsonNode progress =
          site.client().send(ApiRequest.administer(AdminOperation.VERIFY_PROGRESS, Map.of()));
      long replicaCount = progress.path("remaining_replica_count").asLong();
      long indexCount = progress.path("remaining_index_count").asLong();
      if (replicaCount + indexCount > 0) {
        output.accept(
            "%s: %d replicas and %d shard indexes remain to be checked"
                .formatted(site.name(), replicaCount, indexCount));
      }
    } catch (IOException _) {
      // The verification itself reports a site that fails.
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
