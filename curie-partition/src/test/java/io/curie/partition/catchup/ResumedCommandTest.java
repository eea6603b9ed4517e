package io.curie.partition.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionSnapshot;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.ReplicaListener;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.records.IndexDefinition;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commands that a replica continues after a restart or an upgrade. */
final class ResumedCommandTest implements ReplicaListener {
  private static final int ACTOR = 16;
  private static final int REMOTE_ACTOR = 17;
  private static final long CATCH_UP_ID = 7;

  private final MemoryStorage storage = new MemoryStorage();
  private final List<Long> sequencesAtPins = new ArrayList<>();
  private Store store;
  private PartitionState state = openState();

  @Test
  void admissionBeforePinIsMergedInPartsAcrossRestarts() {
    for (int sequence = 1; sequence <= 40; sequence++) {
      stageDelta(sequence, sequence <= 30 ? 1 : 2);
    }
    restart();

    advance(2, 2, List.of(new Pin(11, 1, 1, createVector(1, 1))), null);
    finishWithRestarts();

    assertThat(sequencesAtPins).containsExactly(30L);
    assertThat(state.getEpochNumber()).isEqualTo(2);
    verifyRecords(40);
  }

  @Test
  void admissionServesReadsAndSurvivesATrimAndARestart() {
    for (int sequence = 1; sequence <= 100; sequence++) {
      stageDelta(sequence, 1);
    }
    restart();

    advance(1, 1, List.of(), null);
    state.trimBacklog(state.getDeltas().getAppliedSequences());

    assertThat(state.mayHavePendingChange(getKey(90))).isTrue();
    assertThat(state.getRecord(getKey(90)).isPresent()).isTrue();
    restart();
    assertThat(state.getApplier().continueCommand(() -> true)).isEqualTo(99);
    verifyRecords(100);
  }

  @Test
  void pruningNeitherWaitsForALargeEpochNorDropsItsDeltas() {
    for (int sequence = 1; sequence <= 100; sequence++) {
      stageDelta(sequence, 1);
    }
    advance(1, 1, List.of(), null);
    VersionVector sequences = state.getDeltas().getAppliedSequences();
    var pruning = new Command.PruneBacklog(sequences, sequences);

    assertThat(state.getApplier().mayOvertake(pruning.toBytes())).isTrue();
    state.getApplier().apply(pruning);
    state.getApplier().continueCommand(() -> true);

    verifyRecords(100);
    assertThat(state.getDeltas().getByteCount()).isZero();
  }

  @Test
  void largeEpochMergesAllDeltasOfAKeyInOneSlice() {
    for (int sequence = 1; sequence <= 60; sequence++) {
      stageDelta(createDelta(sequence), 1, getKey(sequence % 30));
    }
    advance(1, 1, List.of(), null);

    while (state.getApplier().hasRemainingWork()) {
      assertThat(state.getApplier().continueCommand(() -> false)).isEqualTo(2);
    }
  }

  @Test
  void admissionAcrossARestartGivesEachKeyOnePosition() {
    for (int sequence = 1; sequence <= 30_000; sequence++) {
      stageDelta(createSmallDelta(sequence), sequence <= 29_000 ? 1 : 2, getKey(sequence % 28_800));
    }
    advance(1, 1, List.of(), null);
    restart();

    assertThat(state.getApplier().continueCommand(() -> true)).isEqualTo(29_000);

    assertThat(state.readChanges(0, 30_000))
        .isEqualTo(IntStream.rangeClosed(1, 28_800).mapToObj(id -> getKey(id % 28_800)).toList());
  }

  @Test
  void pruningIndexesALargeEpochInParts() {
    for (int sequence = 1; sequence <= 22_000; sequence++) {
      stageDelta(createSmallDelta(sequence), 1);
    }
    advance(1, 1, List.of(), null);
    state.getApplier().continueCommand(() -> true);
    var pruning =
        new Command.PruneBacklog(VersionVector.EMPTY, state.getDeltas().getAppliedSequences());
    long startCount = store.getWriteCount();

    state.getApplier().apply(pruning);
    assertThat(store.getWriteCount() - startCount).isLessThan(20_000);
    state.getApplier().apply(pruning);
    assertThat(store.getWriteCount() - startCount).as("the indexed keys").isEqualTo(22_000);
  }

