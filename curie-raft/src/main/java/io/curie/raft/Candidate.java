package io.curie.raft;

import io.curie.raft.RaftMessage.VoteReply;
import io.curie.raft.RaftMessage.VoteRequest;
import java.util.HashSet;
import java.util.Set;

/** One round of pre-votes or votes. */
final class Candidate implements Role {
  private final LocalReplica local;
  private final VoteRequest request;
  private final Set<Integer> supporters = new HashSet<>();
  private final int timeoutTicks;
  private int elapsedTicks;
  private boolean isSent;

  Candidate(LocalReplica local, boolean isPreVote, int timeoutTicks) {
    this.local = local;
    this.timeoutTicks = timeoutTicks;
    long term = local.getTerm() + (isPreVote ? 1 : 0);
    request = new VoteRequest(term, isPreVote, local.log.getLastIndex(), local.log.getLastTerm());
    supporters.add(local.node);
  }

  boolean isPreVote() {
    return request.isPreVote();
  }

  /**
   * Returns whether this pre-vote takes precedence over the equally good {@code other}. If both
   * went on or both yielded, the failover would take a second election timeout.
   */
  boolean precedes(int otherNode, VoteRequest other) {
    return local.node < otherNode && request.equals(other);
  }

  void onVoteReply(int voter, VoteReply reply) {
    if (reply.isGranted() && reply.term() == request.term() && reply.isPreVote() == isPreVote()) {
      supporters.add(voter);
    }
  }

  boolean hasWon() {
    Membership membership = local.getMembership();
    return membership.voters().stream().filter(supporters::contains).count()
        >= membership.getQuorumSize();
  }

  @Override
  public boolean tick() {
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
