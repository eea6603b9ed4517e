package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.GroupMessage.SnapshotChunk;
import io.curie.multiraft.GroupMessage.SnapshotOffer;
import io.curie.multiraft.GroupMessage.SnapshotReply;
import io.curie.multiraft.GroupMessage.TransferId;
import io.curie.protocol.ByteReader;
import io.curie.raft.RaftMessage;
import io.curie.raft.RaftMessageCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Installs one snapshot in place. A checkpoint taken meanwhile records that the replica has no
 * state, so a crash leaves either the old state or a replica that asks for a new snapshot.
 */
final class SnapshotReceiver {
  private enum Phase {
    CLEARING,
    /** The disk is full, so the old state must leave its files first. */
    RECLAIMING,
    RECEIVING,
    CHECKPOINTING,
    /** The state is durable. Further chunks come from the leader's {@link LogSpool}. */
    APPENDING
  }

  /** Whether a step waits in the background queue. */
  boolean isStepQueued;

  private final GroupReplica<?> replica;
  private final int leaderNode;
  private final TransferId id;

  /** Null if the transfer has only spooled entries. */
  private final @Nullable SnapshotOffer offer;

  private final ShardLog log;
  private final Consumer<GroupMessage> channel;

  /** Chunks that wait for their turn. The sender's window bounds them. */
  private final Map<Long, SnapshotChunk> pendingChunks = new HashMap<>();

  private Phase phase = Phase.CLEARING;
  private long nextSequence;

  SnapshotReceiver(
      GroupReplica<?> replica,
      int leaderNode,
      TransferId id,
      @Nullable SnapshotOffer offer,
      ShardLog log,
      Consumer<GroupMessage> channel) {
    this.replica = replica;
    this.leaderNode = leaderNode;
    this.id = id;
    this.offer = offer;
    this.log = log;
    this.channel = channel;
  }

  static boolean hasSpace(ShardLog log, @Nullable SnapshotOffer offer) {
    return (offer != null && offer.mayUseReserve()) ? log.hasReserve() : log.hasSpace();
  }

  TransferId getId() {
    return id;
  }

  boolean canBeReplacedBy(TransferId otherId) {
    return phase != Phase.CHECKPOINTING && otherId.isAfter(id);
  }

  void onChunk(SnapshotChunk chunk) {
    boolean isNew =
        acceptsChunks()
            && chunk.sequence() >= nextSequence
            && pendingChunks.putIfAbsent(chunk.sequence(), chunk) == null;

    if (!isNew) {
      acknowledge();
    }
  }

  /** The reply replaces a lost one, or shows that a stalled receiver is alive. */
  void onProbe(GroupMessage.SnapshotProbe probe) {
    acknowledge();
    if (acceptsChunks()
        && !LongStream.range(nextSequence, probe.sentCount())
            .allMatch(pendingChunks::containsKey)) {
      channel.accept(new GroupMessage.SnapshotGap(id, probe.retransmissionCount()));
    }
  }

  boolean hasWork() {
    return phase == Phase.CLEARING
        || (acceptsChunks()
            && pendingChunks.containsKey(nextSequence)
            && hasSpace(log, offer)
            && !log.isReserveCheckpointDue()
            && replica.applier.getApplicableCount() == 0);
  }

  /** Clears a part of the old state, or installs one chunk. Requires {@link #hasWork}. */
  void runStep() {
    StateMachine<?> stateMachine = replica.getStateMachine();
    if (phase == Phase.CLEARING) {
      if (stateMachine.clearStep()) {
        finishClearing();
      }
      return;
    }
    byte[] data = requireNonNull(pendingChunks.remove(nextSequence)).data();
    if (phase == Phase.APPENDING) {
      appendEntries(requireNonNull(data));
      return;
    }
    if (data != null) {
      byte[] remainder = stateMachine.installChunk(data);
      if (remainder == null) {
        advance(Phase.RECEIVING);
      } else {
        pendingChunks.put(nextSequence, new SnapshotChunk(id, nextSequence, remainder));
      }
      return;
    }
    phase = Phase.CHECKPOINTING;
    replica.restoreSnapshot(requireNonNull(offer).prefix());
    log.requestCheckpoint(
        () -> {
          replica.raft.onSnapshotDurable();
          startAppending();
        });
  }

  void startAppending() {
    advance(Phase.APPENDING);
  }

  void acknowledge() {
    channel.accept(new SnapshotReply(id, nextSequence));
  }

  private void finishClearing() {
    if (log.hasSpace()) {
      advance(Phase.RECEIVING);
    } else {
      phase = Phase.RECLAIMING;
      log.requestCheckpoint(
          () -> replica.getStateMachine().reclaimSpace(() -> advance(Phase.RECEIVING)));
    }
  }

  private boolean acceptsChunks() {
    return phase == Phase.RECEIVING || phase == Phase.APPENDING;
  }

  /**
   * To Raft, a spooled append is a delayed message. Only a new snapshot can close a gap before it.
   */
  private void appendEntries(byte[] chunk) {
    var append = (RaftMessage.Append) RaftMessageCodec.decode(new ByteReader(chunk));
    replica.raft.receive(leaderNode, append);
    if (replica.raft.getCommitIndex() >= append.commitIndex()) {
      advance(Phase.APPENDING);
    } else {
      channel.accept(new SnapshotReply(id, SnapshotReply.REJECTED));
    }
  }

  private void advance(Phase nextPhase) {
    phase = nextPhase;
    nextSequence++;
    acknowledge();
  }
}
