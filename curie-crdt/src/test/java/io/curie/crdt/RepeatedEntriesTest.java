package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import java.math.BigInteger;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The histories fork after sequence 2. A write has 5 in the kept one, and 7 in the dropped one. */
final class RepeatedEntriesTest {
  private static final RecordKey KEY = RecordKey.of("cases", "k");
  private static final Update.Builder INCREMENT = Update.builder().increment("count", 1);
  private static final Update.Builder WRITE =
      Update.builder().set("status", "batch").increment("count", 1);

  private final CrdtRecord original = applyUpdate(CrdtRecord.EMPTY, WRITE, 5, 1000);
  private final CrdtRecord repeated = applyUpdate(CrdtRecord.EMPTY, WRITE, 7, 1000);
  private final CrdtRecord cleared =
      applyUpdate(repeated, Update.builder().unset("status").unset("count"), 8, 3000);

  @Test
  void valuesThatTheRepetitionStillHasAreKept() {
    assertThat(transferChanges(original, repeated, repeated))
        .isEqualTo(new RepeatedEntries.Result(original, true));
  }

  @Test
  void laterWriteOfTheSameMillisecondIsKept() {
    CrdtRecord kept = applyUpdate(original, Update.builder().set("status", "later"), 6, 1000);

    assertThat(transferChanges(kept, repeated, cleared).record().listStoredEntries())
        .anyMatch(entry -> entry.getDot().sequence() == 6)
        .noneMatch(Entry::isTotal);
  }

  @Test
  void totalKeepsOnlyItsLaterIncrements() {
    CrdtRecord kept = applyUpdate(original, Update.builder().increment("count", 10), 6, 2000);

    RepeatedEntries.Result result = transferChanges(kept, repeated, cleared);

    assertThat(result.isExact()).isTrue();
    assertThat(getCount(result.record())).isEqualTo(10);
    assertThat(getCount(transferChanges(result.record(), repeated, cleared).record()))
        .isEqualTo(10);
  }

  @Test
  void runThatStartedAfterARemovalIsKept() {
    CrdtRecord kept = applyUpdate(original, Update.builder().unset("count"), 6, 2000);
    kept = applyUpdate(applyUpdate(kept, INCREMENT, 9, 2100), INCREMENT, 10, 2200);

    RepeatedEntries.Result result =
        transferChanges(kept.pruneFloors((_, _) -> true), repeated, cleared);

    assertThat(result.isExact()).isTrue();
    assertThat(getCount(result.record())).isEqualTo(2);
  }

  /** The first history has the write in its total, and the second one has removed it. */
  @Test
  void runOfUnknownOriginIsKeptAndReported() {
    CrdtRecord common = applyUpdate(CrdtRecord.EMPTY, Update.builder().set("a", 1), 1, 500);
    CrdtRecord first = applyUpdate(applyUpdate(common, INCREMENT, 5, 1000), INCREMENT, 6, 2200);
    CrdtRecord second =
        applyUpdate(
            applyUpdate(common, INCREMENT, 3, 1000), Update.builder().unset("count"), 4, 2000);
    second = applyUpdate(applyUpdate(second, INCREMENT, 5, 2100), INCREMENT, 6, 2200);
    CrdtRecord repetition = applyUpdate(common, INCREMENT, 7, 1000);
    CrdtRecord dropped = applyUpdate(repetition, Update.builder().unset("count"), 8, 3000);

    assertThat(second.pruneFloors((_, _) -> true).toBytes()).isEqualTo(first.toBytes());
    assertThat(transferChanges(first, repetition, dropped))
        .isEqualTo(new RepeatedEntries.Result(first, false));
  }

  private static RepeatedEntries.Result transferChanges(
      CrdtRecord kept, CrdtRecord repetition, CrdtRecord dropped) {
    var entries =
        new RepeatedEntries(
            Set.copyOf(
                RepeatedEntries.listFingerprints(KEY, repetition, dot -> dot.sequence() == 7, 4)),
            Set.of(new Dot(1, 7)),
            dot -> dot.sequence() > 2,
            /* originalActor= */ 1,
            /* commonSequence= */ 2,
            /* originalFirstSequence= */ 0);
    return entries.transferChanges(
        KEY, kept, kept.diff(VersionVector.EMPTY), dropped, Map.of(), new Dot(3, 8), _ -> true);
  }

  private static long getCount(CrdtRecord record) {
    BigInteger count =
        Counters.getValue(
            Entries.filter(
                record.listStoredEntries(), entry -> entry.getKind() == EntryKey.COUNTER));
    return count.longValueExact();
  }

  private static CrdtRecord applyUpdate(
      CrdtRecord record, Update.Builder update, long sequence, long timestampMillis) {
    return record.apply(
        record.evaluate(Mutation.of(update.build()), null, new Dot(1, sequence), timestampMillis));
  }
}
