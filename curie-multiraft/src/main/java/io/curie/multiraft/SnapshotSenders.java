package io.curie.multiraft;

import io.curie.multiraft.GroupMessage.SnapshotOffer;
import io.curie.multiraft.GroupMessage.SnapshotReply;
import io.curie.multiraft.GroupMessage.TransferId;
import io.curie.raft.Leader;
import io.curie.raft.Raft;
import io.curie.raft.RaftLog;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;
import io.curie.storage.StoreException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshots that a shard is sending: at most one per group, and a few in total. */
final class SnapshotSenders {
  private static final int MAX_TRANSFER_COUNT = 8;

  private static final int CATCH_UP_CHUNK_COUNT = 32;

  /** Each attempt makes the receiver clear its state, and reads the partition up to a bad block. */
  private static final int READ_RETRY_TICKS = 1200;

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSenders.class);

  private final Environment environment;
  private final Store store;
  private final WorkScheduler work;
  private final Map<GroupReplica<?>, SnapshotSender> senders = new LinkedHashMap<>();
  private final LagSpools lagSpools;
  private final SpoolSpace space;
  private final IntSupplier replicaCount;

  SnapshotSenders(
      Environment environment,
      Store store,
      WorkScheduler work,
      SpoolSpace space,
      IntSupplier replicaCount) {
    this.store = store;
    this.work = work;
    this.environment = environment;
    this.space = space;
    this.replicaCount = replicaCount;
    lagSpools = new LagSpools(store, space, environment.tuning());
  }

  /**
   * Deletes the largest spools until the rest fit their {@link SpoolSpace}, and ends their
   * transfers. The oldest transfer goes last, so that concurrent ones cannot keep ending each
   * other.
   */
  void enforceSpoolBound() {
    while (space.isExceeded()) {
      Map<GroupReplica<?>, LogSpool> spools = lagSpools.copySpools();
      senders.entrySet().stream()
          .skip(1)
          .forEach(entry -> spools.put(entry.getKey(), entry.getValue().getSpool()));
      cancel(
          spools.entrySet().stream()
              .filter(entry -> entry.getValue().getSizeBytes() > 0)
              .max(Comparator.comparingLong(entry -> entry.getValue().getSizeBytes()))
              .<GroupReplica<?>>map(Map.Entry::getKey)
              .orElseGet(() -> senders.keySet().iterator().next()));
    }
    space.reclaimIfDue();
  }

  /**
   * Returns the voters whose missing entries {@code replica} no longer has in memory, if it leads.
   */
  Stream<Integer> streamVotersBeyondLog(GroupReplica<?> replica) {
    Leader leader = replica.raft.getLeader();
    SnapshotSender sender = senders.get(replica);
    int receivingNode = sender == null || sender.isIdle() ? Raft.NO_NODE : sender.node;
    return leader == null
        ? Stream.empty()
        : replica.getLatestMembership().voters().stream()
            .filter(node -> node == receivingNode || leader.needsSnapshot(node));
  }

  boolean isSending(GroupReplica<?> replica) {
    return senders.containsKey(replica);
  }

  /**
   * Returns whether the transfer of {@code replica}'s group may have spooled the entry at {@code
   * index}.
   */
  boolean maySpoolEntry(GroupReplica<?> replica, long index) {
    SnapshotSender sender = senders.get(replica);
    LogSpool spool = sender != null ? sender.getSpool() : lagSpools.findSpool(replica);
    return spool != null && spool.getStartIndex() < index;
  }

  /**
   * Spools the entries that a transfer needs, except for the last {@code retainedBytes} of applied
   * ones.
   */
  void spoolEntries(long retainedBytes) {
    senders.forEach(
        (replica, sender) ->
            sender.getSpool().append(replica.findRetainedStart(retainedBytes), Integer.MAX_VALUE));
  }

  /** See {@link LagSpools#spoolEntries}. */
  void spoolLaggedEntries(GroupReplica<?> replica, long retainedBytes, boolean isCompacting) {
    if (!isSending(replica)) {
      lagSpools.spoolEntries(replica, retainedBytes, isCompacting);
    }
  }

  void onReply(GroupReplica<?> replica, int node, SnapshotReply reply) {
    SnapshotSender sender = senders.get(replica);
    if (sender != null && sender.node == node && sender.id.equals(reply.id())) {
      sender.onReply(reply);
    }
  }

  void onGap(@Nullable GroupReplica<?> replica, int node, GroupMessage.SnapshotGap gap) {
    SnapshotSender sender = senders.get(replica);
    if (sender != null && sender.node == node && sender.id.equals(gap.id())) {
      sender.onGap(gap);
    }
  }

  /** Ends, continues or starts the transfer of {@code replica}'s group. */
  void tick(GroupReplica<?> replica, long tickCount, boolean mayStart) {
    Leader leader = replica.raft.getLeader();
    SnapshotSender sender = senders.get(replica);
    Integer waitingNode = leader == null ? null : findWaitingNode(replica, leader);
    StoreException failure = sender == null ? null : sender.getReadFailure();
    if (failure != null) {
      postponeSnapshots(replica, failure, tickCount);
      return;
    }
    if (sender != null) {
      if (leader != null && sender.belongsTo(leader) && !isOver(replica, sender, waitingNode)) {
        if (sender.isIdle() && waitingNode != null) {
          // The log's base advances too, so the member must get ahead of it.
          sender.getSpool().append(replica.getAppliedIndex(), CATCH_UP_CHUNK_COUNT);
        }
        sender.tick();
        return;
      }
      cancel(replica);
    }
    lagSpools.releaseIfObsolete(replica);
    if (mayStart && leader != null && waitingNode != null && hasFreeSlot()) {
      start(replica, leader, waitingNode, tickCount);
    }
  }

  /** Only a first bad block halts the node, because the next start may then repair the shard. */
  private void postponeSnapshots(GroupReplica<?> replica, StoreException failure, long tickCount) {
    if (!replica.isDamaged()) {
      throw failure;
    }
    LOGGER.error("Cannot send a snapshot of group={}: {}", replica.getId(), failure.getMessage());
    replica.nextSnapshotTick = tickCount + READ_RETRY_TICKS;
    cancel(replica);
  }

  /** Ends the transfer of {@code replica}'s group, and deletes its spool. */
  void cancel(GroupReplica<?> replica) {
    lagSpools.dropSpool(replica);
    SnapshotSender sender = senders.remove(replica);
    if (sender != null) {
      sender.close();
    }
  }

  /** A transfer that waits for its receiver's checkpoint uses neither the disk nor the network. */
  private boolean hasFreeSlot() {
    return senders.size() < 2 * MAX_TRANSFER_COUNT
        && senders.values().stream().filter(SnapshotSender::isSendingState).count()
            < MAX_TRANSFER_COUNT;
  }

  private static boolean isOver(
      GroupReplica<?> replica, SnapshotSender sender, @Nullable Integer waitingNode) {
    boolean hasSpooled = !sender.getSpool().isUnused();
    // An installed member that is recovering may be unable to catch up without the waiting one.
    boolean isNextTransferDue =
        sender.isInstalled() && waitingNode != null && !(waitingNode == sender.node && hasSpooled);
    return sender.isFinished() || isNextTransferDue || (hasSpooled && !replica.canStoreCommands());
  }

  private static @Nullable Integer findWaitingNode(GroupReplica<?> replica, Leader leader) {
    for (int node : replica.getLatestMembership().getMembers()) {
      if (leader.needsSnapshot(node)) {
        return node;
      }
    }
    return null;
  }

  private void start(GroupReplica<?> replica, Leader leader, int node, long tickCount) {
    Address destination = environment.address().withNode(node);
    Consumer<GroupMessage> channel = message -> environment.network().send(destination, message);
    var id = new TransferId(replica.getId(), replica.getTerm(), tickCount);
    LogSpool lagSpool =
        lagSpools.takeSpool(
            replica,
            leader.getResumeIndex(node),
            () -> space.estimateDataBytes() / replicaCount.getAsInt());
    if (lagSpool != null) {
      LOGGER.debug("Sending the spooled entries of group={} to {}", replica.getId(), destination);
      var chunks = new SnapshotChunks(store, work, /* source= */ null, lagSpool);
      senders.put(
          replica,
          new SnapshotSender(new GroupMessage.SpoolOffer(id), node, leader, chunks, channel));
      return;
    }
    if (space.isDeletionPending() || tickCount < replica.nextSnapshotTick) {
      return;
    }
    LOGGER.debug("Sending a snapshot of group={} to {}", replica.getId(), destination);
    RaftLog log = replica.raft.getLog();
    var offer =
        new SnapshotOffer(
            id,
            log.getPrefix(replica.getAppliedIndex()),
            log.getPrefix(log.getBaseIndex()),
            leader.needsDiskReserve(node));
    senders.put(
        replica,
        new SnapshotSender(
            offer,
            node,
            leader,
            new SnapshotChunks(
                store,
                work,
                replica.openSnapshot(),
                new LogSpool(
                    store,
                    space,
                    replica,
                    offer.prefix().index(),
                    environment.tuning().chunkBytes())),
            channel));
  }
}
