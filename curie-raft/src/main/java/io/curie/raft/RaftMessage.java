package io.curie.raft;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FormatVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of a group. It may be lost, duplicated or reordered. */
@Encoded(header = "term")
public sealed interface RaftMessage {
  /** Returns the sender's term; in a pre-vote request or grant, the term of the campaign. */
  long term();

  default List<Entry> entries() {
    return List.of();
  }

  /** Returns the size of the {@link #entries}. */
  default long getSizeBytes() {
    long sizeBytes = 0;
    for (Entry entry : entries()) {
      sizeBytes += entry.getSizeBytes();
    }
    return sizeBytes;
  }

  /**
   * Replicates {@code entries} after {@code previousIndex}. Without entries it is a heartbeat.
   *
   * @param replicatedIndex the last index that every member has, up to which logs may be compacted
   * @param recoveredIncarnation the receiver's incarnation, once that may stop recovering
   * @param isDurable whether the sender has synced its log through these entries
   */
  @Tag(0)
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      List<Entry> entries,
      long commitIndex,
      long replicatedIndex,
      @Nullable @Fixed Integer recoveredIncarnation,
      boolean isDurable)
      implements RaftMessage {}

  /** The meaning of an {@link AppendReply}'s index. The ordinals are part of the wire format. */
  enum AppendStatus {
    /** The follower's log matches the leader's, and is durable, up to the index. */
    ACCEPTED,
    /** The logs did not match. The leader should resend the entries after the index. */
    REJECTED,
    /** The follower has no valid state. It needs a snapshot at or after its commit index. */
    NEEDS_SNAPSHOT
  }

  /** Its {@code integrity} is {@code UNCONFIRMED} only if the sender has voted for this leader. */
  @Tag(1)
  record AppendReply(
      long term,
      AppendStatus status,
      long index,
      @Fixed int incarnation,
      Integrity integrity,
      boolean hasDiskSpace,
      boolean hasDiskReserve)
      implements RaftMessage {}

  /**
   * {@code hasDetachedLog} asks even a replica that abstains for the entries of the sender's gap.
   */
  @Tag(2)
  record VoteRequest(
      long term, boolean isPreVote, long lastIndex, long lastTerm, boolean hasDetachedLog)
      implements RaftMessage {
    public VoteRequest(long term, boolean isPreVote, long lastIndex, long lastTerm) {
      this(term, isPreVote, lastIndex, lastTerm, false);
    }

    public VoteReply createAbstention() {
      return new VoteReply(term, isPreVote, Vote.ABSTAINED);
    }
  }

  /** The answer to a {@link VoteRequest}. The ordinals are part of the wire format. */
  enum Vote {
    DENIED,
    GRANTED,
    /** A grant by a replica that is {@link Integrity#UNCONFIRMED}. */
    UNCONFIRMED,
    /** The sender has no state that a candidate would have to wait for. */
    ABSTAINED
  }

  @Tag(3)
  record VoteReply(long term, boolean isPreVote, Vote vote) implements RaftMessage {}

  /** Tells the target of a leadership transfer to campaign without a pre-vote. */
  @Tag(4)
  record TimeoutNow(long term) implements RaftMessage {}

  /** Asks for the index to apply before a read, if the leader's {@link MemberStatus} has none. */
  @Tag(7)
  record ReadIndexRequest(long term, long round) implements RaftMessage {}

  @Tag(8)
  record ReadIndexReply(long term, long round, long commitIndex, long tag) implements RaftMessage {}

  /**
   * Asks another follower for its entries after {@code afterIndex}. Like its reply, it is handled
   * by the host, changes no replica, and has no term.
   */
  @Tag(160)
  @Encoded.Since(FormatVersion.V6)
  record SuffixRequest(long term, long round, long afterIndex) implements RaftMessage {}

  /** Lists all entries that a {@link SuffixRequest} asks for, whether committed or not. */
  @Tag(161)
  @Encoded.Since(FormatVersion.V6)
  record SuffixReply(long term, long round, long afterIndex, List<Entry> entries)
      implements RaftMessage {}

  /** Gives a candidate entries that it needs for the vote of a sender that cannot lead itself. */
  @Tag(9)
  record LogOffer(
      long term, long previousIndex, long previousTerm, List<Entry> entries, long commitIndex)
      implements RaftMessage {
    LogOffer withTerm(long newTerm) {
      return new LogOffer(newTerm, previousIndex, previousTerm, entries, commitIndex);
    }
  }
}
