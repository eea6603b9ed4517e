package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.raft.Entry;
import io.curie.raft.LogUpdate;
import io.curie.raft.RaftMessage.LogOffer;
import io.curie.storage.MemoryStorage;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DetachedUpdatesTest {
  private final DetachedUpdates updates =
      new DetachedUpdates(new MemoryStorage().openStore(Runnable::run), 0);

  @Test
  void gapInAReplacedSuffixDoesNotHideTheLaterTerm() {
    for (int index = 12; index < 1000; index++) {
      addEntries(index, 1, 1, 1);
    }
    addEntries(10, 1, 2, 1);

    assertThat(updates.readUpdates(10, 1)).map(LogOffer::previousIndex).containsExactly(9L);
  }

  @Test
  void shorterUpdateOfARefillKeepsTheEntriesOfALongerOne() {
    addEntries(11, 10, 1, 1);
    addEntries(16, 5, 1, 1);

    LogOffer offer = updates.readUpdates(10, 1).getFirst();

    assertThat(offer.previousIndex()).isEqualTo(10);
    assertThat(offer.entries()).hasSize(10);
  }

  @Test
  void commitIndexOfALaterTermDoesNotCoverAReplacedEntry() {
    addEntries(11, 2, 1, 1);
    updates.addUpdate(new LogUpdate(null, 11, List.of(createEntry(1), createEntry(2)), 12), 1);

    assertThat(updates.readUpdates(10, 1)).map(LogOffer::commitIndex).containsExactly(11L);
    assertThat(updates.readUpdates(11, 1)).map(LogOffer::commitIndex).containsExactly(0L, 12L);
  }

  private void addEntries(long firstIndex, int count, long term, long previousTerm) {
    updates.addUpdate(
        new LogUpdate(null, firstIndex, Collections.nCopies(count, createEntry(term)), 0),
        previousTerm);
  }

  private static Entry createEntry(long term) {
    return new Entry(term, Entry.Type.COMMAND, new byte[1024]);
  }
}
