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
 * Summary} in each leaf whose block it has read, so that later counts read at most that leaf's
 * changes.
 */
final class PrefixCounter {
  /** Keeps a summary below the size of the rest of its {@link Leaf}. */
  private static final int MAX_SUMMARY_BYTES = 256;

  /**
   * A leaf's prefixes of {@code fieldCount} fields, as {@code bytes(prefix) varint(count)} for
   * each.
   *
   * @param blockRuns those of the block, or null if they are too large
   * @param sortCount the {@link Leaf#getSortCount} at which {@code runs} was computed
   * @param runs those of the block with its changes; a count may be 0
   */
  record Summary(
      int fieldCount, byte @Nullable [] blockRuns, int sortCount, byte @Nullable [] runs) {}

  private final PostingView view;
  private final LeafList leaves;
  private final int fieldCount;
  private final int stopFlags;
  private final ObjLongConsumer<byte[]> consumer;

  /** The highest prefix that has been counted. */
  private byte @Nullable [] lastPrefix;

  /** The postings of {@link #lastPrefix} that the consumer has not received. */
  private long pendingCount;

  /** {@code consumer} gets the prefixes in ascending order, with their counts. */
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
    TermRange rest = countLeaves(range, budget);
    flushCount();
    return rest;
  }

  private @Nullable TermRange countLeaves(TermRange range, StepBudget budget) {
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
    LeafList.Span inner =
        leaves.countPostings(
            firstIndex,
            leaves.find(prefixEnd),
            stopFlags,
            leaves.getPartitions(),
            view.tagStates().publishedPartitions());
    pendingCount += inner.postingCount();
    return inner.endIndex();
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

    return true;
  }

  private void addRun(byte[] prefix, int postingCount) {
    if (!Arrays.equals(prefix, lastPrefix)) {
      flushCount();
      lastPrefix = prefix;
    }
    pendingCount += postingCount;
  }

  private void flushCount() {
    if (lastPrefix != null) {
      consumer.accept(lastPrefix, pendingCount);
      pendingCount = 0;
    }
  }

  private Summary getSummary(int leafIndex) {
    Leaf leaf = leaves.get(leafIndex);
    Summary summary = leaf.getPrefixSummary();
    if (summary == null || summary.fieldCount() != fieldCount) {
      summary = new Summary(fieldCount, summarizeBlock(view.readBlock(leafIndex)), -1, null);
      leaf.setPrefixSummary(summary);
    }
    byte[] blockRuns = summary.blockRuns();
    if (blockRuns != null) {
      byte[] changes = leaf.sortChanges();
      if (summary.sortCount() != leaf.getSortCount()) {
        summary =
            new Summary(
                fieldCount,
                blockRuns,
                leaf.getSortCount(),
                changes.length == 0 ? blockRuns : addChanges(blockRuns, changes));
        leaf.setPrefixSummary(summary);
      }
    }
    return summary;
  }

  private byte @Nullable [] summarizeBlock(byte[] block) {
    var postings = new BlockReader(block);
    var runs = new ByteWriter();
    while (hasPrefix(postings) && runs.size() <= MAX_SUMMARY_BYTES) {
      byte[] prefix = copyPrefix(postings);
      runs.writeBytes(prefix).writeVarInt(postings.countBelow(getPrefixEnd(prefix), null));
    }
    return runs.size() <= MAX_SUMMARY_BYTES ? runs.toByteArray() : null;
  }

  private byte[] addChanges(byte[] blockRuns, byte[] sortedChanges) {
    var changes = new BlockReader(sortedChanges);
    var reader = new ByteReader(blockRuns);
    var runs = new ByteWriter(blockRuns.length + 32);
    byte[] stored = reader.hasRemaining() ? reader.readBytes() : null;
    while (stored != null || hasPrefix(changes)) {
      boolean isStored = stored != null && !(changes.isValid() && changes.isBelow(stored));
      byte[] prefix = isStored ? requireNonNull(stored) : copyPrefix(changes);
      int postingCount = changes.countBelow(getPrefixEnd(prefix), null);
      if (isStored) {
        postingCount += reader.readVarInt();
        stored = reader.hasRemaining() ? reader.readBytes() : null;
      }
      runs.writeBytes(prefix).writeVarInt(postingCount);
    }
    return runs.toByteArray();
  }

  private static boolean hasPrefix(BlockReader postings) {
    return postings.isValid() && postings.isBelow(ConflictPostings.PREFIX);
  }

  private byte[] copyPrefix(BlockReader posting) {
    byte[] key = posting.toPosting().key();
    return Arrays.copyOf(key, IndexTerms.getPrefixLength(key, fieldCount));
  }

  private static byte[] getPrefixEnd(byte[] prefix) {
    return requireNonNull(StoreKeys.getPrefixEnd(prefix));
  }
}
