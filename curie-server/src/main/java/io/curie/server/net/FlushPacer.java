package io.curie.server.net;

import java.time.Duration;

/**
 * Spaces a shard's flushes on a slow or congested network, so that more messages share a packet.
 *
 * <p>The pause after a flush grows with the number of sockets that it wrote to, up to one round
 * trip of the site's network. So it is small next to the delay that a message has anyway, and there
 * is none on a fast network. See journal/large-sites.md.
 */
final class FlushPacer {
  private static final int SOCKETS_PER_ROUND_TRIP = 32;
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofMillis(12).toNanos();

  /** A shorter pause would save less than its timer costs. */
  private static final long MIN_PAUSE_NANOS = 500_000;

  private long roundTripNanos;
  private long nextFlushNanos;

  void setRoundTripNanos(long nanos) {
    roundTripNanos = Math.min(nanos, MAX_ROUND_TRIP_NANOS);
  }

  long getNextFlushNanos() {
    return nextFlushNanos;
  }

  void recordFlush(int socketCount, long nowNanos) {
    long pauseNanos =
        roundTripNanos * Math.min(socketCount, SOCKETS_PER_ROUND_TRIP) / SOCKETS_PER_ROUND_TRIP;
    nextFlushNanos = pauseNanos < MIN_PAUSE_NANOS ? 0 : nowNanos + pauseNanos;
  }
}
