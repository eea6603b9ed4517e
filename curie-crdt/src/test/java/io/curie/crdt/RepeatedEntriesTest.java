package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One write has the sequence 5 in the kept history, and 7 in the dropped one. */
final class RepeatedEntriesTest {
  private static final RecordKey KEY = RecordKey.of("cases", "k");
  private static final Update.Builder WRITE =
      Update.builder().set("status", "batch").increment("count", 1);

  private final CrdtRecord original = applyUpdate(CrdtRecord.EMPTY, WRITE, 5, 1000);
  private final CrdtRecord repeated = applyUpdate(CrdtRecord.EMPTY, WRITE, 7, 1000);
  private final CrdtRecord cleared =
      applyUpdate(repeated, Update.builder().unset("status").unset("count"), 8, 3000);
  private final RepeatedEntries entries =
      new RepeatedEntries(
          Set.copyOf(RepeatedEntries.listFingerprints(KEY, repeated, _ -> true)),
          dot -> dot.sequence() == 7,
          _ -> true);

  @Test
  void valuesThatTheRepetitionStillHasAreKept() {
    assertThat(entries.removeReplacedEntries(KEY, original, original, repeated))
        .isEqualTo(original);
    assertThat(entries.mayKeepRemovedValue(KEY, original, repeated)).isFalse();
  }

  @Test
  void laterWriteOfTheSameMillisecondIsKept() {
    CrdtRecord kept = applyUpdate(original, Update.builder().set("status", "later"), 6, 1000);

    assertThat(entries.removeReplacedEntries(KEY, kept, kept, cleared).listStoredEntries())
        .anyMatch(entry -> entry.getDot().sequence() == 6)
        .noneMatch(Entry::isTotal);
  }

  @Test
  void onlyATotalWithLaterIncrementsIsReported() {
    CrdtRecord kept = applyUpdate(original, Update.builder().increment("count", 10), 6, 2000);

    assertThat(entries.mayKeepRemovedValue(KEY, original, cleared)).isFalse();
    assertThat(entries.mayKeepRemovedValue(KEY, kept, cleared)).isTrue();
  }

  private static CrdtRecord applyUpdate(
      CrdtRecord record, Update.Builder update, long sequence, long timestampMillis) {
    return record.apply(
        record.evaluate(Mutation.of(update.build()), null, new Dot(1, sequence), timestampMillis));
  }
}
