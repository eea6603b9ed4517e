package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sites that admit this site's epochs promptly, as those on its side of a split do. A local
 * write depends on all that this site has admitted, so it is invisible to an in-sync site that has
 * admitted less. Hence a site that heals must not run ahead of its in-sync sites.
 */
final class InSyncSites {
  /** A site becomes an in-sync site below this lag. */
  private static final long PROMPT_LAG_NANOS = Duration.ofMillis(2500).toNanos();

  /**
   * Beyond this lag a site ceases to be an in-sync site, so a stalled one delays nobody for longer.
   */
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(15).toNanos();

  /** An actor with more epochs than this left to admit starts to be replayed; 5 s of writes. */
  private static final int REPLAY_START_EPOCH_COUNT = 50;

  private static final int REPLAY_END_EPOCH_COUNT = 4;

  /**
   * Behind long links, the limit of a replay itself keeps more epochs back. So a replay also ends
   * once it has had at most this many left for {@link #SETTLING_TIME}.
   */
  private static final int STEADY_EPOCH_COUNT = 25;

  /** The wait for a site that neither stages a replayed actor nor starts a catch-up. */
  private static final long REPLAY_TIMEOUT_NANOS = Duration.ofSeconds(6).toNanos();

  /** An in-sync site that receives no rows of its catch-up for this long is ignored. */
  static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(60);

  /** Time for all sites to find out, after a link has returned, whether they need a catch-up. */
  static final Duration SETTLING_TIME = Duration.ofSeconds(4);

  /** Since {@code startNanos}, a site has limited a replay to {@code admissibleEpoch}. */
  private record ReplayWait(long admissibleEpoch, long startNanos, boolean hasTimedOut) {}

  /** Measures how long one site takes to admit a local epoch, for one epoch at a time. */
  private final class LagMeter {
    final SiteLink link;
    final Map<Integer, ReplayWait> waitsByActor = new HashMap<>();
    long transferredBytes;
    long lastRowsNanos;
    long awaitedEpoch;
    long awaitedSinceNanos;
    long lastLagNanos = MAX_LAG_NANOS;
    boolean isInSync;

    /** Until this time, the site may have to find new sources for all of its streams. */
    long relayEndNanos = Long.MIN_VALUE;

    LagMeter(SiteLink link) {
      this.link = link;
      lastRowsNanos = clock.getMonotonicNanos();
    }

    void update(Epoch epoch) {
      PeerUpdate update = link.findLiveUpdate();
      boolean isAdmitted = update != null && update.vector().get(epoch.actor()) >= awaitedEpoch;
      if (isAdmitted || awaitedEpoch == 0) {
        lastLagNanos = awaitedEpoch == 0 ? MAX_LAG_NANOS : getWaitNanos();
        awaitedEpoch = epoch.number();
        awaitedSinceNanos = clock.getMonotonicNanos();
      }
      isInSync = getLagNanos() < (isInSync ? MAX_LAG_NANOS : PROMPT_LAG_NANOS);
      long byteCount = update == null ? transferredBytes : update.catchUp().rounds().byteCount();
      if (byteCount != transferredBytes) {
        transferredBytes = byteCount;
        lastRowsNanos = clock.getMonotonicNanos();
      }
    }

    /**
     * Returns whether to wait any longer for the site to get beyond {@code admissibleEpoch} of
     * {@code actor}. It may itself be waiting for this site to apply that epoch's successor, so the
     * wait lasts for one catch-up at most.
     */
    boolean updateWait(int actor, long admissibleEpoch, boolean isTransferring) {
      long nowNanos = clock.getMonotonicNanos();
      ReplayWait wait = waitsByActor.get(actor);
      if (wait == null || admissibleEpoch > wait.admissibleEpoch()) {
        wait = new ReplayWait(admissibleEpoch, nowNanos, /* hasTimedOut= */ false);
      }
      long deadlineNanos =
          isTransferring
              ? Math.max(wait.startNanos(), lastRowsNanos) + TRANSFER_TIMEOUT.toNanos()
              : wait.startNanos() + REPLAY_TIMEOUT_NANOS;
      if (nowNanos >= deadlineNanos) {
        wait = new ReplayWait(wait.admissibleEpoch(), wait.startNanos(), /* hasTimedOut= */ true);
      }
      waitsByActor.put(actor, wait);
      return !wait.hasTimedOut();
    }

    long getLagNanos() {
      return Math.max(lastLagNanos, getWaitNanos());
    }

    long getWaitNanos() {
      return clock.getMonotonicNanos() - awaitedSinceNanos;
    }

    @Nullable PeerUpdate findInSyncSiteUpdate() {
      return isInSync ? link.findLiveUpdate() : null;
    }
  }

  private final Clock clock;
  private final long startNanos;
  private final List<LagMeter> meters;

  /** By replayed actor, when it last had more than {@link #STEADY_EPOCH_COUNT} epochs left. */
  private final Map<Integer, Long> backlogNanosByActor = new HashMap<>();

