package io.curie.partition.catchup;

import io.curie.control.api.Pin;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.scrub.RangeDigest;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionSnapshot;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.ReplicaListener;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Where;
import io.curie.records.IndexCount;
import io.curie.records.IndexDefinition;
import io.curie.records.JoinBatch;
import io.curie.records.RecordStore;
import io.curie.records.TermHistory;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A replica of partition 0 in its own store, with an index of the field {@code status}. */
final class CatchUpReplica implements ReplicaListener {
  static final int STATUS_COUNT = 3;

  private static final IndexDefinition INDEX =
      new IndexDefinition("cases", "by_status", List.of(FieldPath.parse("status")));

  private final int partitionCount;
  private MemoryStorage storage = new MemoryStorage();
  private RecordStore records = openRecords();
  private PartitionState state;

  CatchUpReplica(int partitionCount) {
    this.partitionCount = partitionCount;
    state = openState();
  }

  PartitionState getState() {
    return state;
  }

  StagedRowsView getRows() {
    return state.getRows();
  }

  void applyCommand(Command command) {
    state.getApplier().apply(command);
    if (state.getApplier().hasRemainingWork()) {
      state.getApplier().continueCommand(() -> true);
    }
  }

  PlannedChunk planChunk(RowChunk chunk) {
    try (JoinBatch batch = getRows().openBatch(chunk, chunk.pinSequences())) {
      return new PlannedChunk(chunk, getRows().getLogicalTime(), batch.computePlans());
    }
  }

  void stageChunk(RowChunk chunk) {
    applyCommand(new Command.StageRows(planChunk(chunk)));
  }

  void restart() {
    state.save();
    records.getStore().checkpoint(() -> {});
    records = openRecords();
    state = openState();
  }

  void installSnapshot(CatchUpReplica source) {
    storage = new MemoryStorage();
    records = openRecords();
    source.state.save();
    var snapshot = new PartitionSnapshot(source.records.getStore(), 0, 1 << 10);
    for (byte[] chunk; (chunk = snapshot.readChunk()) != null; ) {
      PartitionSnapshot.installChunk(records, 0, chunk, _ -> {});
    }
    snapshot.close();
    state = openState();
  }

  /** Also counts the records that have only a hidden version. */
  int countStoredKeys() {
    return getRows().listKeys(null, Integer.MAX_VALUE).size();
  }

  /** Returns what clients and the leader's decisions depend on. */
  List<Object> describeState() {
    return List.of(
        getRows().getPhase(),
        RangeDigest.compute(records.getStore(), 0, null, Integer.MAX_VALUE).tables(),
        state.readChanges(0, 10_000),
        records.countConflicts(0),
        IntStream.range(0, STATUS_COUNT).mapToObj(this::countPostings).toList());
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {}

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  private long countPostings(int status) {
    BitSet partitions = BitSet.valueOf(new long[] {1});
    var query = records.getIndexes().createQuery(INDEX, Where.equal("status", status), partitions);
    try (IndexCount count = query.startCount(List.of())) {
      while (!count.step()) {
        // Each step advances the count.
      }
      return count.getTotal();
    }
  }

  private RecordStore openRecords() {
    var opened = new RecordStore(storage.openStore(Runnable::run), 1 << 16);
    opened.getIndexes().setDefinitions(List.of(INDEX));
    opened.getIndexes().buildStep();
    return opened;
  }

  private PartitionState openState() {
    for (int other = 1; other < partitionCount; other++) {
      records.getIndexes().openHistory(other, new TermHistory.Bounds(0, 0), () -> 0, () -> false);
    }
    return new PartitionState(records, 0, partitionCount, Tuning.DEFAULT, this);
  }
}
