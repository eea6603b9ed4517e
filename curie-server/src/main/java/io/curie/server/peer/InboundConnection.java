package io.curie.server.peer;

import io.curie.protocol.ByteReader;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The acceptor's end of a connection. After the hello it moves to its destination's loop. */
final class InboundConnection extends PeerConnection {
  private Handshake.@Nullable Acceptance acceptance;
  private boolean isAuthenticated;
  private boolean hasProgress;

  InboundConnection(PeerTransport transport, Channel channel) {
    super(transport, channel);
  }

  /** Tells the dialer that bytes arrived since the last call, even if no frame is complete. */
  void acknowledgeProgress() {
    if (hasProgress && acceptance != null && channel.isWritable()) {
      hasProgress = false;
      transport.getPeer(acceptance.hello().source()).recordReceive();
      channel.writeAndFlush(channel.alloc().directBuffer(1).writeByte(0));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Handshake.RefusedException {
    if (!isOpen()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    hasProgress = true;
    int frameStart = input.readerIndex();
    byte[] payload =
        decoder.decode(
            input, isAuthenticated ? FrameEncoder.MAX_PAYLOAD_BYTES : Handshake.MAX_FRAME_BYTES);
    if (payload == null) {
      return;
    }
    if (acceptance == null) {
      receiveHello(payload);
    } else if (!isAuthenticated) {
      acceptance.checkProof(payload);
      finishHandshake(acceptance.hello());
    } else {
      receiveBatch(acceptance.hello(), payload, input.readerIndex() - frameStart);
    }
  }

  private void receiveHello(byte[] hello) throws Handshake.RefusedException {
    try {
      acceptance = transport.acceptHello(hello);
    } catch (Handshake.RefusedException e) {
      sendHandshakeFrame(e.toRefusal());
      throw e;
    }
    // The proof depends on the challenge, so nothing valid arrives before the move is complete.
    byte[] challenge = acceptance.challenge();
    getNetwork(acceptance.hello())
        .getLoop()
        .adoptChannel(channel, () -> sendHandshakeFrame(challenge));
  }

  private void finishHandshake(Handshake.Hello hello) throws Handshake.RefusedException {
    transport.addInbound(hello, this);
    cancelHandshakeTimer();
    isAuthenticated = true;
  }

  private void receiveBatch(Handshake.Hello hello, byte[] payload, int wireBytes) {
    Address source = hello.source();
    transport.getMetrics(source.site()).receivedBytes().inc(wireBytes);
    List<Message> messages = new ArrayList<>();
    for (var reader = new ByteReader(payload); reader.hasRemaining(); ) {
      messages.add(transport.getCodec().decoder().apply(reader));
    }
    getNetwork(hello).deliver(source, messages);
  }

  private ShardNetwork getNetwork(Handshake.Hello hello) {
    return transport.getNetwork(hello.destination().shard());
  }
}