  @Test
  void deltaThatVersion1RowsCoverLeavesThemIntact() {
    VersionVector empty = VersionVector.EMPTY;
    var catchUp = new CatchUp(CATCH_UP_ID, 1, 0, empty, empty);
    stageDelta(1, 1);
    advance(1, 0, List.of(), catchUp);
    state.getApplier().apply(new Command.StageVersion1Rows(createChunk(3)));

    advance(2, 1, List.of(), catchUp);
    advance(
        3, 2, List.of(), new CatchUp(CATCH_UP_ID, 1, 3, createVector(2, 1), createVector(3, 2)));
    state.getApplier().apply(new Command.ApplyRows(24, false));

    assertThat(state.getRows().getPhase()).isEqualTo(StagedRows.Phase.IDLE);
    verifyRecords(3);
  }

  @Test
  void deltaBeyondAGapHoldsUpNoReadUntilTheGapCanClose() {
    VersionVector empty = VersionVector.EMPTY;
    advance(1, 0, List.of(), new CatchUp(CATCH_UP_ID, 1, 0, empty, empty));
    RowChunk whole = createChunk(2);
    var middle = new Position(2, getKey(2), false, false);
    stageChunk(whole.pinSequences(), null, middle, whole.rows());

    stageDelta(3, 2);
    assertThat(state.mayHaveStagedChange(getKey(3))).isFalse();
    assertThat(state.mayHaveStagedChange(null)).isFalse();

    stageChunk(null, getKey(2), new Position(2, getKey(2), false, true), Row.encodeAll(List.of()));
    assertThat(state.mayHaveStagedChange(getKey(3))).isTrue();
    advance(
        2, 1, List.of(), new CatchUp(CATCH_UP_ID, 1, 2, createVector(1, 0), createVector(2, 1)));
    assertThat(state.mayHaveStagedChange(getKey(3))).isTrue();
  }

  private void stageChunk(VersionVector sequences, RecordKey after, Position end, byte[] rows) {
    var chunk = new RowChunk(0, CATCH_UP_ID, CATCH_UP_ID, 0, sequences, after, end, 0, rows);
    state.getApplier().apply(new Command.StageRows(PlannedChunk.withoutPlans(chunk)));
  }

  @Test
  void committedStepsOfCatchUpRunInPartsAcrossRestarts() {
    VersionVector empty = VersionVector.EMPTY;
    advance(1, 0, List.of(), new CatchUp(CATCH_UP_ID, 1, 0, empty, empty));
    state.getApplier().apply(new Command.StageRows(PlannedChunk.withoutPlans(createChunk(40))));
    finishWithRestarts();
    advance(
        2, 1, List.of(), new CatchUp(CATCH_UP_ID, 1, 2, createVector(1, 0), createVector(2, 1)));

    state.getApplier().apply(new Command.ApplyRows(96, false));
    finishWithRestarts();

    assertThat(state.getRows().getPhase()).isEqualTo(StagedRows.Phase.IDLE);
    verifyRecords(40);
  }

