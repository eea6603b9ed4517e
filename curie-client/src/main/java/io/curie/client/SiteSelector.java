package io.curie.client;

import io.curie.protocol.SiteAvailability;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Chooses the site of new requests. The client leaves a site that only fails, or that reports
 * itself as not ready, and returns to its first site once that has been usable for some time.
 */
final class SiteSelector {
  /** A site reports a lost majority this long after the failure. */
  private static final long DETECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After this time in an unavailable site, any site that serves is good enough. */
  private static final long SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** After this time in a drained site, the client leaves even without its versions. */
  private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_FAILBACK_DOUBLINGS = 5;
  private static final int NO_SITE = -1;

  /** Is told of each move, after {@link #getCurrentIndex} has changed. */
  interface Listener {
    /** {@code lacksVersions} says that waiting for the client's versions would be in vain. */
    void onMove(boolean lacksVersions);
  }

  private final List<Site> sites;
  private final ClientOptions options;
  private final CausalHistory history;
  private final Listener listener;

  /** Gets the index of a site that can no longer confirm one of the client's versions. */
  private final IntConsumer onVersionDropped;

  private final Map<Integer, StandbyProbe> probesBySite = new HashMap<>();

  /** The sites that the client last left because they failed. */
  private final BitSet failedSites = new BitSet();

  /** The failures since the current site last served a request, or became the current site. */
  private final OutageTimer outage = new OutageTimer(System.nanoTime());

  private volatile int currentIndex;
  private long movedNanos = System.nanoTime();

  /** The last time at which the current site had not reported a problem. */
  private long lastReadyNanos = movedNanos;

  /** The failures of the first site soon after a return to it, or -1 before the first move. */
  private int relapseCount = -1;

  SiteSelector(
      List<Site> sites,
      ClientOptions options,
      CausalHistory history,
      Listener listener,
      IntConsumer onVersionDropped) {
    this.sites = sites;
    this.options = options;
    this.history = history;
    this.listener = listener;
    this.onVersionDropped = onVersionDropped;
  }

  /** Callable from any thread. */
  int getCurrentIndex() {
    return currentIndex;
  }

  /** Returns false for the current site, and for one that may still finish what it has begun. */
  boolean hasFailed(int siteIndex) {
    return failedSites.get(siteIndex);
  }

  boolean isFailing() {
    return outage.getOutageNanos() > 0;
  }

  void recordSuccess(long nowNanos) {
    outage.reset(nowNanos);
  }

  /** Moves on once attempts have failed, and none has been served, for the failover delay. */
  void recordFailure(long startNanos, long nowNanos) {
    outage.recordFailure(startNanos, nowNanos);
    if (outage.getOutageNanos() >= options.failoverDelayNanos()) {
      leaveFailedSite(nowNanos);
    }
  }

  /** Moves to the next site that is known to serve, or else to the next one. */
  void leaveFailedSite(long nowNanos) {
    int index = findServingSite(nowNanos);
    moveToSite(
        index == NO_SITE ? (currentIndex + 1) % sites.size() : index,
        /* isFailure= */ true,
        nowNanos);
  }

  void tick(long nowNanos) {
    Site current = sites.get(currentIndex);
    current.refreshTopologyIfDue(nowNanos, /* isStandby= */ false);
    SiteAvailability availability = current.findAvailability(nowNanos);
    if (availability == null || availability == SiteAvailability.READY) {
      lastReadyNanos = nowNanos;
    }
    pollStandbySites(
        lastReadyNanos != nowNanos || outage.getOutageNanos() > options.failoverDelayNanos() / 8,
        nowNanos);
    if (currentIndex != 0
        && getProbe(0, nowNanos).hasVersions()
        && getProbe(0, nowNanos).getUsableNanos(nowNanos) >> relapseCount
            >= options.failbackDelayNanos()) {
      moveToSite(0, /* isFailure= */ false, nowNanos);
    } else if (availability != null && availability != SiteAvailability.READY) {
      int index = findBetterSite(availability, nowNanos);
      if (index != NO_SITE) {
        moveToSite(index, !availability.isServing(), nowNanos);
      }
    }
  }

