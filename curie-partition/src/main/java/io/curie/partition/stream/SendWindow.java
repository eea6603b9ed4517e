package io.curie.partition.stream;

import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the unacknowledged bytes that one partition sends to another site.
 *
 * <p>As in LEDBAT, the window follows the queueing delay: the time to an acknowledgment, less the
 * least such time. So it fills a link of any speed without delaying the statuses that show the link
 * to be up, and a sender with a lower target delay yields to one with a higher target.
 */
public final class SendWindow {
  /** The most chunks in flight over all partitions: 24 MiB by default, or 200 ms at 1 Gbit/s. */
  private static final int SITE_CHUNK_COUNT = 384;

  private static final int MIN_CHUNK_COUNT = 2;
  private static final int MAX_TO_MIN_RATIO = 64;

  private record Transmission(long lastSequence, int byteCount, long sendNanos) {}

  private final Deque<Transmission> transmissions = new ArrayDeque<>();
  private final Clock clock;
  private final long targetDelayNanos;
  private final long minBytes;
  private long windowBytes;
  private long inFlightBytes;
  private long leastRoundTripNanos = Long.MAX_VALUE;

  public SendWindow(Environment environment, Duration targetDelay) {
    clock = environment.clock();
    targetDelayNanos = targetDelay.toNanos();
    minBytes = getMinBytes(environment);
    windowBytes = minBytes;
  }

  static long getMinBytes(Environment environment) {
    int chunkCount =
        Math.max(MIN_CHUNK_COUNT, SITE_CHUNK_COUNT / environment.cluster().partitionCount());
    return Math.ceilDiv((long) chunkCount * environment.tuning().chunkBytes(), MAX_TO_MIN_RATIO);
  }

  public boolean isOpen() {
    return getAvailableBytes() > 0;
  }

  long getAvailableBytes() {
    return windowBytes - inFlightBytes;
  }

  public void recordTransmission(long lastSequence, int byteCount) {
    transmissions.add(new Transmission(lastSequence, byteCount, clock.getMonotonicNanos()));
    inFlightBytes += byteCount;
  }

  /** Releases the transmissions that end at or before {@code sequence}. */
  public void acknowledge(long sequence) {
    long byteCount = 0;
    Transmission newest = null;
    while (!transmissions.isEmpty() && transmissions.getFirst().lastSequence() <= sequence) {
      newest = transmissions.removeFirst();
      byteCount += newest.byteCount();
    }
    if (newest != null) {
      resize(byteCount, clock.getMonotonicNanos() - newest.sendNanos());
      inFlightBytes -= byteCount;
    }
  }

  /** Per round trip, the window doubles far below the target delay and halves above it. */
  private void resize(long acknowledgedBytes, long roundTripNanos) {
    leastRoundTripNanos = Math.min(leastRoundTripNanos, roundTripNanos);
    long delayNanos = roundTripNanos - leastRoundTripNanos;
    if (delayNanos > targetDelayNanos) {
      windowBytes -= acknowledgedBytes / 2;
    } else if (2 * inFlightBytes >= windowBytes) {
      windowBytes += 2 * delayNanos < targetDelayNanos ? acknowledgedBytes : acknowledgedBytes / 8;
    }
    windowBytes = Math.clamp(windowBytes, minBytes, MAX_TO_MIN_RATIO * minBytes);
  }
}
