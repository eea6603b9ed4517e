package io.curie.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The wall time on which most of a site's nodes agree. Whatever expires, or is stamped with a time
 * that decides its expiry, uses this clock, so that one node's wrong clock has no effect. It is the
 * node's own time unless that is further than {@link #TOLERANCE} from the site's. Confined to the
 * shard's thread.
 */
public final class SiteClock implements Clock {
  public static final Duration TOLERANCE = Duration.ofMinutes(1);

  /** For how long announcements must agree on an earlier time before it is adopted. */
  private static final long CONFIRMATION_MILLIS = 2000;

  /** An announced origin that is earlier than this clock's, and when it was first received. */
  private record Candidate(long originMillis, long receivedMillis) {}

  private final Clock nodeClock;

  /** The origins of other nodes' clocks, until this one is confirmed. */
  private final Map<Integer, Long> originsByNode = new HashMap<>();

  private @Nullable Candidate candidate;
  private boolean isConfirmed;

  /** The site's time when the monotonic clock was 0. */
  private long originMillis;

  SiteClock(Clock nodeClock) {
    this.nodeClock = nodeClock;
  }

  /**
   * Records that the site's time was {@code siteMillis} when an announcement was sent. A delay, as
   * in a queue during a pause, makes that time too early. So a much earlier time counts only once
   * announcements have kept pace with the monotonic clock, which a draining queue does not.
   */
  public void synchronize(long siteMillis) {
    long nowMillis = getMonotonicMillis();
    long announcedOrigin = siteMillis - nowMillis;
    long knownOrigin = isConfirmed ? originMillis : nodeClock.getWallMillis() - nowMillis;
    if (announcedOrigin < knownOrigin - TOLERANCE.toMillis()) {
      if (candidate == null
          || Math.abs(announcedOrigin - candidate.originMillis) > CONFIRMATION_MILLIS / 2) {
        candidate = new Candidate(announcedOrigin, nowMillis);
      }
      if (nowMillis - candidate.receivedMillis < CONFIRMATION_MILLIS) {
        return;
      }
    }
    candidate = null;
    isConfirmed = true;
    originMillis = announcedOrigin;
    originsByNode.clear();
  }

  /**
   * Records that the {@link #getWallMillis} of the site's node {@code nodeId} is {@code
   * wallMillis}.
   */
  public void recordNodeTime(int nodeId, long wallMillis) {
    if (!isConfirmed) {
      originsByNode.put(nodeId, wallMillis - getMonotonicMillis());
    }
  }

  /**
   * Returns {@link #getWallMillis}, or before the confirmation the earliest time of any node that
   * this one has heard. Only what has expired at this time has certainly expired.
   */
  public long getEarliestMillis() {
    return selectTime(Math::min);
  }

  /** Is the opposite bound to {@link #getEarliestMillis}. */
  public long getLatestMillis() {
    return selectTime(Math::max);
  }

  private long selectTime(LongBinaryOperator selector) {
    long selectedMillis = getWallMillis();
    if (!isConfirmed) {
      for (long origin : originsByNode.values()) {
        selectedMillis = selector.applyAsLong(selectedMillis, origin + getMonotonicMillis());
      }
    }
    return selectedMillis;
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

  /**
   * Returns the time at which tokens are checked, given the node's present time. Before the
   * confirmation it is the median of the clocks that this node has heard, or the later of two, so
   * that one slow clock admits no expired token.
   */
  public long getTokenCheckMillis(long nodeMillis) {
    if (originsByNode.isEmpty()) {
      return correctWallMillis(nodeMillis);
    }
    long monotonicMillis = getMonotonicMillis();
    long[] times =
        LongStream.concat(
                LongStream.of(nodeMillis),
                originsByNode.values().stream().mapToLong(origin -> origin + monotonicMillis))
            .sorted()
            .toArray();
    return times[times.length / 2];
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nodeClock.getMonotonicNanos());
  }
}
