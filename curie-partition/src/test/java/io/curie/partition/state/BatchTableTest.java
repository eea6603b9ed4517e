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
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class BatchTableTest implements ReplicaListener {
  private static final int ACTOR = 16;
  private static final RecordKey KEY = RecordKey.of("cases", "case");
  private static final WriteId ATTEMPT = new WriteId(new WriteId.Group(2, 2, 0), 0, 0);
  private static final ApplyResult ACKNOWLEDGED = new ApplyResult.Acknowledged();
  private static final Mutation MALFORMED_REVERT = new Mutation.Revert(new byte[] {-1}, 1, "id");

  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 16);
  private PartitionState state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
  private int writeCount;
  private int purgeCount;
  private int internalErrorCount;

  @BeforeEach
  void startEpoch() {
    VersionVector vector = VersionVector.EMPTY.with(ACTOR, 1);
    state
        .getApplier()
        .apply(
            new Command.Advance(
                new Epoch(1, ACTOR, vector, List.of(), null, List.of(), List.of(), 0), false));
  }

  @Test
  void intentSurvivesARestartAndItsCommitOutlivesTheOutcomes() {
    assertThat(prepareIncrements(KEY)).isEqualTo(ACKNOWLEDGED);
    reopenState();
    assertThat(write(KEY, Mutation.DELETE)).isEqualTo(new ApplyResult.Locked(KEY));

    run(new BatchCommand.Commit(ATTEMPT, /* isDecided= */ false));
    IntStream.range(0, 3).forEach(_ -> state.getApplier().apply(new Command.RotateIdempotency()));
    reopenState();

    assertThat(run(new BatchCommand.Probe(ATTEMPT))).isEqualTo(ACKNOWLEDGED);
    prepareIncrements(KEY);
    run(new BatchCommand.Commit(ATTEMPT, /* isDecided= */ false));
    assertThat(getCount()).isOne();
  }

  /** Its success would make a late recovery force the commit in the other partitions. */
  @Test
  void commitOfAnAbortedAttemptFails() {
    prepareIncrements(KEY);
    run(new BatchCommand.Abort(ATTEMPT));

    assertThat(getFailure(run(new BatchCommand.Commit(ATTEMPT, /* isDecided= */ false))))
        .isEqualTo(BatchTable.NOT_PREPARED);
  }

  @Test
  void probeRefusesALaterPrepare() {
    assertThat(getFailure(run(new BatchCommand.Probe(ATTEMPT)))).isEqualTo(BatchTable.NOT_PREPARED);
    assertThat(getFailure(prepareIncrements(KEY))).isEqualTo(BatchTable.CONFLICT);
  }

  /** The increment after the restart needs a new run, for which some of these sizes lack room. */
  @Test
  void preparedIncrementAtTheSizeLimitCommitsAfterARestart() {
    write(KEY, Mutation.of(Update.builder().increment("count", 1).build()));
    int length = Limits.MAX_RECORD_BYTES;
    while (!(write(KEY, createText(length)) instanceof ApplyResult.Applied)) {
      length -= 4;
    }
    int attemptNumber = 0;
    WriteId attempt;
    do {
      write(KEY, createText(length -= 4));
      attempt = WriteId.of(ATTEMPT.group(), attemptNumber++, 0);
    } while (!prepareIncrements(attempt, KEY).equals(ACKNOWLEDGED));

    state.getApplier().apply(new Command.StartBranch(7, /* mayFollowRollback= */ true, false));
    assertThat(getFailure(run(new BatchCommand.Commit(attempt, /* isDecided= */ false))))
        .isEqualTo(BatchTable.RESTARTED);
    run(new BatchCommand.Commit(attempt, /* isDecided= */ true));

    assertThat(getCount()).isEqualTo(2);
  }

  @Test
  void largeRecordsAreRefusedBeforeTheyAreEvaluated() {
    var otherKey = RecordKey.of("cases", "other");
    write(KEY, createText(3 << 20));
    write(otherKey, createText(3 << 20));

    assertThat(getFailure(prepareIncrements(KEY, otherKey)).code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(prepareIncrements(KEY)).isEqualTo(ACKNOWLEDGED);
  }

  @Test
  void refusedIntentRequestsAPurgeForAnErasedKeyThatItNeverChecked() {
    var otherKey = RecordKey.of("cases", "other");
    write(otherKey, Mutation.of(Update.builder().set("count", "text").build()));
    write(KEY, Mutation.ERASE);
    purgeCount = 0;

    assertThat(getFailure(prepareIncrements(otherKey, KEY)).code())
        .isEqualTo(ErrorCode.TYPE_MISMATCH);
    assertThat(purgeCount).isOne();
  }

  @Test
  void exceptionInAnEvaluationRejectsOnlyThatWrite() {
    write(KEY, Mutation.of(Update.builder().increment("count", 1).build()));
    WriteCommand faulty = createWrite(KEY, MALFORMED_REVERT);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(getFailure(state.getApplier().apply(new Command.Write(faulty, 1))).code())
          .isEqualTo(ErrorCode.INTERNAL);
      reopenState();
    }

    assertThat(internalErrorCount).isOne();
    assertThat(state.getLocalSequence()).isOne();
    write(KEY, Mutation.of(Update.builder().increment("count", 1).build()));
    assertThat(getCount()).isEqualTo(2);
  }

  @Test
  void exceptionInAnEvaluationRefusesTheWholeIntent() {
    var otherKey = RecordKey.of("cases", "other");
    List<BatchIntent.Part> parts =
        List.of(
            new BatchIntent.Part(0, createWrite(KEY, createText(1))),
            new BatchIntent.Part(1, createWrite(otherKey, MALFORMED_REVERT)));

    ApplyResult vote =
        run(new BatchCommand.Prepare(new BatchIntent(ATTEMPT, 1, 0, 1, parts, null)));

    assertThat(getFailure(vote).code()).isEqualTo(ErrorCode.INTERNAL);
    assertThat(state.getBatches().findLock(KEY)).isNull();
    assertThat(state.getLocalSequence()).isZero();
  }

  /** Only a bug can change a locked record, so the test bypasses the lock. */
  @Test
  void commitWithARejectedWriteIsNotAcknowledged() {
    prepareIncrements(KEY);
    Mutation text = Mutation.of(Update.builder().set("count", "text").build());
    Delta delta = CrdtRecord.EMPTY.evaluate(text, null, new Dot(ACTOR + 1, 1), 0);
    records.apply(0, KEY, CrdtRecord.EMPTY, List.of(delta));

    assertThat(getFailure(run(new BatchCommand.Commit(ATTEMPT, /* isDecided= */ false))).code())
        .isEqualTo(ErrorCode.INTERNAL);
  }

  private void reopenState() {
    state.save();
    state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
  }

  private static Mutation createText(int length) {
    return Mutation.of(Update.builder().set("text", "x".repeat(length)).build());
  }

  private WriteCommand createWrite(RecordKey key, Mutation mutation) {
    return new WriteCommand(
        key, mutation, null, new WriteId(new WriteId.Group(1, 1, 0), writeCount++, 0));
  }

  private ApplyResult write(RecordKey key, Mutation mutation) {
    return state.getApplier().apply(new Command.Write(createWrite(key, mutation), 1));
  }

  private ApplyResult prepareIncrements(RecordKey... keys) {
    return prepareIncrements(ATTEMPT, keys);
  }

  private ApplyResult prepareIncrements(WriteId attempt, RecordKey... keys) {
    Mutation increment = Mutation.of(Update.builder().increment("count", 1).build());
    List<BatchIntent.Part> parts =
        IntStream.range(0, keys.length)
            .mapToObj(index -> new BatchIntent.Part(index, createWrite(keys[index], increment)))
            .toList();
    return run(new BatchCommand.Prepare(new BatchIntent(attempt, 1, 0, 1, parts, null)));
  }

  private ApplyResult run(BatchCommand command) {
    return state.getApplier().apply(Command.fromBytes(new Command.Batch(command).toBytes()));
  }

  private static Response.Failure getFailure(ApplyResult result) {
    return Response.Failure.of(((ApplyResult.Rejected) result).error());
  }

  private long getCount() {
    byte[] body = state.getRecord(KEY).render(null, List.of());
    return RecordBody.fromBytes(body).fields().get("count").asLong();
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {}

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {
    purgeCount++;
  }

  @Override
  public void onInternalError() {
    internalErrorCount++;
  }
}
