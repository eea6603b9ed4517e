package io.curie.partition.stream;

import io.curie.runtime.Environment;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Finds that one actor's stream arrives later over its link than another site has it. That link is
 * then avoided for a while, because the epochs of all other sites depend on the late ones.
 */
final class SlowSourceDetector {
  /** A live stream is slow once it lacks an epoch that another site has had for so long. */
  private static final long LIVE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A new subscription repeats the deltas in flight, so one with a backlog gets more time. */
  private static final long MIN_BACKLOG_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** That time doubles with each change that has not helped, as when all links are slow. */
  private static final long MAX_BACKLOG_INTERVAL_NANOS = Duration.ofSeconds(160).toNanos();

  /** A stream that delivers epochs so much faster than they are made will soon have caught up. */
  private static final double MIN_DRAIN_RATIO = 1.5;

  private static final long MIN_AVOIDANCE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_AVOIDANCE_NANOS = Duration.ofSeconds(160).toNanos();

  private record Sample(PeerLink source, long receivedEpoch, long otherEpoch, long endNanos) {}

  private final Environment environment;
  private @Nullable Sample sample;
  private @Nullable PeerLink avoidedLink;
  private long backlogIntervalNanos = MIN_BACKLOG_INTERVAL_NANOS;
  private long avoidanceNanos;
  private long avoidanceEndNanos;

  SlowSourceDetector(Environment environment) {
    this.environment = environment;
  }

  boolean isAvoided(PeerLink link) {
    return link.equals(avoidedLink) && environment.clock().getMonotonicNanos() < avoidanceEndNanos;
  }

  /** Called while the stream has no source, or waits for something else than its link. */
  void dropSample() {
    sample = null;
  }

  /**
   * Compares the stream from {@code source} with the other sites. To be called several times a
   * second.
   *
   * @param otherEpoch the last epoch that any other connected site has sealed
   */
  void compareSource(PeerLink source, long receivedEpoch, long otherEpoch) {
    long nowNanos = environment.clock().getMonotonicNanos();
    Sample last = sample != null && sample.source().equals(source) ? sample : null;
    if (last != null && nowNanos < last.endNanos()) {
      return;
    }
    if (last != null
        && receivedEpoch < last.otherEpoch()
        && receivedEpoch - last.receivedEpoch()
            < MIN_DRAIN_RATIO * (otherEpoch - last.otherEpoch())) {
      avoidLink(source, nowNanos);
      backlogIntervalNanos = Math.min(2 * backlogIntervalNanos, MAX_BACKLOG_INTERVAL_NANOS);
      sample = null;
      return;
    }
    if (last != null && receivedEpoch >= last.otherEpoch()) {
      backlogIntervalNanos = MIN_BACKLOG_INTERVAL_NANOS;
    }
    boolean hasBacklog =
        last == null
            ? otherEpoch > receivedEpoch + StreamReceiver.MAX_LIVE_EPOCH_COUNT
            : receivedEpoch < last.otherEpoch();
    long intervalNanos = hasBacklog ? backlogIntervalNanos : LIVE_INTERVAL_NANOS;
    sample = new Sample(source, receivedEpoch, otherEpoch, nowNanos + intervalNanos);
  }

  /** The time doubles with each relapse. Its random part makes the partitions return one by one. */
  private void avoidLink(PeerLink link, long nowNanos) {
    boolean isRelapse =
        link.equals(avoidedLink) && nowNanos - avoidanceEndNanos < MAX_AVOIDANCE_NANOS;
    avoidanceNanos =
        isRelapse ? Math.min(2 * avoidanceNanos, MAX_AVOIDANCE_NANOS) : MIN_AVOIDANCE_NANOS;
    avoidedLink = link;
    avoidanceEndNanos = nowNanos + avoidanceNanos + environment.random().nextLong(avoidanceNanos);
  }
}
