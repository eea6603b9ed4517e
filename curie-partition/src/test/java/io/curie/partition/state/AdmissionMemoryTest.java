package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.Author;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.migration.Version3Admission;
import io.curie.partition.migration.Version3Admission.Listing;
import io.curie.partition.migration.Version3Admission.Unloaded;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Update;
import io.curie.records.HistoryRows;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.2.0 has logged and started admissions that exceed the heap. */
final class AdmissionMemoryTest implements ReplicaListener {
  private static final int ACTOR = 16;
  private static final List<Integer> REMOTE_ACTORS = List.of(17, 18);
  private static final VersionVector VECTOR =
      VersionVector.EMPTY.with(ACTOR, 1).with(17, 1).with(18, 1);

  private static final Tuning TUNING =
      new Tuning(
          128 << 10, 1 << 20, 1 << 20, 1 << 20, 16 << 20, 8 << 10, 10, 1 << 20, Duration.ofDays(1));
  private static final long MAX_HEAP_BYTES = 2 << 20;

  private final MemoryStorage storage = new MemoryStorage();
  private final NavigableMap<RecordKey, CrdtRecord> expectedRecords = new TreeMap<>();
  private int partitionCount = 1;
  private int replicaCount = 1;
  private Store store;
  private PartitionState state = openState();

  @ParameterizedTest(name = "deltaCount={0} keyCount={1}")
  @CsvSource({"4000, 4000", "4000, 1500", "4000, 3"})
  void loggedAdmissionStaysWithinTheBoundAcrossRestarts(int deltaCount, int keyCount) {
    stageDeltas(deltaCount, keyCount);

    state.getApplier().apply(createAdvance());
    finishMerge();

    assertThat(state.getChangePosition()).as("the feed's entries").isEqualTo(keyCount);
  }

  @ParameterizedTest(name = "isListing={0}")
  @ValueSource(booleans = {false, true})
  void admissionOfFormatVersion3StaysWithinTheBound(boolean isListing) {
    stageDeltas(4000, 3000);
    saveVersion3Admission(isListing);

    state = openState();
    finishMerge();
  }

  @Test
  void readAndScanMergeOnlyTheirKeys() {
    stageDeltas(4000, 3000);
    state.getApplier().apply(createAdvance());
    List<RecordKey> keys = List.copyOf(expectedRecords.keySet());

    assertThat(state.getRecord(keys.getLast()).getDigest())
        .isEqualTo(expectedRecords.lastEntry().getValue().getDigest());
    assertThat(state.getMerger().scanRecords(store, "cases", keys.get(9), 5).records())
        .map(keyed -> keyed.key())
        .isEqualTo(keys.subList(10, 15));

    assertThat(keys).filteredOn(key -> !state.mayHavePendingChange(key)).hasSize(6);
  }

  /** With 1,024 replicas, a share of 64 bytes loads no delta. */
  @ParameterizedTest(name = "replicaCount={0}")
  @CsvSource({"2, 20", "26, 2", "1024, 0"})
  void memoryIsDividedAmongTheReplicasOfTheShard(int replicaCount, int expectedLoadedCount) {
    partitionCount = 1024;
    this.replicaCount = replicaCount;
    stageDeltas(20, 20);
    state.getApplier().apply(createAdvance());
    checkpoint();

    assertThat(SavedParts.read(store, 0).find(SavedParts.ADMITTED_DELTAS).deltasByKey())
        .hasSize(expectedLoadedCount);
  }

  /** If each read traversed the merged deltas, these would take 20 billion steps. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsOfAHotKeyDoNotTraverseItsMergedDeltas() {
    partitionCount = 1024;
    replicaCount = 26;
    var hotKey = RecordKey.of("cases", "k0");
    var otherKey = RecordKey.of("cases", "other");
    for (int index = 0; index < 20_000; index++) {
      stageUpdate(REMOTE_ACTORS.getFirst(), hotKey, "v" + index, index);
    }
    stageUpdate(REMOTE_ACTORS.getFirst(), otherKey, "v", 20_000);
    state.getApplier().apply(createAdvance());
    while (state.isBetweenEpochs() && !state.getVersion().covers(VECTOR)) {
      state.getApplier().continueCommand(() -> false);
    }
    assertThat(state.getRecord(hotKey).getDigest())
        .isEqualTo(expectedRecords.get(hotKey).getDigest());

    long pendingCount =
        IntStream.range(0, 1_000_000).filter(_ -> state.mayHavePendingChange(hotKey)).count();

    assertThat(pendingCount).isZero();
    assertThat(state.mayHavePendingChange(otherKey)).isTrue();
  }

  @Test
  void keysAndHistoryOfALargeAdmissionAreListedInHiddenParts() {
    List<RecordKey> expectedFeed = stageRecordedWrites(4000, 3000);

    state.getApplier().apply(createAdvance());
    for (int stepCount = 1; state.getApplier().hasRemainingWork(); stepCount++) {
      assertThat(store.getBufferedBytes()).isLessThan(1 << 20);
      assertThat(state.getChangePosition())
          .isEqualTo(state.getVersion().covers(VECTOR) ? expectedFeed.size() : 0);
      if (Integer.bitCount(stepCount) == 1) {
        restart();
      } else if (store.getBufferedBytes() > TUNING.checkpointBytes()) {
        checkpoint();
      }
      state.getApplier().continueCommand(() -> false);
    }

    assertThat(state.readChanges(0, 10_000)).isEqualTo(expectedFeed);
    expectedRecords.forEach(
        (key, record) -> {
          assertThat(state.getRecord(key).getDigest()).isEqualTo(record.getDigest());
          assertThat(HistoryRows.hasRows(store, 0, key)).isTrue();
        });
  }

  /** Returns the feed that their admission must leave. */
  private List<RecordKey> stageRecordedWrites(int writeCount, int keyCount) {
    List<RecordKey> feed = new ArrayList<>();
    int actor = REMOTE_ACTORS.getFirst();
    for (int index = 0; index < writeCount; index++) {
      var dot = new Dot(actor, state.getDeltas().getStagedSequence(actor) + 1);
      var key = RecordKey.of("cases", "k".repeat(300) + index % keyCount);
      CrdtRecord record = expectedRecords.getOrDefault(key, CrdtRecord.EMPTY);
      Mutation update = Mutation.of(Update.builder().set("visit", index + "x".repeat(500)).build());
      var recorded = new Mutation.Recorded(new Author("app", null, null), 1, update);
      List<Delta> deltas = record.evaluateAll(recorded, null, dot, 0, 0, record.getFrontier());
      expectedRecords.put(key, record.apply(deltas.getFirst()));
      for (Delta delta : deltas) {
        stageDelta(key, delta, delta.getDot().sequence());
      }
      if (index < keyCount) {
        feed.add(key);
      }
      feed.add(HistoryRows.getRowKey(key, RecordedWrite.fromDelta(deltas.getLast()).getId()));
    }
    restart();
    return feed;
  }

