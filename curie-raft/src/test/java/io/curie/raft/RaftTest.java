package io.curie.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.raft.RaftMessage.Append;
import io.curie.raft.RaftMessage.AppendReply;
import io.curie.raft.RaftMessage.AppendStatus;
import io.curie.raft.RaftMessage.ReadIndexReply;
import io.curie.raft.RaftMessage.ReadIndexRequest;
import io.curie.raft.RaftMessage.TimeoutNow;
import io.curie.raft.RaftMessage.Vote;
import io.curie.raft.RaftMessage.VoteReply;
import io.curie.raft.RaftMessage.VoteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives node 0 of the group {0, 1, 2} message by message, through interleavings that are rare. */
final class RaftTest implements RaftHost {
  private final Map<Integer, FakeStatus> statuses = new HashMap<>();
  private final List<Map.Entry<Integer, RaftMessage>> sentMessages = new ArrayList<>();
  private final ReplicaState state = ReplicaState.createInitial(List.of(1, 0, 2), 0);
  private final Raft raft = new Raft(0, state, this, new Random(1));
  private long writtenPosition;
  private long tickCount;
  private long nextRound = 1;

  @Test
  void grantsOneVotePerTermOnceItIsDurable() {
    raft.receive(1, new VoteRequest(1, false, 0, 0));
    raft.receive(2, new VoteRequest(1, false, 0, 0));
    raft.flush();
    assertThat(sentMessages).isEmpty();
    syncAndFlush();
    assertThat(sentMessages).containsExactly(Map.entry(1, new VoteReply(1, false, Vote.GRANTED)));
  }

  @Test
  void doesNotAcknowledgeReplacementOfEntryThatBecameDurable() {
    receive(2, createAppend(1, 0, 0));
    raft.receive(2, createAppend(1, 0, 0, 1));
    raft.flush();
    raft.receive(1, createAppend(2, 0, 0));
    raft.flush();
    long positionOfTermChange = writtenPosition;
    raft.receive(1, createAppend(2, 0, 0, 2));
    raft.flush();
    raft.onDurable(positionOfTermChange);
    raft.flush();
    assertThat(getSent(1, AppendReply.class)).extracting(AppendReply::index).containsOnly(0L);
    syncAndFlush();
    assertThat(getSent(1, AppendReply.class).getLast().index()).isEqualTo(1);
  }

  @Test
  void commitsEarlierTermOnlyWithEntryOfItsOwn() {
    receive(1, createAppend(1, 0, 0, 1));
    Leader leader = becomeLeader();
    acknowledge(1, 1, 0, false);
    assertThat(raft.getCommitIndex()).isZero();
    assertThat(leader.addLearner(3)).isFalse();
    acknowledge(1, 2, 0, false);
    assertThat(raft.getCommitIndex()).isEqualTo(2);
    assertThat(leader.addLearner(3)).isTrue();
    assertThat(leader.removeMember(2)).as("second uncommitted change").isFalse();
  }

  @Test
  void leaderWaitsLongerForAFollowerThatHasRepeatedlyStalled() {
    becomeLeader();
    for (int stall = 0; stall < 2; stall++) {
      runTicks(Timeouts.RESPONSE_TICKS / 2);
      acknowledge(1, 1, 0, false);
    }

    runTicks(2 * Timeouts.RESPONSE_TICKS - Timeouts.HEARTBEAT_TICKS);
    assertThat(raft.getLeader()).isNotNull();
    runHeartbeat();
    assertThat(raft.getLeader()).isNull();
  }

  @Test
  void fastestFollowerIsTheOneThatMostlyAcknowledgesFirst() {
    Leader leader = becomeLeader();
    for (int firstNode : List.of(1, 2, 2, 2, 2, 1)) {
      long index = leader.propose(new byte[] {1});
      raft.flush();
      acknowledge(firstNode, index, 0, false);
      acknowledge(3 - firstNode, index, 0, false);
    }

    assertThat(leader.getFastestFollower()).isEqualTo(2);
  }

