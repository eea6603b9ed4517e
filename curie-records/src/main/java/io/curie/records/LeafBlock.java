package io.curie.records;

import java.util.ArrayList;
import java.util.List;

/** A new block of a {@link PostingTree}, with the leaf that summarizes it. */
record LeafBlock(byte[] lowerBound, byte[] block, Leaf leaf) {
  /** Keeps the leaves' lower bounds a small part of the index, also if its keys are long. */
  private static final int MIN_SPLIT_POSTING_COUNT = 16;

  private LeafBlock(byte[] lowerBound, byte[] block, long logPosition) {
    this(lowerBound, block, Leaf.summarize(lowerBound, block, logPosition));
  }

  /**
   * Returns {@code postings} as one block if they fit, and otherwise as blocks of equal size. They
   * must have exactly the changes below {@code logPosition}. Thread-safe.
   */
  static List<LeafBlock> splitPostings(
      byte[] lowerBound, byte[] postings, int maxBlockBytes, long logPosition) {
    if (postings.length <= maxBlockBytes) {
      return List.of(new LeafBlock(lowerBound, postings, logPosition));
    }
    int partCount = Math.ceilDiv(postings.length, maxBlockBytes);
    List<LeafBlock> blocks = new ArrayList<>(partCount);
    byte[] bound = lowerBound;
    for (var reader = new BlockReader(postings); reader.isValid(); ) {
      var part = new BlockWriter(maxBlockBytes);
      copyPart(reader, postings.length * (blocks.size() + 1L) / partCount, part);
      blocks.add(new LeafBlock(bound, part.toBytes(), logPosition));
      if (reader.isValid()) {
        bound = part.getSeparator(reader.toPosting().key());
      }
    }
    return blocks;
  }

  /**
   * Consumes the postings of {@code reader} up to {@code endOffset}, or more if those are few. No
   * bound could separate the postings that two {@link RecordVersions} have under one key.
   */
  private static void copyPart(BlockReader reader, long endOffset, BlockWriter part) {
    int postingCount = 0;
    while (reader.isValid()
        && (postingCount++ < MIN_SPLIT_POSTING_COUNT
            || reader.getEndOffset() <= endOffset
            || part.endsWith(reader.toPosting().key()))) {
      reader.appendTo(part);
      reader.advance();
    }
  }
}
