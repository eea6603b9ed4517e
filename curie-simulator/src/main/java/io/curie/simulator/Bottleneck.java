package io.curie.simulator;

import io.curie.runtime.Address;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BiPredicate;

/** A slow part of the network, whose bandwidth and bounded queue several connections share. */
final class Bottleneck {
  private static final long MAX_QUEUE_NANOS = Duration.ofSeconds(1).toNanos();

  private final BiPredicate<Address, Address> links;
  private final long delayNanos;
  private final long bytesPerSecond;
  private long busyUntilNanos;

  /** Affects the messages for whose source and destination {@code links} holds. */
  Bottleneck(BiPredicate<Address, Address> links, Duration delay, long bytesPerSecond) {
    this.links = links;
    delayNanos = delay.toNanos();
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the additional delay of a message, or nothing if the queue is full and drops it. */
  OptionalLong enqueueMessage(Address source, Address destination, int byteCount, long nowNanos) {
    if (!links.test(source, destination)) {
      return OptionalLong.of(0);
    }
    if (busyUntilNanos - nowNanos > MAX_QUEUE_NANOS) {
      return OptionalLong.empty();
    }
    busyUntilNanos =
        Math.max(busyUntilNanos, nowNanos) + byteCount * 1_000_000_000L / bytesPerSecond;
    return OptionalLong.of(busyUntilNanos - nowNanos + delayNanos);
  }
}