  @Test
  void transferWaitsForACommitThatSlowDisksDelay() {
    Leader leader = becomeLeader();
    acknowledge(1, 1, 0, false);
    long index = leader.propose(new byte[] {1});
    raft.flush();
    var reply =
        new AppendReply(
            raft.getTerm(), AppendStatus.ACCEPTED, index, 0, Integrity.INTACT, true, true);
    raft.receive(1, reply);
    assertThat(leader.transferLeadership(1)).isTrue();

    for (int count = 0; count < 3 * Timeouts.RESPONSE_TICKS; count++) {
      raft.tick(++tickCount);
      raft.receive(1, reply);
      raft.flush();
    }
    assertThat(getSent(1, TimeoutNow.class)).isEmpty();
    syncAndFlush();

    assertThat(getSent(1, TimeoutNow.class)).hasSize(1);
  }

  @Test
  void lateVoteWinsTheElectionAndExtendsTheLeadersTimeout() {
    receive(1, new TimeoutNow(raft.getTerm()));
    long term = raft.getTerm();
    runTicks(2 * Timeouts.RESPONSE_TICKS);
    assertThat(getSent(1, VoteRequest.class).getLast().isPreVote()).isTrue();

    receive(1, new VoteReply(term, false, Vote.GRANTED));
    runTicks(2 * Timeouts.RESPONSE_TICKS);

    assertThat(raft.getLeader()).isNotNull();
    assertThat(raft.getTerm()).isEqualTo(term);
  }

  @Test
  void lateVoteOfAnEarlierTermWinsNoElection() {
    receive(1, new TimeoutNow(raft.getTerm()));
    long term = raft.getTerm();
    runTicks(Timeouts.RESPONSE_TICKS);
    receive(2, new VoteReply(term + 1, true, Vote.GRANTED));
    runTicks(2 * Timeouts.RESPONSE_TICKS);

    receive(1, new VoteReply(term, false, Vote.GRANTED));

    assertThat(raft.getTerm()).isEqualTo(term + 1);
    assertThat(raft.getLeader()).isNull();
  }

  @Test
  void promotesRecoveringReplicaAfterCommitWithoutIt() {
    becomeLeader();
    acknowledge(1, 1, 0, false);
    acknowledge(1, 1, 7, true);
    assertThat(raft.getLog().getLastIndex()).isEqualTo(2);
    acknowledge(1, 2, 7, true);
    runHeartbeat();
    assertThat(raft.getCommitIndex()).isEqualTo(1);
    assertThat(getSent(1, Append.class)).allMatch(sent -> sent.recoveredIncarnation() == null);
    acknowledge(2, 2, 0, false);
    runHeartbeat();
    assertThat(getSent(1, Append.class).getLast().recoveredIncarnation()).isEqualTo(7);
  }

  @Test
  void recoveringReplicaNeitherVotesNorConfirmsReads() {
    raft.startRecovery();
    receive(1, new VoteRequest(1, false, 9, 9));
    receive(1, new TimeoutNow(1));
    assertThat(raft.requestRead().isFailed()).isTrue();
    for (int count = 0; count < 20; count++) {
      runHeartbeat();
    }
    assertThat(sentMessages).containsExactly(Map.entry(1, new VoteReply(1, false, Vote.ABSTAINED)));

    int incarnation = state.hardState.incarnation();
    receive(1, new Append(1, 0, 0, List.of(), 0, 0, incarnation + 1, false));
    assertThat(raft.isRecovering()).isTrue();
    answerRound(1, 1, 1);
    assertThat(raft.getConfirmedTerm(1)).isZero();
    assertThat(raft.findReadIndex(1)).isNegative();
    assertThat(raft.requestRead().isFailed()).isTrue();
    receive(1, new Append(1, 0, 0, List.of(), 0, 0, incarnation, false));
    assertThat(state.hardState).isEqualTo(new HardState(1, 1, incarnation, Integrity.INTACT));
    assertThat(raft.getConfirmedTerm(1)).isEqualTo(1);
  }

