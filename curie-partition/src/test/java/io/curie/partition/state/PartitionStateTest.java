package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.catchup.PlannedChunk;
import io.curie.partition.catchup.StagedRows.Phase;
import io.curie.protocol.Update;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads and pins of a replica that holds a staged catch-up. */
final class PartitionStateTest implements ReplicaListener {
  private static final int ACTOR = 1;
  private static final long CATCH_UP_ID = 7;

  private final List<Phase> phasesAtPins = new ArrayList<>();
  private PartitionState state;

  @BeforeEach
  void stageCatchUp() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    state = new PartitionState(new RecordStore(store, 1 << 16), 0, 1, Tuning.DEFAULT, this);
    state
        .getApplier()
        .apply(new Command.Advance(createEpoch(1, createCatchUp(CATCH_UP_ID, 0)), false));
    var end = new Position(0, null, false, true);
    state
        .getApplier()
        .apply(
            new Command.StageRows(
                PlannedChunk.withoutPlans(
                    new RowChunk(
                        0,
                        CATCH_UP_ID,
                        CATCH_UP_ID,
                        0,
                        VersionVector.EMPTY,
                        null,
                        end,
                        0,
                        new byte[1]))));
  }

  @Test
  void servesReadsWhileTheCatchUpIsTransferring() {
    assertThat(state.isChangedBy(createEpoch(2, createCatchUp(CATCH_UP_ID, 0)))).isFalse();
  }

  @Test
  void waitsForAnEpochThatAdmitsTheCatchUp() {
    assertThat(state.isChangedBy(createEpoch(3, createCatchUp(CATCH_UP_ID, 2)))).isTrue();
  }

  @Test
  void waitsForAnEpochThatNoLongerListsTheCatchUp() {
    assertThat(state.isChangedBy(createEpoch(5, null))).isTrue();
    assertThat(state.isChangedBy(createEpoch(6, createCatchUp(CATCH_UP_ID + 1, 0)))).isTrue();
  }

  /** A deposed leader may log the admission of a round that only its successor has staged. */
  @Test
  void salvageAdmitsOnlyTheStagedRound() {
    var laterRound = new CatchUp.Round(2, CATCH_UP_ID + 1, VersionVector.EMPTY);
    var admitted =
        new CatchUp(CATCH_UP_ID, 1, 3, VersionVector.EMPTY, VersionVector.EMPTY, laterRound);

    assertThat(state.canAdvanceTo(createEpoch(3, createCatchUp(CATCH_UP_ID, 3)))).isTrue();
    assertThat(state.canAdvanceTo(createEpoch(3, admitted))).isFalse();
  }

  @Test
  void oneAdvanceTakesPinsOnBothSidesOfTheAdmission() {
    List<Pin> pins =
        List.of(new Pin(11, 1, 3, VersionVector.EMPTY), new Pin(12, 2, 2, VersionVector.EMPTY));
    VersionVector vector = VersionVector.EMPTY.with(ACTOR, 4);
    CatchUp admitted = createCatchUp(CATCH_UP_ID, 3);

    state
        .getApplier()
        .apply(
            new Command.Advance(
                new Epoch(4, ACTOR, vector, pins, admitted, List.of(), List.of(), 0), false));

    assertThat(phasesAtPins).containsExactly(Phase.STAGED, Phase.APPLYING);
  }

  @Test
  void pinIndexesALargeBacklogInParts() {
    Mutation mutation = Mutation.of(Update.builder().set("status", "open").build());
    for (int index = 0; index < 40_000; index++) {
      var id = WriteId.of(new WriteId.Group(1, 1, 0), index, 0);
      var write = new WriteCommand(RecordKey.of("cases", "k" + index), mutation, null, id);
      state.getApplier().apply(new Command.Write(write, 1));
    }
    List<Pin> pins = List.of(new Pin(11, 1, 1, VersionVector.EMPTY));
    VersionVector vector = VersionVector.EMPTY.with(ACTOR, 2);
    CatchUp listed = createCatchUp(CATCH_UP_ID, 0);

    state
        .getApplier()
        .apply(
            new Command.Advance(
                new Epoch(2, ACTOR, vector, pins, listed, List.of(), List.of(), 0), false));

    assertThat(phasesAtPins).isEmpty();
    while (state.hasUnfinishedCommand()) {
      state.getApplier().continueCommand(() -> false);
    }
    assertThat(phasesAtPins).hasSize(1);
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {
    phasesAtPins.add(state.getRows().getPhase());
    pinnedState.close();
  }

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  private static CatchUp createCatchUp(long id, long admittedEpoch) {
    return new CatchUp(id, 1, admittedEpoch, VersionVector.EMPTY, VersionVector.EMPTY);
  }

  private static Epoch createEpoch(long number, CatchUp catchUp) {
    return new Epoch(
        number,
        ACTOR,
        VersionVector.EMPTY.with(ACTOR, number),
        List.of(),
        catchUp,
        List.of(),
        List.of(),
        0);
  }
}
