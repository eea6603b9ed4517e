package io.curie.partition.recovery;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RemovedEntries.Removal;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.catchup.PlannedChunk;
import io.curie.partition.catchup.Row;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.ReplicaListener;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Update;
import io.curie.records.JoinBatch;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SalvagedRemovalsTest implements ReplicaListener {
  private static final int ACTOR = 2;
  private static final int REMOTE_ACTOR = 1 << 27;
  private static final RecordKey KEY = RecordKey.of("cases", "case");

  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 16);
  private final PartitionState state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
  private int writeCount;

  @Test
  void listsTheEntriesThatOnlyLocalWritesRemoved() {
    advanceTo(VersionVector.EMPTY.with(ACTOR, 1));
    state.getApplier().apply(createWrite(builder().set("ward", "A")));
    state.getApplier().apply(createWrite(builder().set("phone", "555")));
    CrdtRecord committed = state.getRecord(KEY);
    var entry = new ByteWriter().writeVarLong(1).writeVarLong(2);
    KEY.encode(entry);
    committed
        .evaluate(Mutation.of(builder().unset("ward").build()), null, new Dot(REMOTE_ACTOR, 1), 0)
        .encode(entry);

    var removals = new SalvagedRemovals();
    removals.applyWrite(state, createWrite(builder().unset("phone").set("ward", "B")));
    state
        .getApplier()
        .apply(
            new Command.StageDeltas(
                new DeltaRun(REMOTE_ACTOR, 1, List.of(entry.toByteArray())), /* branchId= */ 0));
    advanceTo(VersionVector.EMPTY.with(ACTOR, 2).with(REMOTE_ACTOR, 1));
    removals.saveRecords(state, records, 0, 1);

    List<Removal> saved = listSavedRemovals();
    assertThat(saved).map(Removal::sequence).containsExactly(3L);
    assertThat(saved.getFirst().id().dot()).isEqualTo(new Dot(ACTOR, 2));
  }

  @ParameterizedTest(name = "isStagedFirst={0} isAdmitted={1} isDeferred={2}")
  @CsvSource({
    "true,true,false",
    "false,true,false",
    "true,false,false",
    "false,false,false",
    "true,true,true",
    "true,false,true"
  })
  void omitsTheEntriesThatAnAdmittedCatchUpRemoves(
      boolean isStagedFirst, boolean isAdmitted, boolean isDeferred) {
    advanceTo(VersionVector.EMPTY.with(ACTOR, 1));
    state.getApplier().apply(createWrite(builder().set("diagnosis", "measles").set("ward", "A")));
    CrdtRecord committed = state.getRecord(KEY);
    Mutation unset = Mutation.of(builder().unset("diagnosis").build());
    CrdtRecord remote =
        committed.apply(committed.evaluate(unset, null, new Dot(REMOTE_ACTOR, 1), 0));
    VersionVector source = VersionVector.EMPTY.with(ACTOR, 1).with(REMOTE_ACTOR, 1);
    var catchUp = new CatchUp(7, 1, 0, VersionVector.EMPTY, source);
    Epoch transferring = advanceTo(VersionVector.EMPTY.with(ACTOR, 2), catchUp);
    var chunk =
        new RowChunk(
            0,
            catchUp.id(),
            /* pinId= */ catchUp.id(),
            /* attempt= */ 0,
            source,
            null,
            new CatchUpMessage.Position(1, KEY, false, true),
            /* remainingRowCount= */ -1,
            Row.encodeAll(List.of(new Row(KEY, remote.diff(VersionVector.EMPTY)))));
    var stage =
        new Command.StageRows(isDeferred ? planChunk(chunk) : PlannedChunk.withoutPlans(chunk));
    var removals = new SalvagedRemovals();

    if (isStagedFirst) {
      state.getApplier().apply(stage);
    }
    assertThat(state.getRows().hasDeferredWork()).isEqualTo(isDeferred);
    removals.applyWrite(state, createWrite(builder().unset("diagnosis").unset("ward")));
    if (!isStagedFirst) {
      removals.applyRows(state, stage);
    }
    if (isAdmitted) {
      CatchUp admitted = catchUp.admitAfter(transferring);
      advanceTo(admitted.vectorAfter(), admitted);
    }
    removals.saveRecords(state, records, 0, 1);

    assertThat(listSavedRemovals()).hasSize(isAdmitted ? 1 : 2);
  }

  private PlannedChunk planChunk(RowChunk chunk) {
    try (JoinBatch batch = state.getRows().openBatch(chunk, chunk.pinSequences())) {
      return new PlannedChunk(chunk, state.getRows().getLogicalTime(), batch.computePlans());
    }
  }

  private List<Removal> listSavedRemovals() {
    return state.getRows().listKeys(null, 10).stream()
        .filter(SalvagedRemovals.RECORDS::contains)
        .flatMap(key -> SalvagedRemovals.RECORDS.readList(state.getRecord(key)).stream())
        .toList();
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {}

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  private Command.Write createWrite(Update.Builder update) {
    var id = new WriteId(new WriteId.Group(0, 0, 0), writeCount++, 0);
    return new Command.Write(new WriteCommand(KEY, Mutation.of(update.build()), null, id), 0);
  }

  private void advanceTo(VersionVector vector) {
    advanceTo(vector, null);
  }

  private Epoch advanceTo(VersionVector vector, CatchUp catchUp) {
    var epoch =
        new Epoch(vector.get(ACTOR), ACTOR, vector, List.of(), catchUp, List.of(), List.of(), 0);
    state.getApplier().apply(new Command.Advance(epoch, /* isVersion1= */ false));
    return epoch;
  }
}
