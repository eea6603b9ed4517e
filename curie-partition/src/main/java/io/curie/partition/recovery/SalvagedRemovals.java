package io.curie.partition.recovery;

import com.google.common.collect.Lists;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RemovedEntries;
import io.curie.crdt.RemovedEntries.Removal;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.Command;
import io.curie.partition.state.InternalRecords;
import io.curie.partition.state.PartitionState;
import io.curie.partition.stream.DeltaLogView;
import io.curie.protocol.ByteReader;
import io.curie.protocol.FieldPath;
import io.curie.records.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tracks what the writes remove that a replica applies after its stop for a salvage. They may be
 * uncommitted, and a removal leaves no entry by which a {@link SalvageMerge} could revert it.
 */
final class SalvagedRemovals {
  static final InternalRecords<Removal> RECORDS =
      new InternalRecords<>(
          "_removals", FieldPath.parse("removals"), Removal::encode, Removal::decode);

  /** The actors without which the salvaged replica has pruned its tombstones. */
  static final InternalRecords<Integer> CLOSED_ACTORS =
      new InternalRecords<>(
          RECORDS.table(),
          FieldPath.parse("closed_actors"),
          (actor, writer) -> writer.writeInt(actor),
          ByteReader::readInt);

  private static final int REMOVALS_PER_RECORD = 4096;

  private final Map<RecordKey, RemovedEntries> entriesByKey = new TreeMap<>();
  private final CatchUpRemovals catchUpRemovals = new CatchUpRemovals();
  private VersionVector startSequences = VersionVector.EMPTY;

  void applyWrite(PartitionState state, Command.Write command) {
    trackWrite(state, command.write().key(), () -> state.getApplier().apply(command));
  }

  void applyBatch(PartitionState state, BatchCommand command) {
    state.getBatches().apply(command, (key, write) -> trackWrite(state, key, write));
  }

  private void trackWrite(PartitionState state, RecordKey key, Runnable write) {
    if (entriesByKey.isEmpty()) {
      startSequences = state.getDeltas().getAppliedSequences();
    }
    CrdtRecord before = state.getRecord(key);
    catchUpRemovals.trackRecord(
        state.getRows(), key, before, state.getMerger().readPrepared(key, before));
    long previousSequence = state.getLocalSequence();
    write.run();
    if (state.getLocalSequence() > previousSequence) {
      entriesByKey
          .computeIfAbsent(key, _ -> new RemovedEntries())
          .recordWrite(state.getLocalSequence(), before, state.getRecord(key));
    }
  }

  void applyRows(PartitionState state, Command.StageRows command) {
    long byteCount = state.getRows().getTransfer().getByteCount();
    state.getApplier().apply(command);
    if (state.getRows().getTransfer().getByteCount() != byteCount) {
      catchUpRemovals.recordChunk(state, command.chunk().chunk());
    }
  }

  /**
   * Adds the removals and the closed actors to the stopped partition's records, once its whole log
   * is applied. It may be repeated after further writes.
   */
  void saveRecords(PartitionState state, RecordStore records, int partition, int partitionCount) {
    VersionVector applied = state.getDeltas().getAppliedSequences();
    if (!state.getClosedActors().isEmpty() && applied.size() > 0) {
      RecordKey key = RECORDS.findKey("closed", partition, partitionCount);
      // The record is never merged, so any applied dot will do.
      var dot = new Dot(applied.getActor(0), applied.getCounter(0));
      records.put(
          partition,
          key,
          records.get(partition, key),
          createRecord(CLOSED_ACTORS.createMutation(state.getClosedActors()), dot));
    }
    if (entriesByKey.isEmpty()) {
      return;
    }
    var lastDot =
        new Dot(Objects.requireNonNull(state.findLocalTip()).actor(), state.getLocalSequence());
    DeltaLogView deltas = state.getDeltas();
    deltas.forEachChange(
        startSequences.with(lastDot.actor(), lastDot.sequence()),
        deltas.getAppliedSequences(),
        (key, dot) -> {
          RemovedEntries entries = entriesByKey.get(key);
          if (entries != null) {
            entries.recordRemoteDelta(
                Objects.requireNonNull(deltas.findDelta(dot.actor(), dot.sequence(), key)));
          }
        });
    Set<RemovedEntries.EntryId> removedByCatchUp =
        catchUpRemovals.collectRemovedIds(state.getRows());
    List<Removal> removals =
        entriesByKey.values().stream()
            .flatMap(entries -> entries.listRemovals().stream())
            .filter(removal -> !removedByCatchUp.contains(removal.id()))
            .toList();

    int index = 0;
    for (List<Removal> part : Lists.partition(removals, REMOVALS_PER_RECORD)) {
      RecordKey key = RECORDS.findKey(Integer.toString(index++), partition, partitionCount);
      records.put(partition, key, records.get(partition, key), createRecord(part, lastDot));
    }
  }

  static CrdtRecord createRecord(List<Removal> removals, Dot dot) {
    return createRecord(RECORDS.createMutation(removals), dot);
  }

  private static CrdtRecord createRecord(Mutation mutation, Dot dot) {
    return CrdtRecord.EMPTY.apply(CrdtRecord.EMPTY.evaluate(mutation, null, dot, 0));
  }
}
