package io.curie.partition.leader;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import org.jspecify.annotations.Nullable;

/**
 * One leadership's knowledge of the current epoch. The coordinator proposes {@code e + 1} only
 * after every partition has reported the release of {@code e}. So a leader that has not released
 * {@code e}, and whose predecessors cannot have, holds its <em>grant</em>: it knows that {@code e}
 * is current. A commit or a read barrier then rules out a successor's report.
 */
final class EpochGrant {
  private final EpochService epochs;
  private final Runnable onFirstEpoch;
  private Epoch latest;

  /**
   * The result of this leadership's first read of the register, or 0. No predecessor reported more.
   */
  private long firstEpochNumber;

  EpochGrant(EpochService epochs, Epoch latest, Runnable onFirstEpoch) {
    this.epochs = epochs;
    this.latest = latest;
    this.onFirstEpoch = onFirstEpoch;
  }

  /** Reads the register, unless that has succeeded once. */
  void readFirstEpoch() {
    if (firstEpochNumber == 0) {
      epochs.readCurrentEpoch(
          epoch -> {
            if (epoch != null && firstEpochNumber == 0) {
              firstEpochNumber = epoch.number();
              onFirstEpoch.run();
            }
          });
    }
  }

  void learnEpoch(Epoch epoch) {
    latest = epoch;
  }

  /** Returns whether this leadership holds the grant of the latest epoch. */
  boolean isHeld() {
    return firstEpochNumber != 0 && latest.number() > getReleasedEpoch();
  }

  /** Returns whether {@code epochNumber} needed a release that no predecessor can have reported. */
  boolean followsOwnRelease(long epochNumber) {
    return firstEpochNumber != 0 && epochNumber > firstEpochNumber + 1;
  }

  long getReleasedEpoch() {
    return Math.max(firstEpochNumber, epochs.getReleasedEpoch());
  }

  /** Returns the current epoch if this leadership holds its grant, or else null. */
  @Nullable Epoch findGrantedEpoch() {
    return isHeld() ? latest : null;
  }
}