  /** A client whose first site works has no connection to any other. */
  private void pollStandbySites(boolean mayLeave, long nowNanos) {
    for (int index = 0; index < sites.size(); index++) {
      if (index != currentIndex && (mayLeave || index == 0)) {
        getProbe(index, nowNanos)
            .poll(history.getUnconfirmedVersions(index, currentIndex), nowNanos);
      } else {
        probesBySite.remove(index);
      }
    }
  }

  private int findBetterSite(SiteAvailability availability, long nowNanos) {
    long elapsedNanos = nowNanos - lastReadyNanos;
    int upToDateIndex =
        findSite(index -> isReady(index, nowNanos) && getProbe(index, nowNanos).hasVersions());
    if (availability == SiteAvailability.CATCHING_UP) {
      return elapsedNanos >= options.failoverDelayNanos() ? upToDateIndex : NO_SITE;
    }
    if (availability == SiteAvailability.DRAINED) {
      return upToDateIndex == NO_SITE && elapsedNanos >= DRAIN_NANOS
          ? findSite(index -> isReady(index, nowNanos))
          : upToDateIndex;
    }
    if (elapsedNanos + DETECTION_NANOS < options.failoverDelayNanos()) {
      return NO_SITE;
    }
    if (upToDateIndex != NO_SITE) {
      return upToDateIndex;
    }
    return elapsedNanos >= SEARCH_NANOS
        ? findServingSite(nowNanos)
        : findSite(
            index -> isReady(index, nowNanos) && getProbe(index, nowNanos).lacksVersions(nowNanos));
  }

  private int findServingSite(long nowNanos) {
    int readyIndex = findSite(index -> isReady(index, nowNanos));
    return readyIndex != NO_SITE
        ? readyIndex
        : findSite(
            index -> {
              SiteAvailability availability = sites.get(index).findAvailability(nowNanos);
              return availability != null && availability.isServing();
            });
  }

  /** Searches the other sites in cyclic order, so that repeated failures reach each of them. */
  private int findSite(IntPredicate condition) {
    for (int offset = 1; offset < sites.size(); offset++) {
      int index = (currentIndex + offset) % sites.size();
      if (condition.test(index)) {
        return index;
      }
    }
    return NO_SITE;
  }

  private boolean isReady(int siteIndex, long nowNanos) {
    return sites.get(siteIndex).findAvailability(nowNanos) == SiteAvailability.READY;
  }

  private StandbyProbe getProbe(int siteIndex, long nowNanos) {
    return probesBySite.computeIfAbsent(
        siteIndex,
        index ->
            new StandbyProbe(sites.get(index), version -> dropVersion(index, version), nowNanos));
  }

  private void dropVersion(int siteIndex, byte[] version) {
    if (history.stopAwaiting(siteIndex, List.of(version))) {
      onVersionDropped.accept(siteIndex);
    }
  }

  private void moveToSite(int siteIndex, boolean isFailure, long nowNanos) {
    boolean lacksVersions = getProbe(siteIndex, nowNanos).lacksVersions(nowNanos);
    if (currentIndex == 0) {
      boolean isRelapse =
          isFailure
              && (nowNanos - movedNanos) >> MAX_FAILBACK_DOUBLINGS < options.failbackDelayNanos();
      relapseCount = isRelapse ? Math.min(relapseCount + 1, MAX_FAILBACK_DOUBLINGS) : 0;
    }
    failedSites.set(currentIndex, isFailure);
    failedSites.clear(siteIndex);
    currentIndex = siteIndex;
    movedNanos = nowNanos;
    lastReadyNanos = nowNanos;
    outage.reset(nowNanos);
    probesBySite.clear();
    listener.onMove(lacksVersions);
  }
}
