package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.FullSyncStatus;
import io.curie.runtime.Clock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times and logs the steps of catch-ups, and warns of full syncs. */
final class CatchUpLogger {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpLogger.class);
  private static final int WARNING_INDEX_PERCENT = 50;

  private final Clock clock;
  private long stepStartNanos;
  private FullSyncStatus lastStatus = FullSyncStatus.NONE;

  CatchUpLogger(Clock clock) {
    this.clock = clock;
    stepStartNanos = clock.getMonotonicNanos();
  }

  /** Records the catch-ups that two consecutive epochs list. */
  void recordStep(@Nullable CatchUp before, @Nullable CatchUp after) {
    long stepMillis = Duration.ofNanos(clock.getMonotonicNanos() - stepStartNanos).toMillis();
    if (before == null && after != null) {
      LOG.info("Catch-up {} from site {} started", after.id(), after.sourceSite());
    } else if (before != null && after == null) {
      LOG.info("Catch-up {} was {}", before.id(), before.isAdmitted() ? "applied" : "aborted");
    } else if (before == null || after == null || before.equals(after)) {
      return;
    } else if (after.isAdmitted()) {
      LOG.info("Catch-up {} was admitted after a round of {} ms", after.id(), stepMillis);
    } else {
      LOG.info(
          "Catch-up {} continues from site {} after a {} round of {} ms",
          after.id(),
          after.sourceSite(),
          before.round().number() == after.round().number() ? "partial" : "complete",
          stepMillis);
    }
    stepStartNanos = clock.getMonotonicNanos();
  }

  void recordFullSyncs(FullSyncStatus status) {
    if (status.receivingCount() > 0 && lastStatus.receivingCount() == 0) {
      LOG.warn("The catch-up is a full sync of at least {} partitions", status.receivingCount());
    }
    if (status.indexPercent() >= WARNING_INDEX_PERCENT
        && lastStatus.indexPercent() < WARNING_INDEX_PERCENT) {
      LOG.warn(
          "A change index is {}% full; beyond 100%, a site that lags needs a full sync",
          status.indexPercent());
    }
    if (status.droppedCount() > lastStatus.droppedCount()) {
      LOG.warn(
          "{} partitions have dropped their change index; a site that lags needs a full sync",
          status.droppedCount());
    }
    lastStatus = status;
  }
}
