package io.curie.cli.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.util.concurrent.TimeUnit;

/** Joins an accepted connection to a new connection to the target node, through two flows. */
final class Tunnel {
  /** Keeps the kernel from hiding megabytes of queued data from the sender. */
  static final int SOCKET_BUFFER_BYTES = 256 << 10;

  private Tunnel() {}

  /**
   * Opens the tunnel for {@code client}, which must not be reading yet. A TCP handshake needs both
   * directions, so during a cut of either one the connection gets no response.
   */
  static void open(Channel client, int targetPort, Link forwardLink, Link backwardLink) {
    if (forwardLink.isCut() || backwardLink.isCut()) {
      client.pipeline().addLast(new UnansweredConnectionHandler(forwardLink, backwardLink));
      client.config().setAutoRead(true);
      return;
    }
    ChannelFuture connection =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(InetAddress.getLoopbackAddress(), targetPort);
    ChannelFutureListener onConnected =
        result -> {
          if (!result.isSuccess()) {
            close(client);
            return;
          }
          Channel server = result.channel();
          var forwardFlow = new Flow(forwardLink, client, server);
          var backwardFlow = new Flow(backwardLink, server, client);
          client.pipeline().addLast(new EndpointHandler(forwardFlow, backwardFlow));
          server.pipeline().addLast(new EndpointHandler(backwardFlow, forwardFlow));
          client.config().setAutoRead(true);
          server.config().setAutoRead(true);
        };
    connection.addListener(onConnected);
  }

  private static void close(Channel channel) {
    var _ = channel.close();
  }

  /** Closes its channel on an I/O error, which is routine here: nodes are killed on purpose. */
  private static class ClosingHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      close(context.channel());
    }
  }

  private static final class EndpointHandler extends ClosingHandler {
    private final Flow outgoingFlow;
    private final Flow incomingFlow;

    EndpointHandler(Flow outgoingFlow, Flow incomingFlow) {
      this.outgoingFlow = outgoingFlow;
      this.incomingFlow = incomingFlow;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      outgoingFlow.enqueue((ByteBuf) message);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      incomingFlow.requestTurn();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      outgoingFlow.enqueue(Unpooled.EMPTY_BUFFER);
      incomingFlow.requestTurn();
    }
  }

  /**
   * Discards everything, and closes the connection after the heal. The kernel has already accepted
   * it, so this stands in for a connection attempt that times out.
   */
  private static final class UnansweredConnectionHandler extends ClosingHandler {
    private static final int POLL_INTERVAL_MILLIS = 200;

    private final Link forwardLink;
    private final Link backwardLink;

    UnansweredConnectionHandler(Link forwardLink, Link backwardLink) {
      this.forwardLink = forwardLink;
      this.backwardLink = backwardLink;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      closeAfterHeal(context.channel());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ((ByteBuf) message).release();
    }

    private void closeAfterHeal(Channel channel) {
      if (channel.isOpen() && (forwardLink.isCut() || backwardLink.isCut())) {
        Runnable retry = () -> closeAfterHeal(channel);
        var _ = channel.eventLoop().schedule(retry, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } else {
        close(channel);
      }
    }
  }
}
