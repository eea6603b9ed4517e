package io.curie.server.net;

import java.time.Duration;

/**
 * Spaces a shard's flushes on a slow network, so that more messages share a packet.
 *
 * <p>A network with a long round trip inside a site, such as a tunnel, also has a high cost per
 * packet. So each socket that a flush writes to delays the next flush by a share of the least round
 * trip. There is no pause on a fast network. See journal/large-sites.md.
 */
final class FlushPacer {
  private static final long MIN_ROUND_TRIP_NANOS = 400_000;
  private static final int SOCKETS_PER_ROUND_TRIP = 3;
  private static final long MAX_NANOS_PER_SOCKET = 400_000;
  private static final int MAX_SOCKET_COUNT = 64;

  /** A shorter pause would save less than its timer costs. */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  private long leastRoundTripNanos = Long.MAX_VALUE;
  private long nanosPerSocket;
  private long nextFlushNanos;

  void recordRoundTrip(long roundTripNanos) {
    leastRoundTripNanos = Math.min(leastRoundTripNanos, roundTripNanos);
    nanosPerSocket =
        leastRoundTripNanos < MIN_ROUND_TRIP_NANOS
            ? 0
            : Math.min(leastRoundTripNanos / SOCKETS_PER_ROUND_TRIP, MAX_NANOS_PER_SOCKET);
  }

  long getNextFlushNanos() {
    return nextFlushNanos;
  }

  void recordFlush(int socketCount, long nowNanos) {
    long pauseNanos = nanosPerSocket * Math.min(socketCount, MAX_SOCKET_COUNT);
    nextFlushNanos = pauseNanos < MIN_PAUSE_NANOS ? 0 : nowNanos + pauseNanos;
  }
}
