package io.curie.partition.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

final class RecentChangesTest {
  private static final RecordKey UNCHANGED_KEY = RecordKey.of("cases", "unchanged");

  @Test
  void partitionsOfASmallHeapForgetTheirOldestChangesAndThenReportEveryKey() {
    int maxCount = RecentChanges.getMaxChangeCount(256 << 20, /* partitionCount= */ 1024);
    var changes = new RecentChanges(0);
    for (int time = 0; time < 1000; time++) {
      changes.recordChange(RecordKey.of("cases", "k" + time), time, maxCount);
    }

    assertThat(changes.pollChangesSince(0)).accepts(UNCHANGED_KEY);
    Predicate<RecordKey> isChanged = changes.pollChangesSince(900);
    assertThat(isChanged).accepts(RecordKey.of("cases", "k900")).rejects(UNCHANGED_KEY);
  }
}
