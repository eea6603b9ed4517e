package io.curie.server.api;

import io.curie.server.net.ShardLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Bounds the memory and time that one shard's clients can hold. Confined to the shard's loop. */
public final class ConnectionLimits {
  /** Charged for each request on top of its bytes, which also bounds the number of requests. */
  public static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(1);
  private static final int IDLE_TIMEOUT_FACTOR = 5;

  /** A kernel socket buffer takes this much, so it is not refused because of other clients. */
  private static final int GUARANTEED_UNSENT_BYTES = 16 << 10;

  private static final long MAX_CONNECTION_UNSENT_BYTES = 32 << 20;

  private final ShardLoop loop;
  private final long transferTimeoutNanos;
  private final Set<Deadline> deadlines = new HashSet<>();
  private final Set<Output> outputs = new HashSet<>();
  private final long maxUnsentBytes;
  private long availableBytes;
  private long totalUnsentBytes;

  /**
   * Creates the limits on {@code loop}'s thread.
   *
   * @param budgetBytes the total size of requests that are being received or served, and also that
   *     of responses that their clients have not read
   * @param transferTimeout the time that a client has to send a request or to read a response
   */
  public ConnectionLimits(ShardLoop loop, long budgetBytes, Duration transferTimeout) {
    this.loop = loop;
    availableBytes = budgetBytes;
    maxUnsentBytes = budgetBytes;
    transferTimeoutNanos = transferTimeout.toNanos();
    loop.getScheduler().repeat(SWEEP_PERIOD, this::closeExpiredConnections);
    loop.getScheduler().repeat(SWEEP_PERIOD, this::closeStalledConnections);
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

  public Output createOutput(Channel channel) {
    var output = new Output(channel);
    outputs.add(output);
    channel.closeFuture().addListener(closed -> outputs.remove(output));
    return output;
  }

  /** Frees the response budget for other clients, starting with the largest backlog. */
  private void closeStalledConnections() {
    long excessBytes = totalUnsentBytes - maxUnsentBytes;
    if (excessBytes <= 0) {
      return;
    }
    long stallStartNanos = loop.getMonotonicNanos() - SWEEP_PERIOD.toNanos();
    List<Output> stalled =
        outputs.stream()
            .filter(output -> output.unsentBytes > 0 && output.progressNanos < stallStartNanos)
            .sorted(Comparator.comparingLong(output -> -output.unsentBytes))
            .toList();
    for (Output output : stalled) {
      if (excessBytes > 0) {
        excessBytes -= output.getChargedBytes();
        output.channel.close();
      }
    }
  }

  private void closeExpiredConnections() {
    long nowNanos = loop.getMonotonicNanos();
    for (Deadline deadline : List.copyOf(deadlines)) {
      if (nowNanos > deadline.expiryNanos) {
        deadline.channel.close();
      }
    }
  }

  /** Counts the responses of one connection until the kernel has taken them. */
  public final class Output {
    private final Channel channel;
    private long unsentBytes;
    private long progressNanos;

    private Output(Channel channel) {
      this.channel = channel;
    }

    /**
     * Returns whether a response of {@code byteCount} bytes fits. Small requests can have huge
     * responses, so stopping the input alone bounds nothing.
     */
    public boolean hasCapacity(int byteCount) {
      return unsentBytes + byteCount <= GUARANTEED_UNSENT_BYTES
          || (unsentBytes <= MAX_CONNECTION_UNSENT_BYTES && totalUnsentBytes <= maxUnsentBytes);
    }

    /** Writes {@code message} without a flush, whether or not there is capacity. */
    public ChannelFuture write(Object message, int byteCount) {
      addUnsentBytes(byteCount);
      return channel
          .write(message)
          .addListener(
              result -> {
                progressNanos = loop.getMonotonicNanos();
                addUnsentBytes(-byteCount);
                if (!result.isSuccess()) {
                  channel.close();
                }
              });
    }

    private void addUnsentBytes(int byteCount) {
      if (unsentBytes == 0) {
        progressNanos = loop.getMonotonicNanos();
      }
      totalUnsentBytes -= getChargedBytes();
      unsentBytes += byteCount;
      totalUnsentBytes += getChargedBytes();
    }

    /** Capped, so that one response of any size on a slow link does not exhaust the budget. */
    private long getChargedBytes() {
      return Math.min(unsentBytes, maxUnsentBytes / 2);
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
