package io.curie.cli.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One direction of one connection. It stops reading from the source while its buffer is full, and
 * stops transmitting while the target does not read, so backpressure reaches the sender. The end of
 * the stream travels over the link as an empty packet. Confined to the link's event loop.
 */
final class Flow {
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  private final Link link;
  private final Channel source;
  private final Channel target;
  private final Queue<ByteBuf> buffers = new ArrayDeque<>();
  private int bufferedBytes;
  private boolean hasTurn;
  private long virtualFinish;

  Flow(Link link, Channel source, Channel target) {
    this.link = link;
    this.source = source;
    this.target = target;
  }

  /** Takes ownership of bytes read from the source. An empty buffer ends the stream. */
  void enqueue(ByteBuf bytes) {
    buffers.add(bytes);
    bufferedBytes += bytes.readableBytes();
    source.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES);
    requestTurn();
  }

  /** Called when there may be something to transmit, or the target's writability has changed. */
  void requestTurn() {
    if (!hasTurn && !buffers.isEmpty()) {
      hasTurn = true;
      link.activate(this);
    }
  }

  /** Returns the link's virtual time, in bytes, at which this flow's last packet ended. */
  long getVirtualFinish() {
    return virtualFinish;
  }

  /** Returns the next packet, or null to give up the turn until {@link #requestTurn}. */
  @Nullable ByteBuf takePacket(int maxBytes, long virtualStart) {
    if (buffers.isEmpty() || (target.isOpen() && !target.isWritable())) {
      hasTurn = false;
      return null;
    }
    ByteBuf packet =
        buffers.element().readableBytes() > maxBytes
            ? buffers.element().readRetainedSlice(maxBytes)
            : buffers.remove();
    virtualFinish = virtualStart + packet.readableBytes();
    bufferedBytes -= packet.readableBytes();
    source.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES);
    return packet;
  }

  /** Writes a packet that has crossed the link. A closed target discards it. */
  void deliver(ByteBuf packet) {
    if (!target.isOpen()) {
      packet.release();
    } else if (packet.isReadable()) {
      target.writeAndFlush(packet).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    } else {
      target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }
}