  private void stageDelta(RecordKey key, Delta delta, long rank) {
    var entry = new ByteWriter().writeVarLong(1).writeVarLong(rank);
    key.encode(entry);
    delta.encode(entry);
    Dot dot = delta.getDot();
    var run = new DeltaRun(dot.actor(), dot.sequence(), List.of(entry.toByteArray()));
    state.getApplier().apply(new Command.StageDeltas(run, 0));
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
  private void stageDeltas(int deltaCount, int keyCount) {
    var random = new Random(1);
    for (int index = 0; index < deltaCount; index++) {
      int actor = REMOTE_ACTORS.get(random.nextInt(2));
      var key = RecordKey.of("cases", "k" + index % keyCount);
      stageUpdate(actor, key, index + "x".repeat(1000), index);
    }
    restart();
  }

  private void stageUpdate(int actor, RecordKey key, String value, long rank) {
    var dot = new Dot(actor, state.getDeltas().getStagedSequence(actor) + 1);
    CrdtRecord record = expectedRecords.getOrDefault(key, CrdtRecord.EMPTY);
    Mutation mutation = Mutation.of(Update.builder().set("visit", value).build());
    Delta delta = record.evaluate(mutation, null, dot, 0);
    expectedRecords.put(key, record.apply(delta));
    stageDelta(key, delta, rank);
  }

  /** Rewrites the saved state as if all staged deltas were admitted, and none was merged. */
  private void saveVersion3Admission(boolean isListing) {
    SavedParts parts = SavedParts.read(store, 0);
    VersionVector through = VersionVector.EMPTY;
    List<Unloaded> unloaded = new ArrayList<>();
    for (int actor : REMOTE_ACTORS) {
      through = through.with(actor, state.getDeltas().getStagedSequence(actor));
      var remaining = new BitSet();
      remaining.set(0, (int) through.get(actor));
      unloaded.add(new Unloaded(actor, 1, remaining));
    }
    Listing listing = isListing ? new Listing(VersionVector.EMPTY, through, 0) : null;
    parts.partsByName().remove(SavedParts.ADMITTED_DELTAS.getName());
    parts.put(Version3Admission.FORMAT, new Version3Admission(Map.of(), unloaded, listing));
    parts.put(
        SavedParts.DELTAS,
        new DeltaLog.Saved(through, VersionVector.EMPTY, REMOTE_ACTORS, List.of()));
    parts.write(store, 0);
    store.checkpoint(() -> {});
  }

  private void finishMerge() {
    assertThat(state.getApplier().hasRemainingWork()).isTrue();
    for (int stepCount = 1; state.getApplier().hasRemainingWork(); stepCount++) {
      if (Integer.bitCount(stepCount) == 1) {
        assertThat(HeapEstimator.estimateBytes(state)).isLessThan(MAX_HEAP_BYTES);
        state.trimBacklog(state.getDeltas().getAppliedSequences());
        restart();
      } else if (store.getBufferedBytes() > TUNING.checkpointBytes()) {
        checkpoint();
      }
      state.getApplier().continueCommand(() -> false);
    }
    expectedRecords.forEach(
        (key, record) ->
            assertThat(state.getRecord(key).getDigest()).isEqualTo(record.getDigest()));
    state.trimBacklog(state.getDeltas().getAppliedSequences());
    assertThat(state.getDeltas().getByteCount()).isZero();
  }

  private static Command createAdvance() {
    return new Command.Advance(
        new Epoch(1, ACTOR, VECTOR, List.of(), null, List.of(), List.of(), 0), false);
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
    var records = new RecordStore(store, 1 << 16);
    for (int partition = 1; partition < replicaCount; partition++) {
      var _ = new PartitionState(records, partition, partitionCount, TUNING, this);
    }
    return new PartitionState(records, 0, partitionCount, TUNING, this);
  }
}
