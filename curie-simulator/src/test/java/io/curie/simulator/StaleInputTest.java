package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.control.layout.ReplicaReconciler;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.GroupMessage;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.raft.Entry;
import io.curie.raft.Integrity;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages and layouts that arrive after later events have made them obsolete. */
final class StaleInputTest {
  private ScriptedCluster sites;
  private SimulatedNetwork network;
  private SiteOperator operator;
  private MembershipChanges membership;

  @ParameterizedTest(name = "restartsSite={0}")
  @ValueSource(booleans = {false, true})
  void duplicatesOfAnAdditionDoNotUndoALaterRemoval(boolean restartsSite) {
    startSites(1, 3, 1);
    List<Runnable> duplicates =
        recordMessages(
            message ->
                message instanceof AdminRequest request
                    && request.operation() == AdminOperation.NODE_ADD);
    SimulatedNode added = membership.addNode(0, () -> {});
    awaitMoves();
    membership.removeNode(added);
    awaitMoves();
    if (restartsSite) {
      sites.cluster.getNodes(0).forEach(SimulatedNode::crash);
      assertThat(sites.cluster.startNodes()).isTrue();
      sites.runSeconds(2);
    }

    assertThat(duplicates).isNotEmpty();
    List.copyOf(duplicates).forEach(Runnable::run);
    sites.runSeconds(1);

    assertThat(operator.listNodeValues("id")).hasSize(3);
  }

  @Test
  void concurrentChangesAllSucceedOnSlowDisks() {
    startSites(1, 7, 1);
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(900_000_000));
    List<Response> responses = new ArrayList<>();

    for (int index = 0; index < 28; index++) {
      operator
          .getNode(index % 7)
          .submit(
              new Request.Admin("node.drain", Value.from(Map.of("id", index % 4))), responses::add);
    }
    sites.runSeconds(4);