  @ParameterizedTest(name = "isConfirmed={0} votes={1},{2}")
  @CsvSource({
    "true, GRANTED, DENIED, true",
    "true, UNCONFIRMED, DENIED, false",
    "true, UNCONFIRMED, ABSTAINED, true",
    "true, ABSTAINED, ABSTAINED, false",
    "false, GRANTED, DENIED, false",
    "false, UNCONFIRMED, UNCONFIRMED, true"
  })
  void countsUnconfirmedVotesOnlyIfEveryVoterAnswers(
      boolean isConfirmed, Vote firstVote, Vote secondVote, boolean isWinExpected) {
    if (!isConfirmed) {
      raft.requireConfirmation();
    }
    receive(1, new TimeoutNow(0));
    receive(1, new VoteReply(1, false, firstVote));
    receive(2, new VoteReply(1, false, secondVote));

    assertThat(raft.getLeader() != null).isEqualTo(isWinExpected);
  }

  @Test
  void unconfirmedReplicaCountsOnlyForALeaderThatItElectedAfterward() {
    receive(1, new VoteRequest(1, false, 0, 0));
    raft.requireConfirmation();
    receive(1, createAppend(1, 0, 0));
    receive(2, new VoteRequest(2, false, 0, 0));
    receive(2, createAppend(2, 0, 0));

    assertThat(getSent(1, AppendReply.class).getLast().integrity()).isEqualTo(Integrity.RECOVERING);
    assertThat(getSent(2, AppendReply.class).getLast().integrity())
        .isEqualTo(Integrity.UNCONFIRMED);
  }

  @Test
  void blockedLeaderCommitsOnlyAfterSyncingAnEntryBeyondItsCommitBound() {
    Leader leader = becomeLeader();
    acknowledge(1, 1, 0, false);
    long commandIndex = leader.propose(new byte[100_000]);
    while (!leader.isBlockedByFullDisk()) {
      receive(2, new AppendReply(1, AppendStatus.ACCEPTED, 1, 0, Integrity.INTACT, false, false));
      runHeartbeat();
    }
    assertThat(CommitBound.findLast(state.log, 0)).isEqualTo(new CommitBound(0, 1));

    raft.receive(
        1,
        new AppendReply(1, AppendStatus.ACCEPTED, commandIndex, 0, Integrity.INTACT, true, true));
    assertThat(raft.getCommitIndex()).isEqualTo(1);
    syncAndFlush();
    assertThat(raft.getCommitIndex()).isEqualTo(commandIndex);
    assertThat(CommitBound.findLast(state.log, 0)).isNull();
  }

  @ParameterizedTest(name = "isDurable={0}")
  @ValueSource(booleans = {false, true})
  void leaderWithFullVoterConfirmsReadsOnlyIfItsPredecessorSyncedAllCommands(boolean isDurable) {
    List<Entry> command = List.of(new Entry(1, Entry.Type.COMMAND, new byte[1]));
    receive(1, new Append(1, 0, 0, command, 0, 0, null, isDurable));
    assertThat(raft.getCommitIndex()).isZero();
    receive(1, new TimeoutNow(1));
    receive(2, new VoteReply(2, false, Vote.GRANTED));
    receive(2, new AppendReply(2, AppendStatus.REJECTED, 0, 0, Integrity.INTACT, false, false));

    receive(2, new ReadIndexRequest(2, 5));
    answerRound(2, nextRound - 1, 2);

    assertThat(raft.getConfirmedTerm(2)).isEqualTo(isDurable ? 2 : 0);
    assertThat(getSent(2, ReadIndexReply.class))
        .isEqualTo(isDurable ? List.of(new ReadIndexReply(2, 5, 1, 0)) : List.of());
  }

  @ParameterizedTest(name = "skippedTermCount={0}")
  @ValueSource(ints = {0, 1})
  void reelectedLeaderWithFullVoterConfirmsReadsOnlyInTheNextTerm(int skippedTermCount) {
    becomeLeader().propose(new byte[1]);
    while (raft.getLeader() != null) {
      runHeartbeat();
    }
    receive(2, new TimeoutNow(raft.getTerm() + skippedTermCount));
    long term = raft.getTerm();
    receive(2, new VoteReply(term, false, Vote.GRANTED));
    receive(2, new AppendReply(term, AppendStatus.REJECTED, 0, 0, Integrity.INTACT, false, false));

    receive(2, new ReadIndexRequest(term, 5));
    answerRound(2, nextRound - 1, term);

    assertThat(raft.getConfirmedTerm(2)).isEqualTo(skippedTermCount == 0 ? term : 0);
    assertThat(getSent(2, ReadIndexReply.class))
        .isEqualTo(skippedTermCount == 0 ? List.of(new ReadIndexReply(term, 5, 0, 0)) : List.of());
  }