  @Test
  void snapshotChunkWithManyPostingsIsInstalledInParts() {
    var source = new RecordStore(store, 1 << 16);
    List<Integer> codes = IntStream.range(0, 1000).boxed().toList();
    for (int sequence = 1; sequence <= 12; sequence++) {
      Update update = Update.builder().set("a", codes).set("b", sequence + "x".repeat(200)).build();
      Delta delta =
          CrdtRecord.EMPTY.evaluate(Mutation.of(update), null, new Dot(ACTOR, sequence), 0);
      source.apply(0, getKey(sequence), CrdtRecord.EMPTY, List.of(delta));
    }
    var target = new RecordStore(new MemoryStorage().openStore(Runnable::run), 64 << 20);
    target
        .getIndexes()
        .setDefinitions(
            List.of(new IndexDefinition("cases", "ab", FieldPath.parseAll(List.of("a", "b")))));
    assertThat(target.getIndexes().buildStep()).isTrue();

    var snapshot = new PartitionSnapshot(store, 0, 64 << 10);
    for (byte[] chunk = snapshot.readChunk(); chunk != null; ) {
      byte[] remainder = PartitionSnapshot.installChunk(target, 0, chunk, _ -> {});
      // A step ends with the record that exceeds its budget.
      assertThat(target.getStore().getBufferedBytes()).isLessThan(3 << 20);
      target.getStore().checkpoint(() -> {});
      chunk = remainder == null ? snapshot.readChunk() : remainder;
    }

    assertThat(RecordStore.scan(target.getStore(), 0, "cases", null, 100).records()).hasSize(12);
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {
    long sequence = state.getDeltas().getAppliedSequences().get(REMOTE_ACTOR);
    assertThat(RecordStore.read(store, 0, getKey(sequence)).isPresent()).isTrue();
    sequencesAtPins.add(sequence);
    pinnedState.close();
  }

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  private PartitionState openState() {
    store = storage.openStore(Runnable::run);
    return new PartitionState(new RecordStore(store, 1 << 16), 0, 1, Tuning.DEFAULT, this);
  }

  private static Delta createSmallDelta(int sequence) {
    Mutation mutation =
        Mutation.of(Update.builder().add("visits", sequence + "x".repeat(60)).build());
    return CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(REMOTE_ACTOR, sequence), 0);
  }

  private void restart() {
    state.save();
    store.checkpoint(() -> {});
    state = openState();
  }

  private void finishWithRestarts() {
    assertThat(state.getApplier().hasRemainingWork()).isTrue();
    while (state.getApplier().hasRemainingWork()) {
      assertThat(store.getBufferedBytes()).isLessThan(2 << 20);
      restart();
      state.getApplier().continueCommand(() -> false);
    }
  }

  private static RowChunk createChunk(int rowCount) {
    VersionVector empty = VersionVector.EMPTY;
    List<Row> rows = new ArrayList<>();
    for (int sequence = 1; sequence <= rowCount; sequence++) {
      rows.add(
          new Row(getKey(sequence), CrdtRecord.EMPTY.apply(createDelta(sequence)).diff(empty)));
    }
    var end = new Position(rowCount, getKey(rowCount), false, true);
    VersionVector sequences = empty.with(REMOTE_ACTOR, rowCount);
    return new RowChunk(
        0, CATCH_UP_ID, CATCH_UP_ID, 0, sequences, null, end, 0, Row.encodeAll(rows));
  }

  private void stageDelta(int sequence, long epoch) {
    stageDelta(createDelta(sequence), epoch);
  }

  private void stageDelta(Delta delta, long epoch) {
    stageDelta(delta, epoch, getKey(delta.getDot().sequence()));
  }

  private void stageDelta(Delta delta, long epoch, RecordKey key) {
    var entry = new ByteWriter().writeVarLong(epoch).writeVarLong(epoch);
    key.encode(entry);
    delta.encode(entry);
    state
        .getApplier()
        .apply(
            new Command.StageDeltas(
                new DeltaRun(REMOTE_ACTOR, delta.getDot().sequence(), List.of(entry.toByteArray())),
                0));
  }

  private void advance(long number, long remoteEpoch, List<Pin> pins, CatchUp catchUp) {
    VersionVector vector = createVector(number, remoteEpoch);
    state
        .getApplier()
        .apply(
            new Command.Advance(
                new Epoch(number, ACTOR, vector, pins, catchUp, List.of(), List.of(), 0), false));
  }

  private void verifyRecords(int recordCount) {
    for (int sequence = 1; sequence <= recordCount; sequence++) {
      assertThat(state.getRecord(getKey(sequence)).getDigest())
          .isEqualTo(CrdtRecord.EMPTY.apply(createDelta(sequence)).getDigest());
    }
  }

  private static VersionVector createVector(long localEpoch, long remoteEpoch) {
    return VersionVector.EMPTY.with(ACTOR, localEpoch).with(REMOTE_ACTOR, remoteEpoch);
  }

  private static RecordKey getKey(long sequence) {
    return RecordKey.of("cases", "case-" + sequence);
  }

  private static Delta createDelta(int sequence) {
    Update update = Update.builder().set("note", "x".repeat(100_000)).increment("count", 1).build();
    return CrdtRecord.EMPTY.evaluate(Mutation.of(update), null, new Dot(REMOTE_ACTOR, sequence), 0);
  }
}
