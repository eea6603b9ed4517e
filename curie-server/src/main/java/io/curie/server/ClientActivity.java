package io.curie.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.curie.server.net.ConnectionQuota;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.Future;

/**
 * Protects a client connection from eviction while it is authenticated and in use. Thread-safe,
 * because the timer stays on its loop when the connection moves to another.
 */
final class ClientActivity extends ChannelInboundHandlerAdapter {
  private final Channel channel;
  private final ConnectionQuota quota;
  private boolean isAuthenticated;
  private boolean hasReadSinceCheck;
  private boolean isEvictable = true;

  /** A connection that sends nothing during a whole {@code checkPeriod} becomes evictable. */
  ClientActivity(Channel channel, ConnectionQuota quota, Duration checkPeriod) {
    this.channel = channel;
    this.quota = quota;
    long periodMillis = checkPeriod.toMillis();
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::checkActivity, periodMillis, periodMillis, MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  synchronized void onAuthenticated() {
    isAuthenticated = true;
    recordRead();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    recordRead();
    context.fireChannelRead(message);
  }

  private synchronized void recordRead() {
    hasReadSinceCheck = true;
    if (isEvictable && isAuthenticated) {
      setEvictable(false);
    }
  }

  private synchronized void checkActivity() {
    if (!hasReadSinceCheck) {
      setEvictable(true);
    }
    hasReadSinceCheck = false;
  }

  private void setEvictable(boolean newIsEvictable) {
    isEvictable = newIsEvictable;
    quota.setEvictable(channel, isEvictable);
  }
}
