package io.curie.multiraft;

import io.curie.multiraft.GroupMessage.SnapshotChunk;
import io.curie.multiraft.GroupMessage.SnapshotOffer;
import io.curie.multiraft.GroupMessage.SnapshotReply;
import io.curie.multiraft.GroupMessage.TransferId;
import io.curie.raft.Leader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Sends one snapshot to one member, with a sliding window and retransmission. */
final class SnapshotSender {
  private static final int WINDOW_CHUNK_COUNT = 8;

  /** A chunk ends with a whole record, which may have megabytes. */
  private static final int WINDOW_BYTES = 1 << 20;

  private static final int RETRANSMISSION_TICKS = 10;
  private static final int TIMEOUT_TICKS = 200;

  final TransferId id;
  final int node;

  private final Leader leader;
  private final long index;
  private final SnapshotSource source;
  private final Consumer<GroupMessage> channel;
  private final Queue<GroupMessage> unacknowledged = new ArrayDeque<>();
  private long acknowledgedCount;
  private int stalledTicks;
  private int silentTicks;
  private boolean isSourceOpen = true;
  private boolean isRejected;

  SnapshotSender(
      SnapshotOffer offer,
      int node,
      Leader leader,
      SnapshotSource source,
      Consumer<GroupMessage> channel) {

    this.node = node;
    this.leader = leader;
    this.source = source;
    this.channel = channel;
    id = offer.id();
    index = offer.prefix().index();
    send(offer);
  }

  /**
   * Returns whether the transfer has failed or is over. It is over only when the member has also
   * caught up from the log, which is retained until then.
   */
  boolean isFinished() {
    return isRejected || silentTicks > TIMEOUT_TICKS || (isInstalled() && leader.isCaughtUp(node));
  }

  boolean belongsTo(Leader currentLeader) {
    return leader.equals(currentLeader);
  }

  /** Returns the index of the last entry in the snapshot. */
  long getIndex() {
    return index;
  }

  void onReply(SnapshotReply reply, boolean isUrgent) {
    if (isInstalled()) {
      return;
    }
    // A receiver that restarted and accepted a duplicate offer stays behind, and must time out.
    if (reply.nextSequence() >= acknowledgedCount) {
      silentTicks = 0;
    }
    isRejected |= reply.nextSequence() == SnapshotReply.REJECTED;
    while (acknowledgedCount < reply.nextSequence() && unacknowledged.poll() != null) {
      acknowledgedCount++;
      stalledTicks = 0;
    }
    while (acknowledgedCount > 0 && isSourceOpen && hasOpenWindow()) {
      byte[] data = source.readChunk();
      send(new SnapshotChunk(id, acknowledgedCount + unacknowledged.size(), isUrgent, data));
      if (data == null) {
        close();
      }
    }
    if (isInstalled()) {
      leader.onSnapshotInstalled(node, index);
    }
  }

  void tick() {
    silentTicks++;
    if (++stalledTicks % RETRANSMISSION_TICKS == 0) {
      unacknowledged.forEach(channel);
    }
  }

  void close() {
    if (isSourceOpen) {
      isSourceOpen = false;
      source.close();
    }
  }

  boolean isInstalled() {
    return !isSourceOpen && unacknowledged.isEmpty();
  }

  private boolean hasOpenWindow() {
    long byteCount = 0;
    for (GroupMessage message : unacknowledged) {
      if (message instanceof SnapshotChunk chunk && chunk.data() != null) {
        byteCount += chunk.data().length;
      }
    }
    return unacknowledged.size() < WINDOW_CHUNK_COUNT && byteCount < WINDOW_BYTES;
  }

  private void send(GroupMessage message) {
    unacknowledged.add(message);
    channel.accept(message);
  }
}
