package io.curie.records;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts whole leaves whose many terms fall into few {@linkplain CountCells cells}, as timestamps
 * fall into weeks. It leaves a {@link Summary} in each leaf that it has read, so that a later count
 * with the same cells decodes at most that leaf's changes.
 */
final class CellCounter {
  private static final int MAX_SUMMARY_BYTES = 512;

  /**
   * The cells of a leaf under the mapping with {@code digest}. Counts are {@code bytes(cell)
   * varint(count)} for each cell.
   *
   * @param blockCounts null if a cursor is no slower
   * @param leafCounts those of the block with the changes that have {@code changesHash}, or null
   * @param other that of another mapping, so that two alternating counts both keep theirs
   */
  record Summary(
      HashCode digest,
      byte @Nullable [] blockCounts,
      @Nullable HashCode changesHash,
      byte @Nullable [] leafCounts,
      @Nullable Summary other) {
    Summary withOther(@Nullable Summary newOther) {
      return new Summary(digest, blockCounts, changesHash, leafCounts, newOther);
    }
  }

  private final CountCells cells;
  private final HashCode digest;
  private final int stopFlags;
  private final ObjLongConsumer<byte[]> consumer;

  /** {@code consumer} gets each cell's count in parts, none of which is negative. */
  CellCounter(CountCells cells, int stopFlags, ObjLongConsumer<byte[]> consumer) {
    this.cells = cells;
    this.stopFlags = stopFlags | Posting.TAGS;
    this.consumer = consumer;
    digest = cells.computeDigest();
  }

  /** Returns false if it has counted nothing, because the leaf needs a cursor. */
  boolean tryCountLeaf(PostingView view, int leafIndex, BitSet partitions, StepBudget budget) {
    byte[] encoded =
        view.leaves().get(leafIndex).mayHaveFlags(stopFlags)
            ? null
            : updateSummary(view, leafIndex, budget).leafCounts();
    if (encoded == null) {
      return false;
    }
    Map<byte[], Integer> counts = decodeCounts(encoded);
    budget.chargePostings(counts.size());
    if (!view.leaves().isCoveredBy(partitions)) {
      if (counts.size() > 1) {
        return false;
      }
      counts.replaceAll((_, _) -> view.countPostings(leafIndex, partitions));
    }
    counts.forEach(consumer::accept);
    return true;
  }

  private Summary updateSummary(PostingView view, int leafIndex, StepBudget budget) {
    Leaf leaf = view.leaves().get(leafIndex);
    Summary own = null;
    Summary other = null;
    for (Summary cached = leaf.getCellSummary(); cached != null; cached = cached.other()) {
      if (cached.digest().equals(digest)) {
        own = cached;
      } else if (other == null) {
        other = cached.withOther(null);
      }
    }
    Summary summary =
        addChanges(
            own == null ? summarizeBlock(view.readBlock(leafIndex), budget) : own, leaf, budget);
    if (!summary.equals(own)) {
      leaf.setCellSummary(summary.withOther(other));
    }
    return summary;
  }

  private Summary summarizeBlock(byte[] block, StepBudget budget) {
    budget.chargeRow(block.length);
    Map<byte[], Integer> counts = new TreeMap<>(Arrays::compareUnsigned);
    // A single run may span many leaves, which a cursor sums without reading their blocks.
    boolean hasSeveralRuns = addPostings(block, counts, budget) > 1;
    return new Summary(digest, hasSeveralRuns ? encodeCounts(counts) : null, null, null, null);
  }

  private Summary addChanges(Summary summary, Leaf leaf, StepBudget budget) {
    if (summary.blockCounts() == null) {
      return summary;
    }
    byte[] changes = leaf.sortChanges();
    budget.chargeValueTest();
    HashCode changesHash = Hashing.murmur3_128().hashBytes(changes);
    if (changesHash.equals(summary.changesHash())) {
      return summary;
    }
    Map<byte[], Integer> counts = decodeCounts(summary.blockCounts());
    var _ = addPostings(changes, counts, budget);
    return new Summary(digest, summary.blockCounts(), changesHash, encodeCounts(counts), null);
  }

  /**
   * Adds the postings and removals of {@code block} to {@code counts}; returns its number of runs.
   */
  private int addPostings(byte[] block, Map<byte[], Integer> counts, StepBudget budget) {
    int runCount = 0;
    for (var postings = new BlockReader(block); postings.isValid(); runCount++) {
      byte[] key = postings.toPosting().key();
      counts.merge(
          cells.getCell(key), postings.countBelow(cells.getRunEnd(key), null), Integer::sum);
      budget.chargeValueTest();
    }
    counts.values().removeIf(count -> count == 0);
    return runCount;
  }

  private static byte @Nullable [] encodeCounts(Map<byte[], Integer> counts) {
    var encoded = new ByteWriter();
    counts.forEach((cell, count) -> encoded.writeBytes(cell).writeVarInt(count));
    return encoded.size() <= MAX_SUMMARY_BYTES ? encoded.toByteArray() : null;
  }

  private static Map<byte[], Integer> decodeCounts(byte[] encoded) {
    Map<byte[], Integer> counts = new TreeMap<>(Arrays::compareUnsigned);
    for (var reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      counts.put(reader.readBytes(), reader.readVarInt());
    }
    return counts;
  }
}
