package io.curie.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 campaigns in a group whose every majority includes a node with slow syncs. */
final class SlowVotersTest {
  private static final int CANDIDATE = 1;
  private static final int FAST_NODE_COUNT = 2;

  private record Envelope(int sender, int receiver, RaftMessage message) {}

  private record Sync(long position, long tick) {}

  private final List<Replica> replicas = new ArrayList<>();
  private final Queue<Envelope> pendingMessages = new ArrayDeque<>();
  private long tickCount;

  /** Whether the candidate is cut off from the slow nodes. */
  private boolean isCut;

  @ParameterizedTest(name = "voterCount={0} syncTicks={1}")
  @CsvSource({"4, 20", "4, 80", "5, 40"})
  void fastVoterAwaitsTheElectionThatItSupports(int voterCount, int syncTicks) {
    for (int seed = 0; seed < 20; seed++) {
      startElection(voterCount, syncTicks, seed);

      runUntilElected(syncTicks + 2);

      Raft candidate = replicas.get(CANDIDATE).raft;
      assertThat(candidate.getLeader()).as("seed=%d", seed).isNotNull();
      assertThat(candidate.getTerm()).isEqualTo(1);
    }
  }

  @Test
  void candidateThatCannotWinGivesWayAfterATimeout() {
    isCut = true;
    startElection(4, 0, 1);
    replicas.subList(FAST_NODE_COUNT, 4).forEach(replica -> replica.isTicking = false);

    runUntilElected(Timeouts.MAX_SLOW_SYNC_TICKS + 4 * Timeouts.MAX_ELECTION_TICKS);

    assertThat(replicas.getFirst().raft.getLeader()).isNotNull();
  }

  private void startElection(int voterCount, int syncTicks, int seed) {
    replicas.clear();
    pendingMessages.clear();
    tickCount = 0;
    var random = new Random(seed);
    // The first voter of a new group starts a pre-vote by itself, which must not be node 0.
    List<Integer> voters = IntStream.range(0, voterCount).boxed().toList().reversed();
    for (int node = 0; node < voterCount; node++) {
      replicas.add(new Replica(node, voters, node < FAST_NODE_COUNT ? 0 : syncTicks, random));
    }
    replicas.get(CANDIDATE).raft.receive(0, new RaftMessage.TimeoutNow(0));
    replicas.get(CANDIDATE).flush();
    deliverMessages();
  }

  private void runUntilElected(int maxTicks) {
    for (int count = 0; count < maxTicks && !hasLeader(); count++) {
      tickCount++;
      for (Replica replica : replicas) {
        if (replica.isTicking) {
          replica.raft.tick(tickCount);
        }
        replica.flush();
        deliverMessages();
      }
    }
  }

  private boolean hasLeader() {
    return replicas.stream().anyMatch(replica -> replica.raft.getLeader() != null);
  }

  private void deliverMessages() {
    for (Envelope sent; (sent = pendingMessages.poll()) != null; ) {
      boolean isLost =
          isCut
              && (sent.sender() == CANDIDATE || sent.receiver() == CANDIDATE)
              && Math.max(sent.sender(), sent.receiver()) >= FAST_NODE_COUNT;
      if (!isLost) {
        replicas.get(sent.receiver()).raft.receive(sent.sender(), sent.message());
        replicas.get(sent.receiver()).flush();
      }
    }
  }

  private final class Replica implements RaftHost {
    final Raft raft;
    boolean isTicking = true;
    private final int node;
    private final int syncTicks;
    private final Queue<Sync> pendingSyncs = new ArrayDeque<>();
    private long writtenPosition;

    Replica(int node, List<Integer> voters, int syncTicks, Random random) {
      this.node = node;
      this.syncTicks = syncTicks;
      raft = new Raft(node, ReplicaState.createInitial(voters, 0), this, random);
    }

    void flush() {
      raft.flush();
      while (!pendingSyncs.isEmpty() && pendingSyncs.element().tick() <= tickCount) {
        raft.onDurable(pendingSyncs.remove().position());
      }
      raft.flush();
    }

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
      pendingSyncs.add(new Sync(++writtenPosition, tickCount + syncTicks));
      return writtenPosition;
    }

    @Override
    public boolean canStoreCommands() {
      return true;
    }
  }
}
