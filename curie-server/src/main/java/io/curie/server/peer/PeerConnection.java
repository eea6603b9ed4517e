package io.curie.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;

/** What both ends of a connection share: framing, the handshake timeout and error handling. */
abstract class PeerConnection extends ByteToMessageDecoder {
  final PeerTransport transport;
  final Channel channel;
  final FrameEncoder encoder;
  final FrameDecoder decoder = new FrameDecoder();
  private final Future<?> handshakeTimer;

  PeerConnection(PeerTransport transport, Channel channel) {
    this.transport = transport;
    this.channel = channel;
    encoder = new FrameEncoder(channel.alloc());
    handshakeTimer =
        channel
            .eventLoop()
            .schedule(this::close, PeerTransport.HANDSHAKE_TIMEOUT.toMillis(), MILLISECONDS);
  }

  final boolean isOpen() {
    return channel.isOpen();
  }

  /** Closes the socket at once. Closing through TLS would wait for a peer that may be silent. */
  final void close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  final void sendHandshakeFrame(byte[] payload) {
    channel.writeAndFlush(encoder.encodePlain(payload));
  }

  final void cancelHandshakeTimer() {
    handshakeTimer.cancel(false);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    transport.logConnectionError(channel, cause);
    close();
  }

  @Override
  protected final void handlerRemoved0(ChannelHandlerContext context) {
    cancelHandshakeTimer();
    encoder.close();
    decoder.close();
  }
}