  @Test
  void leaderConfirmsReadOnlyWithLaterProbeAndCommitInItsTerm() {
    becomeLeader();
    ReadRound firstRound = raft.requestRead();
    raft.flush();
    long firstNumber = nextRound++;
    ReadRound secondRound = raft.requestRead();
    answerRound(1, firstNumber, 1);
    receive(2, new ReadIndexRequest(1, 5));
    assertThat(raft.getConfirmedTerm(2)).isZero();
    assertThat(firstRound.isConfirmed()).isFalse();
    assertThat(getSent(2, ReadIndexReply.class)).isEmpty();
    acknowledge(1, 1, 0, false);
    assertThat(firstRound.getIndex()).isEqualTo(1);
    assertThat(secondRound.isConfirmed()).isFalse();
  }

  @Test
  void followerDiscardsReadIndexOfEarlierTerm() {
    receive(1, createAppend(1, 0, 0));
    ReadRound round = raft.requestRead();
    raft.flush();
    receive(2, new VoteRequest(2, false, 0, 0));
    answerRound(1, round.number, 1);
    receive(1, new ReadIndexReply(1, round.number, 0, 0));
    assertThat(round.isConfirmed()).isFalse();
    assertThat(round.isFailed()).isTrue();
    assertThat(raft.findReadIndex(round.number)).isNegative();
  }

  @Test
  void leaderCountsOnlyStatusesOfItsTerm() {
    becomeLeader();
    acknowledge(1, 1, 0, false);
    answerRound(1, 1, 0);
    assertThat(raft.findReadIndex(1)).isNegative();
    answerRound(1, 1, 1);
    assertThat(raft.findReadIndex(1)).isEqualTo(1);
    assertThat(raft.findReadIndex(2)).isNegative();
  }

  @Test
  void leaderConfirmsItsTermOnlyToVoterWithWhichItIsMajority() {
    Leader leader = becomeLeader();
    acknowledge(1, 1, 0, false);
    leader.addLearner(3);
    assertThat(raft.getConfirmedTerm(1)).isEqualTo(1);
    assertThat(raft.getConfirmedTerm(3)).isZero();
    acknowledge(1, 2, 0, false);
    acknowledge(3, 2, 0, false);
    assertThat(leader.promoteLearner(3)).isTrue();
    assertThat(raft.getConfirmedTerm(1)).isZero();
  }

  /** Node 2 is down, so a group of four voters could not commit during node 3's snapshot. */
  @Test
  void learnerIsNotPromotedWhileItLacksCompactedEntries() {
    Leader leader = becomeLeader();
    acknowledge(1, 1, 0, false);
    leader.addLearner(3);
    acknowledge(1, 2, 0, false);
    acknowledge(3, 2, 0, false);
    long compactedIndex = leader.propose(new byte[] {1});
    syncAndFlush();
    acknowledge(1, compactedIndex, 0, false);
    raft.getLog().compact(compactedIndex);

    assertThat(leader.promoteLearner(3)).isFalse();
    long nextIndex = leader.propose(new byte[] {2});
    syncAndFlush();
    acknowledge(1, nextIndex, 0, false);
    assertThat(raft.getCommitIndex()).isEqualTo(nextIndex);

    acknowledge(3, compactedIndex, 0, false);
    assertThat(leader.promoteLearner(3)).isTrue();
  }

