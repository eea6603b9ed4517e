package io.curie.shard.catalog.cache;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Runs until the site opens, which waits for the indexes that its first sync defines.
 *
 * @param listener receives the epochs whose indexes this shard has all built
 */
public record FirstBuildReporter(
    Scheduler scheduler,
    SiteDirectory directory,
    EpochService epochs,
    CatalogCache catalogs,
    IndexBuilder indexBuilder,
    LongConsumer listener) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  public void schedulePoll() {
    scheduler.schedule(POLL_INTERVAL, this::pollIndexes);
  }

  private void pollIndexes() {
    Epoch epoch = epochs.getLatestEpoch();
    if (epoch == null || !directory.hasLayout()) {
      schedulePoll();
    } else if (!directory.getLayout().isOpen()) {
      catalogs.refresh(
          isCurrent -> {
            if (isCurrent && indexBuilder.listBuildingIndexes().isEmpty()) {
              listener.accept(epoch.number());
            }
            schedulePoll();
          });
    }
  }
}
