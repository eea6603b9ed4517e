package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.curie.protocol.Frames;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.server.api.ClientErrors;
import io.curie.server.api.Gateway;
import io.curie.server.binary.HelloReader;
import io.curie.server.http.HttpConnection;
import io.curie.server.http.InputQuota;
import io.curie.server.http.PublicPages;
import io.curie.server.http.SiteHeader;
import io.curie.server.net.ConnectionQuota;
import io.curie.server.net.StallDetector;
import io.curie.server.net.TlsContexts;
import io.curie.shard.rpc.CallServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves HTTP and the binary protocol on one port, told apart by the first byte. Thread-safe. */
final class ClientListener {
  private static final int MAX_CONNECTION_COUNT = 20_000;
  private static final double DESCRIPTOR_SHARE = 0.5;

  /** Exceeds the time that a write can wait for its response. */
  private static final Duration ACTIVITY_CHECK_PERIOD = Duration.ofSeconds(30);

  private static final long HELLO_TIMEOUT_SECONDS = 60;
  private static final byte FIRST_MAGIC_BYTE = (byte) (Frames.MAGIC >> 24);
  private static final WriteBufferWaterMark WRITE_LIMITS =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  private final List<Gateway> gateways;
  private final PublicPages pages;
  private final SiteHeader siteHeader;
  private final @Nullable TlsContexts tls;
  private final ConnectionQuota quota;
  private final StallDetector stalls;
  private final List<InputQuota> inputQuotas;

  ClientListener(
      List<Gateway> gateways,
      PublicPages pages,
      String siteName,
      @Nullable TlsContexts tls,
      PrometheusRegistry registry,
      MemoryBudget memory,
      LongSupplier nanoClock) {
    stalls =
        new StallDetector(
            gateways.stream().map(Gateway::getLoop).toList(), CallServer.MAX_WRITE_AGE, nanoClock);
    this.gateways = gateways;
    this.pages = pages;
    siteHeader = new SiteHeader(siteName);
    this.tls = tls;
    quota =
        new ConnectionQuota(
            Math.min(MAX_CONNECTION_COUNT, gateways.size() * memory.getMaxConnectionCount()),
            DESCRIPTOR_SHARE);

    inputQuotas = gateways.stream().map(_ -> new InputQuota(memory.getHttpInputBytes())).toList();
    GaugeWithCallback.builder()
        .name("curie_client_connections")
        .help("Open client connections")
        .callback(gauge -> gauge.call(quota.getConnectionCount()))
        .register(registry);
  }

  /** Serves a connection that was accepted on the loop of shard {@code shardIndex}. */
  void accept(Channel channel, int shardIndex) {
    if (!quota.admit(channel)) {
      return;
    }
    stalls.trackChannel(channel);
    Future<?> helloTimer =
        channel.eventLoop().schedule(() -> channel.close(), HELLO_TIMEOUT_SECONDS, SECONDS);
    channel.closeFuture().addListener(_ -> helloTimer.cancel(false));
    channel.config().setWriteBufferWaterMark(WRITE_LIMITS);
    if (tls != null) {
      tls.secureClientConnection(channel);
    }
    var activity = new ClientActivity(channel, quota, ACTIVITY_CHECK_PERIOD);
    channel.pipeline().addLast(activity, new ProtocolDetector(shardIndex, activity, helloTimer));
  }

  private final class ProtocolDetector extends ChannelInboundHandlerAdapter {
    private final int shardIndex;
    private final ClientActivity activity;
    private final Future<?> helloTimer;

    ProtocolDetector(int shardIndex, ClientActivity activity, Future<?> helloTimer) {
      this.shardIndex = shardIndex;
      this.activity = activity;
      this.helloTimer = helloTimer;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var input = (ByteBuf) message;
      context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
      if (input.getByte(input.readerIndex()) == FIRST_MAGIC_BYTE) {
        context.pipeline().addLast(new HelloReader(gateways, this::onHelloAuthenticated));
      } else {
        helloTimer.cancel(false);
        HttpConnection.install(
            context.channel(),
            gateways.get(shardIndex),
            pages,
            siteHeader,
            inputQuotas.get(shardIndex),
            activity::onAuthenticated);
      }
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    }

    private void onHelloAuthenticated() {
      helloTimer.cancel(false);
      activity.onAuthenticated();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ClientErrors.closeOnError(context.channel(), cause);
    }
  }
}
