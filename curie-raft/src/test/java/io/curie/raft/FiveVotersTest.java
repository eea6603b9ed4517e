package io.curie.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Five replicas whose messages wait until the test connects their sender and receiver. */
final class FiveVotersTest {
  private record Envelope(int sender, int receiver, RaftMessage message) {}

  private static final List<Integer> VOTERS = List.of(0, 1, 2, 3, 4);

  private final Raft[] replicas = new Raft[VOTERS.size()];
  private final List<Envelope> pendingMessages = new ArrayList<>();
  private final Random random = new Random(1);

  @Test
  void voteThatAWipedReplicaForgotElectsNoStaleCandidate() {
    VOTERS.forEach(this::createReplica);
    deliverMessages(0, 1, 2, 3, 4);
    Leader leader = replicas[0].getLeader();

    // Node 1 gets the vote of node 2. Its request to node 4, which would elect it, is delayed.
    replicas[1].receive(0, new RaftMessage.TimeoutNow(1));
    deliverMessages(1, 2);
    assertThat(replicas[2].getTerm()).isEqualTo(2);
    createReplica(2);
    replicas[2].startRecovery();

    long index = leader.propose(new byte[1]);
    deliverMessages(0, 2, 3);
    assertThat(replicas[0].getCommitIndex()).isLessThan(index);
    assertThat(replicas[2].isRecovering()).isTrue();

    deliverMessages(0, 2, 3, 4);
    leader.announceCommitIndex();
    deliverMessages(0, 2, 3);
    assertThat(replicas[2].isRecovering()).isFalse();

    deliverMessages(1, 4);
    assertThat(replicas[4].getTerm()).isEqualTo(2);
    assertThat(replicas[1].getLeader()).isNull();
  }

  private void createReplica(int node) {
    var host =
        new RaftHost() {
          @Override
          public long getNextRound() {
            return 1;
          }

          @Override
          public MemberStatus getMemberStatus(int member) {
            return new FakeStatus();
          }

          @Override
          public void send(int receiver, RaftMessage message) {
            pendingMessages.add(new Envelope(node, receiver, message));
          }

          @Override
          public long persist(LogUpdate update) {
            return 0;
          }

          @Override
          public boolean canStoreCommands() {
            return true;
          }
        };
    replicas[node] = new Raft(node, ReplicaState.createInitial(VOTERS, 0), host, random);
  }

  /** Runs {@code nodes} until no message between them is left. */
  private void deliverMessages(Integer... nodes) {
    List<Integer> connectedNodes = List.of(nodes);
    List<Envelope> batch;
    do {
      for (int node : connectedNodes) {
        replicas[node].flush();
        replicas[node].onDurable(0);
        replicas[node].flush();
      }
      batch =
          pendingMessages.stream()
              .filter(sent -> connectedNodes.containsAll(List.of(sent.sender(), sent.receiver())))
              .toList();
      pendingMessages.removeAll(batch);
      batch.forEach(sent -> replicas[sent.receiver()].receive(sent.sender(), sent.message()));
    } while (!batch.isEmpty());
  }
}
