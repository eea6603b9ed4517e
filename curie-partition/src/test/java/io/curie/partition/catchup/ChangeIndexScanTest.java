package io.curie.partition.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChangeIndexScanTest {
  private final Store store = new MemoryStorage().openStore(Runnable::run);
  private ChangeIndex index = openIndex(null);

  @Test
  void scanOfCoveredKeysAdvancesInBoundedSteps() {
    VersionVector known = VersionVector.EMPTY.with(1, 1);
    for (int number = 0; number < 3000; number++) {
      index.recordJoin(createKey(number), 1, known);
    }
    index.recordJoin(createKey(3000), 2, known.with(1, 2));
    try (KeyCursor keys = ChangeIndex.openKeys(store, 0, List.of(), null, known)) {
      assertThat(keys.listNext(10))
          .containsExactly(createKey(1024), createKey(2049), createKey(3000));
    }
  }

  @Test
  void chunkTakesOneRowUntilAllSitesHaveIt() {
    recordRound(1, IntStream.range(0, 640).mapToObj(ChangeIndexScanTest::createKey).toList());
    assertThat(store.getWriteCount()).isEqualTo(10);

    index.prune(createSequences(1), createSequences(1));

    assertThat(index.listRuns()).isEmpty();
    assertThat(listKeys(null, 0)).isEmpty();
  }

  @Test
  void listsTheKeysOfAllUncoveredRoundsInRunsAndRows() {
    var random = new Random(1);
    int coveredRound = 3;
    NavigableSet<RecordKey> expected = new TreeSet<>();
    for (int round = 1; round <= 30; round++) {
      List<RecordKey> keys =
          random
              .ints(random.nextInt(300), 0, 20_000)
              .sorted()
              .distinct()
              .mapToObj(ChangeIndexScanTest::createKey)
              .toList();
      recordRound(round, keys);
      expected.addAll(round > coveredRound ? keys : List.of());

      RecordKey after = createKey(random.nextInt(20_000));
      assertThat(listKeys(null, coveredRound)).isEqualTo(List.copyOf(expected));
      assertThat(listKeys(after, coveredRound))
          .isEqualTo(List.copyOf(expected.tailSet(after, false)));
    }
    assertThat(index.listRuns()).hasSize(16);
  }

  @Test
  void admissionLeavesOtherActorsToALaterPin() {
    var deltas = new DeltaLog(store, 0, 256, null);
    index = new ChangeIndex(store, 0, Tuning.DEFAULT, deltas, null);
    for (int actor = 1; actor <= 2; actor++) {
      var entry = new ByteWriter().writeVarLong(1).writeVarLong(1);
      createKey(actor).encode(entry);
      deltas.stage(new DeltaRun(actor, 1, List.of(entry.toByteArray())));
    }
    deltas.admit(createSequences(1).with(2, 1));
    var transfer = new Transfer();
    var end = new Position(0, null, false, true);
    assertThat(
            transfer.accept(
                new RowChunk(0, 0, 0, 0, createSequences(5), null, end, 0, new byte[0])))
        .isTrue();

    index.recordAdmission(transfer);

    assertThat(listKeys(null, 0)).containsExactly(createKey(1));
    index.indexWholeBacklog();
    assertThat(listKeys(null, 0)).containsExactly(createKey(1), createKey(2));
  }

  @Test
  void backlogOfAHotKeyWritesOneRow() {
    int deltaCount = 1000;
    var deltas = new DeltaLog(store, 0, 256, null);
    index = new ChangeIndex(store, 0, Tuning.DEFAULT, deltas, null);
    for (int sequence = 1; sequence <= deltaCount; sequence++) {
      var entry = new ByteWriter().writeVarLong(1).writeVarLong(1);
      createKey(sequence == 1 ? 1 : 2).encode(entry);
      deltas.stage(new DeltaRun(1, sequence, List.of(entry.toByteArray())));
    }
    deltas.admit(createSequences(deltaCount));
    long startCount = store.getWriteCount();

    index.indexWholeBacklog();

    assertThat(store.getWriteCount() - startCount).isEqualTo(2);
    assertThat(listKeys(null, 0)).containsExactly(createKey(1), createKey(2));
    assertThat(listKeys(null, deltaCount - 1)).containsExactly(createKey(2));
  }

  /** Reopens the index after each chunk. */
  private void recordRound(int round, List<RecordKey> keys) {
    for (List<RecordKey> part : Lists.partition(keys, 64)) {
      var end = new Position(0, part.getLast(), false, part.getLast().equals(keys.getLast()));
      var chunk = new RowChunk(0, 1, round, 0, null, null, end, 0, new byte[0]);
      index.recordChunk(chunk, part, createSequences(round));
      index = openIndex(index.save());
    }
  }

  private List<RecordKey> listKeys(RecordKey after, int coveredRound) {
    try (KeyCursor keys =
        ChangeIndex.openKeys(store, 0, index.listRuns(), after, createSequences(coveredRound))) {
      return keys.listNext(Integer.MAX_VALUE);
    }
  }

  private ChangeIndex openIndex(ChangeIndex.Saved saved) {
    return new ChangeIndex(store, 0, Tuning.DEFAULT, new DeltaLog(store, 0, 256, null), saved);
  }

  private static VersionVector createSequences(int round) {
    return VersionVector.EMPTY.with(1, round);
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of("cases", "case-" + (10_000 + number));
  }
}
