package io.curie.storage;

import java.time.Duration;
import org.rocksdb.RateLimiter;

/**
 * Limits the disk writes of a store's flushes and compactions to a rate that just keeps up. At full
 * speed they fill the device's queue, and a sync of the write-ahead log then waits for 100 ms or
 * more; see journal/paced-writes.md. Thread-safe.
 */
final class WritePacer {
  private static final long MIN_BYTES_PER_SECOND = 2 << 20;
  private static final long MIN_AWAITED_BYTES_PER_SECOND = 12 << 20;

  /** A manual compaction has a caller that waits for it. */
  private static final long MANUAL_BYTES_PER_SECOND = 128 << 20;

  /** A flush takes at most this fraction of the time between checkpoints. */
  private static final int FLUSH_SPEEDUP = 2;

  /** Compactions get this many checkpoint intervals for their backlog. */
  private static final int BACKLOG_INTERVAL_COUNT = 4;

  private static final long REFILL_PERIOD_MICROS = 10_000;
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final RateLimiter limiter =
      new RateLimiter(MIN_AWAITED_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
  private long checkpointNanos;
  private long intervalNanos = MAX_INTERVAL_NANOS;
  private long checkpointBytes;
  private long backlogBytes;
  private boolean isCompactingManually;
  private boolean isCheckpointAwaited = true;

  WritePacer(long nowNanos) {
    checkpointNanos = nowNanos;
  }

  /** Returns the limiter for the database's options, which the caller must close. */
  RateLimiter getLimiter() {
    return limiter;
  }

  /** Returns the rate of a checkpoint's {@link ValueFileWriter}. */
  long getBytesPerSecond() {
    return limiter.getBytesPerSecond();
  }

  /** Returns the rate of the {@link ValueCollector}, which must outpace the checkpoints. */
  long getCollectionBytesPerSecond() {
    return Math.max(MIN_AWAITED_BYTES_PER_SECOND, getBytesPerSecond());
  }

  synchronized void recordCheckpoint(long nowNanos, long byteCount) {
    intervalNanos = getIntervalNanos(nowNanos);
    checkpointNanos = nowNanos;
    checkpointBytes = byteCount;
    updateRate();
  }

  /** Ends the interval early, because a rising load has the next checkpoint's data ready. */
  synchronized void recordFullBuffer(long nowNanos) {
    if (getIntervalNanos(nowNanos) < intervalNanos) {
      intervalNanos = getIntervalNanos(nowNanos);
      updateRate();
    }
  }

  /** Records how many bytes compactions have yet to write. */
  synchronized void recordBacklog(long byteCount) {
    backlogBytes = byteCount;
    updateRate();
  }

  synchronized void setCheckpointAwaited(boolean isCheckpointAwaited) {
    this.isCheckpointAwaited = isCheckpointAwaited;
    updateRate();
  }

  synchronized void setCompactingManually(boolean isCompactingManually) {
    this.isCompactingManually = isCompactingManually;
    updateRate();
  }

  private long getIntervalNanos(long endNanos) {
    return Math.clamp(endNanos - checkpointNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
  }

  private void updateRate() {
    long bytesPerInterval = FLUSH_SPEEDUP * checkpointBytes + backlogBytes / BACKLOG_INTERVAL_COUNT;
    long bytesPerSecond = (long) (bytesPerInterval * 1e9 / intervalNanos);
    long minBytesPerSecond =
        isCheckpointAwaited ? MIN_AWAITED_BYTES_PER_SECOND : MIN_BYTES_PER_SECOND;
    limiter.setBytesPerSecond(
        Math.max(minBytesPerSecond, bytesPerSecond)
            + (isCompactingManually ? MANUAL_BYTES_PER_SECOND : 0));
  }
}
