package io.curie.multiraft;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.Encoded.Tag;
import io.curie.raft.LogPrefix;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between the group hosts of two shards with the same index in one site. */
@Encoded
public sealed interface GroupMessage extends Message {
  /** A Raft message of one group. */
  record Envelope(int groupId, RaftMessage message) {}

  /** A generation of the shard on {@code node}. */
  record NodeGeneration(int node, @Fixed long generation) {}

  /**
   * What a replica tells one peer for its reads; see {@link io.curie.raft.MemberStatus}. Only a
   * leader sets {@code commitIndex} and {@code readTag}.
   */
  record GroupStatus(int groupId, long confirmedTerm, long commitIndex, long readTag) {
    static GroupStatus createEmpty(int groupId) {
      return new GroupStatus(groupId, 0, 0, 0);
    }
  }

  /** Asks for the statuses that have changed since {@code knownVersion} of {@code tableId}. */
  record StatusRequest(long round, @Fixed long tableId, long knownVersion) {}

  /**
   * Answers a {@link StatusRequest} for all groups of the two shards.
   *
   * @param expiredReadTag the read tags up to this one count as 0
   * @param statuses those that changed after {@code baseVersion}, as of {@code version}
   */
  record StatusReply(
      long round,
      @Fixed long tableId,
      long baseVersion,
      long version,
      long expiredReadTag,
      List<GroupStatus> statuses) {}

  /**
   * All Raft messages of one event loop iteration for one peer.
   *
   * @param senderMark the sender's durable mark; position 0 until it has checked the receiver's
   *     {@code observedMark}
   * @param receiverGeneration the receiver's generation as the sender knows it. If it is current,
   *     the batch was sent after the receiver started.
   * @param observedMark the highest mark that the sender has seen from the receiver
   * @param generationDigest the digest of the sender's {@link KnownGenerations}
   * @param generations all of those, or none if the receiver has reported the same digest
   * @param lineages see {@link LineageExchange}; null unless an exchange is due
   * @param isDamaged see {@link GroupHost#markDamaged}
   */
  @Tag(0)
  record Batch(
      LogMark senderMark,
      @Fixed long receiverGeneration,
      LogMark observedMark,
      @Fixed long generationDigest,
      List<NodeGeneration> generations,
      @Nullable List<NodeLineage> lineages,
      boolean isDiskFull,
      boolean isRecovering,
      boolean isDamaged,
      List<Envelope> envelopes,
      @Nullable StatusRequest statusRequest,
      @Nullable StatusReply statusReply)
      implements GroupMessage {}

  /** Identifies one snapshot transfer. Later transfers to a replica have higher ids. */
  record TransferId(int groupId, long term, long tick) {
    boolean isAfter(TransferId other) {
      return term == other.term ? tick > other.tick : term > other.term;
    }
  }

  /** Message 0 of a transfer. It is acknowledged once the receiver has cleared its state. */
  @Tag(1)
  record SnapshotOffer(TransferId id, LogPrefix prefix, LogPrefix senderBase, boolean mayUseReserve)
      implements GroupMessage {}

  /** Message 0 of a transfer that keeps the receiver's state, and has only spooled entries. */
  @Tag(7)
  record SpoolOffer(TransferId id) implements GroupMessage {}

  /**
   * A later message of a transfer. The one that ends the state has no data, and is acknowledged
   * once durable. Those after it each hold an encoded {@link RaftMessage.Append}.
   */
  @Tag(2)
  record SnapshotChunk(TransferId id, long sequence, byte @Nullable [] data)
      implements GroupMessage {

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Acknowledges the messages before {@code nextSequence}, or aborts with {@link #REJECTED}. */
  @Tag(3)
  record SnapshotReply(TransferId id, @Signed long nextSequence) implements GroupMessage {
    static final long REJECTED = -1;
  }

  /**
   * Follows the messages before {@code sentCount}, and so proves the loss of those that it
   * overtakes.
   *
   * @param retransmissionCount how often the sender has repeated lost chunks
   */
  @Tag(5)
  record SnapshotProbe(TransferId id, long retransmissionCount, long sentCount)
      implements GroupMessage {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Answers a {@link SnapshotProbe} that has arrived without all earlier chunks. */
  @Tag(6)
  record SnapshotGap(TransferId id, long retransmissionCount) implements GroupMessage {}

  /** Tells a leader that the sender has charged the background entries up to {@code index}. */
  @Tag(4)
  record CreditGrant(int groupId, long index) implements GroupMessage {}

  /** Asks a member to repeat its {@link CreditGrant}, which may have been lost. */
  @Tag(16)
  record CreditRequest(int groupId) implements GroupMessage {}
}
