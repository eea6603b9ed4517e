package io.curie.records;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The merge of a leaf's changes into its block, on another thread. Its result is that of a rewrite
 * at its start, and is valid as long as the leaf's {@link Leaf#getMerge} returns this object.
 */
final class LeafMerge {
  /** A change that the leaf has received since the start, at {@code position} of the log. */
  record LaterChange(Posting change, long position) {}

  private final byte[] lowerBound;
  private final Leaf source;
  private final long logPosition;
  private final TagStates tagStates;
  private final List<LaterChange> laterChanges = new ArrayList<>();
  private List<LeafBlock> blocks = List.of();

  /** Nothing may change {@code source} or {@code tagStates} afterward. */
  LeafMerge(byte[] lowerBound, Leaf source, long logPosition, TagStates tagStates) {
    this.lowerBound = lowerBound;
    this.source = source;
    this.logPosition = logPosition;
    this.tagStates = tagStates;
  }

  byte[] getLowerBound() {
    return lowerBound;
  }

  List<LaterChange> getLaterChanges() {
    return laterChanges;
  }

  /** Computes {@link #getBlocks} from the leaf's {@code row}. Any thread may call it. */
  void computeBlocks(byte @Nullable [] row, int maxBlockBytes) {
    byte[] block = source.getBlockBytes() == 0 ? new byte[0] : PostingView.requireBlock(row);
    byte[] postings =
        new BlockWriter(2 * maxBlockBytes)
            .appendAll(source.readPostings(new BlockReader(block), tagStates))
            .toBytes();
    blocks = LeafBlock.splitPostings(lowerBound, postings, maxBlockBytes, logPosition);
  }

  List<LeafBlock> getBlocks() {
    return blocks;
  }
}
