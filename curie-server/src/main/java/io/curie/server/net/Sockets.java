package io.curie.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens TCP sockets with epoll where it is available, and with NIO elsewhere. */
public final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final long ACCEPT_RETRY_MILLIS = 1000;
  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable()
        ? executor -> new HalfCloseIoHandler(EpollIoHandler.newFactory().newHandler(executor))
        : NioIoHandler.newFactory();
  }

  /**
   * Binds {@code endpoint} and spreads connections over {@code loops}. {@code initializer} runs on
   * a connection's loop and receives that loop's index. The listener closes with the first loop.
   */
  public static void listen(
      Endpoint endpoint, List<ShardLoop> loops, BiConsumer<Channel, Integer> initializer)
      throws IOException {
    Channel listener =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
    // With epoll, Netty would take each accept for a short read, and end the iteration's accepts.
    listener
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(NetUtil.SOMAXCONN));
    listener.pipeline().addLast(new Acceptor(loops, initializer));
    loops.getFirst().register(listener).syncUninterruptibly();
    ChannelFuture binding = listener.bind(endpoint.resolve()).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      listener.close();
      throw new IOException(
          "cannot listen on " + endpoint + ": " + binding.cause(), binding.cause());
    }
  }

  /** Starts to connect to the resolved {@code address}; a failure closes the channel. */
  public static void connect(ShardLoop loop, SocketAddress address, Consumer<Channel> initializer) {
    new Bootstrap()
        .group(loop)
        .channelFactory(
            () -> Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
        .handler(createInitializer(initializer))
        .connect(address);
  }

  /** Closes {@code channel} once the kernel has taken everything that was written to it. */
  public static void closeAfterFlush(Channel channel) {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        // The kernel's defaults would keep the connection of a vanished host for two hours.
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
        initializer.accept(channel);
      }
    };
  }

  /** Unlike ServerBootstrap's acceptor, this one needs no EventLoopGroup that owns the loops. */
  private static final class Acceptor extends ChannelInboundHandlerAdapter {
    private final List<ShardLoop> loops;
    private final BiConsumer<Channel, Integer> initializer;
    private int nextIndex;

    Acceptor(List<ShardLoop> loops, BiConsumer<Channel, Integer> initializer) {
      this.loops = loops;
      this.initializer = initializer;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var channel = (Channel) message;
      int index = nextIndex;
      nextIndex = (index + 1) % loops.size();
      channel.pipeline().addLast(createInitializer(_ -> initializer.accept(channel, index)));
      loops.get(index).register(channel);
    }

    /**
     * Pauses after an error such as "too many open files", which would otherwise repeat at once.
     */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.warn("accepting a connection failed: {}", cause.toString());
      context.channel().config().setAutoRead(false);
      context
          .executor()
          .schedule(
              () -> context.channel().config().setAutoRead(true),
              ACCEPT_RETRY_MILLIS,
              MILLISECONDS);
    }
  }
}