  @Test
  void followerRequestsReadIndexIfLeaderStatusConfirmsNothing() {
    receive(1, createAppend(1, 0, 0));
    ReadRound round = raft.requestRead();
    syncAndFlush();
    answerRound(1, round.number - 1, 1);
    assertThat(raft.findReadIndex(round.number)).isNegative();
    assertThat(getSent(1, ReadIndexRequest.class)).isEmpty();
    answerRound(1, round.number, 0);
    receive(1, new ReadIndexReply(1, nextRound, 0, 0));
    assertThat(round.isConfirmed()).isFalse();
    receive(1, new ReadIndexReply(1, getSent(1, ReadIndexRequest.class).getLast().round(), 7, 0));
    assertThat(round.getIndex()).isEqualTo(7);
  }

  @Test
  void learnerWithNewestLogLeadsOnlyToHandOver() {
    var membership = new Membership(1, List.of(1, 2, 3), List.of(0));
    receive(
        3, new Append(5, 0, 0, List.of(Entry.createMembership(5, membership)), 0, 0, null, false));
    for (int count = 0; count < 10; count++) {
      runHeartbeat();
    }
    assertThat(getSent(1, VoteRequest.class)).isEmpty();

    receive(1, new VoteRequest(6, true, 9, 4));
    for (boolean isPreVote : List.of(true, false)) {
      receive(1, new VoteReply(6, isPreVote, Vote.GRANTED));
      assertThat(raft.getLeader()).as("its own vote does not count").isNull();
      receive(2, new VoteReply(6, isPreVote, Vote.GRANTED));
    }
    acknowledge(1, 2, 0, false);
    assertThat(raft.getCommitIndex()).isZero();
    acknowledge(2, 2, 0, false);
    assertThat(raft.getLeader().isReady(2)).isFalse();
    runHeartbeat();
    assertThat(getSent(1, TimeoutNow.class)).isNotEmpty();
  }

  @Test
  void boundsBytesInFlightToEachFollower() {
    Leader leader = becomeLeader();
    for (int count = 0; count < 100; count++) {
      leader.propose(new byte[100_000]);
    }
    syncAndFlush();
    long sentBytes = getSent(1, Append.class).stream().mapToLong(Append::getSizeBytes).sum();
    assertThat(sentBytes).isBetween(1_000_000L, 1_200_000L);
  }

  @Test
  void acknowledgesNothingUntilSnapshotIsDurable() {
    var prefix = new LogPrefix(10, 1, state.log.getLatestMembership());
    receive(1, createAppend(1, 10, 1));
    assertThat(raft.acceptSnapshot(2, 1, prefix, prefix)).isFalse();
    assertThat(raft.acceptSnapshot(1, 1, prefix, prefix)).isTrue();
    raft.restoreSnapshot(prefix);
    receive(1, createAppend(1, 10, 1, 1));
    assertThat(getSent(1, AppendReply.class)).noneMatch(r -> r.status() == AppendStatus.ACCEPTED);
    raft.onSnapshotDurable();
    receive(1, createAppend(1, 10, 1, 1));
    assertThat(getSent(1, AppendReply.class).getLast().index()).isEqualTo(11);
  }

