package io.curie.shard.query;

import io.curie.control.api.EpochService;
import io.curie.protocol.ScanSegment;
import io.curie.shard.rpc.ReplicaReply.Changes;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Polls a segment of a table's change feed once for all requests of a shard that wait for it. */
public final class FeedWatcher {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);

  private record WatchKey(String table, ScanSegment segment) {}

  private record Waiter(FeedProgress progress, BooleanSupplier isWaitOver, Runnable onResumed) {}

  private final SiteClient siteClient;
  private final EpochService epochs;
  private final Map<WatchKey, Watch> watches = new HashMap<>();

  public FeedWatcher(SiteClient siteClient, EpochService epochs) {
    this.siteClient = siteClient;
    this.epochs = epochs;
  }

  EpochService getEpochs() {
    return epochs;
  }

  /**
   * Runs {@code onResumed} later, once {@code table} may have a change after {@code progress} or
   * {@code isWaitOver} holds. Before that, it moves {@code progress} past other tables' changes.
   */
  void awaitChange(
      String table, FeedProgress progress, BooleanSupplier isWaitOver, Runnable onResumed) {
    var key = new WatchKey(table, progress.getSegment());
    Watch watch = watches.get(key);
    if (watch == null) {
      watch = new Watch(key, progress);
      watches.put(key, watch);
      watch.schedulePoll(/* hasMore= */ false);
    }
    if (progress.hasReached(watch.startPositions)) {
      watch.waiters.add(new Waiter(progress, isWaitOver, onResumed));
    } else {
      siteClient.schedule(MIN_POLL_INTERVAL, onResumed);
    }
  }

  /** The table has no change between {@link #startPositions} and {@link #progress}. */
  private final class Watch {
    final WatchKey key;
    final List<Long> startPositions;
    final FeedProgress progress;
    final List<Waiter> waiters = new ArrayList<>();
    Duration pollInterval = MIN_POLL_INTERVAL;

    Watch(WatchKey key, FeedProgress start) {
      this.key = key;
      startPositions = start.getPositions();
      progress =
          new FeedProgress(FeedCursor.createInitial(/* actor= */ 0, key.segment()), siteClient);
      progress.skipTo(start);
    }

    void schedulePoll(boolean hasMore) {
      var selection = new FeedProgress.Selection(key.table(), 1, null);
      siteClient.schedule(
          hasMore ? Duration.ZERO : pollInterval,
          () ->
              progress.readRound(
                  siteClient,
                  epochs,
                  null,
                  selection,
                  this::checkParts,
                  _ -> resumeWaiters(_ -> true)));
      pollInterval = Collections.min(List.of(pollInterval.multipliedBy(2), MAX_POLL_INTERVAL));
    }

    void checkParts(List<Part<Changes>> parts) {
      boolean isChanged = parts.stream().anyMatch(part -> !part.reply().changes().isEmpty());
      if (!isChanged) {
        progress.advance(parts, List.of());
      }
      resumeWaiters(waiter -> isChanged || waiter.isWaitOver().getAsBoolean());
      if (!waiters.isEmpty()) {
        schedulePoll(parts.stream().anyMatch(part -> part.reply().hasMore()));
      }
    }

    void resumeWaiters(Predicate<Waiter> isResumed) {
      waiters.removeIf(
          waiter -> {
            if (!isResumed.test(waiter)) {
              return false;
            }
            waiter.progress().skipTo(progress);
            siteClient.schedule(Duration.ZERO, waiter.onResumed());
            return true;
          });
      if (waiters.isEmpty()) {
        watches.remove(key);
      }
    }
  }
}
