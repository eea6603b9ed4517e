package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.TransferSize;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the connected sites whose changes have stopped arriving, for the status. */
final class StallDetector {
  private static final long STALL_NANOS = Duration.ofSeconds(15).toNanos();

  /** A site that starts fewer epochs during the stall has stopped itself, and reports that. */
  private static final int MIN_PEER_EPOCH_COUNT = 5;

  /** What the admission of a site's changes waits for. */
  enum Cause {
    /** Some partitions do not release the local epoch. */
    EPOCH,
    /** Some partitions receive no rows. */
    CATCH_UP,
    /** Some partitions receive no deltas. */
    STREAM,
    /** The changes are staged, but one of the {@link InSyncSites} has yet to get them. */
    NEIGHBOR,
    /** The changes are staged, but depend on those of a third site. */
    DEPENDENCY
  }

  /** A stall, and the partitions that cause it. */
  record Stall(Cause cause, List<Integer> partitions) {}

  private record Progress(long admittedEpoch, long catchUpBytes, long peerEpoch, long nanos) {}

  private final Clock clock;
  private final ProgressTable progress;
  private final List<SiteLink> links;
  private final InSyncSites inSyncSites;
  private final Map<Integer, Progress> lastProgressBySite = new HashMap<>();
  private final Map<Integer, Stall> stallsBySite = new HashMap<>();
  private long epochNumber;
  private long epochStartNanos;

  StallDetector(
      Clock clock, ProgressTable progress, List<SiteLink> links, InSyncSites inSyncSites) {
    this.inSyncSites = inSyncSites;
    this.clock = clock;
    this.progress = progress;
    this.links = links;
  }

  /** Returns the stalls that the last {@link #updateStalls} found, by site index. */
  Map<Integer, Stall> getStalls() {
    return Map.copyOf(stallsBySite);
  }

  /** To be called about twice a second with the last committed epoch. */
  void updateStalls(Epoch epoch) {
    long nowNanos = clock.getMonotonicNanos();
    long catchUpBytes = TransferSize.sum(progress.listCurrent()).byteCount();
    if (epoch.number() != epochNumber) {
      epochNumber = epoch.number();
      epochStartNanos = nowNanos;
    }
    stallsBySite.clear();
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update == null) {
        lastProgressBySite.remove(link.getSite());
        continue;
      }
      long admittedEpoch = epoch.vector().get(update.actor());
      Progress last = lastProgressBySite.get(link.getSite());
      if (last == null
          || last.admittedEpoch() != admittedEpoch
          || last.catchUpBytes() != catchUpBytes) {
        lastProgressBySite.put(
            link.getSite(), new Progress(admittedEpoch, catchUpBytes, update.getEpoch(), nowNanos));
      } else if (nowNanos - last.nanos() >= STALL_NANOS
          && update.getEpoch() - last.peerEpoch() >= MIN_PEER_EPOCH_COUNT) {
        stallsBySite.compute(link.getSite(), (_, _) -> findStall(epoch, update.actor()));
      }
    }
  }

  /**
   * Returns null while a catch-up has all its rows, and sweeps or waits for a neighbor's
   * progressing transfer.
   */
  private @Nullable Stall findStall(Epoch epoch, int actor) {
    List<Integer> unreleased =
        progress.listPartitionsWithout(report -> report.releasedEpoch() >= epoch.number());
    if (clock.getMonotonicNanos() - epochStartNanos >= STALL_NANOS / 2) {
      return new Stall(Cause.EPOCH, unreleased);
    }
    CatchUp catchUp = epoch.catchUp();
    if (catchUp != null && !catchUp.isAdmitted()) {
      List<Integer> incomplete =
          progress.listPartitionsWithout(report -> report.catchUp().completedFraction() >= 1);
      if (!incomplete.isEmpty()) {
        return new Stall(Cause.CATCH_UP, incomplete);
      }
      return inSyncSites.isAnyTransferIdle(Duration.ofNanos(STALL_NANOS))
          ? new Stall(Cause.NEIGHBOR, List.of())
          : null;
    }
    List<Integer> unstaged =
        progress.listPartitionsWithout(
            report -> report.admissibleEpochs().get(actor) > epoch.vector().get(actor));
    if (!unstaged.isEmpty()) {
      return new Stall(Cause.STREAM, unstaged);
    }
    return new Stall(
        inSyncSites.isReplayLimited(actor) ? Cause.NEIGHBOR : Cause.DEPENDENCY, List.of());
  }
}
