package io.curie.raft;

import io.curie.raft.RaftMessage.Append;
import io.curie.raft.RaftMessage.AppendReply;
import io.curie.raft.RaftMessage.LogOffer;
import io.curie.raft.RaftMessage.ReadIndexReply;
import io.curie.raft.RaftMessage.ReadIndexRequest;
import io.curie.raft.RaftMessage.TimeoutNow;
import io.curie.raft.RaftMessage.Vote;
import io.curie.raft.RaftMessage.VoteReply;
import io.curie.raft.RaftMessage.VoteRequest;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group: terms, votes and changes of role. Not thread-safe.
 *
 * <p>The host passes in messages, ticks and completed syncs, calls {@link #flush} after each batch
 * of them, and applies the log up to {@link #getCommitIndex}. A committed entry may not be durable
 * here yet, so a checkpoint of the state machine must include the {@link ReplicaState}.
 */
public final class Raft {
  public static final int NO_NODE = -1;
  public static final Duration TICK = Duration.ofMillis(50);

  /** No follower's election timeout is shorter. */
  public static final int MIN_ELECTION_TICKS = Timeouts.MIN_ELECTION_TICKS;

  private static final int MAX_ELECTION_BACKOFF = 8;

  private final LocalReplica local;
  private final LogRepair repair;
  private Role role;

  /** Campaigns since a leader was last known. They back off, in case disks are slow. */
  private int campaignCount;

  /** The tick at which the current series of pre-votes began. */
  private long preVoteStartTick;

  /** Starts a follower. {@code state} must be durable before the host sends any message. */
  public Raft(int node, ReplicaState state, RaftHost host, RandomGenerator random) {
    local = new LocalReplica(node, state, host, random);
    repair = new LogRepair(local);
    List<Integer> voters = local.getMembership().voters();
    boolean isNewGroup = getTerm() == 0;
    int delayTicks = isNewGroup ? Timeouts.PREFERRED_LEADER_TICKS : 0;
    role = new Follower(local, NO_NODE, delayTicks + local.drawElectionTicks());
    if (canCampaign() && voters.getFirst() == node && (isNewGroup || voters.size() == 1)) {
      startPreVote();
    }
  }

  public long getTerm() {
    return local.getTerm();
  }

  public RaftLog getLog() {
    return local.log;
  }

  public long getCommitIndex() {
    return local.state.commitIndex;
  }

  /** Returns the last index that no member is known to need from this log. */
  public long getReplicatedIndex() {
    return local.replicatedIndex;
  }

  public boolean hasState() {
    return local.state.hasState;
  }

  public boolean isRecovering() {
    return local.isRecovering() || hasDetachedLog();
  }

  /** Returns whether the replica lacks entries that it once had, but knows where they ended. */
  public boolean hasDetachedLog() {
    return local.state.detachedLog != null;
  }

  /** Returns where the log ended before it lost any entry. */
  public LogPrefix getVotingEnd() {
    RaftLog votingLog = local.state.getVotingLog();
    return votingLog.getPrefix(votingLog.getLastIndex());
  }

  /** Returns whether the replica abstains from elections. */
  public boolean hasLostState() {
    return local.getIntegrity() == Integrity.RECOVERING;
  }

  /** Returns whether the replica is waiting for a call of {@link #onDurable}. */
  public boolean hasPendingWrites() {
    return local.hasPendingWrites();
  }

  /** Returns the leader's operations if this replica leads. They are valid until the next event. */
  public @Nullable Leader getLeader() {
    return role instanceof Leader leader ? leader : null;
  }

  public int getLeaderNode() {
    return switch (role) {
      case Leader _ -> local.node;
      case Follower follower -> follower.getLeaderNode();
      case Candidate _ -> NO_NODE;
    };
  }

  /** Returns a round that starts at the next flush. It is confirmed or fails within a second. */
  public ReadRound requestRead() {
    return role.requestRead();
  }

  /**
   * Returns the term in which {@code node} may count this replica toward the majority of a read, or
   * 0. A follower confirms it to its leader, and a leader to each voter with which it is a
   * majority.
   */
  public long getConfirmedTerm(int node) {
    return role.confirmsTerm(node) ? getTerm() : 0;
  }

  /** Reports that a {@link MemberStatus} has advanced, and returns whether a read was waiting. */
  public boolean onMemberStatus() {
    return role.onMemberStatus();
  }

  /**
   * Returns an index that covers everything committed before the host's {@code round} started, or
   * -1 if the members' statuses prove none. A follower's commit index may advance toward it.
   */
  public long findReadIndex(long round) {
    return role.findReadIndex(round);
  }

  /** Returns the {@link ReadRound#getTag} that belongs to the result of {@link #findReadIndex}. */
  public long getReadTag() {
    return role.getReadTag();
  }

  /** Advances the timers. {@code tickCount} grows by one with each call. */
  public void tick(long tickCount) {
    local.tickCount = tickCount;
    if (role.tick()) {
      onTimeout();
    }
  }

  /** Persists and sends what the events since the last call produced. */
  public void flush() {
    local.persistChanges();
    role.flush();
  }

  /** Reports that the updates up to {@code position} are durable. */
  public void onDurable(long position) {
    local.onDurable(position);
    if (role instanceof Leader leader) {
      leader.advanceCommitIndex();
    }
  }

  /** Ends the election timeout at once if {@code node} leads. The pre-vote corrects a mistake. */
  public void suspectNode(int node) {
    if (role instanceof Follower follower && follower.getLeaderNode() == node) {
      onTimeout();
    }
  }

  /** Starts a new incarnation, because acknowledged entries or votes have been lost. */
  public void startRecovery() {
    startIncarnation(Integrity.RECOVERING);
  }

  /** Starts a new incarnation that is at best {@link Integrity#UNCONFIRMED}. */
  public void requireConfirmation() {
    startIncarnation(hasLostState() ? Integrity.RECOVERING : Integrity.UNCONFIRMED);
  }

  /** Undoes {@link #requireConfirmation}, because the replica is known to have lost nothing. */
  public void confirmIntegrity() {
    if (isUnconfirmed()) {
      startIncarnation(Integrity.INTACT);
    }
  }

  public boolean isUnconfirmed() {
    return local.getIntegrity() == Integrity.UNCONFIRMED;
  }

  private void startIncarnation(Integrity integrity) {
    int votedFor = local.state.hardState.votedFor();
    local.setHardState(new HardState(getTerm(), votedFor, local.random.nextInt(), integrity));
    local.votedTerm = -1;
    local.forgetCommitEvidence();
    becomeFollower(NO_NODE);
  }

  /**
   * Decides on the snapshot that {@code sender} offers in {@code term}. If the result is true, the
   * state machine is invalid until {@link #restoreSnapshot}, and the host may clear it.
   *
   * @param senderBase where the sender's log starts. A replica that reaches it needs no snapshot.
   */
  public boolean acceptSnapshot(int sender, long term, LogPrefix prefix, LogPrefix senderBase) {
    boolean isNeeded = !hasState() || !local.log.matches(senderBase.index(), senderBase.term());
    if (term != getTerm()
        || sender != getLeaderNode()
        || prefix.index() < getCommitIndex()
        || !isNeeded) {
      return false;
    }
    local.state.hasState = false;
    return true;
  }

  /** Reports that the state machine holds the accepted snapshot. The host then checkpoints. */
  public void restoreSnapshot(LogPrefix prefix) {
    local.restoreSnapshot(prefix);
  }

  /** Reports that a checkpoint holds the restored snapshot, so that appends can resume. */
  public void onSnapshotDurable() {
    local.onSnapshotDurable();
  }

  public void receive(int sender, RaftMessage message) {
    if (message instanceof VoteRequest request && hasLostState()) {
      if (request.hasDetachedLog() && getLeaderNode() == NO_NODE) {
        repair.offerEntries(sender, request);
      }
      local.send(sender, request.createAbstention());
      return;
    }
    if (message instanceof VoteRequest request && request.isPreVote()) {
      answerPreVote(sender, request);
      return;
    }
    boolean isPreVoteGrant =
        message instanceof VoteReply reply && reply.isPreVote() && reply.vote() != Vote.DENIED;
    if (message.term() > getTerm() && !isPreVoteGrant) {
      local.setHardState(local.state.hardState.withVote(message.term(), NO_NODE));
      // A candidate that cannot win must not postpone this replica's own campaign.
      int ticks =
          role instanceof Follower old ? old.getRemainingTicks() : local.drawElectionTicks();
      setRole(new Follower(local, NO_NODE, ticks));
    }
    if (message.term() >= getTerm()) {
      dispatch(sender, message);
    } else if (message instanceof Append) {
      // Any message of a later term makes the stale leader step down.
      local.send(sender, new VoteReply(getTerm(), false, Vote.DENIED));
    }
  }

  private void onTimeout() {
    if (role instanceof Leader || !canCampaign()) {
      becomeFollower(NO_NODE);
    } else {
      repair.attachDetachedLog();
      startPreVote();
    }
  }

  private void dispatch(int sender, RaftMessage message) {
    switch (message) {
      case Append append -> follow(sender).onAppend(append);
      case ReadIndexReply reply -> follow(sender).onReadIndexReply(reply);
      case RaftMessage.SuffixRequest _, RaftMessage.SuffixReply _ -> {}
      case VoteRequest request -> answerVote(sender, request);
      case LogOffer offer when getLeaderNode() == NO_NODE && canCampaign() -> {
        if (repair.acceptOffer(offer)) {
          onTimeout();
        }
      }
      case TimeoutNow _ when canCampaign() -> startElection();
      case VoteReply reply when role instanceof Candidate candidate -> {
        candidate.onVoteReply(sender, reply);
        countVotes(candidate);
      }
      case AppendReply reply when role instanceof Leader leader ->
          leader.onAppendReply(sender, reply);
      case ReadIndexRequest request when role instanceof Leader leader ->
          leader.onReadIndexRequest(sender, request);
      default -> {}
    }
  }

  private Follower follow(int leaderNode) {
    if (role instanceof Follower follower && follower.getLeaderNode() == leaderNode) {
      return follower;
    }
    if (getLeaderNode() != NO_NODE) {
      throw new IllegalStateException(
          "term=%d has leaders %d and %d".formatted(getTerm(), getLeaderNode(), leaderNode));
    }
    campaignCount = 0;
    return becomeFollower(leaderNode);
  }

  private void answerPreVote(int sender, VoteRequest request) {
    boolean isContested =
        switch (role) {
          case Leader _ -> true;
          case Follower follower -> follower.hasLeaderContact();
          case Candidate candidate ->
              // A candidate that cannot win, for example because nobody hears it, must give way.
              local.tickCount - preVoteStartTick < Timeouts.PRECEDENCE_TICKS
                  && candidate.precedes(sender, request);
        };
    boolean isGranted = !isContested && request.term() > getTerm() && canSupport(request);
    if (role instanceof Candidate candidate && candidate.isPreVote()) {
      if (isGranted) {
        becomeFollower(NO_NODE);
      } else {
        candidate.repeatRequest(sender);
      }
    } else if (!isContested && !canSupport(request) && isEligibleLearner()) {
      // The sender holds an uncommitted promotion of this learner, whose log is newer. If one more
      // voter is down, neither the sender nor any other voter can win.
      startPreVote();
    }
    // A replica without a state cannot lead, so the candidate needs its entries to get its vote.
    if (!isContested && (hasDetachedLog() || !hasState())) {
      repair.offerEntries(sender, request);
    }
    local.send(
        sender,
        new VoteReply(
            isGranted ? request.term() : getTerm(),
            true,
            isGranted ? local.getGrant() : Vote.DENIED));
  }

  private void answerVote(int sender, VoteRequest request) {
    HardState state = local.state.hardState;
    boolean isUndecided = state.votedFor() == NO_NODE && getLeaderNode() == NO_NODE;
    if (isUndecided && canSupport(request)) {
      local.setHardState(state.withVote(state.term(), sender));
      becomeFollower(NO_NODE);
      local.votedTerm = state.term();
      local.send(sender, new VoteReply(state.term(), false, local.getGrant()));
    } else if (state.votedFor() == sender && getLeaderNode() == NO_NODE) {
      becomeFollower(NO_NODE); // The candidate still awaits other votes.
    }
  }

  private boolean canSupport(VoteRequest request) {
    return !local.state.getVotingLog().endsAfter(request.lastIndex(), request.lastTerm());
  }

  private boolean canLead() {
    return !hasLostState() && local.hasDurableState();
  }

  private boolean canCampaign() {
    return canLead() && local.getMembership().isVoter(local.node);
  }

  private boolean isEligibleLearner() {
    return role instanceof Follower && canLead() && !canCampaign();
  }

  private void startPreVote() {
    if (!(role instanceof Candidate candidate && candidate.isPreVote())) {
      preVoteStartTick = local.tickCount;
    }
    // A pre-vote reply needs no sync, so the retry can be quick. Grants stay valid across retries.
    int timeoutTicks = Timeouts.PRE_VOTE_RETRY_TICKS + local.random.nextInt(2);
    var preVote = new Candidate(local, true, timeoutTicks);
    if (role instanceof Candidate previous) {
      preVote.inheritElection(previous);
    }
    startCampaign(preVote);
  }

  private void startElection() {
    local.setHardState(local.state.hardState.withVote(getTerm() + 1, local.node));
    campaignCount = Math.min(campaignCount + 1, MAX_ELECTION_BACKOFF);
    startCampaign(new Candidate(local, false, campaignCount * local.drawElectionTicks()));
  }

  private void startCampaign(Candidate candidate) {
    setRole(candidate);
    countVotes(candidate);
  }

  private void countVotes(Candidate candidate) {
    Candidate winner = candidate.findWinner();
    if (winner == null) {
      return;
    }
    if (winner.isPreVote()) {
      startElection();
    } else {
      campaignCount = 0;
      // The election has confirmed that this log holds every committed entry.
      int incarnation = local.state.hardState.incarnation();
      local.setHardState(new HardState(getTerm(), local.node, incarnation, Integrity.INTACT));
      setRole(new Leader(local, winner.getAgeTicks()));
    }
  }

  private Follower becomeFollower(int leaderNode) {
    var follower = new Follower(local, leaderNode, local.drawElectionTicks());
    setRole(follower);
    return follower;
  }

  private void setRole(Role newRole) {
    role.close();
    role = newRole;
  }
}