  @Test
  void emptyReplicaLearnsMembershipFromSnapshotAtIndexZero() {
    var emptyReplica = new Raft(0, ReplicaState.createEmpty(0), this, new Random(1));
    LogPrefix prefix = state.log.getPrefix(0);
    emptyReplica.receive(1, createAppend(1, 0, 0));
    assertThat(emptyReplica.acceptSnapshot(1, 1, prefix, prefix)).isTrue();
    emptyReplica.restoreSnapshot(prefix);
    assertThat(emptyReplica.getLog().getLatestMembership().voters())
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void preCandidateAsksARefusedRivalAgainOnce() {
    while (getSent(2, VoteRequest.class).isEmpty()) {
      runHeartbeat();
    }
    VoteRequest equalRequest = getSent(2, VoteRequest.class).getFirst();
    receive(2, equalRequest);
    receive(2, equalRequest);
    assertThat(getSent(2, VoteRequest.class)).containsExactly(equalRequest, equalRequest);
  }

  @Test
  void lowerNodeKeepsPrecedenceInDelayedPreVoteButNotForever() {
    while (getSent(2, VoteRequest.class).isEmpty()) {
      runHeartbeat();
    }
    VoteRequest equalRequest = getSent(2, VoteRequest.class).getFirst();
    for (int tick = 0; tick < 3; tick++) {
      raft.tick(++tickCount);
      receive(2, equalRequest);
    }
    assertThat(getSent(2, VoteReply.class))
        .hasSize(3)
        .allMatch(reply -> reply.vote() == Vote.DENIED);
    for (int tick = 0; tick < Timeouts.PRECEDENCE_TICKS; tick++) {
      raft.tick(++tickCount);
    }
    receive(2, equalRequest);
    assertThat(getSent(2, VoteReply.class).getLast().vote()).isEqualTo(Vote.GRANTED);
  }

  @Test
  void encodesMessagesAndRejectsTruncatedOnes() {
    List<RaftMessage> messages =
        List.of(
            new Append(1, 2, 3, List.of(Entry.createNoOp(4)), 5, 6, -7, false),
            new AppendReply(
                1, AppendStatus.NEEDS_SNAPSHOT, 2, -3, Integrity.RECOVERING, false, false),
            new VoteRequest(1, true, 2, 3),
            new VoteReply(1, true, Vote.DENIED),
            new TimeoutNow(1),
            new ReadIndexRequest(1, 2),
            new ReadIndexReply(1, 2, 3, 4));
    for (RaftMessage message : messages) {
      var writer = new ByteWriter();
      RaftMessageCodec.encode(message, writer);
      assertThat(RaftMessageCodec.decode(new ByteReader(writer.toByteArray())))
          .usingRecursiveComparison()
          .isEqualTo(message);
      for (int length = 0; length < writer.size(); length++) {
        var reader = new ByteReader(writer.array(), 0, length);
        assertThatThrownBy(() -> RaftMessageCodec.decode(reader))
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Override
  public void send(int node, RaftMessage message) {
    sentMessages.add(Map.entry(node, message));
  }

  @Override
  public long persist(LogUpdate update) {
    return ++writtenPosition;
  }

  @Override
  public boolean canStoreCommands() {
    return true;
  }

  @Override
  public long getNextRound() {
    return nextRound;
  }

  @Override
  public MemberStatus getMemberStatus(int node) {
    return statuses.computeIfAbsent(node, _ -> new FakeStatus());
  }

  private void answerRound(int node, long round, long confirmedTerm) {
    statuses.get(node).round = round;
    statuses.get(node).confirmedTerm = confirmedTerm;
    raft.onMemberStatus();
    syncAndFlush();
  }

  private Leader becomeLeader() {
    receive(1, new TimeoutNow(raft.getTerm()));
    receive(1, new VoteReply(raft.getTerm(), false, Vote.GRANTED));
    return raft.getLeader();
  }

  private void acknowledge(int node, long index, int incarnation, boolean isRecovering) {
    long term = raft.getTerm();
    receive(
        node,
        new AppendReply(
            term,
            AppendStatus.ACCEPTED,
            index,
            incarnation,
            isRecovering ? Integrity.RECOVERING : Integrity.INTACT,
            true,
            true));
  }

  private void receive(int sender, RaftMessage message) {
    raft.receive(sender, message);
    syncAndFlush();
  }

  private void runHeartbeat() {
    runTicks(Timeouts.HEARTBEAT_TICKS);
  }

  private void runTicks(int totalCount) {
    for (int count = 0; count < totalCount; count++) {
      raft.tick(++tickCount);
      syncAndFlush();
    }
  }

  private void syncAndFlush() {
    raft.flush();
    raft.onDurable(writtenPosition);
    raft.flush();
    nextRound++;
  }

  private <T extends RaftMessage> List<T> getSent(int node, Class<T> type) {
    return sentMessages.stream()
        .filter(sent -> sent.getKey() == node && type.isInstance(sent.getValue()))
        .map(sent -> type.cast(sent.getValue()))
        .toList();
  }

  private static Append createAppend(
      long term, long previousIndex, long previousTerm, long... entryTerms) {
    List<Entry> entries = new ArrayList<>();
    for (long entryTerm : entryTerms) {
      entries.add(Entry.createNoOp(entryTerm));
    }
    return new Append(term, previousIndex, previousTerm, entries, 0, 0, null, false);
  }
}
