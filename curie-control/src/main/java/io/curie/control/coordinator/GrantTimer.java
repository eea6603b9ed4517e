package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a shard's leaders release each epoch a fixed time after the shard has learned it. A release
 * is safe at any time, so the timer decides only the length of an epoch.
 */
public final class GrantTimer {
  private final Scheduler scheduler;
  private final List<Runnable> listeners = new ArrayList<>();
  private long latestEpoch;
  private long releasedEpoch;

  public GrantTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void learnEpoch(Epoch epoch) {
    latestEpoch = epoch.number();
    scheduler.schedule(
        EpochPace.GRANT_DURATION,
        () -> {
          releasedEpoch = Math.max(releasedEpoch, epoch.number());
          listeners.forEach(Runnable::run);
        });
  }

  public long getReleasedEpoch() {
    return releasedEpoch;
  }

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  boolean isRunning() {
    return latestEpoch > releasedEpoch;
  }
}
