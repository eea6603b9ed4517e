package io.curie.records;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.IndexTerms;
import io.curie.crdt.TermRange;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the postings of all partitions by the first fields of their terms. It leaves a {@link
 * Summary} in each leaf whose block it has read, so that later counts read only that leaf's
 * changes.
 */
final class PrefixCounter {
  /** Keeps a summary below the size of the rest of its {@link Leaf}. */
  private static final int MAX_SUMMARY_BYTES = 256;

  /**
   * A block's prefixes of {@code fieldCount} fields.
   *
   * @param runs {@code bytes(prefix) varint(count)} for each, or null if they are too large
   */
  record Summary(int fieldCount, byte @Nullable [] runs) {}

  private final PostingView view;
  private final LeafList leaves;
  private final int fieldCount;
  private final int stopFlags;
  private final ObjLongConsumer<byte[]> consumer;

  /** The highest prefix that the current leaf has in the range. */
  private byte @Nullable [] lastPrefix;

  /** {@code consumer} gets a prefix's count in parts, some of which may be negative. */
  PrefixCounter(PostingView view, int fieldCount, int stopFlags, ObjLongConsumer<byte[]> consumer) {
    this.view = view;
    this.fieldCount = fieldCount;
    this.stopFlags = stopFlags | Posting.TAGS;
    this.consumer = consumer;
    leaves = view.leaves();
  }

  /**
   * Counts up to the first leaf that has any of the stop flags or too many prefixes, or until
   * {@code budget} is exhausted. Returns the rest of {@code range}, or null.
   *
   * @param range its end must not divide the postings of a prefix
   */
  @Nullable TermRange countRange(TermRange range, StepBudget budget) {
    byte[] end = range.toExclusive();
    int leafIndex = leaves.find(range.from());
    if (!tryCountLeaf(leafIndex, range, budget)) {
      return range;
    }
    do {
      leafIndex = countInnerLeaves(leafIndex + 1);
      if (!leaves.startsBelow(leafIndex, end)) {
        return null;
      }
    } while (!budget.isExhausted() && tryCountLeaf(leafIndex, range, budget));
    return new TermRange(leaves.getLowerBound(leafIndex), end);
  }

  /** Counts the leaves that have only {@link #lastPrefix}, and returns the index of the next. */
  private int countInnerLeaves(int firstIndex) {
    if (lastPrefix == null) {
      return firstIndex;
    }
    byte[] prefixEnd = getPrefixEnd(lastPrefix);
    if (!leaves.startsBelow(firstIndex + 1, prefixEnd)) {
      return firstIndex;
    }
    int lastIndex = leaves.find(prefixEnd);
    int leafIndex = firstIndex;
    long postingCount = 0;
    while (leafIndex < lastIndex && !leaves.get(leafIndex).mayHaveFlags(stopFlags)) {
      postingCount += leaves.get(leafIndex++).getPostingCount();
    }
    consumer.accept(lastPrefix, postingCount);
    return leafIndex;
  }

  /** Returns false if it has counted nothing, because the leaf needs a cursor. */
  private boolean tryCountLeaf(int leafIndex, TermRange range, StepBudget budget) {
    Leaf leaf = leaves.get(leafIndex);
    byte[] runs = leaf.mayHaveFlags(stopFlags) ? null : getSummary(leafIndex).runs();
    if (runs == null) {
      return false;
    }
    budget.chargeRow(leaf.getBlockBytes());
    byte[] start = leaves.startsBelow(leafIndex, range.from()) ? range.from() : new byte[0];
    lastPrefix = null;
    for (var reader = new ByteReader(runs); reader.hasRemaining(); ) {
      byte[] prefix = reader.readBytes();
      int postingCount = reader.readVarInt();
      if (!StoreKeys.isBelow(prefix, range.toExclusive())) {
        break;
      } else if (!StoreKeys.isBelow(prefix, start)) {
        addRun(prefix, postingCount);
      } else if (Arrays.mismatch(prefix, start) == prefix.length) {
        return false; // An earlier step has counted a part of this run.
      }
    }
    countChanges(leaf, start, range.toExclusive());
    return true;
  }

  private void countChanges(Leaf leaf, byte[] start, byte[] end) {
    var changes = new BlockReader(leaf.sortChanges());
    changes.skipTo(start);
    while (changes.isValid() && changes.isBelow(end)) {
      byte[] prefix = copyPrefix(changes);
      addRun(prefix, changes.countBelow(getPrefixEnd(prefix), null));
    }
  }

  private void addRun(byte[] prefix, int postingCount) {
    consumer.accept(prefix, postingCount);
    if (lastPrefix == null || StoreKeys.isBelow(lastPrefix, prefix)) {
      lastPrefix = prefix;
    }
  }

  private Summary getSummary(int leafIndex) {
    Leaf leaf = leaves.get(leafIndex);
    Summary summary = leaf.getPrefixSummary();
    if (summary == null || summary.fieldCount() != fieldCount) {
      var block = new BlockReader(view.readBlock(leafIndex));
      var runs = new ByteWriter();
      while (block.isValid()
          && block.isBelow(ConflictPostings.PREFIX)
          && runs.size() <= MAX_SUMMARY_BYTES) {
        byte[] prefix = copyPrefix(block);
        runs.writeBytes(prefix).writeVarInt(block.countBelow(getPrefixEnd(prefix), null));
      }
      summary =
          new Summary(fieldCount, runs.size() <= MAX_SUMMARY_BYTES ? runs.toByteArray() : null);
      leaf.setPrefixSummary(summary);
    }
    return summary;
  }

  private byte[] copyPrefix(BlockReader posting) {
    byte[] key = posting.toPosting().key();
    return Arrays.copyOf(key, IndexTerms.getPrefixLength(key, fieldCount));
  }

  private static byte[] getPrefixEnd(byte[] prefix) {
    return requireNonNull(StoreKeys.getPrefixEnd(prefix));
  }
}