    assertThat(responses).hasSize(28).hasOnlyElementsOfType(Response.Admin.class);
  }

  /** Shard 1 has no replica of the control group, so it learns layouts only from messages. */
  @Test
  void leaderWithAnOldLayoutDoesNotRepeatAFinishedMove() {
    startSites(1, 4, 2);
    List<Integer> replicas = readLayout(0, 0).getReplicas(1);
    int staleId = replicas.get(1);
    var stale = new Address(0, staleId, 1);
    List<Runnable> layouts =
        recordMessages(
            message -> message instanceof LayoutReply reply && reply.layout().findMove(1) != null,
            stale);
    Runnable deliverLayouts = dropLayouts(stale);
    operator.execute("node.drain", Map.of("id", replicas.getLast()));
    awaitMoves();
    List<Integer> joinedIds = new ArrayList<>(readLayout(staleId, 0).getReplicas(1));
    joinedIds.removeAll(replicas);
    cancelDrain(replicas.getLast());
    operator.execute("node.drain", Map.of("id", joinedIds.getFirst()));
    awaitMoves();
    deliverLayouts.run();
    layouts.getFirst().run();
    dropLayouts(stale);
    List<Runnable> changes =
        recordMessages(
            message ->
                hasRaftMessage(
                    message,
                    raft ->
                        raft instanceof RaftMessage.Append append
                            && append.entries().stream()
                                .anyMatch(entry -> entry.type() == Entry.Type.MEMBERSHIP)));

    operator.waitUntil(
        site -> {
          int leaderId = sites.listLeaders(0).get(1);
          if (leaderId != staleId) {
            site.getNode(leaderId).setPaused(true);
            sites.runSeconds(2);
            site.getNode(leaderId).setPaused(false);
          }
          return leaderId == staleId;
        });
    sites.runSeconds(5);

    assertThat(readLayout(staleId, 1).getReplicas(1)).containsAll(joinedIds);
    assertThat(sites.listLeaders(0).get(1)).isEqualTo(staleId);
    assertThat(changes).isEmpty();
    sites.heal();
    sites.awaitQuiescence();
  }

  @Test
  void replicaThatHasJoinedAgainSurvivesTheLayoutThatRemovedIt() {
    startSites(1, 4, 2);
    List<Integer> replicas = readLayout(0, 0).getReplicas(1);
    int staleId = replicas.getLast();
    var stale = new Address(0, staleId, 1);
    List<Runnable> removals =
        recordMessages(
            message ->
                message instanceof LayoutReply reply && !reply.layout().hasReplica(1, staleId),
            stale);
    Runnable deliverLayouts = dropLayouts(stale);
    operator.execute("node.drain", Map.of("id", staleId));
    awaitMoves();
    cancelDrain(staleId);
    operator.execute("node.drain", Map.of("id", replicas.get(1)));
    awaitMoves();
    List<Runnable> recoveries =
        recordMessages(
            message ->
                hasRaftMessage(
                    message,
                    raft ->
                        raft instanceof RaftMessage.AppendReply reply
                            && reply.integrity() != Integrity.INTACT));

    deliverLayouts.run();
    removals.getFirst().run();
    dropLayouts(stale);
    sites.runSeconds(1);
    assertThat(readLayout(staleId, 1).hasReplica(1, staleId)).isFalse();
    sites.heal();
    sites.awaitQuiescence();

    assertThat(recoveries).isEmpty();
  }

  @Test
  void nodeThatWasRemovedWhileItWasDownLearnsThatAndDropsItsRecords() {
    startSites(1, 4, 1);
    sites.update(0, sites.findKey(1), Update.builder().set("status", "open"));
    sites.runSeconds(40);
    SimulatedNode removed = operator.getNode(readLayout(0, 0).getReplicas(1).getLast());
    assertThat(hasRecords(removed)).isTrue();
    removed.crash();
    sites.runSeconds(3);
    operator.execute("node.drain", Map.of("id", removed.getId()));
    awaitMoves();
    operator.execute("node.remove", Map.of("id", removed.getId()));

    removed.start();
    sites.runSeconds(10);

    assertThat(readLayout(removed.getId(), 0).findNode(removed.getId())).isNull();
    assertThat(hasRecords(removed)).isFalse();
  }

  @Test
  void shardIgnoresEveryMessageOfItsSitesPreviousIncarnation() {
    startSites(2, 3, 1);
    List<Runnable> delayed =
        recordMessages(
            message -> Traffic.RAFT.includes(message) || message instanceof AdminRequest);
    List<Runnable> offers = recordMessages(Traffic.STATE_TRANSFER_OFFERS::includes);
    operator.getNode(1).wipe();
    operator.getNode(1).start();
    membership.addNode(0, () -> {});
    awaitMoves();
    assertThat(offers).isNotEmpty();
    List<Runnable> previous = List.copyOf(delayed);
    sites.cluster.wipeSite(0);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.awaitQuiescence();

    previous.forEach(Runnable::run);
    List<Runnable> replies = recordMessages(Traffic.STATE_TRANSFER_REPLIES::includes);
    sites.runSeconds(1);

    assertThat(replies).isEmpty();
    assertThat(operator.listNodeValues("id")).hasSize(3);
  }

  /** The node's own layout is open, but the replicas that it calls have had no first sync. */
  @Test
  void nodeOfThePreviousIncarnationDoesNotReadFromARebuiltSite() {
    startSites(2, 3, 1);
    sites.update(0, "case-0", Update.builder().set("status", "open"));
    SimulatedNode survivor = sites.cluster.createNode(0);
    survivor.start();
    sites.runSeconds(3);
    sites.isolate(0);
    List<SimulatedNode> configured = sites.cluster.getNodes(0).subList(0, 3);
    configured.forEach(SimulatedNode::wipe);
    configured.forEach(SimulatedNode::start);
    sites.runSeconds(2);

    assertThat(sites.cluster.call(survivor, new Request.Get(ScriptedCluster.TABLE, "case-0", null)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.NO_QUORUM));
  }

  /** Only the coordinator of site 0 has seen the seals that the cause's former leader reported. */
  @Test
  void sealsOfAFormerLeaderDoNotAdmitAnEffectWithoutItsCause() {
    startSites(2, 3, 1);
    sites.awaitQuiescence();
    List<Integer> leaderIds = sites.listLeaders(0);
    SimulatedNode causeLeader = operator.getNode(leaderIds.get(1));
    dropBatches(operator.getNode(leaderIds.get(0)));
    var image = sites.cluster.copySite(1);
    sites.runSeconds(10);
    sites.cluster.restoreSite(1, image);
    causeLeader.crash();
    causeLeader.start();
    sites.runSeconds(5);
    assertThat(sites.listLeaders(0)).isEqualTo(leaderIds);
    sites.heal();
    dropBatches(causeLeader);
    assertThat(sites.cluster.startNodes()).isTrue();

    sites.update(1, sites.findKey(1), Update.builder().set("note", "cause"));
    sites.update(1, sites.findKey(0), Update.builder().set("note", "effect"));
    sites.runSeconds(15);

    assertThat(sites.scan(0)).isEmpty();
    sites.heal();
    assertThat(sites.awaitQuiescence()).hasSize(2);
  }

  @Test
  void secondRestartDoesNotHideAWriteInASealedEpoch() {
    startSites(2, 3, 1);
    sites.awaitQuiescence();
    dropBatches(operator.getNode(sites.listLeaders(0).getFirst()));
    var image = sites.cluster.copySite(1);
    sites.runSeconds(10);
    sites.cluster.restoreSite(1, image);
    sites.runSeconds(5);
    sites.heal();
    sites.isolate(1);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.update(1, sites.findKey(1), Update.builder().set("note", "cause"));
    sites.update(1, sites.findKey(0), Update.builder().set("note", "effect"));
    sites.runSeconds(15);

    sites.cluster.getNodes(1).forEach(SimulatedNode::crash);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.update(1, sites.findKey(1), Update.builder().set("status", "open"));
    sites.heal();
    sites.runSeconds(10);

    assertThat(sites.scan(0)).isEmpty();
    assertThat(new SiteOperator(sites, 1).getStatus("state")).isEqualTo(Value.of("rolled_back"));
  }

  private void dropBatches(SimulatedNode receiver) {
    network.drop(Traffic.STREAM_DELTAS, (_, to) -> receiver.hasAddress(to));
  }

  private void startSites(int siteCount, int nodeCount, int shardCount) {
    sites =
        new ScriptedCluster(
            1,
            ClusterSettings.of(siteCount, nodeCount, 2, shardCount, ScriptedCluster.SMALL_BOUNDS));
    network = sites.cluster.getNetwork();
    operator = new SiteOperator(sites, 0);
    membership = new MembershipChanges(sites.cluster);
  }

  private void awaitMoves() {
    sites.runSeconds(8);
    operator.waitUntil(
        site ->
            !membership.isPending(0) && site.getStatus("partitions", "moving_count").asLong() == 0);
  }

  private void cancelDrain(int nodeId) {
    operator.execute("node.add", MembershipChanges.describeAddition(0, nodeId));
  }

  private SiteLayout readLayout(int nodeId, int shard) {
    return ReplicaReconciler.readLayout(operator.getNode(nodeId).getStores().get(shard));
  }

  /** Returns the action that ends the loss. */
  private Runnable dropLayouts(Address receiver) {
    return network.drop(Traffic.LAYOUTS, (_, to) -> to.equals(receiver));
  }

  private List<Runnable> recordMessages(Predicate<Message> filter) {
    return recordMessages(filter, null);
  }

  /**
   * Returns a growing list with an action that resends each later message within site 0 that passes
   * {@code filter}, and goes to {@code receiver} unless that is null.
   */
  private List<Runnable> recordMessages(Predicate<Message> filter, Address receiver) {
    List<Runnable> resends = new ArrayList<>();
    network.addObserver(
        (from, to, message) -> {
          if (from.site() == 0
              && to.site() == 0
              && (receiver == null || receiver.equals(to))
              && filter.test(message)) {
            Message sent = network.addIncarnation(from, to, message);
            resends.add(() -> network.send(from, to, sent));
          }
        });
    return resends;
  }

  private static boolean hasRecords(SimulatedNode node) {
    try (StoreCursor cursor =
        node.getStores().getFirst().openCursor(StoreTable.RECORDS, new byte[0], null, false)) {
      return cursor.next();
    }
  }

  private static boolean hasRaftMessage(Message message, Predicate<RaftMessage> filter) {
    return message instanceof GroupMessage.Batch batch
        && batch.envelopes().stream()
            .anyMatch(
                envelope ->
                    envelope.groupId() != GroupHost.CONTROL_GROUP
                        && filter.test(envelope.message()));
  }
}
