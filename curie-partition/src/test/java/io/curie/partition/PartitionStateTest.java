package io.curie.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which epochs a replica that holds a staged catch-up must reach before it serves a read. */
final class PartitionStateTest {
  private static final int ACTOR = 1;
  private static final long CATCH_UP_ID = 7;

  private PartitionState state;

  @BeforeEach
  void stageCatchUp() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    var environment = new Environment(null, null, Tuning.DEFAULT, null, null, null, null);
    var records = new RecordStore(store, 1 << 16);
    state =
        new PartitionState(
            new ShardServices(environment, store, records, null, null, null, null, null, null), 0);
    state.apply(new Command.Advance(createEpoch(1, createCatchUp(CATCH_UP_ID, 0))));
    var end = new Position(0, null, false, true);
    state.apply(
        new Command.StageRows(
            new RowChunk(
                0, CATCH_UP_ID, CATCH_UP_ID, 0, VersionVector.EMPTY, null, end, 0, new byte[1])));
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
        List.of());
  }
}
