package io.curie.server.api;

import io.curie.server.net.ShardLoop;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Bounds the memory and time that one shard's clients can hold. Confined to the shard's loop. */
public final class ConnectionLimits {
  /** Charged for each request on top of its bytes, which also bounds the number of requests. */
  public static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(1);
  private static final int IDLE_TIMEOUT_FACTOR = 5;

  private final ShardLoop loop;
  private final long transferTimeoutNanos;
  private final Set<Deadline> deadlines = new HashSet<>();
  private long availableBytes;

  /**
   * Creates the limits on {@code loop}'s thread.
   *
   * @param requestBytes the total size of requests that are being received or served
   * @param transferTimeout the time that a client has to send a request or to read a response
   */
  public ConnectionLimits(ShardLoop loop, long requestBytes, Duration transferTimeout) {
    this.loop = loop;
    availableBytes = requestBytes;
    transferTimeoutNanos = transferTimeout.toNanos();
    loop.getScheduler().repeat(SWEEP_PERIOD, this::closeExpiredConnections);
  }

  public boolean tryReserve(long byteCount) {
    if (byteCount > availableBytes) {
      return false;
    }
    availableBytes -= byteCount;
    return true;
  }

  public void release(long byteCount) {
    availableBytes += byteCount;
  }

  /** Returns a cleared deadline that closes {@code channel} when it expires. */
  public Deadline createDeadline(Channel channel) {
    var deadline = new Deadline(channel);
    deadlines.add(deadline);
    channel.closeFuture().addListener(closed -> deadlines.remove(deadline));
    return deadline;
  }

  private void closeExpiredConnections() {
    long nowNanos = loop.getMonotonicNanos();
    for (Deadline deadline : List.copyOf(deadlines)) {
      if (nowNanos > deadline.expiryNanos) {
        deadline.channel.close();
      }
    }
  }

  /** A timeout that is cheap enough to restart for each request. */
  public final class Deadline {
    private final Channel channel;
    private long expiryNanos = Long.MAX_VALUE;

    private Deadline(Channel channel) {
      this.channel = channel;
    }

    public void startTransferTimeout() {
      expiryNanos = loop.getMonotonicNanos() + transferTimeoutNanos;
    }

    public void startIdleTimeout() {
      expiryNanos = loop.getMonotonicNanos() + IDLE_TIMEOUT_FACTOR * transferTimeoutNanos;
    }

    public void clear() {
      expiryNanos = Long.MAX_VALUE;
    }
  }
}