  InSyncSites(Clock clock, List<SiteLink> links) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
    meters = links.stream().map(LagMeter::new).toList();
  }

  /** Samples the lags. To be called several times a second with the last committed epoch. */
  void updateLags(Epoch epoch) {
    meters.forEach(meter -> meter.update(epoch));
  }

  /**
   * Returns whether this term may not have found all in-sync sites other than {@code sourceSite}.
   * Its first sample includes the failover, so it needs the time for two.
   */
  boolean isMeasuring(int sourceSite) {
    return clock.getMonotonicNanos() - startNanos < 2 * PROMPT_LAG_NANOS
        && meters.stream().anyMatch(meter -> !meter.isInSync && meter.link.getSite() != sourceSite);
  }

  List<SiteLink> listLinks() {
    return meters.stream()
        .filter(meter -> meter.findInSyncSiteUpdate() != null)
        .map(meter -> meter.link)
        .toList();
  }

  /** Records that the site of {@code link} depends on one of the {@link CatchUpRelays}. */
  void recordRelay(SiteLink link) {
    meters.stream()
        .filter(meter -> meter.link.equals(link))
        .forEach(
            meter -> meter.relayEndNanos = clock.getMonotonicNanos() + SETTLING_TIME.toNanos());
  }

  /** Returns whether an in-sync site has yet to admit a catch-up of its own. */
  boolean isAnyTransferring() {
    return getRoundStatuses().values().stream().anyMatch(RoundStatus::isTransferring);
  }

  /** Returns the state of each in-sync site's catch-up, by site index. */
  Map<Integer, RoundStatus> getRoundStatuses() {
    Map<Integer, RoundStatus> statusesBySite = new TreeMap<>();
    for (LagMeter meter : meters) {
      PeerUpdate update = meter.findInSyncSiteUpdate();
      if (update != null) {
        statusesBySite.put(meter.link.getSite(), update.catchUp().rounds());
      }
    }
    return statusesBySite;
  }

  /**
   * Lowers {@code staged}, for the actors that are being replayed, to what each in-sync site can
   * admit at once. The streams of all other actors are not delayed.
   *
   * <p>Before a catch-up, any site that is not being replayed itself counts as an in-sync site.
   * Messages that were queued at the cut may bring this site a few more epochs than that site can
   * get, whose streams now continue only beyond the gap.
   */
  VersionVector limitReplay(Epoch epoch, VersionVector staged) {
    VersionVector admitted = epoch.vector();
    CatchUp catchUp = epoch.catchUp();
    boolean precedesCatchUp =
        (catchUp != null && !catchUp.isAdmitted()) || isAnyTransferring() || isAnyLinkSettling();
    VersionVector limit = staged;
    for (LagMeter meter : meters) {
      PeerUpdate peer = meter.link.findLiveUpdate();
      Set<Integer> awaitedActors = new HashSet<>();
      if (peer != null
          && (meter.isInSync || (precedesCatchUp && !checkReplay(peer.actor(), admitted)))) {
        VersionVector admissible = peer.vector().max(peer.catchUp().admissibleEpochs());
        for (int index = 0; index < staged.size(); index++) {
          int actor = staged.getActor(index);
          long admissibleEpoch = admissible.get(actor);
          if ((checkReplay(actor, admitted)
                  || (meter.isInSync && clock.getMonotonicNanos() < meter.relayEndNanos))
              && admissibleEpoch < staged.get(actor)) {
            awaitedActors.add(actor);
            if (meter.updateWait(
                actor, admissibleEpoch, peer.catchUp().rounds().isTransferring())) {
              limit = limit.with(actor, Math.min(limit.get(actor), admissibleEpoch));
            }
          }
        }
      }
      meter.waitsByActor.keySet().retainAll(awaitedActors);
    }
    return limit;
  }

  /** Returns whether the last {@link #limitReplay} has lowered {@code actor}. */
  boolean isReplayLimited(int actor) {
    return meters.stream()
        .map(meter -> meter.waitsByActor.get(actor))
        .anyMatch(wait -> wait != null && !wait.hasTimedOut());
  }

  /** Returns whether an in-sync site awaits rows, and has received none for {@code duration}. */
  boolean isAnyTransferIdle(Duration duration) {
    for (LagMeter meter : meters) {
      PeerUpdate update = meter.findInSyncSiteUpdate();
      if (update != null
          && update.catchUp().rounds().isAwaitingRows()
          && clock.getMonotonicNanos() - meter.lastRowsNanos >= duration.toNanos()) {
        return true;
      }
    }
    return false;
  }

  private boolean isAnyLinkSettling() {
    return meters.stream().anyMatch(meter -> isInReconnectGracePeriod(meter.link));
  }

  private static boolean isInReconnectGracePeriod(SiteLink link) {
    return link.hasReturnedWithin(SETTLING_TIME);
  }

  /** Updates and returns whether {@code actor} is being replayed. */
  private boolean checkReplay(int actor, VersionVector admitted) {
    long newestEpoch = 0;
    for (LagMeter meter : meters) {
      if (meter.link.getSite() == Actor.getSite(actor) && isInReconnectGracePeriod(meter.link)) {
        // The first updates may have been queued since the cut, and so hide the lag.
        return true;
      }
      // An outage of the source does not end the replay, whose catch-ups wait for its return.
      PeerUpdate update = meter.link.findMergeableUpdate();
      if (update != null) {
        newestEpoch = Math.max(newestEpoch, update.vector().get(actor));
      }
    }
    long remainingCount = newestEpoch - admitted.get(actor);
    Long backlogNanos = backlogNanosByActor.get(actor);
    long nowNanos = clock.getMonotonicNanos();
    if (remainingCount > (backlogNanos == null ? REPLAY_START_EPOCH_COUNT : STEADY_EPOCH_COUNT)) {
      backlogNanosByActor.put(actor, nowNanos);
    } else if (backlogNanos != null
        && (remainingCount <= REPLAY_END_EPOCH_COUNT
            || nowNanos - backlogNanos >= SETTLING_TIME.toNanos())) {
      backlogNanosByActor.remove(actor);
    }
    return backlogNanosByActor.containsKey(actor);
  }
}
