package io.curie.partition.recovery;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.PrunedFloor;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RemovedEntries.Removal;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.state.FloorArchive;
import io.curie.partition.state.InternalRecords;
import io.curie.partition.state.RestartedCommit;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.ByteReader;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** The internal records of one partition in a backup or a salvage. */
public final class PartitionMetadata {
  private final int partition;
  private final int partitionCount;
  private final VersionVector sequences;
  private final VersionVector epochs;
  private final Map<Integer, List<CrdtRecord>> historyPages = new TreeMap<>();
  private final Map<Long, PrunedFloor> prunedFloors = new HashMap<>();
  private final List<Removal> removals = new ArrayList<>();
  private final RepeatedCommits commits = new RepeatedCommits(this);
  private final List<Integer> closedActors;

  public PartitionMetadata(int partition, int partitionCount, VersionVector sequences) {
    this(partition, partitionCount, sequences, VersionVector.EMPTY, List.of());
  }

  /**
   * The site of this copy has admitted {@code epochs}, and prunes without waiting for the writes of
   * {@code closedActors}.
   */
  public PartitionMetadata(
      int partition,
      int partitionCount,
      VersionVector sequences,
      VersionVector epochs,
      List<Integer> closedActors) {
    this.epochs = epochs;
    this.closedActors = new ArrayList<>(closedActors);
    this.partition = partition;
    this.partitionCount = partitionCount;
    this.sequences = sequences;
  }

  /** Takes the state's records in key order, and returns false once it needs no more. */
  public boolean addRecord(RecordKey key, CrdtRecord record) {
    if (BranchHistory.RECORDS.contains(key)) {
      historyPages.computeIfAbsent(BranchHistory.getActor(key), _ -> new ArrayList<>()).add(record);
    } else if (FloorArchive.RECORDS.contains(key)) {
      for (PrunedFloor floor : FloorArchive.RECORDS.readList(record)) {
        prunedFloors.merge(
            floor.runId(),
            floor,
            BinaryOperator.maxBy(Comparator.comparingLong(PrunedFloor::lastSequence)));
      }
    } else if (RestartedCommit.RECORDS.contains(key)) {
      commits.addRecord(key, record);
    } else if (SalvagedRemovals.RECORDS.contains(key)) {
      removals.addAll(SalvagedRemovals.RECORDS.readList(record));
      closedActors.addAll(SalvagedRemovals.CLOSED_ACTORS.readList(record));
    }
    return !BranchHistory.RECORDS.precedes(key)
        || !FloorArchive.RECORDS.precedes(key)
        || !RestartedCommit.RECORDS.precedes(key)
        || !SalvagedRemovals.RECORDS.precedes(key);
  }

  public VersionVector getSequences() {
    return sequences;
  }

  /** Returns whether this copy has {@code tip}. An id that only one side knows is a mismatch. */
  public boolean containsTip(BranchTip tip) {
    return tip.sequence() <= sequences.get(tip.actor())
        && getHistory(tip.actor()).findBranchId(tip.sequence()) == tip.branchId();
  }

  VersionVector getEpochs() {
    return epochs;
  }

  List<Integer> getClosedActors() {
    return closedActors;
  }

  Set<Integer> getActors() {
    return historyPages.keySet();
  }

  Map<Long, PrunedFloor> getPrunedFloors() {
    return prunedFloors;
  }

  RepeatedCommits getCommits() {
    return commits;
  }

  List<Removal> getRemovals() {
    return removals;
  }

  RecordKey findKey(InternalRecords<?> table, String prefix) {
    return table.findKey(prefix, partition, partitionCount);
  }

  BranchHistory getHistory(int actor) {
    return readHistory(actor, BranchHistory.RECORDS);
  }

  /** Returns the history of the deltas of {@code actor} whose dots have {@code dotActor}. */
  BranchHistory getHistory(int actor, int dotActor) {
    return dotActor == actor ? getHistory(actor) : getSalvagedHistory(actor, dotActor);
  }

  /**
   * Returns the history of the deltas of {@code actor} that rejoins gave to {@code salvageActor}.
   */
  BranchHistory getSalvagedHistory(int actor, int salvageActor) {
    return readHistory(actor, getSalvagedField(actor, salvageActor));
  }

  /** Returns the last delta of {@code salvageActor} that its salvage knew to be committed. */
  long getCommittedSequence(int actor, int salvageActor) {
    return readPages(actor, getCommittedField(salvageActor))
        .max(Long::compare)
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the mutation that stores {@code page} of the history of {@code target}. */
  static Mutation createSalvagedPage(
      int actor, SalvageMerge.SalvageActor target, BranchHistory page) {
    Update.Builder update =
        getSalvagedField(actor, target.actor()).setList(Update.builder(), page.branches());
    return Mutation.of(
        getCommittedField(target.actor())
            .setList(update, List.of(target.committedSequence()))
            .build());
  }

  /** Returns the part of {@link #getHistory(int, int)} that the record {@code page} holds. */
  static BranchHistory readPage(CrdtRecord page, int actor, int dotActor) {
    return dotActor == actor
        ? BranchHistory.fromRecord(page)
        : new BranchHistory(getSalvagedField(actor, dotActor).readList(page));
  }

  private static InternalRecords<BranchHistory.Branch> getSalvagedField(
      int actor, int salvageActor) {
    return BranchHistory.RECORDS.withField(
        salvageActor == Actor.getSalvageActor(actor) ? "salvaged" : "salvaged_" + salvageActor);
  }

  private static InternalRecords<Long> getCommittedField(int salvageActor) {
    return new InternalRecords<>(
        BranchHistory.RECORDS.table(),
        FieldPath.parse("committed_" + salvageActor),
        (sequence, writer) -> writer.writeVarLong(sequence),
        ByteReader::readVarLong);
  }

  private BranchHistory readHistory(int actor, InternalRecords<BranchHistory.Branch> field) {
    return new BranchHistory(
        readPages(actor, field)
            .sorted(Comparator.comparingLong(BranchHistory.Branch::firstSequence))
            .toList());
  }

  private <T> Stream<T> readPages(int actor, InternalRecords<T> field) {
    return historyPages.getOrDefault(actor, List.of()).stream()
        .flatMap(page -> field.readList(page).stream());
  }
}
