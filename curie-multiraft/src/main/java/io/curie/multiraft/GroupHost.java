package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.GroupMessage.Batch;
import io.curie.multiraft.GroupMessage.Envelope;
import io.curie.multiraft.GroupMessage.SnapshotChunk;
import io.curie.multiraft.GroupMessage.SnapshotOffer;
import io.curie.multiraft.GroupMessage.SnapshotReply;
import io.curie.multiraft.ShardState.StoredReplica;
import io.curie.raft.Membership;
import io.curie.raft.Raft;
import io.curie.raft.RaftMessage;
import io.curie.raft.ReplicaState;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;
import io.curie.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All Raft groups of one shard. Confined to the shard's thread. */
public final class GroupHost {
  public static final int CONTROL_GROUP = 0xFFFF;

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupHost.class);
  private static final int BACKLOG_BYTES = 256 << 10;
  private static final int BACKLOG_ENTRY_COUNT = 256;
  private static final int SPACE_CHECK_TICKS = 4;
  private static final int MARK_EXCHANGE_TICKS = 10;
  private static final int MARK_PERSISTENCE_TICKS = 20;

  /** Two processes of one node supersede each other at most this often. */
  private static final int TAKEOVER_INTERVAL_TICKS = 100;

  private final Environment environment;
  private final WorkScheduler work;
  private final StateMachineFactory factory;
  private final ShardLog log;
  private final Peers peers;
  private final SharedRounds sharedRounds;
  private final ReplicaDriver driver;
  private final DelayProbe delayProbe;
  private final Leaderships leaderships;
  private final SpoolSpace spoolSpace;
  private final SnapshotSenders snapshotSenders;
  private final SnapshotReceivers snapshotReceivers;
  private final ReplicaSuspension suspension = new ReplicaSuspension();
  private final Map<Integer, GroupReplica<?>> replicasById = new HashMap<>();

  /** Destroyed replicas whose state is still being cleared. */
  private final NavigableMap<Integer, GroupReplica<?>> unclearedReplicas = new TreeMap<>();

  /** An immutable copy in order of id, so that callbacks may create and destroy replicas. */
  private List<GroupReplica<?>> replicas = List.of();

  private long tickCount;
  private long nextTakeoverTick;
  private boolean isStopping;
  private boolean isIsolated;
  private long lostLeadershipCount;
  private boolean isClearing;
  private boolean isApplyLagging;
  private @Nullable List<StoppedReplica> stoppedReplicas;

  /**
   * Creates a host. The {@link StateMachine#getReadTag}s up to {@code expiredReadTag} count as 0.
   */
  public GroupHost(
      Environment environment,
      WriteAheadLog log,
      Store store,
      WorkScheduler work,
      StateMachineFactory factory,
      LongSupplier expiredReadTag) {
    this.environment = environment;
    this.work = work;
    this.factory = factory;
    this.log = new ShardLog(environment, log, store);
    peers = new Peers(environment, this.log, expiredReadTag);
    sharedRounds = new SharedRounds(peers, expiredReadTag);
    driver = new ReplicaDriver(environment, work, this.log, sharedRounds, this::flush);
    delayProbe = new DelayProbe(environment.clock(), this.log);
    leaderships = new Leaderships(environment.clock(), peers, environment.address().node());
    spoolSpace = new SpoolSpace(environment, store, this.log);
    snapshotSenders = new SnapshotSenders(environment, store, work, spoolSpace, replicasById::size);
    snapshotReceivers = new SnapshotReceivers(environment, this.log, driver);
  }

  /**
   * Recovers the log and the replicas, creates their state machines and starts the timers.
   *
   * @param location the peer endpoint, then any lines that identify the machine and the files. If
   *     that has changed, the disk may be a copy, and another process may act as this node.
   * @param isCopiedAfter whether the files were copied after a wall time in milliseconds
   */
  public void start(String location, LongPredicate isCopiedAfter) {
    var replay = new LogReplay(log, environment.tuning().retainedLogBytes());
    boolean isIntact = log.recover(replay::trimRecord, driver::onDurable);
    boolean isCopy =
        !log.state.replicas.isEmpty() && isCopiedAfter.test(log.state.lineage.getStartMillis());
    log.startGeneration(false, 0);
    spoolSpace.deleteAbandonedChunks();
    for (int groupId : log.state.unclearedGroups) {
      GroupReplica<?> replica =
          newReplica(groupId, new StoredReplica(ReplicaState.createEmpty(0), 0));
      replica.destroy();
      replica.createStateMachine(factory);
      unclearedReplicas.put(groupId, replica);
    }
    List.copyOf(log.state.replicas.keySet()).forEach(this::openReplica);
    suspension.suspendReplicas(replicas, environment.tuning().retainedLogBytes());
    replay.restoreEntries(replicasById);
    if (!isIntact) {
      LOGGER.error("The write-ahead log of {} is corrupt or incomplete", environment.address());
      startRecovery(0);
      // Until a checkpoint passes the gap, a restart would lose the records after it.
      requestCheckpoint(() -> {});
    }
    boolean wasUnconfirmed = replicas.stream().anyMatch(replica -> replica.raft.isUnconfirmed());
    log.saveUncertainTail(wasUnconfirmed || log.hasUncertainTail());
    boolean hasMoved = log.updateLocation(location, isCopy);
    if (hasMoved || log.hasUncertainTail()) {
      LOGGER.warn(
          "The replicas of {} wait for their peers to confirm them: {}",
          environment.address(),
          hasMoved
              ? "peer_endpoint has changed, the files are a copy or on another machine, or start_unconfirmed applies to this start"
              : "the log has an invalid sector after its last frame");
      for (GroupReplica<?> replica : replicas) {
        replica.raft.requireConfirmation();
        replica.raft.flush();
      }
    }
    environment.scheduler().repeat(Raft.TICK, this::tick);
    driver.requestRun();
  }

  /**
   * Lets the unconfirmed replicas vote as usual, because the operator knows that the disk is no
   * copy. Returns false, without any effect, if a damaged end of the log is a reason too.
   */
  public boolean confirmDisk() {
    if (!isReplicating() || log.hadUncertainTail()) {
      return false;
    }
    for (GroupReplica<?> replica : replicas) {
      replica.raft.confirmIntegrity();
      replica.raft.flush();
      driver.schedule(replica);
    }
    return true;
  }

  /**
   * Stops all replicas so that their states can be salvaged, and returns those that have one.
   * Nothing is written to disk afterward, so a restart undoes it.
   */
  public List<StoppedReplica> stop() {
    if (stoppedReplicas == null) {
      stoppedReplicas = replicas.stream().map(GroupReplica::stop).filter(Objects::nonNull).toList();
      sharedRounds.expireAll();
      driver.requestRun();
    }
    return stoppedReplicas;
  }

  public boolean isStopped() {
    return stoppedReplicas != null;
  }

  /** Keeps the replicas from exchanging any message. It must precede {@link #start}. */
  public void isolateReplicas() {
    isIsolated = true;
  }

  /**
   * States that some block of the store cannot be read. The replicas still vote and store entries,
   * but they neither lead nor send a snapshot while a sound voter can.
   */
  public void markDamaged() {
    peers.markDamaged();
  }

  public ReplicaSuspension getSuspension() {
    return suspension;
  }

  public boolean isDamaged() {
    return peers.isDamaged(environment.address().node());
  }

  /** Returns whether the replicas are neither stopped nor isolated. */
  public boolean isReplicating() {
    return stoppedReplicas == null && !isIsolated;
  }

  /** Returns the membership of each group that this shard can help to refill, by group id. */
  public Map<Integer, Membership> listCompleteReplicas() {
    Map<Integer, Membership> memberships = new TreeMap<>();
    for (GroupReplica<?> replica : replicas) {
      if (hasValidLog(replica) && !replica.raft.hasDetachedLog()) {
        memberships.put(replica.getId(), replica.getLatestMembership());
      }
    }
    return memberships;
  }

  /** Returns the entries that this shard can give to a peer that has lost them. */
  public List<LogRun> listLogRuns() {
    var runs = new LogRuns();
    replicas.stream().filter(this::hasValidLog).forEach(replica -> replica.addLogRuns(runs));
    return runs.listRuns();
  }

  private boolean hasValidLog(GroupReplica<?> replica) {
    // A wiped founder has no entries, but counts as intact until a peer remembers it.
    return isReplicating()
        && replica.raft.hasState()
        && replica.getLastIndex() > 0
        && !replica.raft.hasLostState()
        && replica.getLatestMembership().voters().stream().noneMatch(this::hasDivergedFrom);
  }

  public void receive(Address source, GroupMessage message) {
    if (!isReplicating()) {
      return;
    }
    switch (message) {
      case Batch batch -> receiveBatch(source.node(), batch);
      case SnapshotOffer offer ->
          snapshotReceivers.onOffer(replicasById.get(offer.id().groupId()), source, offer);
      case GroupMessage.SpoolOffer(var id) ->
          snapshotReceivers.onSpoolOffer(replicasById.get(id.groupId()), source, id);
      case SnapshotChunk chunk ->
          snapshotReceivers.onChunk(replicasById.get(chunk.id().groupId()), source, chunk);
      case GroupMessage.SnapshotProbe probe ->
          snapshotReceivers.onProbe(replicasById.get(probe.id().groupId()), source, probe);
      case GroupMessage.SnapshotGap gap ->
          snapshotSenders.onGap(replicasById.get(gap.id().groupId()), source.node(), gap);
      case GroupMessage.CreditGrant(int groupId, long index) -> {
        GroupReplica<?> replica = replicasById.get(groupId);
        if (replica != null) {
          replica.recordGrant(source.node(), index);
        }
      }
      case GroupMessage.CreditRequest(int groupId) -> {
        GroupReplica<?> replica = replicasById.get(groupId);
        if (replica != null) {
          replica.repeatGrant();
        }
      }
      case SnapshotReply reply -> {
        GroupReplica<?> replica = replicasById.get(reply.id().groupId());
        if (replica != null) {
          snapshotSenders.onReply(replica, source.node(), reply);
          driver.schedule(replica);
        }
      }
    }
    driver.requestRun();
  }

  /**
   * Starts one read barrier for all of {@code groupIds}. It costs one request to each peer that
   * shares one of them.
   */
  public void startReadRound(BitSet groupIds, RoundListener listener) {
    sharedRounds.startRound(groupIds, listener);
    driver.requestRun();
  }

  /** Starts an election in each group that {@code node} leads, without waiting for its timeout. */
  public void suspectNode(int node) {
    for (GroupReplica<?> replica : replicas) {
      if (replica.raft.getLeaderNode() == node) {
        replica.raft.suspectNode(node);
        driver.schedule(replica);
      }
    }
  }

  /** Names the peers that serve no requests, and so do not set the pace of background entries. */
  public void setUnloadedNodes(List<Integer> nodes) {
    peers.setUnloadedNodes(nodes);
  }

  /** Returns the local replica of a group, or null if there is none. */
  public @Nullable Group<?> getGroup(int groupId) {
    return replicasById.get(groupId);
  }

  /** Returns an immutable copy of the local replicas, in ascending order of id. */
  public Collection<? extends Group<?>> getGroups() {
    return replicas;
  }

  /**
   * Creates a founding replica, unless one exists. All founders pass the same {@code voters}, whose
   * first element campaigns at once. The call is safe on a wiped disk: the replica turns recovering
   * when a peer reports that it knew this shard, before it exchanges a vote with that peer.
   */
  public void createInitialReplica(int groupId, List<Integer> voters) {
    if (hasLostData() || log.state.destroyedGroups.contains(groupId)) {
      createEmptyReplica(groupId);
    } else if (!replicasById.containsKey(groupId)) {
      createReplica(groupId, ReplicaState.createInitial(voters, environment.random().nextInt()));
    }
  }

  /**
   * Declares that this shard founds no group. If it has no replica, all later ones start empty, so
   * a mark that a peer remembers of a former disk is no reason to recover them again.
   */
  public void skipFounding() {
    if (replicas.isEmpty() && !hasLostData()) {
      startRecovery(0);
    }
  }

  /**
   * Creates a recovering replica that waits for a leader's snapshot, unless a replica exists. It
   * serves a new learner as well as a member that lost its disk.
   */
  public void createEmptyReplica(int groupId) {
    if (!replicasById.containsKey(groupId)) {
      createReplica(groupId, ReplicaState.createEmpty(environment.random().nextInt()));
    }
  }

  /** Removes the replica of a group that this node has left, and clears its state gradually. */
  public void destroyReplica(int groupId) {
    GroupReplica<?> replica = replicasById.remove(groupId);
    if (replica != null) {
      sortReplicas();
      log.append(new ShardRecord.ReplicaDestruction(groupId));
      unclearedReplicas.put(groupId, replica);
      replica.destroy();
      snapshotSenders.cancel(replica);
      replica.updateLeadership();
      driver.schedule(replica);
    }
  }

  /** Runs {@code onDurable} once all earlier store writes and replica changes are durable. */
  public void requestCheckpoint(Runnable onDurable) {
    log.requestCheckpoint(onDurable);
    driver.requestRun();
  }

  /**
   * Logs each observed mark at once from now on, so that a planned stop does not hide a peer's
   * rollback. Runs {@code onDone} when the present marks are durable.
   */
  public void prepareStop(Runnable onDone) {
    isStopping = true;
    persistMarksIfStopping();
    log.awaitDurability(onDone);
  }

  private void persistMarksIfStopping() {
    if (isStopping && log.hasSpace()) {
      peers.persistMarks();
      driver.requestRun();
    }
  }

  /** Returns whether checkpoints lag so far that background work should not write to the store. */
  public boolean isStoreBehind() {
    return log.isStoreBehind();
  }

  /** Returns whether the local replica's log, and so the next checkpoint, may hold that entry. */
  public boolean holdsEntry(int groupId, long index) {
    GroupReplica<?> replica = requireNonNull(replicasById.get(groupId));
    return replica.raft.getLog().getBaseIndex() < index
        || replica.hasDetachedUpdates()
        || snapshotSenders.maySpoolEntry(replica, index);
  }

  /** Drops the applied entries up to {@code index}, unless a snapshot in transfer needs them. */
  public void discardEntries(int groupId, long index) {
    GroupReplica<?> replica = requireNonNull(replicasById.get(groupId));
    if (!snapshotSenders.isSending(replica)) {
      snapshotSenders.cancel(replica);
      replica.raft.getLog().compact(index);
    }
  }

  /** Returns whether this shard joined its site empty, or has ever found its disk damaged. */
  public boolean hasLostData() {
    return log.state.lineage.hasLostData();
  }

  /** Returns whether this shard's disk has space for more writes. */
  public boolean hasDiskSpace() {
    return log.hasSpace();
  }

  /** Returns the nodes whose disk is full, among this one and those that it shares groups with. */
  public Set<Integer> listFullNodes() {
    return peers.listFullNodes();
  }

  /** Like {@link #listFullNodes}, for the nodes with a recovering or unconfirmed replica. */
  public Set<Integer> listRecoveringNodes() {
    return peers.listRecoveringNodes();
  }

  /** Returns the voters of the groups led here that need or receive a spool or a snapshot. */
  public List<Integer> listNodesBeyondLog() {
    return replicas.stream().flatMap(snapshotSenders::streamVotersBeyondLog).distinct().toList();
  }

  /** Returns whether the local replica of a group is sending a spool or a snapshot. */
  public boolean isSendingTransfer(int groupId) {
    return snapshotSenders.isSending(requireNonNull(replicasById.get(groupId)));
  }

  /**
   * Returns whether the logs of {@code node} may contradict this shard's; see {@link
   * LineageExchange}.
   */
  public boolean hasDivergedFrom(int node) {
    return peers.lineageExchange.hasDiverged(node);
  }

  /** Returns the running nodes from which this shard {@link #hasDivergedFrom has diverged}. */
  public List<Integer> listDivergedNodes() {
    return peers.lineageExchange.listDivergedNodes();
  }

  /** Returns whether more committed entries wait than a few slices apply. */
  public boolean hasApplyBacklog() {
    return sumApplicableBytes() > BACKLOG_BYTES || countApplicableEntries() > BACKLOG_ENTRY_COUNT;
  }

  /** Returns the number of entries that are committed, but not applied yet. */
  public long countApplicableEntries() {
    return replicas.stream().mapToLong(replica -> replica.applier.getApplicableCount()).sum();
  }

  /** Returns the number of entries that this process has logged. */
  public long getLoggedEntryCount() {
    return log.getEntryCount();
  }

  /** Returns how long this shard has typically kept work waiting since the last call. */
  public Duration pollDelay() {
    return Duration.ofNanos(delayProbe.pollDelayNanos());
  }

  /** Returns how often a replica has stopped leading, up to the last tick. */
  public long getLostLeadershipCount() {
    return lostLeadershipCount;
  }

  private long sumApplicableBytes() {
    long sizeBytes = 0;
    for (GroupReplica<?> replica : replicas) {
      sizeBytes += replica.applier.getApplicableBytes();
    }
    return sizeBytes;
  }

  private void createReplica(int groupId, ReplicaState state) {
    // The snapshot installation clears what a destroyed predecessor left.
    GroupReplica<?> predecessor = unclearedReplicas.remove(groupId);
    if (predecessor != null) {
      predecessor.getStateMachine().close();
    }
    log.appendStructural(new ShardRecord.ReplicaCreation(groupId, state));
    openReplica(groupId);
  }

  private void openReplica(int groupId) {
    GroupReplica<?> replica = newReplica(groupId, requireNonNull(log.state.replicas.get(groupId)));
    replicasById.put(groupId, replica);
    sortReplicas();
    replica.createStateMachine(factory);
    peers.exchangeMarks(replica.getLatestMembership());
    driver.schedule(replica);
  }

  private GroupReplica<?> newReplica(int groupId, StoredReplica stored) {
    return new GroupReplica<>(
        groupId, stored, environment, log, peers, work, this::sumUnappliedBytes, driver::schedule);
  }

  private long sumUnappliedBytes() {
    return replicas.stream().mapToLong(GroupReplica::getUnappliedBytes).sum();
  }

  private void sortReplicas() {
    replicas =
        replicasById.values().stream().sorted(Comparator.comparingInt(Group::getId)).toList();
  }

  private void receiveBatch(int node, Batch batch) {
    if (!peers.lineageExchange.acceptBatch(node, batch)) {
      return;
    }
    if (!log.state.lineage.covers(batch.observedMark())) {
      LOGGER.error(
          "The disk of {} was wiped or rolled back: node={} observed {}",
          environment.address(),
          node,
          batch.observedMark());
      startRecovery(batch.observedMark().generation());
    }
    if (!supersedeOtherProcess(peers.findForeignGeneration(batch))
        || !peers.acceptBatch(node, batch)) {
      return;
    }
    persistMarksIfStopping();
    for (Envelope envelope : batch.envelopes()) {
      GroupReplica<?> replica = replicasById.get(envelope.groupId());
      if (replica != null && isAdmissible(replica, envelope.message())) {
        if (!replica.isRecovering()
            && (envelope.message() instanceof RaftMessage.Append
                || envelope.message() instanceof RaftMessage.AppendReply)) {
          peers.lineageExchange.recordReplication();
        }
        replica.receive(node, envelope.message());
        driver.schedule(replica);
      } else if (replica == null && envelope.message() instanceof RaftMessage.VoteRequest request) {
        peers.enqueue(node, envelope.groupId(), request.createAbstention());
      }
    }
    if (batch.statusRequest() != null) {
      peers.getStatusExchange(node).onRequest(batch.statusRequest());
    }
    if (batch.statusReply() != null) {
      peers.getStatusExchange(node).onReply(batch.statusReply(), this::confirmReads);
    }
  }

  private void confirmReads(int groupId) {
    GroupReplica<?> replica = replicasById.get(groupId);
    if (replica != null && replica.raft.onMemberStatus()) {
      driver.schedule(replica);
    }
  }

  /** Recovers unless {@code foreignGeneration} is 0, and returns false if that has to wait. */
  private boolean supersedeOtherProcess(long foreignGeneration) {
    if (foreignGeneration == 0) {
      return true;
    }
    if (tickCount < nextTakeoverTick) {
      return false;
    }
    nextTakeoverTick = tickCount + TAKEOVER_INTERVAL_TICKS;
    LOGGER.error(
        "The disk of {} lacks generation={}: it was rolled back, or a second process has this node's id",
        environment.address(),
        foreignGeneration);
    startRecovery(foreignGeneration);
    return true;
  }

  private boolean isAdmissible(GroupReplica<?> replica, RaftMessage message) {
    return switch (message) {
      // The leader resends the entries when a later heartbeat reveals the gap.
      case RaftMessage.Append _, RaftMessage.LogOffer _ ->
          message.entries().isEmpty()
              || !(isApplyLagging
                  || log.isSyncLagging()
                  || log.isLogCongested()
                  || replica.isLogFull());
      case RaftMessage.VoteRequest _ ->
          replica.raft.hasLostState() || peers.isMajorityChecked(replica.getLatestMembership());
      default -> true;
    };
  }

  /** Turns every replica recovering, in the same log write that starts a new generation. */
  private void startRecovery(long lostGeneration) {
    for (GroupReplica<?> replica : replicas) {
      replica.raft.startRecovery();
      replica.raft.flush();
    }
    peers.discardMessages();
    log.startGeneration(true, lostGeneration);
    for (GroupReplica<?> replica : replicas) {
      replica.updateLeadership();
      driver.schedule(replica);
    }
  }

  private void tick() {
    if (stoppedReplicas != null) {
      return;
    }
    tickCount++;
    sharedRounds.tick();
    delayProbe.tick(replicas);
    leaderships.sendOverdueHeartbeats(replicas);
    if (tickCount % SPACE_CHECK_TICKS == 0) {
      log.checkSpace();
    }
    if (tickCount % MARK_PERSISTENCE_TICKS == 0 && log.hasSpace()) {
      log.summarizeLog();
      peers.persistMarks();
    }
    int backgroundGroupCount =
        (int) replicas.stream().filter(GroupReplica::hasBackgroundEntries).count();
    var windows = BackgroundCredit.computeWindows(backgroundGroupCount, work.getShare());
    for (GroupReplica<?> replica : replicas) {
      if (tickCount % MARK_EXCHANGE_TICKS == 0) {
        peers.exchangeMarks(replica.getLatestMembership());
      }
      replica.tick(tickCount, windows);
      lostLeadershipCount += replica.pollLostLeadershipCount();
      if (!replica.isDestroyed()) {
        leaderships.handOverUnstartedLeadership(replica);
        boolean isHandingOver = isDamaged() && leaderships.handOverIfPossible(replica, tickCount);
        snapshotSenders.tick(replica, tickCount, /* mayStart= */ !isHandingOver);
      }
      driver.schedule(replica);
    }
    peers.tick(
        node -> replicas.stream().anyMatch(replica -> replica.raft.getLeaderNode() == node),
        this::suspectNode);
    peers.setRecovering(replicas.stream().anyMatch(GroupReplica::isRecovering));
    long retainedLogBytes = environment.tuning().retainedLogBytes();
    isApplyLagging = sumApplicableBytes() > retainedLogBytes;
    LogRetention.compactLogs(replicas, snapshotSenders, retainedLogBytes);
    snapshotSenders.enforceSpoolBound();
    if (!isClearing && !unclearedReplicas.isEmpty()) {
      isClearing = true;
      work.submitUntilDone(
          WorkClass.CLEANUP, this::clearDestroyedReplica, () -> isClearing = false);
    }
    driver.requestRun();
  }

  /** Clears a part of a destroyed replica, and returns true when none is left. */
  private boolean clearDestroyedReplica() {
    Map.Entry<Integer, GroupReplica<?>> first = unclearedReplicas.firstEntry();
    if (first != null && first.getValue().getStateMachine().clearStep()) {
      unclearedReplicas.remove(first.getKey());
      log.state.unclearedGroups.remove(first.getKey());
      first.getValue().getStateMachine().close();
    }
    return unclearedReplicas.isEmpty();
  }

  private void flush() {
    if (stoppedReplicas != null) {
      return;
    }
    log.flush();
    if (isIsolated) {
      peers.discardMessages();
    } else {
      peers.flush();
    }
    delayProbe.checkProgress();
    // A checkpoint must save the rest of each entry in progress, so it prefers to wait for them.
    if (log.isCheckpointDue()
        && (log.isCheckpointOverdue()
            || replicas.stream().noneMatch(replica -> replica.applier.isInsideEntry()))) {
      checkpoint();
    }
  }

  private void checkpoint() {
    for (GroupReplica<?> replica : replicas) {
      if (replica.hasState()) {
        replica.saveState();
      }
    }

    // A short applied suffix spares slightly lagging members a snapshot after a restart.
    int suffixBytes = environment.tuning().chunkBytes();
    log.checkpoint(
        groupId -> requireNonNull(replicasById.get(groupId)).findRetainedStart(suffixBytes),
        driver::requestRun);
  }
}
