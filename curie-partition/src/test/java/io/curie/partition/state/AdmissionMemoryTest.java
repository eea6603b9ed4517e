package io.curie.partition.state;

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
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Update;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The heap of a partition does not grow with the keys or deltas of an admission. */
final class AdmissionMemoryTest implements PartitionState.Listener {
  private static final int ACTOR = 16;
  private static final List<Integer> REMOTE_ACTORS = List.of(17, 18);
  private static final VersionVector VECTOR =
      VersionVector.EMPTY.with(ACTOR, 1).with(17, 1).with(18, 1);

  private static final Tuning TUNING =
      new Tuning(
          128 << 10, 1 << 20, 1 << 20, 1 << 20, 16 << 20, 8 << 10, 10, 1 << 28, Duration.ofDays(1));
  private static final long MAX_HEAP_BYTES = 1 << 20;

  private static final byte[] INDEX_START = {0, 0, 'a'};
  private static final byte[] INDEX_END = {0, 0, 'c'};

  private final MemoryStorage storage = new MemoryStorage();
  private final NavigableMap<RecordKey, CrdtRecord> expectedRecords = new TreeMap<>();
  private Store store;
  private PartitionState state = openState();

  @ParameterizedTest(name = "deltaCount={0} keyCount={1} keyBytes={2}")
  @CsvSource({"4000, 4000, 1000", "100000, 100000, 8", "100000, 3, 8"})
  void mergeStaysWithinItsBoundAcrossRestarts(int deltaCount, int keyCount, int keyBytes) {
    stageDeltas(deltaCount, keyCount, keyBytes);

    state.apply(createAdvance(1, List.of(), null));
    for (int stepCount = 1; state.hasRemainingWork(); stepCount++) {
      state.continueCommand(() -> false);
      if (Integer.bitCount(stepCount) == 1) {
        verifyHeap();
        if (stepCount < 64 || !state.isListingKeys()) {
          restart();
        }
      } else if (store.getBufferedBytes() > TUNING.checkpointBytes()) {
        checkpoint();
      }
    }

    assertThat(state.getChangePosition()).as("the feed's entries").isEqualTo(keyCount);
    verifyMergedState();
  }

  @Test
  void readDuringTheListingStaysWithinTheBound() {
    stageDeltas(4000, 3000, 1000);
    state.apply(createAdvance(1, List.of(), null));

    assertThat(state.getRecord(expectedRecords.firstKey()).getDigest())
        .isEqualTo(expectedRecords.firstEntry().getValue().getDigest());

    verifyHeap();
  }

  @Test
  void scanMergesOnlyTheKeysOfItsRange() {
    stageDeltas(4000, 3000, 1000);
    startMerging();
    List<RecordKey> keys = List.copyOf(expectedRecords.keySet());

    assertThat(state.scanRecords(store, "cases", keys.get(9), 5).records())
        .map(keyed -> keyed.key())
        .isEqualTo(keys.subList(10, 15));

    assertThat(keys.subList(1, keys.size()))
        .filteredOn(key -> !state.mayHavePendingChange(key))
        .hasSize(5);
  }

  @ParameterizedTest(name = "isListing={0}")
  @ValueSource(booleans = {false, true})
  void admissionThatWasSavedWithoutAnIndexContinues(boolean isListing) {
    stageDeltas(4000, 1500, 1000);
    if (isListing) {
      state.apply(createAdvance(1, List.of(), null));
    } else {
      startMerging();
    }
    for (int count = 0; count < 20; count++) {
      state.continueCommand(() -> false);
    }
    assertThat(state.isListingKeys()).isEqualTo(isListing);

    store.deleteRange(StoreTable.STREAMS, INDEX_START, INDEX_END); // As in format version 3.
    restart();
    state.continueCommand(() -> false);
    restart();
    state.continueCommand(() -> true);

    assertThat(state.getChangePosition()).isEqualTo(1500);
    verifyMergedState();
  }

