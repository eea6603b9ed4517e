package io.curie.partition.epoch;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import org.jspecify.annotations.Nullable;

/**
 * One leadership's knowledge of the current epoch. The coordinator proposes {@code e + 1} only
 * after every partition has reported the release of {@code e}. So a leader that has not released
 * {@code e}, and whose predecessors cannot have, holds its <em>grant</em>: it knows that {@code e}
 * is current. A commit or a read barrier then rules out a successor's report.
 */
public final class EpochGrant {
  private final EpochService epochs;
  private final Runnable onFirstEpoch;
  private Epoch latest;

  /**
   * The result of this leadership's first read of the register, or 0. No predecessor reported more.
   */
  private long firstEpochNumber;

  public EpochGrant(EpochService epochs, Epoch latest, Runnable onFirstEpoch) {
    this.epochs = epochs;
    this.latest = latest;
    this.onFirstEpoch = onFirstEpoch;
  }

  /** Reads the register, unless that has succeeded once. */
  public void readFirstEpoch() {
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

  public void learnEpoch(Epoch epoch) {
    latest = epoch;
  }

  /** Returns whether this leadership holds the grant of the latest epoch. */
  public boolean isHeld() {
    return firstEpochNumber != 0 && latest.number() > getReleasedEpoch();
  }

  /** Returns whether {@code epochNumber} needed a release that no predecessor can have reported. */
  public boolean followsOwnRelease(long epochNumber) {
    return firstEpochNumber != 0 && epochNumber > firstEpochNumber + 1;
  }

  public long getReleasedEpoch() {
    return Math.max(firstEpochNumber, epochs.getReleasedEpoch());
  }

  /** Returns the current epoch if this leadership holds its grant, or else null. */
  public @Nullable Epoch findGrantedEpoch() {
    return isHeld() ? latest : null;
  }
}
