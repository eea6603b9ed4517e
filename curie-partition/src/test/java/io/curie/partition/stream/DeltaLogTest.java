package io.curie.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteWriter;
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

  private void stageDelta(long sequence) {
    var entry = new ByteWriter().writeVarLong(/* epoch */ 1).writeVarLong(/* rank */ 1);
    STAGED_KEY.encode(entry);
    deltas.stage(new DeltaRun(ACTOR, sequence, List.of(entry.toByteArray())));
  }
}
