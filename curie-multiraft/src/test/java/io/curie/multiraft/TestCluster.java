package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.raft.Membership;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Seeded group hosts in simulated time. Every proposal and barrier checks its own outcome. */
final class TestCluster {
  static final int COMMAND_BYTES = 48;

  private record Event(long timeMicros, long order, Runnable task) {}

  /** The outcome of a proposal or a barrier. */
  static final class Outcome {
    boolean isDone;
    boolean isSuccess;

    void complete(boolean hasSucceeded) {
      assertThat(isDone).as("completed twice").isFalse();
      isDone = true;
      isSuccess = hasSucceeded;
    }
  }

  final Random random;
  final List<TestNode> nodes = new ArrayList<>();
  final Map<Integer, History> histories = new TreeMap<>();
  final boolean[][] isLinkCut;

  /** Per node id, the duplicate process that it talks to instead of the original one. */
  final Map<Integer, TestNode> duplicatesByPeer = new TreeMap<>();

  long nowMicros;
  int lossPercent;
  int minDelayMicros = 100;
  int maxDelayMicros = 500;
  long messageCount;
  long chunkByteCount;
  long statusRequestCount;
  long commandCount;
  long suffixReadCount;
  boolean acceptsSuffixes;

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMicros).thenComparingLong(Event::order));
  private long eventCount;
  private long readCount;

  TestCluster(long seed, int nodeCount) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    isLinkCut = new boolean[nodeCount][nodeCount];
    for (int id = 0; id < nodeCount; id++) {
      nodes.add(new TestNode(this, id));
    }
    nodes.forEach(TestNode::start);
  }

  History getHistory(int groupId) {
    return histories.get(groupId);
  }

  void createGroup(int groupId, List<Integer> voters) {
    histories.put(groupId, new History(voters));
    reconcileReplicas();
  }

  /** Creates and destroys replicas to match the applied memberships, as the control plane does. */
  void reconcileReplicas() {
    for (TestNode node : nodes) {
      node.post(0, () -> histories.forEach((id, history) -> reconcileReplica(node, id, history)));
    }
  }

  void setIsolated(int node, boolean isIsolated) {
    for (int other = 0; other < nodes.size(); other++) {
      isLinkCut[node][other] = isIsolated;
      isLinkCut[other][node] = isIsolated;
    }
  }

  /** Returns the leader with the highest term, or null. */
  TestNode findLeader(int groupId) {
    return nodes.stream()
        .filter(node -> node.getGroup(groupId) != null && node.getGroup(groupId).isLeader())
        .max(Comparator.comparingLong(node -> node.getGroup(groupId).getTerm()))
        .orElse(null);
  }

  Outcome propose(TestNode node, int groupId) {
    long command = ++commandCount;
    byte[] bytes =
        new ByteWriter()
            .writeLong(command)
            .writeRaw(new byte[COMMAND_BYTES - Long.BYTES])
            .toByteArray();
    var outcome = new Outcome();
    var listener =
        new ProposalListener<Integer>() {
          @Override
          public void onApplied(Integer position) {
            assertThat(getHistory(groupId).commands.get(position)).isEqualTo(command);
            outcome.complete(true);
          }

          @Override
          public void onUnknown() {
            outcome.complete(false);
          }
        };
    node.runNow(() -> node.getGroup(groupId).propose(bytes, listener));
    return outcome;
  }

  Outcome read(TestNode node, int groupId) {
    Outcome outcome = startRead(node, groupId);
    node.runNow(() -> {});
    return outcome;
  }

  /**
   * Starts a barrier without ending the node's batch of events. Every third one is a shared round.
   */
  Outcome startRead(TestNode node, int groupId) {
    return startRead(node, groupId, /* isShared= */ ++readCount % 3 == 0);
  }

  Outcome startRead(TestNode node, int groupId, boolean isShared) {
    int committedCount = getHistory(groupId).commands.size();
    var outcome = new Outcome();
    var listener =
        new BarrierListener() {
          private int suffixCommandCount;

          @Override
          public boolean acceptsSuffix() {
            return acceptsSuffixes;
          }

          @Override
          public boolean isIndependentOf(LogSuffix suffix) {
            int rowCount = Math.min(committedCount, node.stateMachines.get(groupId).getRowCount());
            List<Long> unapplied = getHistory(groupId).commands.subList(rowCount, committedCount);
            assertThat(
                    suffix.commands().stream()
                        .map(each -> new ByteReader(each).readLong())
                        .toList())
                .as("suffix of node %d in group %d", node.id, groupId)
                .containsAll(unapplied);
            suffixCommandCount = unapplied.size();
            suffixReadCount++;
            return true;
          }

          @Override
          public void onReady(long readTag) {
            assertThat(node.stateMachines.get(groupId).getRowCount() + suffixCommandCount)
                .as("rows that node %d reads in group %d", node.id, groupId)
                .isGreaterThanOrEqualTo(committedCount);
            outcome.complete(true);
          }

          @Override
          public void onFailed() {
            outcome.complete(false);
          }
        };
    Group<Integer> group = node.getGroup(groupId);
    if (isShared) {
      var groupIds = new BitSet();
      groupIds.set(groupId);
      node.host.startReadRound(
          groupIds,
          (round, _, _) -> {
            long readTag = group.pollReadBarrier(round);
            if (readTag >= 0) {
              listener.onReady(readTag);
            } else {
              group.awaitReadBarrier(round, listener);
            }
          });
    } else {
      group.awaitReadBarrier(listener);
    }
    return outcome;
  }

  boolean awaitSuccess(Outcome outcome) {
    runUntil(3_000, () -> outcome.isDone);
    return outcome.isSuccess;
  }

  /** Returns whether every group has a leader, and all its members hold its whole history. */
  boolean isConverged() {
    return histories.keySet().stream().allMatch(this::isConverged);
  }

  String describeReplicas() {
    var text = new StringBuilder();
    for (TestNode node : nodes) {
      for (Group<?> group : node.host.getGroups()) {
        text.append(
            "%nnode=%d group=%d term=%d leader=%d applied=%d last=%d state=%b recovering=%b %s"
                .formatted(
                    node.id,
                    group.getId(),
                    group.getTerm(),
                    group.getLeaderNode(),
                    group.getAppliedIndex(),
                    group.getLastIndex(),
                    group.hasState(),
                    group.isRecovering(),
                    group.getLatestMembership()));
      }
    }
    return text.toString();
  }

  /** Restarts the nodes, so it should precede the first group. */
  void setSpooledLogBytes(long sizeBytes) {
    for (TestNode node : nodes) {
      node.crash(/* mayGarble= */ false);
      node.spooledLogBytes = sizeBytes;
      node.start();
    }
  }

  void verifyStoredRows() {
    histories.forEach(
        (groupId, history) -> {
          for (int member : history.membership.getMembers()) {
            assertThat(nodes.get(member).stateMachines.get(groupId).readRows())
                .isEqualTo(history.commands);
          }
        });
  }

  void runFor(long durationMillis) {
    long endMicros = nowMicros + durationMillis * 1000;
    while (!events.isEmpty() && events.element().timeMicros() <= endMicros) {
      runNextEvent();
    }
    nowMicros = endMicros;
  }

  /** Runs until {@code condition} holds, and returns the simulated microseconds that took. */
  long runUntil(long timeoutMillis, BooleanSupplier condition) {
    long startMicros = nowMicros;
    while (!condition.getAsBoolean()) {
      assertThat(nowMicros - startMicros).as("waiting time").isLessThan(timeoutMillis * 1000);
      runNextEvent();
    }
    return nowMicros - startMicros;
  }

  void schedule(long delayMicros, Runnable task) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, task));
  }

  void transmit(TestNode sender, int destination, Message message) {
    int source = sender.id;
    messageCount++;
    if (message instanceof GroupMessage.SnapshotChunk chunk) {
      chunkByteCount += chunk.data() == null ? 0 : chunk.data().length;
    }
    if (message instanceof GroupMessage.Batch batch && batch.statusRequest() != null) {
      statusRequestCount++;
    }
    if (findProcess(source, destination) != sender
        || isLinkCut[source][destination]
        || random.nextInt(100) < lossPercent) {
      return;
    }
    var writer = new ByteWriter();
    GroupMessageCodec.encode((GroupMessage) message, writer);
    GroupMessage copy = GroupMessageCodec.decode(new ByteReader(writer.toByteArray()));
    TestNode node = findProcess(destination, source);
    Runnable delivery = () -> node.host.receive(new Address(0, source, 0), copy);
    schedule(random.nextInt(minDelayMicros, maxDelayMicros), () -> node.post(0, delivery));
    if (random.nextInt(100) < lossPercent) {
      schedule(random.nextInt(2_000_000), () -> node.post(0, delivery));
    }
  }

  private TestNode findProcess(int node, int peer) {
    TestNode duplicate = duplicatesByPeer.get(peer);
    return duplicate != null && duplicate.id == node ? duplicate : nodes.get(node);
  }

  private boolean isConverged(int groupId) {
    TestNode leader = findLeader(groupId);
    if (leader == null) {
      return false;
    }
    Membership membership = leader.getGroup(groupId).getLatestMembership();
    return membership.getMembers().stream()
        .map(member -> nodes.get(member).getGroup(groupId))
        .allMatch(
            group ->
                group != null
                    && group.hasState()
                    && !group.isRecovering()
                    && leader.getGroup(groupId).getLastIndex() == group.getAppliedIndex()
                    && membership.getMembers().stream()
                        .allMatch(leader.getGroup(groupId)::isCaughtUp));
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowMicros = event.timeMicros();
    event.task().run();
  }

  private static void reconcileReplica(TestNode node, int groupId, History history) {
    if (!history.membership.isMember(node.id)) {
      node.host.destroyReplica(groupId);
    } else if (history.initialVoters.contains(node.id)) {
      node.host.createInitialReplica(groupId, history.initialVoters);
    } else {
      node.host.createEmptyReplica(groupId);
    }
  }
}
