package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.records.IndexCheck;
import io.curie.records.IndexDefinition;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.runtime.Worker;
import io.curie.storage.MemoryStorage;
import io.curie.storage.StoreStatistics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ChangePlannerTest implements ReplicaListener {
  private static final int ACTOR = 16;
  private static final int REMOTE_ACTOR = 17;
  private static final RecordKey KEY = RecordKey.of("cases", "case");

  private final MemoryStorage storage = new MemoryStorage();
  private final Queue<Runnable> storeTasks = new ArrayDeque<>();
  private final RecordStore records = new RecordStore(storage.openStore(storeTasks::add), 1 << 16);
  private final PartitionState state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
  private final Queue<Runnable> workerTasks = new ArrayDeque<>();
  private final PlanPool pool =
      new PlanPool(new Worker(null, Worker.LARGE_INPUT_BYTES, workerTasks::add, Runnable::run));
  private int writeCount;

  @BeforeEach
  void startEpoch() {
    advance(1);
  }

  @Test
  void onlyWritesThatDecodeMuchUseTheWorker() {
    assertThat(writeUsesWorker(createLargeUpdate())).isTrue();
    assertThat(writeUsesWorker(Update.builder().add("tags", "new").increment("count", 1)))
        .isFalse();
    assertThat(writeUsesWorker(Update.builder().set("status", "closed"))).isFalse();
    assertThat(writeUsesWorker(Update.builder().unset("tags"))).isTrue();

    assertThat(state.getRecord(KEY).isFragmented()).isFalse();
    assertThat(getCount()).isEqualTo(2);
  }

  @Test
  void retryIsDecodedButNotEvaluated() {
    byte[] entry = createEntry(createLargeUpdate());
    assertThat(state.getApplier().planCommand(entry, pool, () -> {})).isFalse();
    finishWrite(entry);
    byte[] retry = entry.clone();
    var planner = new ChangePlanner(records, 0, state::hasOutcome);
    var evaluator =
        new WriteEvaluator(new Dot(ACTOR, 2), 0, state.getDeltas().getAppliedSequences());

    assertThat(planner.planWrite(retry, evaluator, pool, () -> {})).isFalse();
    runWorkerTasks();

    assertThat(planner.takeWritePlan(retry).evaluation()).isEqualTo(ChangePlanner.Evaluation.NONE);
  }

  @Test
  void plannedRejectionChangesNothing() {
    writeUsesWorker(createLargeUpdate());
    byte[] entry = createEntry(Update.builder().increment("tags", 1).increment("count", 1));
    assertThat(state.getApplier().planCommand(entry, pool, () -> {})).isFalse();

    assertThat(finishWrite(entry)).isInstanceOf(ApplyResult.Rejected.class);
    assertThat(getCount()).isOne();
  }

  @Test
  void exceptionOnTheWorkerRejectsTheWrite() {
    var plan = new byte[(int) Worker.LARGE_INPUT_BYTES];
    Arrays.fill(plan, (byte) -1);
    var id = new WriteId(new WriteId.Group(1, 1, 0), writeCount++, 0);
    var write = new WriteCommand(KEY, new Mutation.Revert(plan, 1, "id"), null, id);
    byte[] entry = new Command.Write(write, 0).toBytes();
    assertThat(state.getApplier().planCommand(entry, pool, () -> {})).isFalse();

    assertThat(((ApplyResult.Rejected) finishWrite(entry)).error().getCode())
        .isEqualTo(ErrorCode.INTERNAL);
    assertThat(writeUsesWorker(Update.builder().increment("count", 1))).isFalse();
  }

  @Test
  void indexThatIsBuiltDuringAPlanGetsTheWrite() {
    byte[] entry = createEntry(createLargeUpdate());
    assertThat(state.getApplier().planCommand(entry, pool, () -> {})).isFalse();
    var index = new IndexDefinition("cases", "by_status", List.of(FieldPath.parse("status")));
    records.getIndexes().setDefinitions(List.of(index));
    assertThat(records.getIndexes().buildStep()).isTrue();

    finishWrite(entry);

    try (IndexCheck check =
        records.getIndexes().startCheck(index, BitSet.valueOf(new long[] {1}))) {
      assertThat(IntStream.range(0, 100).anyMatch(_ -> check.step())).isTrue();
      assertThat(check.isConsistent()).isTrue();
    }
  }

  @Test
  void mergeThatAWriteOvertakesDuringItsPlanAppliesOnce() {
    admitLargeDelta();
    assertThat(writeUsesWorker(Update.builder().increment("count", 1))).isTrue();

    assertThat(state.getApplier().hasRemainingWork()).isFalse();
    assertThat(getCount()).isEqualTo(2);
  }

  @Test
  void largeDeltaIsMergedOnceItIsPlanned() {
    admitLargeDelta();
    workerTasks.remove().run();

    assertThat(state.getApplier().continueCommand(() -> true, pool, () -> {})).isOne();
    assertThat(state.getApplier().hasRemainingWork()).isFalse();
    assertThat(getCount()).isOne();
  }

  @Test
  void admissionThatNoEntryHasLoadedReadsItsRecordsOnOtherThreads() {
    storage.setReadSlow(true);
    Mutation mutation = Mutation.of(Update.builder().set("status", "open").build());
    List<byte[]> entries = new ArrayList<>();
    for (int sequence = 1; sequence <= 300; sequence++) {
      var entry = new ByteWriter().writeVarLong(2).writeVarLong(2);
      RecordKey.of("cases", "case-" + sequence).encode(entry);
      CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(REMOTE_ACTOR, sequence), 0).encode(entry);
      entries.add(entry.toByteArray());
    }
    state.getApplier().apply(new Command.StageDeltas(new DeltaRun(REMOTE_ACTOR, 1, entries), 0));
    advance(2);

    var loadCount = new AtomicInteger();
    var mergedCounts =
        new ArrayList<>(
            List.of(
                state.getApplier().continueCommand(() -> true, pool, loadCount::incrementAndGet)));
    while (state.getApplier().hasRemainingWork()) {
      runStoreTasks();
      assertThat(loadCount).hasValue(mergedCounts.size());
      mergedCounts.add(
          state.getApplier().continueCommand(() -> true, pool, loadCount::incrementAndGet));
    }

    assertThat(mergedCounts).containsExactly(0, 128, 128, 44);
    List<StoreStatistics> statistics = new ArrayList<>();
    records.getStore().readStatistics(statistics::add);
    runStoreTasks();
    assertThat(statistics.getFirst().loads().blockingRecordReadCount()).isZero();
  }

  private void runStoreTasks() {
    while (!storeTasks.isEmpty()) {
      storeTasks.remove().run();
    }
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {}

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  private void admitLargeDelta() {
    Mutation mutation = Mutation.of(createLargeUpdate().build());
    Delta delta = CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(REMOTE_ACTOR, 1), 0);
    var entry = new ByteWriter().writeVarLong(2).writeVarLong(2);
    KEY.encode(entry);
    delta.encode(entry);
    state
        .getApplier()
        .apply(
            new Command.StageDeltas(
                new DeltaRun(REMOTE_ACTOR, 1, List.of(entry.toByteArray())), 0));
    advance(2);
    assertThat(state.getApplier().continueCommand(() -> true, pool, () -> {})).isZero();
    assertThat(state.getApplier().isAwaitingPlan()).isTrue();
  }

  private void advance(long number) {
    VersionVector vector = VersionVector.EMPTY.with(ACTOR, number).with(REMOTE_ACTOR, number);
    state
        .getApplier()
        .apply(
            new Command.Advance(
                new Epoch(number, ACTOR, vector, List.of(), null, List.of(), List.of(), 0), false));
  }

  private boolean writeUsesWorker(Update.Builder update) {
    byte[] entry = createEntry(update);
    boolean usesWorker = !state.getApplier().planCommand(entry, pool, () -> {});
    assertThat(finishWrite(entry)).isInstanceOf(ApplyResult.Applied.class);
    return usesWorker;
  }

  private void runWorkerTasks() {
    while (!workerTasks.isEmpty()) {
      workerTasks.remove().run();
    }
  }

  private ApplyResult finishWrite(byte[] entry) {
    runWorkerTasks();
    assertThat(state.getApplier().planCommand(entry, pool, () -> {})).isTrue();
    return state.getApplier().apply(state.getApplier().decodeCommand(entry));
  }

  private byte[] createEntry(Update.Builder update) {
    var id = new WriteId(new WriteId.Group(1, 1, 0), writeCount++, 0);
    var write = new WriteCommand(KEY, Mutation.of(update.build()), null, id);
    byte[] entry = EncodedWrite.of(write).toLogEntry(-7, -7);
    assertThat(entry).isEqualTo(new Command.Write(write, -7).toBytes());
    return entry;
  }

  private long getCount() {
    return RecordBody.fromBytes(state.getRecord(KEY).render(null, List.of()))
        .fields()
        .get("count")
        .asLong();
  }

  private static Update.Builder createLargeUpdate() {
    Object[] tags = IntStream.range(0, 3000).mapToObj(index -> index + "x".repeat(100)).toArray();
    return Update.builder().add("tags", tags).set("status", "open").increment("count", 1);
  }
}
