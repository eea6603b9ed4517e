package io.curie.shard;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds requests until the site has everything that a version from any site saw. */
final class VersionWaiter {
  /** Spans an idle origin's epoch, its delivery and its admission. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Failure SITE_BEHIND =
      new Failure(ErrorCode.SITE_BEHIND, "this site does not have everything that the version saw");
  private static final Failure EPOCH_UNREADABLE =
      new Failure(ErrorCode.NO_QUORUM, "no majority of the control group answered");

  private record Waiter(
      long id, VersionVector version, Runnable onCovered, Consumer<Response> onFailure) {}

  private final Scheduler scheduler;
  private final EpochService epochs;
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private long waiterCount;

  VersionWaiter(Scheduler scheduler, EpochService epochs) {
    this.scheduler = scheduler;
    this.epochs = epochs;
    epochs.addListener(this::onEpoch);
  }

  /** Runs {@code onCovered} once a published epoch covers {@code version}, or fails on timeout. */
  void awaitVersion(VersionVector version, Runnable onCovered, Consumer<Response> onFailure) {
    Epoch latest = epochs.getLatestEpoch();
    if (latest != null && latest.vector().covers(version)) {
      onCovered.run();
      return;
    }
    long id = ++waiterCount;
    waiters.put(id, new Waiter(id, version, onCovered, onFailure));
    var timeout =
        new Object() {
          Failure failure = EPOCH_UNREADABLE;
        };
    scheduler.schedule(TIMEOUT, () -> complete(id, timeout.failure));
    // Listeners learn the result, which makes up for a lost push of the epoch.
    epochs.readCurrentEpoch(
        epoch -> timeout.failure = epoch == null ? EPOCH_UNREADABLE : SITE_BEHIND);
  }

  private void onEpoch(Epoch epoch) {
    for (Waiter waiter : List.copyOf(waiters.values())) {
      if (epoch.vector().covers(waiter.version())) {
        // Deferred, so that the partitions, which also listen, learn the epoch first.
        scheduler.defer(() -> complete(waiter.id(), null));
      }
    }
  }

  private void complete(long id, @Nullable Failure failure) {
    Waiter waiter = waiters.remove(id);
    if (waiter != null && failure == null) {
      waiter.onCovered().run();
    } else if (waiter != null) {
      waiter.onFailure().accept(failure);
    }
  }
}
