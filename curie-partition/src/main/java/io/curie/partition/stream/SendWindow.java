package io.curie.partition.stream;

import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongUnaryOperator;

/**
 * Bounds the unacknowledged bytes of one or more flows to another site, which get equal shares.
 *
 * <p>As in LEDBAT, the window follows the queueing delay: the time to an acknowledgment, less the
 * least such time. So it fills a link of any speed without delaying the statuses that show the link
 * to be up, and a sender with a lower target delay yields to one with a higher target.
 */
public final class SendWindow {
  /** After this long without a flow, the link may have another speed and delay. */
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** A delay that outlasts this time at the least window is that of a longer path, not a queue. */
  private static final long PATH_CHANGE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Bounds the queue that competing senders build by taking each other's delay for the path's. */
  private static final long MAX_PATH_ROUND_TRIP_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * A queue in a shard delays no other sender, and keeps the receiver busy. So it may be this many
   * times as long as one on the link.
   */
  private static final int HOLD_TO_DELAY_RATIO = 10;

  private record Transmission(long lastSequence, int byteCount, long sendNanos) {}

  /** One sequence of transmissions, which are acknowledged in order. */
  public final class Flow {
    private final Deque<Transmission> transmissions = new ArrayDeque<>();
    private long inFlightBytes;

    private Flow() {}

    public boolean isOpen() {
      return getAvailableBytes() > 0;
    }

    public long getAvailableBytes() {
      return Math.ceilDiv(windowBytes, flowCount) - inFlightBytes;
    }

    public long getInFlightBytes() {
      return inFlightBytes;
    }

    public void recordTransmission(long lastSequence, int byteCount) {
      transmissions.add(new Transmission(lastSequence, byteCount, clock.getMonotonicNanos()));
      inFlightBytes += byteCount;
    }

    /**
     * Releases the transmissions that end at or before {@code sequence}. The receiver has held the
     * last of them for {@code holdNanos}.
     */
    public void acknowledge(long sequence, long holdNanos) {
      long ignoredNanos = getIgnoredNanos(holdNanos);
      // The peer's time is of an earlier transmission if this one repeats a staged chunk.
      resizeAndRelease(sequence, nanos -> ignoredNanos < nanos ? nanos - ignoredNanos : nanos);
    }

    /**
     * As above, if the two shards have added up to {@code maxHoldNanos}. That never lowers the
     * least round trip, or later samples would look like a queue.
     */
    void acknowledgeWithEstimate(long sequence, long maxHoldNanos) {
      long ignoredNanos = getIgnoredNanos(maxHoldNanos);
      resizeAndRelease(
          sequence, nanos -> Math.max(nanos - ignoredNanos, Math.min(nanos, leastRoundTripNanos)));
    }

    /** Releases the transmissions up to {@code sequence} without a sample of the delay. */
    void release(long sequence) {
      while (!transmissions.isEmpty() && transmissions.getFirst().lastSequence() <= sequence) {
        inFlightBytes -= transmissions.removeFirst().byteCount();
      }
    }

    /** {@code linkTime} returns the part of a round trip that counts as the link's. */
    private void resizeAndRelease(long sequence, LongUnaryOperator linkTime) {
      if (windowBytes > maxIdleBytes && inFlightBytes < getAvailableBytes() / 3) {
        windowBytes = Math.max(maxIdleBytes, windowBytes - windowBytes / 8);
      }
      long byteCount = 0;
      Transmission newest = null;
      while (!transmissions.isEmpty() && transmissions.getFirst().lastSequence() <= sequence) {
        newest = transmissions.removeFirst();
        byteCount += newest.byteCount();
      }
      if (newest != null) {
        long roundTripNanos = clock.getMonotonicNanos() - newest.sendNanos();
        resize(this, byteCount, linkTime.applyAsLong(roundTripNanos));
        inFlightBytes -= byteCount;
      }
    }

    /** Leaves this flow's share to the others. No call may follow. */
    public void close() {
      flowCount--;
      lastCloseNanos = clock.getMonotonicNanos();
    }
  }

  private final Clock clock;
  private final long targetDelayNanos;
  private final long minBytes;
  private final long maxIdleBytes;
  private final long maxBytes;
  private long windowBytes;
  private long leastRoundTripNanos = Long.MAX_VALUE;
  private int flowCount;
  private long lastOpenWindowNanos;
  private long lastCloseNanos;

  public SendWindow(Clock clock, Duration targetDelay, long minBytes, long maxBytes) {
    this(clock, targetDelay, minBytes, maxBytes, maxBytes);
  }

  /** Creates a window that shrinks to {@code maxIdleBytes} while less than a quarter is used. */
  SendWindow(Clock clock, Duration targetDelay, long minBytes, long maxIdleBytes, long maxBytes) {
    this.maxIdleBytes = maxIdleBytes;
    this.clock = clock;
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    targetDelayNanos = targetDelay.toNanos();
    windowBytes = minBytes;
  }

  public long getWindowBytes() {
    return windowBytes;
  }

  public Flow openFlow() {
    if (flowCount++ == 0 && clock.getMonotonicNanos() - lastCloseNanos > IDLE_TIMEOUT_NANOS) {
      windowBytes = minBytes;
      leastRoundTripNanos = Long.MAX_VALUE;
    }
    return new Flow();
  }

  /** Skips the growth up to the size that the window keeps while it is idle. */
  void openToIdleSize() {
    windowBytes = Math.max(windowBytes, maxIdleBytes);
  }

  private static long getIgnoredNanos(long holdNanos) {
    return holdNanos - holdNanos / HOLD_TO_DELAY_RATIO;
  }

  /** Per round trip, the window doubles far below the target delay and halves above it. */
  private void resize(Flow flow, long acknowledgedBytes, long roundTripNanos) {
    leastRoundTripNanos = Math.min(leastRoundTripNanos, roundTripNanos);
    long delayNanos = roundTripNanos - leastRoundTripNanos;
    if (delayNanos > targetDelayNanos) {
      // The unused part of a window, such as a new subscription's, would keep the queue growing.
      long usedBytes = flowCount == 1 ? Math.min(windowBytes, flow.inFlightBytes) : windowBytes;
      windowBytes = usedBytes - acknowledgedBytes / 2;
    } else if (flow.inFlightBytes >= flow.getAvailableBytes()) {
      windowBytes += 2 * delayNanos < targetDelayNanos ? acknowledgedBytes : acknowledgedBytes / 8;
    }
    windowBytes = Math.clamp(windowBytes, minBytes, maxBytes);
    long nowNanos = clock.getMonotonicNanos();
    if (windowBytes > minBytes || delayNanos <= targetDelayNanos) {
      lastOpenWindowNanos = nowNanos;
    } else if (nowNanos - lastOpenWindowNanos > PATH_CHANGE_NANOS
        && roundTripNanos <= MAX_PATH_ROUND_TRIP_NANOS) {
      leastRoundTripNanos = roundTripNanos;
    }
  }
}
