package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides {@link SiteLayout#isCatchingUp}. Only a gap in the site's own epochs starts it. Lag alone
 * must not: after a split all sites lag, and clients would have none left.
 */
final class ReturnTracker {
  private static final long MIN_OUTAGE_MILLIS = Duration.ofSeconds(10).toMillis();

  /** A site that stays disconnected for this long is cut off or down, and is not awaited. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** Exceeds the lag between idle sites. */
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(3).toNanos();

  /** At {@code sampleNanos}, {@code actor} had ended {@code targetEpoch}. */
  private record Target(int actor, long firstEpoch, long targetEpoch, long sampleNanos) {}

  private final Environment environment;
  private final List<SiteLink> links;
  private final List<SiteLink> awaitedLinks;
  private final Map<Integer, Target> targetsBySite = new HashMap<>();
  private long returnNanos;

  /** The number of the epoch at the last call of {@link #planCatchingUp}, or -1. */
  private long lastEpochNumber = -1;

  /** When this coordinator last saw the epoch advance, or null while it has an inherited one. */
  private @Nullable Long advanceNanos;

  ReturnTracker(Environment environment, List<SiteLink> links) {
    this.environment = environment;
    this.links = links;
    awaitedLinks = new ArrayList<>(links);
    returnNanos = environment.clock().getMonotonicNanos();
  }

  /** Returns the next value of {@link SiteLayout#isCatchingUp}, given the last {@code epoch}. */
  boolean planCatchingUp(SiteLayout layout, Epoch epoch) {
    if (updateOutage(epoch)) {
      returnNanos = getNowNanos();
      targetsBySite.clear();
      awaitedLinks.clear();
      awaitedLinks.addAll(links);
      return true;
    }
    if (!layout.isCatchingUp()) {
      return false;
    }
    awaitedLinks.removeIf(link -> layout.isRetired(link.getSite()) || !updateTarget(link, epoch));
    return !awaitedLinks.isEmpty();
  }

  /** Returns whether the site's epochs have a gap. A step of the wall clock is none. */
  private boolean updateOutage(Epoch epoch) {
    int site = environment.address().site();
    boolean hasAdvancedRecently =
        advanceNanos != null
            && Duration.ofNanos(getNowNanos() - advanceNanos).toMillis() <= MIN_OUTAGE_MILLIS;
    if (lastEpochNumber >= 0 && epoch.number() != lastEpochNumber) {
      advanceNanos = getNowNanos();
    }
    lastEpochNumber = epoch.number();
    return !hasAdvancedRecently
        && !links.isEmpty()
        && site < epoch.asOfMillis().size()
        && environment.clock().getWallMillis() - epoch.asOfMillis().get(site) > MIN_OUTAGE_MILLIS;
  }

  /** Returns whether the site of {@code link} is still awaited. */
  private boolean updateTarget(SiteLink link, Epoch epoch) {
    PeerUpdate update = link.findLiveUpdate();
    if (update == null) {
      // The links of a site that was paused as a whole have been silent, but may work.
      return !link.isDisconnectedFor(CONNECT_TIMEOUT)
          || getNowNanos() - returnNanos < CONNECT_TIMEOUT.toNanos();
    }
    if (update.summary().health().availability() == SiteAvailability.UNAVAILABLE) {
      return false; // It may be unable to send its last epochs.
    }
    long admittedEpoch = epoch.vector().get(update.actor());
    Target target = targetsBySite.get(link.getSite());
    long firstEpoch = admittedEpoch;
    if (target != null && target.actor() == update.actor()) {
      if (admittedEpoch < target.targetEpoch()) {
        return true;
      }
      if (getNowNanos() - target.sampleNanos() <= MAX_LAG_NANOS) {
        return false;
      }
      firstEpoch = target.firstEpoch();
    }
    targetsBySite.put(
        link.getSite(),
        new Target(update.actor(), firstEpoch, update.getEpoch() - 1, getNowNanos()));
    return true;
  }

  List<Integer> listAwaitedSites() {
    return awaitedLinks.stream().map(SiteLink::getSite).toList();
  }

  /** Returns the part of the missed epochs that {@code epoch} has admitted. */
  double getAdmittedFraction(Epoch epoch) {
    long missedCount = 0;
    long admittedCount = 0;
    for (Target target : targetsBySite.values()) {
      long count = Math.max(0, target.targetEpoch() - target.firstEpoch());
      missedCount += count;
      admittedCount +=
          Math.clamp(epoch.vector().get(target.actor()) - target.firstEpoch(), 0, count);
    }
    return (double) admittedCount / Math.max(1, missedCount);
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
