package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Pin;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.catchup.StagedRows.Phase;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.ReplicaListener;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * Finishes the commands within which release 0.2.0 has checkpointed a partition. Each image is the
 * store of one scenario of that release's {@code ResumedCommandTest}.
 */
final class UpgradeDuringCommandTest implements ReplicaListener {
  private static final int REMOTE_ACTOR = 17;
  private static final int RECORD_COUNT = 40;

  private final MemoryStorage storage = new MemoryStorage();
  private final List<Long> sequencesAtPins = new ArrayList<>();
  private RecordStore records;
  private PartitionState state;

  @Test
  void pendingAdvanceTakesItsPinBetweenTwoEpochs() throws IOException {
    finishCommand("pending-advance");

    assertThat(sequencesAtPins).containsExactly(30L);
    assertThat(state.getEpochNumber()).isEqualTo(2);
    verifyRecords();
  }

  @Test
  void partlyListedAdmissionGivesEachKeyOnePosition() throws IOException {
    assertThat(finishCommand("listing-keys")).isEqualTo(29_000);

    assertThat(state.readChanges(0, 30_000))
        .isEqualTo(IntStream.rangeClosed(1, 28_800).mapToObj(id -> getKey(id % 28_800)).toList());
  }

  @Test
  void partlyStagedChunkPreparesAllItsRows() throws IOException {
    finishCommand("staging-rows");

    assertThat(state.getRows().getPhase()).isEqualTo(Phase.STAGED);
    assertThat(state.getRecord(getKey(1)).isPresent()).isFalse();
    records.getPrepared().publish(0);
    verifyRecords();
  }

  @Test
  void partlyAppliedStepEndsTheCatchUp() throws IOException {
    finishCommand("writing-back");

    assertThat(state.getRows().getPhase()).isEqualTo(Phase.IDLE);
    verifyRecords();
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {
    sequencesAtPins.add(state.getDeltas().getAppliedSequences().get(REMOTE_ACTOR));
    pinnedState.close();
  }

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  /** Restarts once after the conversion, and returns the number of deltas merged after that. */
  private int finishCommand(String imageName) throws IOException {
    Path image = Path.of("src/test/fixtures/commands", imageName + "-0.2.0.gz");
    try (var input = new DataInputStream(new GZIPInputStream(Files.newInputStream(image)))) {
      DiskImages.readRows(input, storage);
    }
    openState();
    records.getStore().checkpoint(() -> {});
    openState();
    assertThat(state.getApplier().hasRemainingWork()).isTrue();
    return state.getApplier().continueCommand(() -> true);
  }

  private void openState() {
    records = new RecordStore(storage.openStore(Runnable::run), 1 << 16);
    state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
  }

  private void verifyRecords() {
    Value expected = Value.from(Map.of("note", "x".repeat(100_000), "count", 1));
    for (int id = 1; id <= RECORD_COUNT; id++) {
      byte[] body = state.getRecord(getKey(id)).render(null, List.of());
      assertThat((Value) RecordBody.fromBytes(body).fields()).isEqualTo(expected);
    }
  }

  private static RecordKey getKey(int id) {
    return RecordKey.of("cases", "case-" + id);
  }
}
