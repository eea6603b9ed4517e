package io.curie.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.Mutation;
import io.curie.crdt.Mutation.Rules;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Requirement;
import io.curie.protocol.Value;
import io.curie.records.RecordStore;
import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class Version2RetryFilterTest implements PartitionState.Listener, Clock {
  private static final IdempotencyKey.Named BULK_KEY = new IdempotencyKey.Named("bulk");
  private static final RecordKey RECORD_KEY = RecordKey.of("cases", "case");
  private static final long BULK_DIGEST = 77;

  private final Scheduler scheduler = new Scheduler(this);
  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 16);
  private final List<String> results = new ArrayList<>();
  private PartitionState state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
  private Version2RetryFilter filter;
  private long nowNanos;

  @BeforeEach
  void startEpoch() {
    var epoch =
        new Epoch(1, 2, VersionVector.EMPTY.with(2, 1), List.of(), null, List.of(), List.of(), 0);
    state.apply(new Command.Advance(epoch, false));
  }

  @ParameterizedTest
  @CsvSource({"0,false", "5,false", "5,true", "9999,true"})
  void resentOperationIsRefusedAtAnyOtherPosition(int position, boolean restarts) {
    replayOperation(RECORD_KEY, position);
    if (restarts) {
      for (int index = 0; index < 1000; index++) {
        replayOperation(RecordKey.of("cases", "other" + index), 10 + index);
      }
      reopenState();
    }
    startLeading();

    sendWrite(createBulkId(0, 0, BULK_DIGEST + 1));
    sendWrite(createBulkId(0, 3, BULK_DIGEST + 2));
    sendWrite(WriteId.of(BULK_KEY, 0, RECORD_KEY, 1));
    sendWrite(createBulkId(0, position, BULK_DIGEST));
    runSearches();

    assertThat(results)
        .containsExactly(
            "idempotency_key_reused", "idempotency_key_reused", "idempotency_key_reused", "ok");
    assertThat(readCount()).isEqualTo(Value.of(1));
  }

  @Test
  void newKeyAndRestOfAnInterruptedBulkApply() {
    replayOperation(RECORD_KEY, 5);
    startLeading();

    sendWrite(createBulkId(1, 6, BULK_DIGEST));
    sendWrite(WriteId.of(new IdempotencyKey.Named("other"), 0, RECORD_KEY, 1));
    runSearches();

    assertThat(results).containsExactly("ok", "ok");
    assertThat(readCount()).isEqualTo(Value.of(3));
  }

  @Test
  void searchThatStartsLateIsRefused() {
    replayOperation(RECORD_KEY, 5000);
    startLeading();

    sendWrite(WriteId.of(BULK_KEY, 0, RECORD_KEY, 1));
    nowNanos += Duration.ofSeconds(4).toNanos();
    runSearches();

    assertThat(results).containsExactly("overloaded");
  }

  @Test
  void searchesEndWithTheOutcomesOfTheEarlierRelease() {
    replayOperation(RECORD_KEY, 5);
    state.apply(new Command.RotateIdempotency());
    state.apply(new Command.RotateIdempotency());
    reopenState();
    startLeading();

    sendWrite(WriteId.of(BULK_KEY, 0, RECORD_KEY, 1));

    assertThat(results).containsExactly("ok");
  }

  private static WriteId createBulkId(int ordinal, int position, long bulkDigest) {
    return WriteId.of(BULK_KEY, ordinal, RECORD_KEY, 1)
        .withVersion2Id(BULK_KEY, position, RECORD_KEY, bulkDigest);
  }

  private static WriteCommand createIncrement(RecordKey key, WriteId id, Rules rules) {
    List<FieldEdit> edits = List.of(new FieldEdit.Increment(FieldPath.of("count"), 1));
    return new WriteCommand(
        key,
        new Mutation.Edit(edits, false, Requirement.NONE, Mutation.Protection.VALUES, rules),
        null,
        id);
  }

  private void replayOperation(RecordKey key, int position) {
    WriteId id =
        WriteId.of(BULK_KEY, 0, key, 1).withVersion2Id(BULK_KEY, position, key, BULK_DIGEST);
    state.apply(new Command.Write(createIncrement(key, id.version2Id(), Rules.VERSION_2), 0));
  }

  private void reopenState() {
    state.save();
    state = new PartitionState(records, 0, 1, Tuning.DEFAULT, this);
  }

  private void startLeading() {
    filter = new Version2RetryFilter(this, scheduler, state.openVersion2Outcomes());
  }

  private void sendWrite(WriteId id) {
    WriteCommand command = createIncrement(RECORD_KEY, id, Rules.VERSION_3);
    filter.checkWrite(
        EncodedWrite.of(command),
        () -> addResult(state.apply(new Command.Write(command, 0))),
        this::addResult);
  }

  private void addResult(ApplyResult result) {
    results.add(
        result instanceof ApplyResult.Rejected rejected
            ? rejected.error().getCode().getWireName()
            : "ok");
  }

  private void runSearches() {
    for (int count = 0; count < 100; count++) {
      nowNanos += Duration.ofMillis(1).toNanos();
      scheduler.runTasks();
    }
  }

  private Value readCount() {
    return RecordBody.fromBytes(state.getRecord(RECORD_KEY).render(null, List.of()))
        .fields()
        .get("count");
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinned) {}

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }
}
