package io.curie.partition.stream;

import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Bounds the large messages that all partitions of a shard have in flight to each site. Each may
 * exceed its {@link SendWindow} by one record of megabytes. In a heal they would all do so at once,
 * and exhaust the receiver's heap.
 */
public final class LargeMessageLimit {
  private static final int LARGE_MESSAGE_BYTES = 256 << 10;
  private static final int MAX_IN_FLIGHT_BYTES = 3 << 20;

  /** A message whose sender awaits no acknowledgment any more may be in flight for this long. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private record SentMessage(
      int site,
      int byteCount,
      long sendNanos,
      BooleanSupplier isReleased,
      BooleanSupplier isAbandoned) {}

  private final Clock clock;
  private final List<SentMessage> messages = new ArrayList<>();

  public LargeMessageLimit(Clock clock) {
    this.clock = clock;
  }

  static boolean isLarge(int byteCount) {
    return byteCount >= LARGE_MESSAGE_BYTES;
  }

  public boolean isReached(int site) {
    if (messages.isEmpty()) {
      return false;
    }
    long nowNanos = clock.getMonotonicNanos();
    messages.removeIf(
        each ->
            each.isReleased().getAsBoolean()
                || (nowNanos - each.sendNanos() > TIMEOUT_NANOS
                    && each.isAbandoned().getAsBoolean()));
    return messages.stream()
            .filter(each -> each.site() == site)
            .mapToLong(SentMessage::byteCount)
            .sum()
        >= MAX_IN_FLIGHT_BYTES;
  }

  /**
   * Counts a sent message, if it is large, until {@code isReleased}. It times out only if {@code
   * isAbandoned}, because a slow link may take any time.
   */
  public void recordMessage(
      int site, int byteCount, BooleanSupplier isReleased, BooleanSupplier isAbandoned) {
    if (isLarge(byteCount)) {
      messages.add(
          new SentMessage(site, byteCount, clock.getMonotonicNanos(), isReleased, isAbandoned));
    }
  }
}
