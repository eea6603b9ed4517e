package io.curie.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The wall time on which most of a site's nodes agree. Whatever expires, or is stamped with a time
 * that decides its expiry, uses this clock, so that one node's wrong clock has no effect. It is the
 * node's own time unless that is further than {@link #TOLERANCE} from the site's. Confined to the
 * shard's thread.
 */
public final class SiteClock implements Clock {
  public static final Duration TOLERANCE = Duration.ofMinutes(1);

  private final Clock nodeClock;
  private boolean isConfirmed;

  /** The site's time when the monotonic clock was 0. */
  private long originMillis;

  SiteClock(Clock nodeClock) {
    this.nodeClock = nodeClock;
  }

  /** Records that the site's time is now {@code siteMillis}. */
  public void synchronize(long siteMillis) {
    isConfirmed = true;
    originMillis = siteMillis - getMonotonicMillis();
  }

  /** Returns false until this process has learned the site's time. It uses its own until then. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns whether the node's present time, {@code nodeMillis}, is known to be the site's. */
  public boolean confirmsNodeTime(long nodeMillis) {
    return isConfirmed && correctWallMillis(nodeMillis) == nodeMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return nodeClock.getMonotonicNanos();
  }

  @Override
  public long getWallMillis() {
    return correctWallMillis(nodeClock.getWallMillis());
  }

  /** Returns {@link #getWallMillis}, given the node's present time. */
  public long correctWallMillis(long nodeMillis) {
    if (!isConfirmed) {
      return nodeMillis;
    }
    long siteMillis = originMillis + getMonotonicMillis();
    return Math.abs(nodeMillis - siteMillis) <= TOLERANCE.toMillis() ? nodeMillis : siteMillis;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nodeClock.getMonotonicNanos());
  }
}
