package io.curie.partition;

import com.google.common.collect.Maps;
import io.curie.control.api.Epoch;
import io.curie.control.api.LagStage;
import io.curie.control.api.StageFrontier;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.StateMachine;
import io.curie.multiraft.StoppedReplica;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.BackupSelection;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.SpoolDrainer;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.partition.catchup.SweepPacer;
import io.curie.partition.leader.PartitionLeader;
import io.curie.partition.purge.FormerValues;
import io.curie.partition.purge.Purger;
import io.curie.partition.recovery.SalvagedState;
import io.curie.partition.scrub.ReplicaScrub;
import io.curie.partition.scrub.ScrubDigest;
import io.curie.partition.state.PartitionView;
import io.curie.partition.state.PlanPool;
import io.curie.partition.stream.StreamMessage;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.PartitionMessage;
import io.curie.runtime.work.WorkClass;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.UnreadableFileException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The partition replicas of one shard. */
public final class PartitionReplicas implements Partitions, Maintenance, Purger.Replicas {
  private static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(200);
  private static final Duration FRONTIER_PERIOD = Duration.ofSeconds(1);

  /** A status goes to any node, from there to a replica, and from there to the leader. */
  private static final int MAX_HOP_COUNT = 2;

  private final ShardServices services;
  private final PlanPool plans;
  private final SpoolDrainer spoolDrainer;
  private final @Nullable PartitionReplica[] replicasByPartition;
  private final Map<Integer, PartitionReplica> replicas = new TreeMap<>();

  private final Supplier<List<StoppedReplica>> groupStopper;
  private List<StoppedReplica> stoppedReplicas = List.of();
  private final Set<Integer> damagedPartitions = new HashSet<>();

  /** Whether the present catch-up has kept {@link #isPurged} from confirming an erasure. */
  private boolean isPurgeCheckWaiting;

  private IntConsumer changeListener = _ -> {};

  /** {@code groupStopper} calls {@link GroupHost#stop}. */
  public PartitionReplicas(ShardServices services, Supplier<List<StoppedReplica>> groupStopper) {
    this.groupStopper = groupStopper;
    this.services = services;
    plans = new PlanPool(services.environment().worker());
    services
        .records()
        .getTagSweep()
        .enable(
            new SweepPacer(services.work(), services.records().getStore(), WorkClass.WRITE_BACK));
    spoolDrainer =
        new SpoolDrainer(
            services.environment().clock(),
            services.work(),
            services.records().getIndexes(),
            this::updateLeaders);
    replicasByPartition = new PartitionReplica[services.environment().cluster().partitionCount()];
  }

  /** {@code purgeListener} is told periodically whether a purge waits for a catch-up. */
  public void start(Consumer<Boolean> purgeListener) {
    services.epochs().addReleaseListener(this::updateLeaders);
    services.epochs().addListener(this::learnEpoch);
    services
        .environment()
        .scheduler()
        .repeat(Duration.ofMinutes(1), services.snapshots()::closeEndedSnapshots);
    services
        .environment()
        .scheduler()
        .repeat(HEARTBEAT_PERIOD, () -> runPeriodicTasks(purgeListener));
    services.environment().scheduler().repeat(FRONTIER_PERIOD, this::reportFrontiers);
    services.environment().scheduler().repeat(FRONTIER_PERIOD, this::reportStagingBacklog);
  }

  private void reportStagingBacklog() {
    if (replicas.values().stream()
        .map(replica -> replica.getLeadership().findLeader())
        .anyMatch(leader -> leader != null && leader.hasStagingBacklog())) {
      services.epochs().reportStagingBacklog();
    }
  }

  private void reportFrontiers() {
    record ActorStage(int actor, LagStage stage) {}
    Epoch latest = services.epochs().getLatestEpoch();
    Map<ActorStage, StageFrontier> slowest = new LinkedHashMap<>();
    for (PartitionReplica replica : replicas.values()) {
      PartitionLeader leader = replica.getLeadership().findLeader();
      if (leader == null || latest == null) {
        continue;
      }
      for (StageFrontier frontier : leader.listFrontiers()) {
        if (frontier.actor() != latest.actor()
            && !latest.closedActors().contains(frontier.actor())) {
          slowest.merge(
              new ActorStage(frontier.actor(), frontier.stage()),
              frontier,
              BinaryOperator.minBy(Comparator.comparingLong(StageFrontier::epoch)));
        }
      }
    }
    if (!slowest.isEmpty()) {
      services.epochs().reportFrontiers(List.copyOf(slowest.values()));
    }
  }

