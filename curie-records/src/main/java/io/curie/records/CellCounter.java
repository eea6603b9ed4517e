package io.curie.records;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.curie.crdt.NumberSummary;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts whole leaves whose many terms fall into few {@linkplain CountCells cells}, as timestamps
 * fall into weeks. It leaves a {@link Summary} in each leaf that it has read, so that a later count
 * with the same cells decodes at most that leaf's changes. A minimum cannot be subtracted, so an
 * aggregate decodes a changed leaf whole.
 */
final class CellCounter {
  private static final int MAX_SUMMARY_BYTES = 512;

  /** Receives a part of a group's records, whose count is not negative. */
  interface GroupConsumer {
    void accept(byte[] group, long recordCount, NumberSummary numbers);
  }

  private record GroupPart(long recordCount, NumberSummary numbers) {
    GroupPart add(GroupPart other) {
      return new GroupPart(recordCount + other.recordCount, numbers.add(other.numbers));
    }
  }

  /**
   * The cells of a leaf under the mapping with {@code digest}.
   *
   * @param blockCounts {@code bytes(cell) varint(count)} for each cell of the block; empty for an
   *     aggregate, and null if a cursor is no slower
   * @param leafCounts {@code bytes(group) varlong(count) NumberSummary} for each group of the block
   *     with the changes that have {@code changesHash}, or null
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
  private final GroupConsumer consumer;

  CellCounter(CountCells cells, int stopFlags, GroupConsumer consumer) {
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
    boolean isCovered = view.leaves().isCoveredBy(partitions);
    if (!isCovered && cells.isAggregated()) {
      return false;
    }
    for (var reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      byte[] group = reader.readBytes();
      long recordCount = reader.readVarLong();
      NumberSummary numbers = NumberSummary.decode(reader);
      if (!isCovered && reader.hasRemaining()) {
        return false; // The partitions' shares of several groups are unknown.
      }
      budget.chargePostings(1);
      consumer.accept(
          group, isCovered ? recordCount : view.countPostings(leafIndex, partitions), numbers);
    }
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
            own == null ? summarizeBlock(view.readBlock(leafIndex), budget) : own,
            view,
            leafIndex,
            budget);
    if (!summary.equals(own)) {
      leaf.setCellSummary(summary.withOther(other));
    }
    return summary;
  }

  private Summary summarizeBlock(byte[] block, StepBudget budget) {
    budget.chargeRow(block.length);
    // A single run may span many leaves, which a cursor sums without reading their blocks.
    byte[] blockCounts = hasSeveralRuns(block) ? new byte[0] : null;
    if (blockCounts != null && !cells.isAggregated()) {
      Map<byte[], Integer> counts = new TreeMap<>(Arrays::compareUnsigned);
      addPostings(block, counts, budget);
      blockCounts = encodeCounts(counts);
    }
    return new Summary(digest, blockCounts, null, null, null);
  }

  private boolean hasSeveralRuns(byte[] block) {
    var postings = new BlockReader(block);
    if (postings.isValid()) {
      postings.skipTo(cells.getRunEnd(postings.toPosting().key()));
    }
    return postings.isValid();
  }

  private Summary addChanges(Summary summary, PostingView view, int leafIndex, StepBudget budget) {
    if (summary.blockCounts() == null) {
      return summary;
    }
    byte[] changes = view.leaves().get(leafIndex).sortChanges();
    budget.chargeValueTest();
    HashCode changesHash = Hashing.murmur3_128().hashBytes(changes);
    if (changesHash.equals(summary.changesHash())) {
      return summary;
    }
    Map<byte[], Integer> counts = decodeCounts(summary.blockCounts());
    if (cells.isAggregated()) {
      byte[] block = view.readBlock(leafIndex);
      budget.chargeRow(block.length);
      addPostings(block, counts, budget);
    }
    addPostings(changes, counts, budget);
    return new Summary(digest, summary.blockCounts(), changesHash, encodeGroups(counts), null);
  }

  private byte @Nullable [] encodeGroups(Map<byte[], Integer> counts) {
    Map<byte[], GroupPart> parts = new TreeMap<>(Arrays::compareUnsigned);
    counts.forEach(
        (cell, count) ->
            parts.merge(
                cells.getGroup(cell),
                new GroupPart(count, cells.getNumbers(cell, count)),
                GroupPart::add));
    var encoded = new ByteWriter();
    parts.forEach(
        (group, part) ->
            part.numbers().encode(encoded.writeBytes(group).writeVarLong(part.recordCount())));
    return encoded.size() <= MAX_SUMMARY_BYTES ? encoded.toByteArray() : null;
  }

  /** Adds the postings and removals of {@code block} to {@code counts}. */
  private void addPostings(byte[] block, Map<byte[], Integer> counts, StepBudget budget) {
    for (var postings = new BlockReader(block); postings.isValid(); ) {
      byte[] key = postings.toPosting().key();
      counts.merge(
          cells.getCell(key), postings.countBelow(cells.getRunEnd(key), null), Integer::sum);
      budget.chargeValueTest();
    }
    counts.values().removeIf(count -> count == 0);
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