  @ParameterizedTest(name = "deltaCount={0} keyCount={1} keyBytes={2}")
  @CsvSource({"5000, 4000, 1000", "20000, 20000, 8", "100000, 3, 8"})
  void salvageStaysWithinTheBound(int deltaCount, int keyCount, int keyBytes) {
    stageDeltas(deltaCount, keyCount, keyBytes);
    var merges = new DeferredMerges();

    applyInSalvage(merges, createAdvance(1, List.of(), null));
    state.getRecord(expectedRecords.lastKey()); // As a write does.
    applyInSalvage(merges, createAdvance(2, List.of(new Pin(11, 1, 1, VECTOR)), null));
    long digest = 0;
    RecordKey after = null;
    do {
      BackupPage page = merges.readPage(state, after);
      if (after == null || page.lastKey() == null) {
        verifyHeap();
      }
      digest += page.digest();
      after = page.lastKey();
    } while (after != null);

    assertThat(digest)
        .isEqualTo(
            expectedRecords.entrySet().stream()
                .mapToLong(entry -> BackupPage.computeDigest(entry.getKey(), entry.getValue()))
                .sum());
  }

  @Test
  @ExpectedToFail(
      value = "a salvage merges a deferred admission before each step of a catch-up",
      withExceptions = AssertionError.class)
  void salvageWithALaterCatchUpStaysWithinTheBound() {
    stageDeltas(4000, 4000, 1000);
    var merges = new DeferredMerges();
    var catchUp = new CatchUp(7, 1, 0, VersionVector.EMPTY, VersionVector.EMPTY);

    applyInSalvage(merges, createAdvance(1, List.of(), null));
    applyInSalvage(merges, createAdvance(2, List.of(), catchUp));

    verifyHeap();
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {
    pinnedState.close();
  }

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  /** Each delta replaces the previous value of its key, which may be of either actor. */
  private void stageDeltas(int deltaCount, int keyCount, int keyBytes) {
    var random = new Random(1);
    for (int index = 0; index < deltaCount; index++) {
      int actor = REMOTE_ACTORS.get(random.nextInt(2));
      var dot = new Dot(actor, state.getDeltas().getStagedSequence(actor) + 1);
      var key = RecordKey.of("cases", "k".repeat(keyBytes - 5) + index % keyCount);
      CrdtRecord record = expectedRecords.getOrDefault(key, CrdtRecord.EMPTY);
      Mutation mutation = Mutation.of(Update.builder().set("visit", index).build());
      Delta delta = record.evaluate(mutation, null, dot, 0);
      expectedRecords.put(key, record.apply(delta));
      var entry = new ByteWriter().writeVarLong(1).writeVarLong(index);
      key.encode(entry);
      delta.encode(entry);
      var run = new DeltaRun(actor, dot.sequence(), List.of(entry.toByteArray()));
      state.apply(new Command.StageDeltas(run, 0));
    }
    restart();
  }

  private void startMerging() {
    state.apply(createAdvance(1, List.of(), null));
    while (state.isListingKeys()) {
      state.continueCommand(() -> false);
    }
  }

  private void applyInSalvage(DeferredMerges merges, Command command) {
    merges.prepareCommand(state, command);
    state.apply(command);
    merges.finishCommand(state);
  }

  private void verifyHeap() {
    assertThat(HeapEstimator.estimateBytes(state)).isLessThan(MAX_HEAP_BYTES);
  }

  private void verifyMergedState() {
    expectedRecords.forEach(
        (key, record) ->
            assertThat(state.getRecord(key).getDigest()).isEqualTo(record.getDigest()));
    try (StoreCursor rows = store.openCursor(StoreTable.STREAMS, INDEX_START, INDEX_END, false)) {
      assertThat(rows.next()).as("a row of the index remains").isFalse();
    }
  }

  private static Command createAdvance(long number, List<Pin> pins, CatchUp catchUp) {
    VersionVector vector = VECTOR.with(ACTOR, number);
    return new Command.Advance(
        new Epoch(number, ACTOR, vector, pins, catchUp, List.of(), List.of(), 0), false);
  }

  private void checkpoint() {
    state.save();
    store.checkpoint(() -> {});
  }

  private void restart() {
    checkpoint();
    state = openState();
  }

  private PartitionState openState() {
    store = storage.openStore(Runnable::run);
    return new PartitionState(new RecordStore(store, 1 << 16), 0, 1, TUNING, this);
  }
}
