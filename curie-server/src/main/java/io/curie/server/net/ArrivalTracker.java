package io.curie.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.LongSupplier;

/**
 * Tells since when a connection's input may have waited. Bytes stay in the socket buffer while the
 * connection does not read, so all input counts as having arrived when reading stopped, until that
 * buffer has been empty. Confined to the channel's loop.
 */
public final class ArrivalTracker extends ChannelInboundHandlerAdapter {
  private static final long IDLE_CHECK_MILLIS = 250;

  /** Unlike elapsed time, two checks show that the loop has polled the socket between them. */
  private static final int IDLE_CHECK_COUNT = 2;

  private final Channel channel;
  private final LongSupplier nanoClock;
  private long arrivalNanos;
  private boolean mayHaveBacklog;
  private long backlogStartNanos;
  private int remainingCheckCount;
  private boolean isCheckScheduled;

  private ArrivalTracker(Channel channel, LongSupplier nanoClock) {
    this.channel = channel;
    this.nanoClock = nanoClock;
    arrivalNanos = nanoClock.getAsLong();
  }

  /** Adds a tracker before all handlers of {@code channel}, that of TLS included. */
  public static ArrivalTracker install(Channel channel, LongSupplier nanoClock) {
    var tracker = new ArrivalTracker(channel, nanoClock);
    channel.pipeline().addFirst(tracker);
    return tracker;
  }

  /** Returns the earliest time at which the bytes of the last read may have arrived. */
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Stops or resumes reading. */
  public void setReading(boolean isReading) {
    if (isReading == channel.config().isAutoRead()) {
      return;
    }
    if (isReading) {
      remainingCheckCount = IDLE_CHECK_COUNT;
      scheduleIdleCheck();
    } else if (!mayHaveBacklog) {
      mayHaveBacklog = true;
      backlogStartNanos = nanoClock.getAsLong();
    }
    channel.config().setAutoRead(isReading);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long nowNanos = nanoClock.getAsLong();
    arrivalNanos = mayHaveBacklog ? backlogStartNanos : nowNanos;
    // A read that does not fill its buffer has emptied the socket's.
    if (((ByteBuf) message).isWritable()) {
      mayHaveBacklog = !channel.config().isAutoRead();
      backlogStartNanos = nowNanos;
    }
    context.fireChannelRead(message);
  }

  /** An empty socket buffer causes no read that could end the backlog. */
  private void scheduleIdleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      channel.eventLoop().schedule(this::checkIdle, IDLE_CHECK_MILLIS, MILLISECONDS);
    }
  }

  private void checkIdle() {
    isCheckScheduled = false;
    if (mayHaveBacklog && channel.config().isAutoRead()) {
      mayHaveBacklog = --remainingCheckCount > 0;
      scheduleIdleCheck();
    }
  }
}
