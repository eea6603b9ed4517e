package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

final class PartitionCountsTest {
  /** The rewind of a snapshot adds any number of postings to one leaf. */
  @Test
  void countsMorePostingsOfAPartitionThanOneCellHolds() {
    var partitions = new BitSet();
    partitions.set(3);
    int[] cells = {};
    for (int count = 0; count < 40_000; count++) {
      cells = PartitionCounts.add(cells, 3, /* flags= */ 0, 1);
    }

    assertThat(PartitionCounts.sum(cells, partitions, new BitSet())).isEqualTo(40_000);
    long[] totals = PartitionCounts.addToTotals(new long[0], cells);
    assertThat(PartitionCounts.sumTotals(totals, partitions, new BitSet())).isEqualTo(40_000);

    for (int count = 1; count < 40_000; count++) {
      cells = PartitionCounts.add(cells, 3, /* flags= */ 0, -1);
    }
    assertThat(PartitionCounts.sum(cells)).isEqualTo(1);
  }
}
