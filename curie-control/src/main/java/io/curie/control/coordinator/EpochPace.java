package io.curie.control.coordinator;

import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides how long each shard holds the grant of an epoch. Writes ask the register from a shard's
 * release until the next announcement, so grants follow the time that a change of epoch takes. A
 * shard whose releases are prompt also holds its grant while the epoch waits for slower ones. Any
 * duration is safe; see journal/epoch-pace.md.
 */
final class EpochPace {
  /** A remote write waits for the end of one epoch at its origin, and of one at its receiver. */
  static final Duration MIN_GRANT_DURATION = Duration.ofMillis(100);

  /** The fixed costs of epochs justify no more; see journal/stream-cost.md. */
  private static final long MAX_ECONOMIC_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MAX_GRANT_NANOS = Duration.ofMillis(500).toNanos();

  /** Leaves a sixth of the writes without a grant. */
  private static final int MAX_GRANT_TO_TURNOVER_RATIO = 5;

  /**
   * The ratio rises by 1 for each such delay of the median shard. While the shards are prompt, so
   * is the register, and longer grants would only delay the visibility of writes.
   */
  private static final long DELAY_NANOS_PER_RATIO = 1_500_000;

  /** Limits the coordinator to 2,000 releases a second, in sites of up to 500 shards. */
  private static final long GRANT_NANOS_PER_SHARD = 500_000;

  private static final Duration MIN_REPORT_INTERVAL = Duration.ofMillis(10);

  /** Limits the coordinator to 2,000 reports a second, up to one per shard and epoch. */
  private static final long REPORT_NANOS_PER_SHARD = 500_000;

  /** The median of the last samples, which one pause does not move. They start at 0. */
  private static final class RecentMedian {
    private final long[] samples = new long[5];
    private int nextIndex;
    private long median;

    void addSample(long nanos) {
      samples[nextIndex] = nanos;
      nextIndex = (nextIndex + 1) % samples.length;
      long[] sorted = samples.clone();
      Arrays.sort(sorted);
      median = sorted[sorted.length / 2];
    }
  }

  private final Clock clock;

  /** From the end of a shard's grant to the arrival of its last release. */
  private final Map<Address, RecentMedian> releaseDelays = new HashMap<>();

  /** The time for which a shard that leads partitions holds no grant in a busy epoch. */
  private final RecentMedian turnover = new RecentMedian();

  /** When the last release of the announced epoch has arrived from each shard. */
  private final Map<Address, Long> releaseNanos = new HashMap<>();

  private long announcedEpoch;
  private long announcementNanos;

  /** The time after the announcement at which all releases are meant to arrive. */
  private long releaseOffsetNanos = MIN_GRANT_DURATION.toNanos();

  private long minGrantNanos = MIN_GRANT_DURATION.toNanos();

  /** The mean time from the shards' releases to the last of them, or -1 if it is unknown. */
  private long releaseWaitNanos = -1;

  private long proposalNanos;

  EpochPace(Clock clock) {
    this.clock = clock;
  }

  static Duration getReportInterval(int nodeCount, int shardsPerNode) {
    return Duration.ofNanos(
        Math.clamp(
            REPORT_NANOS_PER_SHARD * nodeCount * shardsPerNode,
            MIN_REPORT_INTERVAL.toNanos(),
            MIN_GRANT_DURATION.toNanos()));
  }

  /**
   * Returns a duration that grows with the fixed cost of an epoch.
   *
   * @param busyPartitionCount the partitions that had writes or remote deltas in the last epoch
   */
  static Duration getEconomicGrant(int statusesPerRound, int shardCount, int busyPartitionCount) {
    long minNanos = MIN_GRANT_DURATION.toNanos();
    long nanos =
        Math.max(
            minNanos * busyPartitionCount / shardCount / statusesPerRound,
            GRANT_NANOS_PER_SHARD * shardCount);
    return Duration.ofNanos(Math.clamp(nanos, minNanos, MAX_ECONOMIC_NANOS));
  }

  Duration getGrantDuration(Address shard) {
    RecentMedian delay = releaseDelays.get(shard);
    long nanos = releaseOffsetNanos - (delay == null ? 0 : delay.median);
    return Duration.ofNanos(Math.clamp(nanos, minGrantNanos, MAX_GRANT_NANOS));
  }

  /** Returns the time after an announcement from which a shard may have missed it. */
  Duration getReleaseTimeout() {
    return MIN_GRANT_DURATION.plusNanos(Math.min(releaseOffsetNanos, MAX_GRANT_NANOS));
  }

  void recordAnnouncement(long epoch) {
    if (epoch > announcedEpoch) {
      announcedEpoch = epoch;
      announcementNanos = clock.getMonotonicNanos();
      if (releaseWaitNanos >= 0) {
        turnover.addSample(releaseWaitNanos + announcementNanos - proposalNanos);
      }
      releaseNanos.clear();
    }
  }

  /** Records that a partition which {@code shard} leads has newly released {@code epoch}. */
  void recordRelease(Address shard, long epoch) {
    if (epoch == announcedEpoch) {
      releaseNanos.put(shard, clock.getMonotonicNanos());
    }
  }

  /**
   * Chooses the grants of the epoch that is being proposed, of at least {@code economicGrant}.
   *
   * @param shardDelay how long the site's median shard keeps work waiting
   */
  void planGrants(Duration economicGrant, Duration shardDelay) {
    measureReleases();
    minGrantNanos = economicGrant.toNanos();
    var delays =
        releaseDelays.values().stream().mapToLong(delay -> delay.median).summaryStatistics();
    double ratio =
        Math.min(
            MAX_GRANT_TO_TURNOVER_RATIO, (double) shardDelay.toNanos() / DELAY_NANOS_PER_RATIO);
    long meanGrantNanos = Math.min((long) (ratio * turnover.median), MAX_GRANT_NANOS);
    releaseOffsetNanos =
        Math.max(
            minGrantNanos + Math.max(0, delays.getMax()),
            meanGrantNanos + (long) delays.getAverage());
  }

  /** Gives every shard the shortest grant of the epoch that is being proposed. */
  void planShortGrants() {
    measureReleases();
    minGrantNanos = MIN_GRANT_DURATION.toNanos();
    releaseOffsetNanos = minGrantNanos;
  }

  private void measureReleases() {
    proposalNanos = clock.getMonotonicNanos();
    long lastNanos = releaseNanos.values().stream().max(Long::compare).orElse(0L);
    long waitSumNanos = 0;
    for (Map.Entry<Address, Long> release : releaseNanos.entrySet()) {
      long grantEndNanos = announcementNanos + getGrantDuration(release.getKey()).toNanos();
      waitSumNanos += lastNanos - grantEndNanos;
      releaseDelays
          .computeIfAbsent(release.getKey(), _ -> new RecentMedian())
          .addSample(Math.max(0, release.getValue() - grantEndNanos));
    }
    releaseDelays.keySet().retainAll(releaseNanos.keySet());
    releaseWaitNanos =
        releaseNanos.isEmpty() ? -1 : Math.max(0, waitSumNanos / releaseNanos.size());
  }
}
