package io.curie.bench.oracle;

import io.curie.bench.measure.Clock;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * What the benchmark knows about replication: how far each site has certainly received each other
 * site's writes, and which sites cannot reach each other even by relay. Thread-safe; the arrays
 * that it hands out are copied on change.
 */
public final class Visibility {
  private static final long REACHABLE = Long.MAX_VALUE;
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * As of {@code asOfNanos}, every site held each write acknowledged before {@code beforeNanos}.
   */
  record Settled(long beforeNanos, long asOfNanos) {}

  private final int siteCount;

  // Indexed by target site, then by source site.
  private final AtomicReferenceArray<long[]> horizons;
  private final AtomicReferenceArray<long[]> unreachableSince;
  private final boolean[][] cutLinks;

  private Settled nextSettled = new Settled(0, 0);
  private volatile Settled settled = nextSettled;

  public Visibility(int siteCount) {
    this.siteCount = siteCount;
    horizons = new AtomicReferenceArray<>(siteCount);
    unreachableSince = new AtomicReferenceArray<>(siteCount);
    cutLinks = new boolean[siteCount][siteCount];
    for (int site = 0; site < siteCount; site++) {
      horizons.set(site, new long[siteCount]);
    }
    recordHeal();
  }

  /** Returns the view of an operation that is about to be sent to {@code site}. */
  public View openView(int site) {
    return new View(site, Clock.getNanos(), horizons.get(site));
  }

  /**
   * Records that {@code target} holds all that {@code source} acknowledged before {@code nanos}.
   */
  public synchronized void advanceHorizon(int source, int target, long nanos) {
    long[] horizon = horizons.get(target).clone();
    horizon[source] = Math.max(horizon[source], nanos);
    horizons.set(target, horizon);
    long nowNanos = Clock.getNanos();
    if (nowNanos - nextSettled.asOfNanos() > SETTLING_NANOS) {
      settled = nextSettled;
      nextSettled = new Settled(getCommonHorizonNanos(), nowNanos);
    }
  }

  /**
   * Returns a time before which all writes that {@code source} acknowledged are in {@code target}.
   */
  public long getHorizonNanos(int source, int target) {
    return horizons.get(target)[source];
  }

  /** Returns a time before which all acknowledged writes are in all sites. */
  public long getCommonHorizonNanos() {
    long minimum = Long.MAX_VALUE;
    for (int target = 0; target < siteCount; target++) {
      for (long nanos : horizons.get(target)) {
        minimum = Math.min(minimum, nanos);
      }
    }
    return minimum;
  }

  /** Returns whether each site holds the writes before {@code nanos} of all that reach it. */
  public boolean hasDeliveredReachable(long nanos) {
    for (int target = 0; target < siteCount; target++) {
      for (int source = 0; source < siteCount; source++) {
        if (isReachable(source, target) && horizons.get(target)[source] <= nanos) {
          return false;
        }
      }
    }
    return true;
  }

  /** To be called after the link has been cut. */
  public synchronized void recordCut(int source, int target) {
    cutLinks[source][target] = true;
    long nowNanos = Clock.getNanos();
    for (int site = 0; site < siteCount; site++) {
      boolean[] reachesSite = new boolean[siteCount];
      markSources(site, reachesSite);
      long[] since = unreachableSince.get(site).clone();
      Arrays.setAll(
          since, other -> reachesSite[other] ? REACHABLE : Math.min(since[other], nowNanos));
      unreachableSince.set(site, since);
    }
  }

  /** To be called before the links are restored. */
  public synchronized void recordHeal() {
    long[] allReachable = new long[siteCount];
    Arrays.fill(allReachable, REACHABLE);
    for (int site = 0; site < siteCount; site++) {
      Arrays.fill(cutLinks[site], false);
      unreachableSince.set(site, allReachable);
    }
  }

  /** Returns whether a path of uncut links leads from {@code source} to {@code target}. */
  public boolean isReachable(int source, int target) {
    return unreachableSince.get(target)[source] == REACHABLE;
  }

  /** Forgets all that {@code site} has received, except for what every other site has too. */
  synchronized void resetHorizons(int site) {
    long[] horizon = new long[siteCount];
    Arrays.fill(horizon, getCommonHorizonNanos());
    horizons.set(site, horizon);
  }

  long[] getUnreachableSinceNanos(int target) {
    return unreachableSince.get(target);
  }

  /** Returns a state that is a few seconds old, so that nearly all open views are newer. */
  Settled getSettled() {
    return settled;
  }

  private void markSources(int target, boolean[] reachesTarget) {
    reachesTarget[target] = true;
    for (int source = 0; source < siteCount; source++) {
      if (!reachesTarget[source] && !cutLinks[source][target]) {
        markSources(source, reachesTarget);
      }
    }
  }
}
