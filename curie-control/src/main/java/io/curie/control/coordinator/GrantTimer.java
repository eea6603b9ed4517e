package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a shard's leaders release each epoch the announced time after the shard has learned it. A
 * release is safe at any time, so the timer decides only the length of an epoch.
 */
public final class GrantTimer {
  private final Scheduler scheduler;
  private final List<Runnable> listeners = new ArrayList<>();
  private long latestEpoch;
  private long releasedEpoch;
  private Duration grantDuration = EpochPace.MIN_GRANT_DURATION;

  public GrantTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Sets the duration for the epochs that the shard learns from now on. */
  public void setGrantDuration(Duration duration) {
    grantDuration = duration;
  }

  public Duration getGrantDuration() {
    return grantDuration;
  }

  public void learnEpoch(Epoch epoch) {
    latestEpoch = epoch.number();
    scheduler.schedule(
        grantDuration,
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
