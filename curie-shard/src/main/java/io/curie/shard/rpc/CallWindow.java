package io.curie.shard.rpc;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the calls of one {@link Kind} that a shard runs on a server. It shrinks with each signal
 * that either of them {@linkplain io.curie.runtime.Scheduler#isCongested is congested}, and is
 * unbounded without recent signals. See journal/bugs/overload-collapses-site.md.
 */
final class CallWindow {
  /** Each kind has its own window, since its calls can wait for what the others do not need. */
  enum Kind {
    WRITE,
    GET,
    BUNDLE,
    LONG_READ
  }

  /** A congested server signals each of its callers once in this time. */
  static final Duration SIGNAL_INTERVAL = Duration.ofMillis(200);

  private static final int MIN_SIZE = 2;

  /** The windows of all callers of a server allow this many calls together, or it would idle. */
  private static final int MIN_TOTAL_SIZE = 24;

  private static final double DECREASE_FACTOR = 0.75;

  /** The size stays for this long after a signal, since the next may wait for a long batch. */
  private static final long HOLD_NANOS = Duration.ofMillis(400).toNanos();

  private static final long LIFETIME_NANOS = Duration.ofSeconds(4).toNanos();

  private int runningCount;
  private double signalSize;
  private long nextDecreaseNanos = Long.MIN_VALUE;
  private long increaseStartNanos;
  private long endNanos = Long.MIN_VALUE;

  /** Returns null for the requests that are few, or that finish the work of the others. */
  static @Nullable Kind findKind(ReplicaRequest request) {
    return switch (request) {
      case ReplicaRequest.WriteRecord _, ReplicaRequest.WriteBatch _ -> Kind.WRITE;
      case ReplicaRequest.GetRecord _ -> Kind.GET;
      case ReplicaRequest.ReadBundle _ -> Kind.BUNDLE;
      case ReplicaRequest.ReadPage _, ReplicaRequest.CountMatches _ -> Kind.LONG_READ;
      // A hold would expire while its read waited.
      case ReplicaRequest.ReadRecords read ->
          read.holdId() == ReplicaRequest.ReadRecords.NO_HOLD ? Kind.LONG_READ : null;
      case ReplicaRequest.Restricted restricted -> findKind(restricted.request());
      case ReplicaRequest.AtSnapshot read -> findKind(read.request());
      default -> null;
    };
  }

  /** {@code callerCount} is the number of shards that have such a window for the same server. */
  void recordCongestion(long nowNanos, int callerCount) {
    int minSize = Math.max(MIN_SIZE, MIN_TOTAL_SIZE / callerCount);
    boolean isUsed = runningCount > minSize || nowNanos < endNanos;
    if (isUsed && nowNanos >= nextDecreaseNanos) {
      signalSize = Math.max(minSize, Math.min(getSize(nowNanos), runningCount) * DECREASE_FACTOR);
      nextDecreaseNanos = nowNanos + SIGNAL_INTERVAL.toNanos();
      increaseStartNanos = nowNanos + HOLD_NANOS;
      endNanos = nowNanos + LIFETIME_NANOS;
    }
  }

  boolean isFull(long nowNanos) {
    return runningCount >= getSize(nowNanos);
  }

  void recordStart() {
    runningCount++;
  }

  void recordEnd() {
    runningCount--;
  }

  /**
   * Doubles in about 0.6 s at first, and then ever faster, so that a past overload limits nothing.
   */
  private double getSize(long nowNanos) {
    if (nowNanos >= endNanos) {
      return Double.POSITIVE_INFINITY;
    }
    double seconds = Math.max(0, nowNanos - increaseStartNanos) / 1e9;
    return signalSize * StrictMath.pow(2, seconds + seconds * seconds);
  }
}
