package io.curie.server.peer;

import io.curie.protocol.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.util.List;
import java.util.function.Consumer;

/** The dialer's end of a connection. */
final class OutboundConnection extends PeerConnection {
  private final byte[] hello;
  private final Dialer.Route route;
  private final Consumer<OutboundConnection> onEstablished;
  private boolean isEstablished;
  private boolean isAwaitingAcknowledgment;
  private int silentTickCount;

  OutboundConnection(
      PeerTransport transport,
      Channel channel,
      Dialer.Route route,
      Consumer<OutboundConnection> onEstablished) {
    super(transport, channel);
    this.route = route;
    this.onEstablished = onEstablished;
    hello = transport.createHello(route.source(), route.destination(), route.isBulk());
  }

  ByteBuf encodeFrame(ByteWriter batch, boolean shouldCompress) {
    return encoder.encode(batch.array(), batch.size(), shouldCompress);
  }

  ChannelFuture write(ByteBuf frame) {
    isAwaitingAcknowledgment = true;
    return channel.write(frame);
  }

  void flush() {
    channel.flush();
  }

  /** Returns for how many ticks, this one included, written frames have had no acknowledgment. */
  int countSilentTick() {
    return isAwaitingAcknowledgment ? ++silentTickCount : 0;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {

    sendHandshakeFrame(hello);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Handshake.RefusedException {
    if (isEstablished || !isOpen()) {
      input.skipBytes(input.readableBytes());
      isAwaitingAcknowledgment = false;
      silentTickCount = 0;
      return;
    }
    byte[] challenge = decoder.decode(input, Handshake.MAX_FRAME_BYTES);
    if (challenge != null) {
      sendHandshakeFrame(transport.getHandshake().answerChallenge(hello, challenge));
      cancelHandshakeTimer();
      isEstablished = true;
      onEstablished.accept(this);
    }
  }
}
