package io.curie.server.peer;

import io.curie.protocol.ByteWriter;
import io.curie.runtime.Message;
import io.curie.runtime.memory.MemoryPool;
import io.curie.server.net.ShardLoop;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Batches the messages for one destination and keeps a working connection to it.
 *
 * <p>A connection whose acknowledgments stop may be dead, or only its return path may be cut. So it
 * stays in use until a replacement has completed its handshake; see journal/peer-transport.md.
 */
final class OutboundLink {
  /** A larger batch is framed at once, so that the receiver can start on it. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  private static final int MAX_SILENT_TICK_COUNT = 4;

  private final PeerTransport.Codec codec;
  private final PeerMetrics metrics;
  private final MemoryPool.Account queued;
  private final boolean shouldCompress;
  private final Dialer dialer;
  private final Runnable flushTrigger;
  private final Runnable onUnreachable;
  private ByteWriter batch = new ByteWriter();
  private @Nullable OutboundConnection connection;

  OutboundLink(PeerTransport transport, ShardLoop loop, Dialer.Route route, MemoryPool memory) {
    queued = memory.openAccount();
    codec = transport.getCodec();
    metrics = transport.getMetrics(route.destination().site());
    shouldCompress = route.source().site() != route.destination().site();
    dialer = new Dialer(transport, loop, route, this::useConnection, this::onAttemptFailed);
    onUnreachable =
        () -> transport.getNetwork(route.source().shard()).reportUnreachable(route.destination());
    flushTrigger = loop.createFlushTrigger(this::flush);
  }

  void send(Message message) {
    if (!queued.hasCapacity(0)) {
      metrics.droppedMessages().inc();
      return;
    }
    int previousSize = batch.size();
    codec.encoder().accept(message, batch);
    queued.add(batch.size() - previousSize);
    if (batch.size() >= TARGET_FRAME_BYTES && connection != null && connection.isOpen()) {
      writeFrame(connection);
    }
    flushTrigger.run();
  }

  void tick() {
    if (connection == null || !connection.isOpen()) {
      flush();
    } else if (connection.countSilentTick() > MAX_SILENT_TICK_COUNT) {
      dialer.dial();
    } else {
      dialer.cancel();
    }
  }

  private void flush() {
    if (connection != null && connection.isOpen()) {
      writeFrame(connection);
      connection.flush();
    } else if (batch.size() > 0) {
      dialer.dial();
    }
  }

  private void writeFrame(OutboundConnection target) {
    if (batch.size() == 0) {
      return;
    }
    ByteBuf frame = target.encodeFrame(batch, shouldCompress);
    int bufferBytes = batch.size();
    metrics.sentBytes().inc(frame.readableBytes());
    resetBatch();
    target.write(frame).addListener(completion -> queued.release(bufferBytes));
  }

  private void useConnection(OutboundConnection established) {
    if (connection != null) {
      connection.close();
    }
    connection = established;
    metrics.connections().inc();
    flushTrigger.run();
  }

  /** Senders retry by themselves, so messages do not wait for a destination that is down. */
  private void onAttemptFailed() {
    if (connection == null || !connection.isOpen()) {
      queued.release(batch.size());
      resetBatch();
      onUnreachable.run();
    }
  }

  private void resetBatch() {
    if (batch.array().length > 2 * TARGET_FRAME_BYTES) {
      batch = new ByteWriter();
    } else {
      batch.truncate(0);
    }
  }
}
