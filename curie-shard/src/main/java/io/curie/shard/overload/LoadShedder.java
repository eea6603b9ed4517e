package io.curie.shard.overload;

import io.curie.runtime.memory.MemoryLimit;
import java.time.Duration;

/**
 * Bounds a gateway's requests in flight by count, by bytes and by queueing delay.
 *
 * <p>As in CoDel, the least latency in an interval tells a standing queue from a burst or from a
 * few slow requests. While it exceeds the target the count limit shrinks, and otherwise it grows
 * back. Some reads are admitted beyond it, since writes may be queueing only for a disk.
 */
public final class LoadShedder {
  static final int MIN_COUNT_LIMIT = 256;
  private static final int GUARANTEED_READ_COUNT = MIN_COUNT_LIMIT / 4;
  public static final int MAX_COUNT_LIMIT = 16_384;

  private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** Requests that wait for an unavailable partition must not shrink the limit by themselves. */
  private static final int MIN_SAMPLE_COUNT = 32;

  private final MemoryLimit memoryLimit;
  private int count;
  private int readCount;
  private long bytes;

  /** The part of {@link #bytes} that is in requests within the guarantee of the memory's limit. */
  private long smallBytes;

  private int countLimit = MAX_COUNT_LIMIT;
  private long intervalEndNanos;
  private long leastLatencyNanos = Long.MAX_VALUE;
  private int sampleCount;

  public LoadShedder(MemoryLimit memoryLimit) {
    this.memoryLimit = memoryLimit;
  }

  /** Admits a request that holds about {@code requestBytes}, unless the gateway is overloaded. */
  public boolean tryAcquire(long requestBytes, boolean isWrite) {
    boolean isGuaranteed = !isWrite && readCount < GUARANTEED_READ_COUNT;
    if (count >= (isGuaranteed ? MAX_COUNT_LIMIT : countLimit)
        || !memoryLimit.admits(0, bytes, requestBytes)
        || smallBytes >= 2 * memoryLimit.capacityBytes()) {
      return false;
    }
    count++;
    readCount += isWrite ? 0 : 1;
    bytes += requestBytes;
    smallBytes += requestBytes <= memoryLimit.guaranteedBytes() ? requestBytes : 0;
    return true;
  }

  /**
   * Like {@link #tryAcquire}, for a read that may queue at its replicas. Such reads leave a quarter
   * of the limit to the other requests.
   */
  public boolean tryAcquireLongRead(long requestBytes) {
    return (readCount < GUARANTEED_READ_COUNT || count < countLimit * 3 / 4)
        && tryAcquire(requestBytes, /* isWrite= */ false);
  }

  public void release(long requestBytes, boolean isWrite) {
    readCount -= isWrite ? 0 : 1;
    count--;
    bytes -= requestBytes;
    smallBytes -= requestBytes <= memoryLimit.guaranteedBytes() ? requestBytes : 0;
  }

  /** Notes a write whose latency shows no overload, because its leader bounds the queue itself. */
  public void discountSample() {
    sampleCount--;
  }

  /** Records the latency of a successful request whose work does not depend on its arguments. */
  public void recordLatency(long startNanos, long endNanos) {
    // If many requests wait and the few that succeed are late, the limit must not grow.
    boolean needsSamples =
        count >= MIN_COUNT_LIMIT / 2
            && sampleCount > 0
            && sampleCount < MIN_SAMPLE_COUNT
            && leastLatencyNanos > TARGET_LATENCY_NANOS;
    if (endNanos >= intervalEndNanos && !needsSamples) {
      boolean hasStandingQueue =
          sampleCount >= MIN_SAMPLE_COUNT && leastLatencyNanos > TARGET_LATENCY_NANOS;
      int nextLimit = hasStandingQueue ? Math.min(count, countLimit) * 3 / 4 : countLimit * 5 / 4;
      countLimit = Math.clamp(nextLimit, MIN_COUNT_LIMIT, MAX_COUNT_LIMIT);
      intervalEndNanos = endNanos + INTERVAL_NANOS;
      leastLatencyNanos = Long.MAX_VALUE;
      sampleCount = 0;
    }
    leastLatencyNanos = Math.min(leastLatencyNanos, endNanos - startNanos);
    sampleCount++;
  }
}
