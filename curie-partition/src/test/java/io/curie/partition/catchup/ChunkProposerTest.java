package io.curie.partition.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.ReplicaListener;
import io.curie.records.RecordStore;
import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Tuning;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ChunkProposerTest implements ChunkProposer.Host, ReplicaListener, Clock {
  private static final int ACTOR = 1;
  private static final long CATCH_UP_ID = 7;

  private final Scheduler scheduler = new Scheduler(this);
  private final List<PlannedChunk> proposedChunks = new ArrayList<>();
  private boolean hasUnmergedDeltas;

  /** A follower may have merged those deltas at any time since their admission. */
  @Test
  void planDuringAnAdmissionHasTheLastTimeAtWhichAllDeltasWereMerged() {
    var records = new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 16);
    var state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
    var catchUp = new CatchUp(CATCH_UP_ID, 1, 0, VersionVector.EMPTY, VersionVector.EMPTY);
    var epoch =
        new Epoch(
            1,
            ACTOR,
            VersionVector.EMPTY.with(ACTOR, 1),
            List.of(),
            catchUp,
            List.of(),
            List.of(),
            0);
    state.getApplier().apply(new Command.Advance(epoch, false));
    var work = new WorkScheduler(this, scheduler, () -> false);
    var proposer = new ChunkProposer(work, this, state.getRows(), () -> {});

    for (int index = 0; index < 4; index++) {
      hasUnmergedDeltas = index == 2;
      proposer.addChunk(createChunk(index));
      scheduler.runTasks();
      state.getApplier().apply(new Command.StageRows(proposedChunks.getLast()));
    }

    assertThat(proposedChunks).extracting(PlannedChunk::planTime).containsExactly(0L, 1L, 1L, 3L);
  }

  @Override
  public boolean hasUnmergedDeltas() {
    return hasUnmergedDeltas;
  }

  @Override
  public void proposeStage(PlannedChunk chunk, Runnable onApplied) {
    proposedChunks.add(chunk);
  }

  @Override
  public void onPinReached(long pinId, PinnedState state) {}

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  @Override
  public long getMonotonicNanos() {
    return 0;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private static RowChunk createChunk(int index) {
    RecordKey key = RecordKey.of("cases", "case-" + index);
    RecordKey afterKey = index == 0 ? null : RecordKey.of("cases", "case-" + (index - 1));
    var end = new Position(index + 1, key, false, false);
    byte[] rows = Row.encodeAll(List.of(new Row(key, RecordDiff.EMPTY)));
    return new RowChunk(
        0, CATCH_UP_ID, CATCH_UP_ID, 0, VersionVector.EMPTY, afterKey, end, -1, rows);
  }
}