  private void runPeriodicTasks(Consumer<Boolean> purgeListener) {
    services
        .admissionBudget()
        .setReplicaCounts(replicas.size(), services.statusPacer().getLeaderCount());
    services.admissionBudget().recordIdleTime(services.environment().scheduler().getIdleNanos());
    replicas.values().forEach(replica -> replica.getLeadership().runPeriodicTasks());
    List<StagedRowsView> rows =
        replicas.values().stream()
            .filter(PartitionReplica::isIntact)
            .map(replica -> replica.getState().getRows())
            .toList();
    spoolDrainer.poll(rows);
    boolean hasCatchUp = rows.stream().anyMatch(each -> each.getPhase() != StagedRows.Phase.IDLE);
    isPurgeCheckWaiting &= hasCatchUp;
    purgeListener.accept(
        hasCatchUp && (isPurgeCheckWaiting || services.purges().countPartitions() > 0));
  }

  private void updateLeaders() {
    replicas.values().forEach(replica -> replica.getLeadership().updateLeader());
  }

  private void learnEpoch(Epoch epoch) {
    services.snapshots().closeEndedSnapshots();
    replicas.values().forEach(replica -> replica.getLeadership().learnEpoch(epoch));
    // The second half leaves a busy shard the time to commit them before its report.
    services
        .environment()
        .scheduler()
        .schedule(
            services.epochs().getGrantDuration().dividedBy(2),
            () ->
                replicas
                    .values()
                    .forEach(replica -> replica.getLeadership().proposeDelayedCommands()));
  }

  /** Creates the state machine of the partition that {@code group} replicates. */
  public StateMachine<?> createStateMachine(Group<?> group) {
    int partition = group.getId();
    var replica =
        new PartitionReplica(
            services,
            plans,
            group.withResultType(),
            () -> changeListener.accept(partition),
            closed -> {
              if (replicas.remove(partition, closed)) {
                replicasByPartition[partition] = null;
              }
            });
    replicas.put(partition, replica);
    replicasByPartition[partition] = replica;
    return replica;
  }

  @Override
  public void setChangeListener(IntConsumer listener) {
    changeListener = listener;
  }

  @Override
  public long getAppliedCatalogEpoch() {
    return services.appliedEpoch().getNumber();
  }

  @Override
  public @Nullable Partition get(int partition) {
    PartitionReplica replica = findReplica(partition);
    return replica == null ? null : replica.getPartition();
  }

  private @Nullable PartitionReplica findReplica(int partition) {
    return partition < replicasByPartition.length ? replicasByPartition[partition] : null;
  }

  /** Returns the scrub of each intact replica, by partition. */
  public Map<Integer, ReplicaScrub> getScrubs() {
    return Maps.transformValues(
        Maps.filterValues(replicas, PartitionReplica::isIntact), PartitionReplica::getScrub);
  }

  public void receive(Address sender, ScrubDigest message) {
    PartitionReplica replica = replicas.get(message.partition());
    if (replica != null && sender.site() == services.environment().address().site()) {
      replica.getScrub().receive(sender.node(), message);
    }
  }

  public void receive(Address sender, StreamMessage.Batch batch) {
    int site = services.environment().address().site();
    for (int index = 0; index < batch.runs().size(); index++) {
      receive(sender, batch.getPart(site, index));
    }
  }

  public void receive(Address sender, PartitionMessage message) {
    PartitionReplica replica = findReplica(message.partition());
    if ((replica == null || !replica.getLeadership().receive(sender, message))
        && message instanceof Status status
        && status.hopCount() < MAX_HOP_COUNT
        && services.directory().hasLayout()) {
      Environment environment = services.environment();
      int leaderNode = services.directory().getLeaderNode(status.partition());
      environment.network().send(environment.address().withNode(leaderNode), status.forward());
    }
  }

  @Override
  public void readBackupPage(
      int partition,
      long pinId,
      BackupSelection selection,
      Consumer<@Nullable BackupPage> callback) {
    if (findState(partition) == null) {
      callback.accept(null);
    } else {
      getReplica(partition).getCatchUpSource().readPage(pinId, selection, callback);
    }
  }

