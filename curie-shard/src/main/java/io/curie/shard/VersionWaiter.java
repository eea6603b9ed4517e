package io.curie.shard;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Holds requests until the site has everything that a version from any site saw. */
final class VersionWaiter {
  /** Spans an idle origin's epoch, its delivery and its admission. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private record Waiter(long id, VersionVector version, Consumer<Boolean> callback) {}

  private final Scheduler scheduler;
  private final EpochService epochs;
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private long waiterCount;

  VersionWaiter(Scheduler scheduler, EpochService epochs) {
    this.scheduler = scheduler;
    this.epochs = epochs;
    epochs.addListener(this::onEpoch);
  }

  /** Calls back with true once a published epoch covers {@code version}, or false on timeout. */
  void awaitVersion(VersionVector version, Consumer<Boolean> callback) {
    Epoch latest = epochs.getLatestEpoch();
    if (latest != null && latest.vector().covers(version)) {
      callback.accept(true);
      return;
    }
    long id = ++waiterCount;
    waiters.put(id, new Waiter(id, version, callback));
    scheduler.schedule(TIMEOUT, () -> complete(id, false));
    // Listeners learn the result, which makes up for a lost push of the epoch.
    epochs.readCurrentEpoch(_ -> {});
  }

  private void onEpoch(Epoch epoch) {
    for (Waiter waiter : List.copyOf(waiters.values())) {
      if (epoch.vector().covers(waiter.version())) {
        // Deferred, so that the partitions, which also listen, learn the epoch first.
        scheduler.defer(() -> complete(waiter.id(), true));
      }
    }
  }

  private void complete(long id, boolean isCovered) {
    Waiter waiter = waiters.remove(id);
    if (waiter != null) {
      waiter.callback().accept(isCovered);
    }
  }
}
