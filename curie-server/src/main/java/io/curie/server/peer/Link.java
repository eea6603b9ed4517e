package io.curie.server.peer;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Message;
import io.curie.runtime.memory.MemoryPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches the messages of one {@link Route} and keeps a working connection for them. Within a site
 * both ends send on one connection, which either may have dialed. Between sites each end sends only
 * on the one that it dialed. Each message follows the index of its destination shard, to which the
 * other end forwards it.
 *
 * <p>A connection whose acknowledgments stop may be dead, or only its return path may be cut. So it
 * stays in use until a replacement has completed its handshake; see journal/peer-transport.md.
 */
final class Link {
  /** A larger batch is framed at once, so that the receiver can start on it. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  private static final int MAX_SILENT_TICK_COUNT = 4;

  private final ShardNetwork network;
  private final Route route;
  private final PeerTransport.Codec codec;
  private final PeerMetrics metrics;
  private final MemoryPool.Account queued;
  private final Dialer dialer;
  private final Runnable flushTrigger;

  /** The last connection that each end dialed. Messages may arrive on both. */
  private final List<PeerConnection> connections = new ArrayList<>(2);

  private @Nullable PeerConnection sendConnection;

  /** The shards of the remote node that this link has had messages for. */
  private final BitSet destinationShards = new BitSet();

  private ByteWriter batch = new ByteWriter();
  private int batchMessageCount;

  Link(PeerTransport transport, ShardNetwork network, Route route, MemoryPool memory) {
    this.network = network;
    this.route = route;
    queued = memory.openAccount();
    codec = transport.getCodec();
    metrics = transport.getMetrics(route.remote().site());
    dialer = new Dialer(transport, network.getLoop(), route, this::onAttemptFailed);
    flushTrigger = network.getLoop().createFlushTrigger(this::flush);
  }

  Route getRoute() {
    return route;
  }

  void send(int destinationShard, Message message) {
    destinationShards.set(destinationShard);
    if (!queued.hasCapacity(0)) {
      metrics.droppedMessages().inc();
      return;
    }
    int previousSize = batch.size();
    codec.encoder().accept(message, batch.writeVarInt(destinationShard));
    queued.add(batch.size() - previousSize);
    batchMessageCount++;
    if (batch.size() >= TARGET_FRAME_BYTES && sendConnection != null && sendConnection.isOpen()) {
      writeFrame(sendConnection);
    }
    flushTrigger.run();
  }

  /** Like {@link #send}, but writes the shared frame of {@code encoder} if a connection is open. */
  void sendMulticast(int destinationShard, Message message, MulticastEncoder encoder) {
    PeerConnection target = sendConnection;
    byte[] frame = encoder.encodeFrame(destinationShard, message);
    if (frame == null || target == null || !target.isOpen() || !queued.hasCapacity(0)) {
      send(destinationShard, message);
      return;
    }
    writeFrame(target);
    queued.add(frame.length);
    metrics.sentMessages().inc();
    metrics.sentFrames().inc();
    metrics.sentBytes().inc(frame.length);
    target.write(Unpooled.wrappedBuffer(frame)).addListener(_ -> queued.release(frame.length));
    flushTrigger.run();
  }

  /** Adds an authenticated connection, and closes the one that its dialer has abandoned. */
  void addConnection(PeerConnection established) {
    for (PeerConnection connection : connections) {
      if (connection.getClass() == established.getClass()) {
        connection.close();
      }
    }
    connections.add(established);
    boolean isDialed = established instanceof OutboundConnection;
    if (isDialed) {
      metrics.connections().inc();
    }
    if (isDialed || route.isWithinSite()) {
      sendConnection = established;
      flushTrigger.run();
    }
  }

  void receiveBatch(PeerConnection connection, byte[] payload, int wireBytes) {
    // If both ends dialed at once, the choice of the lower node applies.
    if (route.isWithinSite() && route.remote().node() < route.local().node()) {
      sendConnection = connection;
    }
    metrics.receivedBytes().inc(wireBytes);
    List<Message> messages = new ArrayList<>();
    for (var reader = new ByteReader(payload); reader.hasRemaining(); ) {
      int startPosition = reader.position();
      int destinationShard = reader.readVarInt();
      Message message = codec.decoder().apply(reader);
      if (destinationShard == route.local().shard()) {
        messages.add(message);
      } else {
        network.forward(
            route.remote(), destinationShard, message, reader.position() - startPosition);
      }
    }
    network.deliver(route.remote(), messages);
  }

  void acknowledgeProgress() {
    connections.forEach(PeerConnection::acknowledgeProgress);
  }

  void tick() {
    connections.removeIf(connection -> !connection.isOpen());
    for (PeerConnection connection : connections) {
      if (!connection.equals(sendConnection)
          && connection.countSilentTick() > MAX_SILENT_TICK_COUNT) {
        connection.close();
      }
    }
    if (sendConnection == null || !sendConnection.isOpen()) {
      flush();
    } else if (sendConnection.countSilentTick() > MAX_SILENT_TICK_COUNT) {
      replaceSilentConnection();
    } else {
      dialer.cancel();
    }
  }

  /** A late frame may have made this end return to the connection that the other has replaced. */
  private void replaceSilentConnection() {
    if (route.isWithinSite() && !connections.getLast().equals(sendConnection)) {
      sendConnection = connections.getLast();
    } else {
      dialer.dial();
    }
  }

  private void flush() {
    PeerConnection connection = sendConnection;
    if (connection != null && connection.isOpen()) {
      writeFrame(connection);
      connection.flush();
    } else if (batch.size() > 0) {
      dialer.dial();
    }
  }

  private void writeFrame(PeerConnection target) {
    if (batch.size() == 0) {
      return;
    }
    ByteBuf frame = target.encodeFrame(batch, /* shouldCompress= */ !route.isWithinSite());
    int bufferBytes = batch.size();
    metrics.sentMessages().inc(batchMessageCount);
    metrics.sentFrames().inc();
    metrics.sentBytes().inc(frame.readableBytes());
    resetBatch();
    target.write(frame).addListener(completion -> queued.release(bufferBytes));
  }

  /** Senders retry by themselves, so messages do not wait for a destination that is down. */
  private void onAttemptFailed() {
    if (sendConnection == null || !sendConnection.isOpen()) {
      queued.release(batch.size());
      resetBatch();
      destinationShards.stream()
          .forEach(shard -> network.reportUnreachable(route.remote().withShard(shard)));
    }
  }

  private void resetBatch() {
    batchMessageCount = 0;
    if (batch.array().length > 2 * TARGET_FRAME_BYTES) {
      batch = new ByteWriter();
    } else {
      batch.truncate(0);
    }
  }
}
