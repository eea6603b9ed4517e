package io.curie.control.coordinator;

import io.curie.control.api.TransferSize;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides how many rounds one catch-up has. The writes made during a round are left to the stream,
 * so a site asks for another round until one is short. It stops earlier if the next round would be
 * nearly as large as all earlier ones, or if the rounds stop getting shorter.
 *
 * <p>InSyncSites run their rounds in lockstep, and all repeat if one asks to. Their last pins are
 * then of the same age, and they admit them within one round trip of each other.
 */
final class CatchUpRounds {
  /** What a site does next. */
  enum Step {
    WAIT,
    REPEAT,
    ADMIT
  }

  /** With the delay from a pin to its round, this leaves less than a second to the stream. */
  private static final long MAX_LAST_ROUND_NANOS = Duration.ofMillis(800).toNanos();

  /** A round converges if it takes less than this part of the shortest earlier one. */
  private static final double CONVERGENCE_RATIO = 0.75;

  /** An outage may cause one such round. More show that writes outpace the transfer. */
  private static final int MAX_NONCONVERGING_ROUND_COUNT = 1;

  private record SiteProgress(long byteCount, long sinceNanos) {}

  private final Clock clock;
  private final Map<Integer, SiteProgress> progressBySite = new TreeMap<>();
  private final Set<Integer> awaitedSites = new TreeSet<>();
  private TransferSize size = TransferSize.NONE;
  private long maxByteCount;
  private long lastRowsNanos;
  private int round;
  private int stagedRound;
  private int targetRound;
  private long roundStartNanos;
  private long shortestRoundNanos = Long.MAX_VALUE;
  private int nonconvergingRoundCount;

  /** Starts in {@code round}, and asks for rounds up to {@code targetRound}. */
  CatchUpRounds(Clock clock, int round, int targetRound) {
    this.clock = clock;
    this.targetRound = targetRound;
    startRound(round);
  }

  /** Records the current round, and whether all partitions have staged it. */
  void recordProgress(int currentRound, boolean isStaged, TransferSize currentSize) {
    if (currentSize.byteCount() > maxByteCount) {
      maxByteCount = currentSize.byteCount();
      lastRowsNanos = clock.getMonotonicNanos();
    }
    size = currentSize;
    if (currentRound != round) {
      startRound(currentRound);
    }
    if (isStaged && stagedRound < round) {
      stagedRound = round;
      evaluateRound();
    }
  }

  /** Returns the time since the last rows were staged. */
  Duration getIdleDuration() {
    return Duration.ofNanos(clock.getMonotonicNanos() - Math.max(lastRowsNanos, roundStartNanos));
  }

  RoundStatus getStatus() {
    return new RoundStatus(stagedRound, getTargetRound(), size.byteCount());
  }

  /** Returns the step that follows the current round, which must be staged. */
  Step chooseStep(Map<Integer, RoundStatus> progressBySite) {
    Map<Integer, RoundStatus> active = new TreeMap<>(progressBySite);
    active
        .entrySet()
        .removeIf(inSyncSite -> !checkProgress(inSyncSite.getKey(), inSyncSite.getValue()));
    for (int site : awaitedSites) {
      if (!active.containsKey(site)
          && !progressBySite.getOrDefault(site, RoundStatus.IDLE).isAdmitted()) {
        // The pin has aged, and the in-sync site that delayed it will not ask for another round.
        evaluateRound();
      }
    }
    awaitedSites.clear();
    active.forEach(
        (site, status) -> {
          if (status.stagedRound() < round) {
            awaitedSites.add(site);
          }
        });
    if (!awaitedSites.isEmpty()) {
      return Step.WAIT;
    }
    boolean isRepeated =
        getTargetRound() > round
            || active.values().stream().anyMatch(status -> status.targetRound() > round);
    return isRepeated ? Step.REPEAT : Step.ADMIT;
  }

  private int getTargetRound() {
    return size.nextRowCount() < CONVERGENCE_RATIO * size.rowCount() ? targetRound : round;
  }

  private void startRound(int number) {
    round = number;
    stagedRound = number - 1;
    targetRound = Math.max(targetRound, number);
    roundStartNanos = clock.getMonotonicNanos();
  }

  /** Asks for another round a number of times that is logarithmic in the first one's duration. */
  private void evaluateRound() {
    long durationNanos = clock.getMonotonicNanos() - roundStartNanos;
    if (durationNanos > MAX_LAST_ROUND_NANOS) {
      if (durationNanos > CONVERGENCE_RATIO * shortestRoundNanos) {
        nonconvergingRoundCount++;
      }
      shortestRoundNanos = Math.min(shortestRoundNanos, durationNanos);
      if (nonconvergingRoundCount <= MAX_NONCONVERGING_ROUND_COUNT) {
        targetRound = Math.max(targetRound, round + 1);
      }
    }
  }

  /** Returns whether {@code site} is transferring and has not timed out. */
  private boolean checkProgress(int site, RoundStatus status) {
    if (!status.isTransferring()) {
      return false;
    }
    long nowNanos = clock.getMonotonicNanos();
    SiteProgress progress = progressBySite.get(site);
    if (progress == null || status.byteCount() > progress.byteCount()) {
      progress = new SiteProgress(status.byteCount(), nowNanos);
      progressBySite.put(site, progress);
    }
    return nowNanos - progress.sinceNanos() < InSyncSites.TRANSFER_TIMEOUT.toNanos();
  }
}
