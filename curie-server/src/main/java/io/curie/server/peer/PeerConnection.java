package io.curie.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.curie.protocol.ByteWriter;
import io.curie.server.peer.Handshake.RefusedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. After the handshake both ends behave alike. Any bytes acknowledge what
 * their receiver has written, and an end that has nothing else to write sends an empty frame.
 */
abstract class PeerConnection extends ByteToMessageDecoder {
  private static final byte[] ACKNOWLEDGMENT = {};

  final PeerTransport transport;
  final Channel channel;
  private final FrameEncoder encoder;
  private final FrameDecoder decoder = new FrameDecoder();
  private final Future<?> handshakeTimer;

  /** Null until the handshake has authenticated the other end. */
  private @Nullable Link link;

  private boolean hasReceived;
  private boolean isAcknowledgmentDue;
  private boolean isAwaitingAcknowledgment;
  private int silentTickCount;

  PeerConnection(PeerTransport transport, Channel channel) {
    this.transport = transport;
    this.channel = channel;
    encoder = new FrameEncoder(channel.alloc());
    handshakeTimer =
        channel
            .eventLoop()
            .schedule(this::close, PeerTransport.HANDSHAKE_TIMEOUT.toMillis(), MILLISECONDS);
  }

  abstract void receiveHandshakeFrame(byte[] payload) throws RefusedException;

  /** Adds this connection to its link. The other end has proved that it is {@code remote}. */
  final void finishHandshake(Handshake.Hello remote, int version) throws RefusedException {
    transport.getPeer(remote.source()).addConnection(remote, version, this);
    // The site's version may have risen during the handshake.
    transport.getHandshake().checkVersion(remote.source(), version);
    handshakeTimer.cancel(false);
    ShardNetwork network = transport.getNetwork(remote.destination().shard());
    link = network.getLink(remote.source(), remote.isBulk());
    link.addConnection(this);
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

  final void sendFrame(byte[] payload) {
    channel.writeAndFlush(encoder.encodePlain(payload));
  }

  final ByteBuf encodeFrame(ByteWriter batch, boolean shouldCompress) {
    return encoder.encode(batch.array(), batch.size(), shouldCompress);
  }

  final ChannelFuture write(ByteBuf frame) {
    isAcknowledgmentDue = false;
    isAwaitingAcknowledgment = true;
    return channel.write(frame);
  }

  final void flush() {
    channel.flush();
  }

  /** Returns for how many ticks, this one included, written frames have had no acknowledgment. */
  final int countSilentTick() {
    return isAwaitingAcknowledgment ? ++silentTickCount : 0;
  }

  /** Acknowledges the bytes that arrived since the last write, even if no frame is complete. */
  final void acknowledgeProgress() {
    if (hasReceived && link != null) {
      hasReceived = false;
      transport.getPeer(link.getRoute().remote()).recordReceive();
    }
    if (isAcknowledgmentDue && channel.isWritable()) {
      isAcknowledgmentDue = false;
      sendFrame(ACKNOWLEDGMENT);
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws RefusedException {
    if (!isOpen()) {
      input.skipBytes(input.readableBytes());
    } else if (link != null) {
      receiveFrame(input, link);
    } else {
      byte[] payload = decoder.decode(input, Handshake.MAX_FRAME_BYTES);
      if (payload != null) {
        receiveHandshakeFrame(payload);
      }
    }
  }

  private void receiveFrame(ByteBuf input, Link receiver) {
    hasReceived = true;
    isAwaitingAcknowledgment = false;
    silentTickCount = 0;
    int frameStart = input.readerIndex();
    byte[] payload = decoder.decode(input, FrameEncoder.MAX_PAYLOAD_BYTES);
    if (payload == null) {
      isAcknowledgmentDue = true;
    } else if (payload.length > 0) {
      isAcknowledgmentDue = true;
      receiver.receiveBatch(this, payload, input.readerIndex() - frameStart);
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    transport.logConnectionError(channel, cause);
    close();
  }

  @Override
  protected final void handlerRemoved0(ChannelHandlerContext context) {
    handshakeTimer.cancel(false);
    encoder.close();
    decoder.close();
  }
}
