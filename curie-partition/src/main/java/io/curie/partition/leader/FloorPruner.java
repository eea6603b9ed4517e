package io.curie.partition.leader;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.PrunedFloor;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.ProposalListener;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.Command;
import io.curie.partition.state.FloorArchive;
import io.curie.partition.state.PartitionView;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.stream.DeltaRun;
import io.curie.partition.stream.PeerLink;
import io.curie.partition.stream.StreamEntry;
import io.curie.partition.stream.StreamExchange;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.protocol.ByteReader;
import io.curie.records.RecordStore;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.NonBlockingReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds counter floors that no total can need any more, and tombstones that no keep can.
 *
 * <p>A floor without a total waits for an increment that the run's owner made before it saw the
 * floor. When the owner reports its applied sequences, and its own deltas up to that report are
 * applied here, no such increment is left for the floors that the report covers. A closed owner has
 * increments left only in a salvage, for which the {@link FloorArchive} keeps the amounts. The
 * tombstone of a delete is a floor that waits for all sites in the same way. The other floors of a
 * deleted record wait with it, so that one write removes the whole row. That applies to one write's
 * floors only, because a key that is created and deleted repeatedly would otherwise grow.
 */
final class FloorPruner implements ProposalListener<Optional<ApplyResult>> {
  /** Examining or pruning this many records takes about one slice. */
  private static final int STEP_KEY_COUNT = 16;

  /**
   * The polls between two passes over the records. A floor waits about that long for its reports,
   * so it is examined once or twice, and shares its log entry with the others of that time.
   */
  private static final int POLLS_PER_PASS = 5;

  /** During a long pass, one in this many writes has its key examined out of turn. */
  private static final int WRITES_PER_SAMPLE = 64;

  /** What an owner has applied, and its {@link StreamExchange#getMinPrunableRun}. */
  private record Report(VersionVector sequences, long minRunSequence) {
    static final Report NONE = new Report(VersionVector.EMPTY, 0);

    VersionVector getSequencesForAllRuns() {
      return minRunSequence == 0 ? sequences : VersionVector.EMPTY;
    }
  }

  private final WorkScheduler work;
  private final RecordStore records;
  private final NonBlockingReader reader;
  private final Group<Optional<ApplyResult>> group;
  private final int partition;
  private final PartitionView state;
  private final FloorArchive archive;

  /** Per owner, the oldest report whose own deltas are not all applied yet. */
  private final Map<Integer, Report> pendingReports = new TreeMap<>();

  private final Map<Integer, Report> usableReports = new TreeMap<>();
  private final Set<RecordKey> sampledKeys = new LinkedHashSet<>();
  private final SplittableRandom sampler;
  private VersionVector passStartSequences = VersionVector.EMPTY;
  private @Nullable RecordKey lastKey;
  private int remainingPollCount;

  /** The steps and proposals in progress. */
  private int pendingCount;

  FloorPruner(
      LeaderServices services,
      Group<Optional<ApplyResult>> group,
      PartitionView state,
      FloorArchive archive) {
    work = services.work();
    records = services.records();
    reader = new NonBlockingReader(records.getStore());
    this.group = group;
    partition = group.getId();
    sampler = new SplittableRandom(partition);
    this.state = state;
    this.archive = archive;
  }

  /** Examines the next records that have such floors, and continues for as long as it can prune. */
  void poll(int localActor, StreamExchange streams) {

    updateReports(localActor, streams);
    remainingPollCount = Math.max(0, remainingPollCount - 1);
    if (lastKey != null || remainingPollCount == 0) {
      startStep();
    }
  }

  /** A pass over many tombstones reaches a key too rarely if its writes keep adding floors. */
  void sampleKeys(Command command) {
    if (lastKey == null) {
      return;
    }
    switch (command) {
      case Command.Write(WriteCommand write, _) -> sampleKey(write::key);
      case Command.Batch(BatchCommand.Prepare(BatchIntent intent)) ->
          intent.listKeys().forEach(key -> sampleKey(() -> key));
      case Command.StageDeltas(DeltaRun run, _) ->
          run.entries()
              .forEach(entry -> sampleKey(() -> StreamEntry.readKey(new ByteReader(entry))));
      default -> {}
    }
  }

  private void sampleKey(Supplier<RecordKey> key) {
    if (sampledKeys.size() < STEP_KEY_COUNT && sampler.nextInt(WRITES_PER_SAMPLE) == 0) {
      sampledKeys.add(key.get());
    }
  }

  private void startStep() {
    if (pendingCount == 0) {
      pendingCount++;
      work.submit(WorkClass.CLEANUP, this::loadNextRecords);
    }
  }

  private void loadNextRecords() {
    List<RecordKey> keys =
        reader.tryRead(
            () -> records.listOrphanFloorKeys(reader, partition, lastKey, STEP_KEY_COUNT),
            () -> work.submit(WorkClass.CLEANUP, this::loadNextRecords));
    if (keys == null) {
      return;
    }
    if (lastKey == null) {
      passStartSequences = state.getDeltas().getAppliedSequences();
    }
    lastKey = keys.size() < STEP_KEY_COUNT ? null : keys.getLast();
    if (keys.isEmpty()) {

      pendingCount--;
    } else {
      remainingPollCount = POLLS_PER_PASS;
      sampledKeys.addAll(keys);
      List<RecordKey> examinedKeys = List.copyOf(sampledKeys);
      sampledKeys.clear();
      records.prefetch(
          partition,
          examinedKeys,
          () -> work.submit(WorkClass.CLEANUP, () -> proposePruning(examinedKeys)));
    }
  }

