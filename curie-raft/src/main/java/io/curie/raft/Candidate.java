package io.curie.raft;

import io.curie.raft.RaftMessage.Vote;
import io.curie.raft.RaftMessage.VoteReply;
import io.curie.raft.RaftMessage.VoteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One round of pre-votes or votes. */
final class Candidate implements Role {
  private final LocalReplica local;
  private final VoteRequest request;
  private final Map<Integer, Vote> votes = new HashMap<>();
  private final Set<Integer> repeatedVoters = new HashSet<>();
  private final int timeoutTicks;
  private final long startTick;
  private int elapsedTicks;
  private boolean isSent;

  /** The timed-out election of the current term, which a pre-vote can still win with late votes. */
  private @Nullable Candidate election;

  Candidate(LocalReplica local, boolean isPreVote, int timeoutTicks) {
    startTick = local.tickCount;
    this.local = local;
    this.timeoutTicks = timeoutTicks;
    long term = local.getTerm() + (isPreVote ? 1 : 0);
    request =
        new VoteRequest(
            term,
            isPreVote,
            local.log.getLastIndex(),
            local.log.getLastTerm(),
            local.state.detachedLog != null);
    if (!request.hasDetachedLog()) {
      votes.put(local.node, local.getGrant());
    }
  }

  boolean isPreVote() {
    return request.isPreVote();
  }

  /** Keeps counting the votes for the election of {@code previous}, if the log is unchanged. */
  void inheritElection(Candidate previous) {
    Candidate last = previous.isPreVote() ? previous.election : previous;
    if (last != null
        && last.request.lastIndex() == request.lastIndex()
        && last.request.lastTerm() == request.lastTerm()
        && last.request.hasDetachedLog() == request.hasDetachedLog()) {
      election = last;
    }
  }

  /** Returns the round that has won, if any. An election precedes a pre-vote. */
  @Nullable Candidate findWinner() {
    if (election != null && election.hasWon()) {
      return election;
    }
    return hasWon() ? this : null;
  }

  long getAgeTicks() {
    return local.tickCount - startTick;
  }

  /**
   * Returns whether this pre-vote takes precedence over the equally good {@code other}. If both
   * went on or both yielded, the failover would take a second election timeout. The order varies
   * between groups, so that a failed node's leaderships spread evenly.
   */
  boolean precedes(int otherNode, VoteRequest other) {
    return request.equals(other) && (local.node < otherNode) == (request.lastIndex() % 2 == 0);
  }

  /** Asks a rival once more, which may have refused while it still heard the old leader. */
  void repeatRequest(int rival) {
    if (repeatedVoters.add(rival)) {
      local.send(rival, request);
    }
  }

  void onVoteReply(int voter, VoteReply reply) {
    if (election != null) {
      election.onVoteReply(voter, reply);
    }
    if (reply.vote() != Vote.DENIED
        && reply.term() == request.term()
        && reply.isPreVote() == isPreVote()) {
      votes.put(voter, reply.vote());
    }
  }

  /**
   * Unconfirmed votes count only if one more voter than a majority has answered. Whichever single
   * replica has lost state, a majority of intact ones has then granted the request.
   */
  private boolean hasWon() {
    Membership membership = local.getMembership();
    int quorumSize = membership.getQuorumSize();
    long intactCount = countVotes(Vote.GRANTED);
    long grantCount = intactCount + countVotes(Vote.UNCONFIRMED);
    long answerCount = grantCount + countVotes(Vote.ABSTAINED);
    return intactCount >= quorumSize
        || (grantCount >= quorumSize
            && answerCount >= Math.min(quorumSize + 1, membership.voters().size()));
  }

  /**
   * Repeats the request to the voters that have granted it, which restarts their timeouts while the
   * other votes await slow syncs. Two fast voters of four would end each other's elections in turn.
   */
  private void postponeSupporters() {
    if (isPreVote() || getAgeTicks() >= Timeouts.MAX_SLOW_SYNC_TICKS) {
      return;
    }
    Membership membership = local.getMembership();
    for (int voter : membership.voters()) {
      if (voter != local.node
          && votes.get(voter) == Vote.GRANTED
          && !membership.isMajority(local.node, voter)) {
        local.send(voter, request);
      }
    }
  }

  private long countVotes(Vote vote) {
    return local.getMembership().voters().stream().filter(node -> votes.get(node) == vote).count();
  }

  @Override
  public boolean tick() {
    (election == null ? this : election).postponeSupporters();
    return local.isHardStateDurable() && ++elapsedTicks >= timeoutTicks;
  }

  @Override
  public void flush() {
    if (!isSent) {
      isSent = true;
      for (int voter : local.getMembership().voters()) {
        if (voter != local.node) {
          local.send(voter, request);
        }
      }
    }
  }

  @Override
  public ReadRound requestRead() {
    return ReadRound.FAILED;
  }

  @Override
  public void close() {}
}
