package io.curie.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DeltaLogTest {
  private static final int ACTOR = 17;
  private static final RecordKey STAGED_KEY = RecordKey.of("cases", "case-1");
  private static final RecordKey OTHER_KEY = RecordKey.of("cases", "case-2");
  private static final long STATUS_MASK =
      new IndexTerms(List.of(FieldPath.of("status"))).getFieldMask();

  private final Store store = new MemoryStorage().openStore(Runnable::run);
  private DeltaLog deltas = new DeltaLog(store, 0, 64 << 10, null);

  @Test
  void deltaOfAnUnsealedEpochMarksOnlyItsKeyDuringACatchUp() {
    stageDelta(1);

    deltas.abandonGap();

    assertThat(deltas.mayHaveStaged(STAGED_KEY)).isTrue();
    assertThat(deltas.mayHaveStaged(OTHER_KEY)).isFalse();
  }

  @Test
  void deltaBeyondAClosedGapMarksOnlyItsKey() {
    VersionVector pin = VersionVector.EMPTY.with(ACTOR, 10);
    deltas.openGap(pin);
    stageDelta(11);

    deltas.closeGap(pin);

    assertThat(deltas.mayHaveStaged(STAGED_KEY)).isTrue();
    assertThat(deltas.mayHaveStaged(OTHER_KEY)).isFalse();
  }

  @Test
  void deltaOfAnUnsealedEpochMarksOnlyItsKeyAfterARestart() {
    stageDelta(1);

    deltas = new DeltaLog(store, 0, 64 << 10, deltas.save());

    assertThat(deltas.mayHaveStaged(STAGED_KEY)).isTrue();
    assertThat(deltas.mayHaveStaged(OTHER_KEY)).isFalse();
  }

  @ParameterizedTest(name = "deltaCount={0}")
  @ValueSource(ints = {1, 4096, 4097})
  void recountedKeyIsStagedUntilItsLastDeltaIsAdmitted(int deltaCount) {
    LongStream.rangeClosed(1, deltaCount).forEach(this::stageDelta);
    deltas.abandonGap();
    stageDelta(deltaCount + 1);
    assertThat(deltas.mayHaveStaged(STAGED_KEY)).isTrue();

    deltas.admit(VersionVector.EMPTY.with(ACTOR, 1));
    var headers = deltas.readHeaders(VersionVector.EMPTY, deltas.getAppliedSequences());
    while (headers.hasNext()) {
      assertThat(deltas.mayHaveStaged(STAGED_KEY)).isTrue();
      deltas.releaseKey(headers.next());
    }

    assertThat(deltas.mayHaveStaged(STAGED_KEY)).isFalse();
    assertThat(deltas.hasUnapplied()).isFalse();
  }

  @Test
  void stagedDeltaMarksOnlyItsFields() {
    stageMutation(1, OTHER_KEY, setField("status"));
    stageMutation(2, STAGED_KEY, setField("notes"));
    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, STATUS_MASK)).isFalse();
    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, Delta.ALL_FIELDS)).isTrue();

    stageMutation(3, STAGED_KEY, setField("status"));

    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, STATUS_MASK)).isTrue();
  }

  @Test
  void stagedDeleteMarksAllFields() {
    stageMutation(1, STAGED_KEY, Mutation.DELETE);

    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, STATUS_MASK)).isTrue();
  }

  @Test
  void replacedDeltaMarksItsNewFields() {
    stageMutation(1, STAGED_KEY, setField("notes"));
    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, STATUS_MASK)).isFalse();

    deltas.dropUnapplied(List.of(ACTOR));
    stageMutation(1, STAGED_KEY, setField("status"));

    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, STATUS_MASK)).isTrue();
  }

  /** The hashes of the oldest deltas are forgotten beyond a bound, and all are at a restart. */
  @ParameterizedTest(name = "laterDeltaCount={0}")
  @ValueSource(ints = {15, 16, 1000, 17_000})
  void fieldsStayMarkedBehindLaterDeltas(int laterDeltaCount) {
    stageMutation(1, STAGED_KEY, setField("status"));
    for (int index = 0; index < laterDeltaCount; index++) {
      stageMutation(2 + index, OTHER_KEY, setField("notes"));
    }
    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, STATUS_MASK)).isTrue();

    deltas = new DeltaLog(store, 0, 64 << 10, deltas.save());
    stageMutation(2 + laterDeltaCount, STAGED_KEY, setField("notes"));

    assertThat(deltas.mayHaveStagedFields(STAGED_KEY, STATUS_MASK)).isTrue();
  }

  private static Mutation setField(String field) {
    return Mutation.of(Update.builder().set(field, "new").build());
  }

  private void stageMutation(long sequence, RecordKey key, Mutation mutation) {
    CrdtRecord record =
        CrdtRecord.EMPTY.apply(
            CrdtRecord.EMPTY.evaluate(setField("name"), null, new Dot(ACTOR + 1, 1), 1));
    Delta delta = record.evaluate(mutation, null, new Dot(ACTOR, sequence), 1);
    deltas.stage(
        new DeltaRun(ACTOR, sequence, List.of(new StreamEntry(1, 1, key, delta).toBytes())));
  }

  private void stageDelta(long sequence) {
    var entry = new ByteWriter().writeVarLong(/* epoch */ 1).writeVarLong(/* rank */ 1);
    STAGED_KEY.encode(entry);
    deltas.stage(new DeltaRun(ACTOR, sequence, List.of(entry.toByteArray())));
  }
}
