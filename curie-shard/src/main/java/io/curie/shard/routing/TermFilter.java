package io.curie.shard.routing;

import io.curie.records.TermEntry;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One Bloom filter of term hashes per partition, stored bit-sliced: a row has one bit of each
 * filter, so the intersection of a hash's rows tests all partitions at once.
 */
final class TermFilter {
  private static final int ROWS_PER_HASH = 6;

  /** At this share of set bits, a lookup names 0.4% of the partitions in error. */
  private static final double SATURATED_BIT_SHARE = 0.4;

  private final int partitionCount;
  private final int wordsPerRow;
  private final int rowCount;
  private final long[] words;
  private final BitSet anyTermPartitions = new BitSet();
  private long setBitCount;

  TermFilter(int partitionCount, long sizeBytes) {
    this.partitionCount = partitionCount;
    wordsPerRow = Math.ceilDiv(partitionCount, Long.SIZE);
    rowCount = Math.toIntExact(Math.max(1, sizeBytes / Long.BYTES / wordsPerRow));
    words = new long[rowCount * wordsPerRow];
  }

  /** Returns the partition whose replicas keep {@code hash} in their directories. */
  static int getSlice(long hash, int partitionCount) {
    return (int) (hash % partitionCount);
  }

  void add(long entry) {
    long hash = TermEntry.getHash(entry);
    int partition = TermEntry.getPartition(entry);
    if (hash == TermEntry.ANY_TERM_HASH) {
      anyTermPartitions.set(partition);
      return;
    }
    long bit = 1L << (partition % Long.SIZE);
    for (int probe = 0; probe < ROWS_PER_HASH; probe++) {
      int index = getRowOffset(hash, probe) + partition / Long.SIZE;
      setBitCount += (words[index] & bit) == 0 ? 1 : 0;
      words[index] |= bit;
    }
  }

  /** Returns a superset of the partitions that were added with {@code hash}. */
  BitSet findPartitions(long hash) {
    long[] intersection = new long[wordsPerRow];
    Arrays.fill(intersection, -1);
    for (int probe = 0; probe < ROWS_PER_HASH; probe++) {
      int offset = getRowOffset(hash, probe);
      for (int word = 0; word < wordsPerRow; word++) {
        intersection[word] &= words[offset + word];
      }
    }
    BitSet partitions = BitSet.valueOf(intersection);
    partitions.or(anyTermPartitions);
    return partitions;
  }

  boolean isSaturated() {
    return setBitCount > SATURATED_BIT_SHARE * rowCount * partitionCount;
  }

  private int getRowOffset(long hash, int probe) {
    long mixed = (hash + probe * 0x9E3779B97F4A7C15L) * 0xFF51AFD7ED558CCDL;
    mixed = (mixed ^ mixed >>> Integer.SIZE) * 0xC4CEB9FE1A85EC53L;
    return (int) Math.unsignedMultiplyHigh(mixed, rowCount) * wordsPerRow;
  }
}
