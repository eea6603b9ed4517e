package io.curie.shard;

import io.curie.control.api.EpochService;
import io.curie.runtime.Environment;
import java.time.Duration;

/** Tracks whether this shard reaches a majority of the control group, without which writes fail. */
final class MajorityMonitor {
  private static final Duration POLL_PERIOD = Duration.ofMillis(500);
  private static final Duration CONTACT_LIFETIME = Duration.ofSeconds(2);

  private final Environment environment;
  private final EpochService epochs;
  private long expiryNanos = Long.MIN_VALUE;

  MajorityMonitor(Environment environment, EpochService epochs) {
    this.environment = environment;
    this.epochs = epochs;
  }

  void start() {
    environment.scheduler().repeat(POLL_PERIOD, this::pollMajority);
  }

  boolean hasMajority() {
    return epochs.hasCoordinator() || environment.clock().getMonotonicNanos() < expiryNanos;
  }

  /** A coordinator proves a majority at no cost. During its election, the register does. */
  private void pollMajority() {
    if (epochs.hasCoordinator()) {
      recordContact();
    } else if (epochs.getLatestEpoch() != null) {
      epochs.readCurrentEpoch(
          epoch -> {
            if (epoch != null) {
              recordContact();
            }
          });
    }
  }

  private void recordContact() {
    expiryNanos = environment.clock().getMonotonicNanos() + CONTACT_LIFETIME.toNanos();
  }
}
