package io.curie.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Identifies the connections whose input may have waited through a stall of the process, in a
 * socket buffer or in the listener's backlog. Thread-safe.
 */
public final class StallDetector {
  private static final AttributeKey<BooleanSupplier> IS_STALE =
      AttributeKey.valueOf(StallDetector.class, "isStale");
  private static final long HEARTBEAT_MILLIS = 1000;

  /** Each iteration accepts at least one connection, so this many empty a full backlog. */
  private static final int DRAIN_ITERATION_COUNT = NetUtil.SOMAXCONN + 2;

  private final long maxStallNanos;
  private final LongSupplier nanoClock;
  private final List<Heartbeat> heartbeats;

  public StallDetector(List<ShardLoop> loops, Duration maxStall, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    maxStallNanos = maxStall.toNanos();
    heartbeats = loops.stream().map(Heartbeat::new).toList();
    heartbeats.forEach(Heartbeat::recordProgress);
  }

  /** Starts to track {@code channel}, which has just been accepted. */
  public void trackChannel(Channel channel) {
    long acceptNanos = nanoClock.getAsLong();
    channel.attr(IS_STALE).set(() -> hasStalledSince(acceptNanos));
  }

  /** Returns whether the tracked {@code channel} may have existed during a stall. */
  public static boolean isStale(Channel channel) {
    return channel.attr(IS_STALE).get().getAsBoolean();
  }

  private boolean hasStalledSince(long startNanos) {
    long nowNanos = nanoClock.getAsLong();
    for (Heartbeat heartbeat : heartbeats) {
      if (heartbeat.isLate(nowNanos) || startNanos <= heartbeat.stallEndNanos) {
        return true;
      }
    }
    return false;
  }

  private final class Heartbeat {
    private final ShardLoop loop;
    private volatile long progressNanos = nanoClock.getAsLong();
    private volatile long stallEndNanos = Long.MIN_VALUE;

    Heartbeat(ShardLoop loop) {
      this.loop = loop;
    }

    boolean isLate(long nowNanos) {
      return nowNanos - progressNanos > maxStallNanos;
    }

    void recordProgress() {
      long nowNanos = nanoClock.getAsLong();
      if (isLate(nowNanos)) {
        endStallAfter(DRAIN_ITERATION_COUNT);
      } else {
        progressNanos = nowNanos;
        loop.schedule(this::recordProgress, HEARTBEAT_MILLIS, MILLISECONDS);
      }
    }

    private void endStallAfter(int iterationCount) {
      if (iterationCount > 0) {
        loop.schedule(() -> endStallAfter(iterationCount - 1), 1, MILLISECONDS);
      } else {
        stallEndNanos = nanoClock.getAsLong();
        progressNanos = stallEndNanos;
        recordProgress();
      }
    }
  }
}
