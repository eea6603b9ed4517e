package io.curie.control.api;

import io.curie.crdt.VersionVector;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's access to the site's published epochs. */
public interface EpochService {
  /** Returns the newest epoch known to be published, or null before the first one is known. */
  @Nullable Epoch getLatestEpoch();

  /** Returns {@link Epoch#asOfMillis} of an epoch that all later reads include; it may be empty. */
  default List<Long> getAsOfMillis() {
    Epoch epoch = getLatestEpoch();
    return epoch == null ? List.of() : epoch.asOfMillis();
  }

  /**
   * Calls {@code callback} with a published epoch that is at least as new as every epoch that any
   * shard of the site had learned before this call, or with null if no majority of the control
   * members answers within about a second. Listeners learn the epoch before {@code callback} does.
   * The callback never runs during this call.
   */
  void readCurrentEpoch(Consumer<@Nullable Epoch> callback);

  /** Returns, per actor, the mark of the last epoch of {@code epochs} whose term is known here. */
  default List<CoordinatorTermMark> listTermMarks(VersionVector epochs) {
    return List.of();
  }

  /**
   * Compares a mark of an admitted epoch. The result is undecided for about a second at most, if
   * there is a coordinator.
   */
  default CoordinatorTermMark.Match matchTermMark(CoordinatorTermMark mark) {
    return CoordinatorTermMark.Match.SAME_BRANCH;
  }

  /** Registers {@code listener} for each newer published epoch. Epochs may be skipped. */
  void addListener(Consumer<Epoch> listener);

  /** Returns the last epoch whose grant the shard's leaders must no longer use. It only grows. */
  long getReleasedEpoch();

  /** Returns how long after learning an epoch the shard releases it. */
  default Duration getGrantDuration() {
    return Duration.ZERO;
  }

  /** Registers {@code listener} for each increase of {@link #getReleasedEpoch}. */
  void addReleaseListener(Runnable listener);

  /** Returns whether a coordinator has recently announced an epoch, new or not. */
  boolean hasCoordinator();

  /**
   * Sends {@code progress} to the coordinator. After a release, leaders call it on change and every
   * 200 ms.
   */
  void reportProgress(PartitionProgress progress);

  /** Tells the coordinator how far the shard's slowest leaders have come, for the status. */
  default void reportFrontiers(List<StageFrontier> frontiers) {}

  /** Tells the coordinator that rows of a catch-up wait for this shard. It counts for 2 s. */
  default void reportStagingBacklog() {}
}