  @Override
  public void listBackupChanges(
      int partition,
      long pinId,
      BackupChanges.Position start,
      Consumer<@Nullable BackupChanges> callback) {
    Runnable step =
        () -> {
          var state = findState(partition);
          long end =
              state == null ? -1 : getReplica(partition).getCatchUpSource().findFeedPosition(pinId);
          callback.accept(end < 0 ? null : getReplica(partition).listBackupChanges(start, end));
        };
    services.work().submit(WorkClass.BACKUP, step);
  }

  @Override
  public void stageRestoredChunk(RowChunk chunk, Consumer<Boolean> callback) {
    services
        .work()
        .submit(
            WorkClass.CATCH_UP_RECEIVE,
            () -> {
              PartitionReplica replica = findReplica(chunk.partition());
              if (replica == null) {
                callback.accept(false);
              } else {
                replica.getLeadership().stageRestoredChunk(chunk, callback);
              }
            });
  }

  @Override
  public boolean pollHistoryRemoval(int partition, String table, VersionVector formerSequences) {
    PartitionReplica replica = findReplica(partition);
    PartitionLeader leader = replica == null ? null : replica.getLeadership().findLeader();
    return leader != null && leader.getDroppedHistory().pollRemoval(table, formerSequences);
  }

  @Override
  public List<StoppedReplica> stopReplicas() {
    stoppedReplicas =
        groupStopper.get().stream()
            .filter(stopped -> replicas.containsKey(stopped.groupId()))
            .map(
                stopped ->
                    damagedPartitions.contains(stopped.groupId())
                        ? stopped.withBadBlock()
                        : stopped)
            .toList();
    replicas.values().forEach(replica -> replica.getSalvage().finishStop());
    return stoppedReplicas;
  }

  @Override
  public VersionVector getVersion() {
    return replicas.values().stream()
        .map(replica -> replica.getState().getVersion())
        .reduce(VersionVector.EMPTY, VersionVector::max);
  }

  @Override
  public @Nullable BackupPage readSalvagePage(
      int partition, boolean isDetached, @Nullable RecordKey after) {
    PartitionReplica replica = findStoppedReplica(partition);
    if (replica == null) {
      return null;
    }
    if (isDetached && damagedPartitions.contains(partition)) {
      return replica.getSalvage().readDamagedPage(after);
    }
    try {
      return isDetached
          ? replica.getSalvage().getDetachedWrites().readPage(after)
          : replica.getSalvage().readPage(after);
    } catch (StoreCorruptedException | UnreadableFileException _) {
      // A stopped replica writes nothing, so the node can serve the next salvage.
      damagedPartitions.add(partition);
      return null;
    }
  }

  @Override
  public @Nullable SalvagedState findSalvagedState(int partition) {
    PartitionReplica replica = findStoppedReplica(partition);
    return replica == null ? null : replica.getSalvage();
  }

  private @Nullable PartitionReplica findStoppedReplica(int partition) {
    return stoppedReplicas.stream().anyMatch(stopped -> stopped.groupId() == partition)
        ? replicas.get(partition)
        : null;
  }

  @Override
  public boolean isPurged(int partition, RecordKey key) {
    PartitionView state = findState(partition);
    isPurgeCheckWaiting |= state != null && state.getRows().getPhase() != StagedRows.Phase.IDLE;
    return !services.purges().contains(partition, key)
        && !services.snapshots().precedesErasure(partition, key)
        && (state == null
            ? get(partition) == null
            : services.records().get(partition, key).isErased() && state.hasNoPendingData(key));
  }

  @Override
  public FormerValues.State pollPurge(FormerValues values) {
    PartitionView state = findState(values.partition());
    if (state != null) {
      return values.pollPurge(
          state,
          services.records(),
          services.purges(),
          services.environment().clock().getMonotonicNanos());
    }
    return isPurged(values.partition(), values.key())
        ? FormerValues.State.PURGED
        : FormerValues.State.PURGING;
  }

  @Override
  public boolean hasReplica(int partition) {
    return replicas.containsKey(partition);
  }

  @Override
  public void releaseStoreSnapshots(long snapshotCount) {
    services.snapshots().replaceFrames(snapshotCount, services.purges()::containsFormerValues);
  }

  @Override
  public void trimBacklog(int partition, VersionVector sequences) {
    getReplica(partition).trimBacklog(sequences);
  }

  @Override
  public @Nullable PartitionView findState(int partition) {
    PartitionReplica replica = findReplica(partition);
    return replica != null && replica.isIntact() ? replica.getState() : null;
  }

  private PartitionReplica getReplica(int partition) {
    return Objects.requireNonNull(replicas.get(partition));
  }
}
