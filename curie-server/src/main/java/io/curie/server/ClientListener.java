package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.curie.protocol.Frames;
import io.curie.server.api.ClientErrors;
import io.curie.server.api.Gateway;
import io.curie.server.binary.HelloReader;
import io.curie.server.http.HttpConnection;
import io.curie.server.http.PublicPages;
import io.curie.server.net.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Serves HTTP and the binary protocol on one port, told apart by the first byte. Thread-safe. */
final class ClientListener {
  private static final int MAX_CONNECTION_COUNT = 20_000;
  private static final long HELLO_TIMEOUT_SECONDS = 60;
  private static final byte FIRST_MAGIC_BYTE = (byte) (Frames.MAGIC >> 24);
  private static final WriteBufferWaterMark WRITE_LIMITS =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  private final List<Gateway> gateways;
  private final PublicPages pages;
  private final @Nullable TlsContexts tls;
  private final AtomicInteger connectionCount = new AtomicInteger();

  ClientListener(
      List<Gateway> gateways,
      PublicPages pages,
      @Nullable TlsContexts tls,
      PrometheusRegistry registry) {
    this.gateways = gateways;
    this.pages = pages;
    this.tls = tls;
    GaugeWithCallback.builder()
        .name("curie_client_connections")
        .help("Open client connections")
        .callback(gauge -> gauge.call(connectionCount.get()))
        .register(registry);
  }

  /** Serves a connection that was accepted on the loop of shard {@code shardIndex}. */
  void accept(Channel channel, int shardIndex) {
    if (connectionCount.incrementAndGet() > MAX_CONNECTION_COUNT) {
      connectionCount.decrementAndGet();
      channel.close();
      return;
    }
    Future<?> helloTimer =
        channel.eventLoop().schedule(() -> channel.close(), HELLO_TIMEOUT_SECONDS, SECONDS);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connectionCount.decrementAndGet();
              helloTimer.cancel(false);
            });
    channel.config().setWriteBufferWaterMark(WRITE_LIMITS);
    if (tls != null) {
      tls.secureClientConnection(channel);
    }
    channel.pipeline().addLast(new ProtocolDetector(gateways.get(shardIndex), helloTimer));
  }

  private final class ProtocolDetector extends ChannelInboundHandlerAdapter {
    private final Gateway gateway;
    private final Future<?> helloTimer;

    ProtocolDetector(Gateway gateway, Future<?> helloTimer) {
      this.gateway = gateway;
      this.helloTimer = helloTimer;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var input = (ByteBuf) message;
      if (input.getByte(input.readerIndex()) == FIRST_MAGIC_BYTE) {
        context.pipeline().addLast(new HelloReader(gateways, () -> helloTimer.cancel(false)));
      } else {
        helloTimer.cancel(false);
        HttpConnection.install(context.channel(), gateway, pages);
      }
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ClientErrors.closeOnError(context.channel(), cause);
    }
  }
}
