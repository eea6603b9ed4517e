package io.curie.partition.recovery;

import static io.curie.protocol.Update.builder;

import io.curie.crdt.Actor;
import io.curie.crdt.Author;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.PrunedFloor;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordBuffer;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.state.BranchPages;
import io.curie.partition.state.FloorArchive;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.records.HistoryRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

final class PartitionCopy {
  static final RecordKey SHARED_KEY = RecordKey.of("cases", "shared");
  static final int SECOND_DEAD_ACTOR = Actor.create(1, new Random(1));
  static final int SALVAGED_ACTOR = Actor.create(0, new Random(0));
  final Map<RecordKey, CrdtRecord> records = new TreeMap<>();
  final List<Integer> finalActors = new ArrayList<>(List.of(SALVAGED_ACTOR, SECOND_DEAD_ACTOR));
  VersionVector sequences = VersionVector.EMPTY;

  long timestampMillis;
  long restartSequence;
  boolean hasHistory;

  /** Starts so many branches as release 0.1.0 did that it drops all earlier ones. */
  void trimHistory(int actor) {
    RecordKey key = BranchHistory.getKey(actor, 0, 0, 1);
    for (int index = 0; index < BranchHistory.PAGE_SIZE; index++) {
      long sequence = sequences.get(actor) + 1;
      write(
          actor,
          key,
          BranchHistory.fromRecord(getRecord(key))
              .append(new BranchHistory.Branch(sequence, sequence)));
    }
  }

  void startBranch(int actor, long id) {
    var pages = new BranchPages(actor, 0, 1);
    pages.readPages(this::getRecord);
    RecordKey key = pages.getNextPageKey();
    var branch = new BranchHistory.Branch(sequences.get(actor) + 1, id);
    write(actor, key, BranchHistory.fromRecord(getRecord(key)).append(branch));
  }

  Delta update(int actor, RecordKey key, Update.Builder update) {
    Mutation mutation = Mutation.of(update.build());
    if (!hasHistory) {
      return write(actor, key, mutation);
    }
    var recorded = new Mutation.Recorded(new Author("app", null, null), 1, mutation);
    var dot = new Dot(actor, sequences.get(actor) + 1);
    Delta entry =
        getRecord(key).evaluateAll(recorded, null, dot, timestampMillis, 0, sequences).getLast();
    Delta delta = write(actor, key, mutation);
    records.put(
        HistoryRows.getRowKey(key, RecordedWrite.fromDelta(entry).getId()),
        RecordedWrite.convertToRow(entry, new RecordBuffer()));
    sequences = sequences.with(actor, entry.getDot().sequence());
    return delta;
  }

  void archiveFloors(int owner) {
    CrdtRecord record = getRecord(SHARED_KEY);
    Mutation save = FloorArchive.RECORDS.createMutation(PrunedFloor.listOrphans(record, owner));
    write(SECOND_DEAD_ACTOR, FloorArchive.RECORDS.findKey("0", 0, 1), save);
    records.put(SHARED_KEY, record.pruneFloors((_, _) -> true));
  }

  void join(PartitionCopy source) {
    source.records.forEach(
        (key, record) -> joinRecord(key, record.diff(sequences), source.sequences));
    sequences = sequences.max(source.sequences);
  }

  List<RecordKey> listForkDependentKeys(PartitionCopy salvage) {
    return planMerge(salvage, Long.MAX_VALUE).listForkDependentKeys(pairRecords(salvage));
  }

  private SalvageMerge.RecordSource<RuntimeException> pairRecords(PartitionCopy salvage) {
    Set<RecordKey> keys = new TreeSet<>(records.keySet());
    keys.addAll(salvage.records.keySet());
    return visitor ->
        keys.forEach(key -> visitor.visit(key, salvage.getRecord(key), getRecord(key)));
  }

  private SalvageMerge planMerge(PartitionCopy salvage, long committedSequence) {
    return SalvageMerge.create(
        finalActors,
        SALVAGED_ACTOR,
        committedSequence,
        salvage.toCopy(),
        toCopy(),
        pairRecords(salvage));
  }

  List<RecordKey> rejoin(PartitionCopy salvage, long committedSequence) {
    SalvageMerge.RecordSource<RuntimeException> source = pairRecords(salvage);
    SalvageMerge merge = planMerge(salvage, committedSequence);
    List<RecordKey> incompleteKeys =
        merge.writeRows(
            source, row -> joinRecord(row.key(), row.diff(), merge.salvagedSequences()));
    finalActors.addAll(
        RejoinPlan.create(
                SALVAGED_ACTOR,
                finalActors,
                VersionVector.EMPTY,
                List.of(merge),
                /* repairsHistory= */ false)
            .retiredActors());
    sequences = sequences.max(merge.salvagedSequences());
    return incompleteKeys;
  }

  List<ByteBuffer> encodeRecords() {
    return records.values().stream().map(record -> ByteBuffer.wrap(record.toBytes())).toList();
  }

  RecordBody read(RecordKey key) {
    return RecordBody.fromBytes(getRecord(key).render(null, List.of()));
  }

  void saveForm(int actor, int count) {
    Update form = builder().form(Map.of("count", count)).context(new byte[0]).build();
    ReadContext context = getRecord(SHARED_KEY).getContext(sequences, null);
    write(actor, SHARED_KEY, Mutation.of(form, Mutation.Protection.VALUES), context);
  }

  Delta write(int actor, RecordKey key, Mutation mutation) {
    return write(actor, key, mutation, null);
  }

  Delta write(int actor, RecordKey key, Mutation mutation, ReadContext context) {
    var dot = new Dot(actor, sequences.get(actor) + 1);
    CrdtRecord record = getRecord(key);
    Delta delta =
        record.evaluate(
            mutation, context, dot, timestampMillis, restartSequence, record.getFrontier());
    records.put(key, record.apply(delta));
    sequences = sequences.with(actor, dot.sequence());
    return delta;
  }

  private void joinRecord(RecordKey key, RecordDiff diff, VersionVector sourceSequences) {
    RecordDiff decoded = RecordDiff.fromBytes(diff.toBytes());
    records.put(key, getRecord(key).join(sequences, decoded, sourceSequences));
  }

  CrdtRecord getRecord(RecordKey key) {
    return records.getOrDefault(key, CrdtRecord.EMPTY);
  }

  PartitionMetadata toCopy() {
    var copy = new PartitionMetadata(0, 1, sequences);
    records.forEach(copy::addRecord);
    return copy;
  }
}
