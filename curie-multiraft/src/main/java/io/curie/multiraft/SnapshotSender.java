package io.curie.multiraft;

import io.curie.multiraft.GroupMessage.SnapshotChunk;
import io.curie.multiraft.GroupMessage.SnapshotOffer;
import io.curie.multiraft.GroupMessage.SnapshotReply;
import io.curie.multiraft.GroupMessage.TransferId;
import io.curie.raft.Leader;
import io.curie.storage.StoreException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one snapshot to one member, with a sliding window and retransmission, and then the entries
 * after it that the log no longer holds.
 */
final class SnapshotSender {
  private static final int WINDOW_CHUNK_COUNT = 16;

  /** A chunk ends with a whole record, which may have megabytes. */
  private static final int WINDOW_BYTES = 1 << 20;

  private static final int PROBE_TICKS = 10;
  private static final int TIMEOUT_TICKS = 200;

  final TransferId id;
  final int node;

  private final Leader leader;
  private final boolean mayUseReserve;
  private final boolean hasState;
  private final SnapshotChunks chunks;
  private final Consumer<GroupMessage> channel;
  private final Queue<GroupMessage> unacknowledged = new ArrayDeque<>();
  private long acknowledgedCount;
  private long retransmissionCount;
  private int stalledTicks;
  private int silentTicks;

  /** The number of messages up to the end of the state. */
  private long stateMessageCount = Long.MAX_VALUE;

  private boolean isRejected;

  SnapshotSender(
      SnapshotOffer offer,
      int node,
      Leader leader,
      SnapshotChunks chunks,
      Consumer<GroupMessage> channel) {

    this.node = node;
    this.leader = leader;
    this.chunks = chunks;
    this.channel = channel;
    id = offer.id();
    mayUseReserve = offer.mayUseReserve();
    hasState = true;
    send(offer);
  }

  /** Sends only the spool of {@code chunks}. */
  SnapshotSender(
      GroupMessage.SpoolOffer offer,
      int node,
      Leader leader,
      SnapshotChunks chunks,
      Consumer<GroupMessage> channel) {
    this.node = node;
    this.leader = leader;
    this.chunks = chunks;
    this.channel = channel;
    id = offer.id();
    mayUseReserve = false;
    hasState = false;
    stateMessageCount = 1;
    send(offer);
  }

  /**
   * Returns whether the transfer has failed or is over. It is over only when the member has also
   * caught up from the log.
   */
  boolean isFinished() {
    return isRejected
        || silentTicks > TIMEOUT_TICKS
        || (isInstalled() && leader.isCaughtUp(node))
        || isStoppedByFullDisk();
  }

  /** A transfer that waits for space would spool every entry, and keep others from starting. */
  private boolean isStoppedByFullDisk() {
    boolean isReclaimingSpace = mayUseReserve && acknowledgedCount == 0;
    return leader.isDiskFull(node)
        && (mayUseReserve != leader.needsDiskReserve(node)
            || (stalledTicks > TIMEOUT_TICKS && !isReclaimingSpace));
  }

  boolean belongsTo(Leader currentLeader) {
    return leader.equals(currentLeader);
  }

  /** See {@link SnapshotChunks#getFailure}. */
  @Nullable StoreException getReadFailure() {
    return chunks.getFailure();
  }

  LogSpool getSpool() {
    return chunks.spool;
  }

  /** Returns whether the member has acknowledged the state and all spooled entries. */
  boolean isIdle() {
    return unacknowledged.isEmpty() && chunks.isExhausted();
  }

  void onReply(SnapshotReply reply) {
    if (unacknowledged.isEmpty()) {
      return;
    }
    // A receiver that restarted and accepted a duplicate offer stays behind, and must time out.
    if (reply.nextSequence() >= acknowledgedCount) {
      silentTicks = 0;
    }
    isRejected |= reply.nextSequence() == SnapshotReply.REJECTED;
    boolean wasInstalled = isInstalled();
    while (acknowledgedCount < reply.nextSequence() && unacknowledged.poll() != null) {
      acknowledgedCount++;
      stalledTicks = 0;
    }
    fillWindow();
    if (hasState && isInstalled() && !wasInstalled) {
      leader.onSnapshotInstalled(node, getSpool().getStartIndex());
    }
  }

  /**
   * Only a proven loss repeats chunks: after a timeout, they would queue behind their originals.
   */
  void onGap(GroupMessage.SnapshotGap gap) {
    if (gap.retransmissionCount() == retransmissionCount) {
      retransmissionCount++;
      unacknowledged.forEach(channel);
    }
  }

  void tick() {
    // A read that waits for its turn is not the member's fault.
    silentTicks += unacknowledged.isEmpty() && !isIdle() ? 0 : 1;
    fillWindow();
    if (!unacknowledged.isEmpty() && ++stalledTicks % PROBE_TICKS == 0) {
      channel.accept(
          acknowledgedCount == 0
              ? unacknowledged.element()
              : new GroupMessage.SnapshotProbe(
                  id, retransmissionCount, acknowledgedCount + unacknowledged.size()));
    }
  }

  void close() {
    chunks.close();
  }

  boolean isSendingState() {
    return stateMessageCount == Long.MAX_VALUE;
  }

  boolean isInstalled() {
    return acknowledgedCount >= stateMessageCount;
  }

  private void fillWindow() {
    long byteCount = 0;
    for (GroupMessage message : unacknowledged) {
      if (message instanceof SnapshotChunk chunk && chunk.data() != null) {
        byteCount += chunk.data().length;
      }
    }
    int chunkCount = WINDOW_CHUNK_COUNT / 2;
    if (acknowledgedCount > 0 && unacknowledged.size() <= chunkCount && byteCount < WINDOW_BYTES) {
      chunks.read(chunkCount, WINDOW_BYTES - byteCount, this::sendChunk, this::fillWindow);
    }
  }

  private void sendChunk(byte @Nullable [] data) {
    long sequence = acknowledgedCount + unacknowledged.size();
    send(new SnapshotChunk(id, sequence, data));
    if (data == null) {
      stateMessageCount = sequence + 1;
    }
  }

  private void send(GroupMessage message) {
    unacknowledged.add(message);
    channel.accept(message);
  }
}