  @Override
  public void onApplied(Optional<ApplyResult> result) {
    pendingCount--;
    if (lastKey != null) {
      startStep();
    }
  }

  @Override
  public void onUnknown() {
    pendingCount--;
  }

  private void propose(Command command) {
    pendingCount++;
    group.propose(command.toBytes(), this);
  }

  private void proposePruning(List<RecordKey> keys) {
    pendingCount--;
    if (!group.isLeader()) {
      return;
    }
    List<Command.PruneFloors> commands = new ArrayList<>();
    Map<Integer, List<RecordKey>> keysByOwner = new TreeMap<>();
    int newRecordCount = 0;
    for (RecordKey key : keys) {
      CrdtRecord record = records.get(partition, key);
      newRecordCount += passStartSequences.covers(record.getFrontier()) ? 0 : 1;
      for (int owner : listPrunableOwners(record)) {
        keysByOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(key);
      }
    }
    keysByOwner.forEach(
        (owner, prunable) ->
            commands.add(
                new Command.PruneFloors(
                    owner,
                    getReport(owner).sequences(),
                    getReport(owner).minRunSequence(),
                    prunable)));

    for (Command.PruneFloors command : commands) {
      if (state.getClosedActors().contains(command.owner())) {
        archive.saveFloors(listFloors(command), () -> propose(command));
      } else {
        propose(command);
      }
    }
    // Deletes in key order could otherwise extend the list faster than the polls pass it.
    if (commands.isEmpty() && lastKey != null && 2 * newRecordCount >= keys.size()) {
      startStep();
    }
  }

  private List<PrunedFloor> listFloors(Command.PruneFloors command) {
    List<PrunedFloor> floors = new ArrayList<>();
    for (RecordKey key : command.keys()) {
      floors.addAll(PrunedFloor.listOrphans(records.get(partition, key), command.owner()));
    }
    return floors;
  }

  private Set<Integer> listPrunableOwners(CrdtRecord record) {
    Set<Integer> owners = new HashSet<>();
    Set<Dot> dots = new HashSet<>();
    CrdtRecord pruned =
        record.pruneFloors(
            (owner, floor) -> {
              boolean isSeen = floor.isCoveredBy(getReport(owner).sequences());
              if (isSeen) {
                owners.add(owner);
                dots.add(floor);
              }
              return isSeen;
            },
            run -> run.sequence() >= getReport(run.actor()).minRunSequence());
    if (!pruned.isPresent() && pruned.hasTombstone() && dots.size() <= 1) {
      owners.retainAll(state.getClosedActors());
    } else if (pruned.isEmpty()
        && owners.contains(CrdtRecord.ALL_OWNERS)
        && Collections.disjoint(owners, state.getClosedActors())) {
      return Set.of(Command.PruneFloors.ANY_OWNER);
    }
    return owners;
  }

  private Report getReport(int owner) {
    return usableReports.getOrDefault(
        owner == Command.PruneFloors.ANY_OWNER ? CrdtRecord.ALL_OWNERS : owner, Report.NONE);
  }

  private void updateReports(int localActor, StreamExchange streams) {
    VersionVector applied = state.getDeltas().getAppliedSequences();
    usableReports.put(localActor, new Report(applied, streams.getMinPrunableRun()));
    state.getClosedActors().forEach(owner -> usableReports.put(owner, new Report(applied, 0)));
    for (PeerLink link : streams.getLinks()) {
      Status status = link.getStatus();
      if (status != null && !state.getClosedActors().contains(status.actor())) {
        int owner = status.actor();
        Report report =
            pendingReports.computeIfAbsent(
                owner, _ -> new Report(status.appliedSequences(), status.minPrunableRun()));
        if (applied.get(owner) >= report.sequences().get(owner)) {
          usableReports.put(owner, report);
          pendingReports.remove(owner);
        }
      }
    }
    usableReports.put(CrdtRecord.ALL_OWNERS, new Report(intersectReports(localActor, streams), 0));
  }

  /** Returns the sequences to which no site can still have a concurrent delta. */
  private VersionVector intersectReports(int localActor, StreamExchange streams) {
    VersionVector common = getReport(localActor).getSequencesForAllRuns();
    Set<Integer> coveredActors = new HashSet<>(state.getClosedActors());
    coveredActors.add(localActor);
    for (PeerLink link : streams.getLinks()) {
      if (!link.isRetired()) {
        Status status = link.getStatus();
        if (status == null || state.getClosedActors().contains(status.actor())) {
          return VersionVector.EMPTY;
        }
        coveredActors.add(status.actor());
        common = common.min(getReport(status.actor()).getSequencesForAllRuns());
      }
    }
    // A former incarnation's deltas may still arrive from its salvage or backup.
    VersionVector epochs = state.getVersion();
    return IntStream.range(0, epochs.size())
            .map(epochs::getActor)
            .allMatch(actor -> Actor.isSalvageActor(actor) || coveredActors.contains(actor))
        ? common
        : VersionVector.EMPTY;
  }
}
