package io.curie.server.api;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.runtime.memory.MemoryPool;
import io.curie.server.net.ShardLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollChannelOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Bounds the memory and time that one shard's clients can hold. Confined to the shard's loop. */
public final class ConnectionLimits {
  /** Charged for each request on top of its bytes, which also bounds the number of requests. */
  public static final int REQUEST_OVERHEAD_BYTES = 1024;

  /** The response to a request that {@link #hasWaitedTooLong}. */
  public static final Response.Failure WAITED_TOO_LONG =
      new Response.Failure(
          ErrorCode.OVERLOADED,
          "the request waited too long behind its connection's other requests");

  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(1);
  private static final Duration PROGRESS_CHECK_PERIOD = Duration.ofMillis(250);

  /** Checks are counted instead of time, so that a stall of the shard is not blamed on clients. */
  private static final int MAX_STALLED_CHECK_COUNT = 8;

  /**
   * Two large responses can fill the budget. A connection may then hold a third of what is left of
   * a reserve, which leaves room for smaller responses, or at least this much.
   */
  private static final int MIN_RESERVED_BYTES = 1 << 20;

  /** Otherwise the kernel takes megabytes at a time, which hides a slow reader's progress. */
  private static final long MAX_UNSENT_SOCKET_BYTES = 128 << 10;

  private static final int IDLE_TIMEOUT_FACTOR = 5;

  private final ShardLoop loop;
  private final long transferTimeoutNanos;
  private final Set<Deadline> deadlines = new HashSet<>();
  private final Set<Output> outputs = new HashSet<>();
  private final int maxTokenCount;
  private final MemoryPool inputMemory;
  private final MemoryPool outputMemory;
  private final MemoryPool heldResponseMemory;

  /**
   * Creates the limits on {@code loop}'s thread.
   *
   * @param transferTimeout the time that a client has to send a request or to read a response
   */
  public ConnectionLimits(ShardLoop loop, MemoryBudget memory, Duration transferTimeout) {
    this.loop = loop;
    maxTokenCount = memory.getMaxTokenCount();
    inputMemory = new MemoryPool(memory.getClientInputLimit());
    outputMemory = new MemoryPool(memory.getClientOutputLimit());
    heldResponseMemory = new MemoryPool(memory.getClientOutputLimit());
    transferTimeoutNanos = transferTimeout.toNanos();
    loop.getScheduler().repeat(SWEEP_PERIOD, this::closeExpiredConnections);
    loop.getScheduler().repeat(PROGRESS_CHECK_PERIOD, this::closeStalledConnections);
  }

  public int getMaxTokenCount() {
    return maxTokenCount;
  }

  /** Returns the account for the requests of one connection. */
  public MemoryPool.Account openInputAccount() {
    return inputMemory.openAccount();
  }

  /** Returns the account for one response that waits for the audit log. */
  MemoryPool.Account openHeldResponseAccount() {
    return heldResponseMemory.openAccount();
  }

  /**
   * Returns whether a request has waited too long to start. Its client may have retried elsewhere,
   * so a write must not outlast its idempotency record. The connection must then close, because
   * later requests may have waited as long in the client's socket buffer.
   */
  public boolean hasWaitedTooLong(long arrivalNanos) {
    return loop.getMonotonicNanos() - arrivalNanos > transferTimeoutNanos;
  }

  /** Returns a cleared deadline that closes {@code channel} when it expires. */
  public Deadline createDeadline(Channel channel) {
    var deadline = new Deadline(channel);
    deadlines.add(deadline);
    channel.closeFuture().addListener(closed -> deadlines.remove(deadline));
    return deadline;
  }

  public Output createOutput(Channel channel) {
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
    var output = new Output(channel);
    outputs.add(output);
    channel.closeFuture().addListener(closed -> outputs.remove(output));
    return output;
  }

  /** Frees the response budget for other clients, starting with the largest backlog. */
  private void closeStalledConnections() {
    if (!outputMemory.isFull()) {
      return;
    }
    outputs.forEach(Output::checkProgress);
    List<Output> stalled =
        outputs.stream()
            .filter(output -> output.stalledCheckCount >= MAX_STALLED_CHECK_COUNT)
            .sorted(Comparator.comparingLong(output -> -output.unsent.getHeldBytes()))
            .toList();
    for (Output output : stalled) {
      if (outputMemory.isFull()) {
        output.close();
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
    private final MemoryPool.Account unsent = outputMemory.openAccount();
    private long lastPendingBytes;
    private int stalledCheckCount;

    private Output(Channel channel) {
      this.channel = channel;
    }

    /**
     * Returns whether a response of {@code byteCount} bytes fits. Small requests can have huge
     * responses, so stopping the input alone bounds nothing.
     */
    public boolean hasCapacity(int byteCount) {
      long reserveBytes = outputMemory.getReserveBytes();
      return unsent.hasCapacity(byteCount)
          || (reserveBytes > 0
              && unsent.getHeldBytes() + byteCount
                  <= Math.max(MIN_RESERVED_BYTES, reserveBytes / 3));
    }

    /** Writes {@code message} without a flush, whether or not there is capacity. */
    public ChannelFuture write(Object message, int byteCount) {
      unsent.add(byteCount);
      return channel
          .write(message)
          .addListener(
              result -> {
                stalledCheckCount = 0;
                unsent.release(Math.min(byteCount, unsent.getHeldBytes()));
                if (!result.isSuccess()) {
                  channel.close();
                }
              });
    }

    /** Observes the socket's queue, because a write completes only with its last byte. */
    private void checkProgress() {
      ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
      long pendingBytes =
          queue == null ? 0 : queue.totalPendingWriteBytes() - queue.currentProgress();
      boolean isStalled = unsent.getHeldBytes() > 0 && pendingBytes >= lastPendingBytes;
      stalledCheckCount = isStalled ? stalledCheckCount + 1 : 0;
      lastPendingBytes = pendingBytes;
    }

    /** Releases the memory at once, because a TLS connection closes only after a timeout. */
    private void close() {
      unsent.shrinkTo(0);
      channel.close();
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
