package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.InconsistentIndexException;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory part of one key range of a {@link PostingTree}: a summary of its postings, and the
 * changes that its stored block lacks. Changes are appended unsorted, and sorted in batches.
 *
 * <pre>
 * header = varlong(log position) varint(block length) varint(flags) varint(n) n * int(count cell)
 * </pre>
 */
final class Leaf {
  private static final byte[] NO_CHANGES = {};
  private static final long NO_POSITION = -1;
  private static final int DETACHED_REVISION = -1;

  /** Above all postings' flags: the lower bound is not a prefix of the block's first key. */
  private static final int HAS_ORPHAN_BOUND = 1 << 30;

  /** The block contains exactly the changes below this position of the {@link PostingLog}. */
  private final long blockPosition;

  private final int blockBytes;
  private int flags;
  private int[] counts;
  private int postingCount;
  private byte[] sortedChanges = NO_CHANGES;

  /** The length of {@link #sortedChanges}, which saves a cache miss for each change. */
  private int sortedBytes;

  /** A bare array, which saves a cache miss for each change. It is reused after a sort. */
  private byte[] unsortedChanges = NO_CHANGES;

  private int unsortedBytes;

  /** Rises with each change of {@link #sortedChanges}. */
  private int sortCount;

  private long firstChangePosition = NO_POSITION;

  /** The number of snapshots that the tree had opened when it last owned this leaf alone. */
  private int revision;

  /** It is immutable and can be recomputed, so readers of snapshots may race. */
  private PrefixCounter.@Nullable Summary prefixSummary;

  /** Like {@link #prefixSummary}, of the block alone. */
  private CellCounter.@Nullable Summary cellSummary;

  /** Like {@link #prefixSummary}, for the last filter that no posting has passed. */
  private LeafFilter.@Nullable Rejection rejection;

  private @Nullable LeafMerge merge;

  private Leaf(long blockPosition, int blockBytes, int flags, int[] counts) {
    this.blockPosition = blockPosition;
    this.blockBytes = blockBytes;
    this.flags = flags;
    this.counts = counts;
    postingCount = PartitionCounts.sum(counts);
  }

  static Leaf summarize(byte[] lowerBound, byte[] block, long blockPosition) {
    var counts = new PartitionCounts.Builder();
    int flags = 0;
    for (var posting = new BlockReader(block); posting.isValid(); posting.advance()) {
      counts.addPosting(posting.getPartition(), posting.getFlags());
      flags |= posting.getFlags();
    }
    if ((flags & Posting.REMOVAL) != 0) {
      throw new InconsistentIndexException("an index lacks the posting of a stored record");
    }
    var leaf = new Leaf(blockPosition, block.length, flags, counts.toCells());
    var first = new BlockReader(block);
    byte[] boundEnd = StoreKeys.getPrefixEnd(lowerBound);
    if (lowerBound.length > 0
        && (!first.isValid() || (boundEnd != null && !first.isBelow(boundEnd)))) {
      leaf.flags |= HAS_ORPHAN_BOUND;
    }
    return leaf;
  }

  static Leaf decodeHeader(byte[] header) {
    var reader = new ByteReader(header);
    long blockPosition = reader.readVarLong();
    int blockBytes = reader.readVarInt();
    int flags = reader.readVarInt();
    int[] counts = new int[reader.readCount()];
    for (int index = 0; index < counts.length; index++) {
      counts[index] = reader.readInt();
    }
    return new Leaf(blockPosition, blockBytes, flags, counts);
  }

  /** Encodes a leaf that has no changes yet. */
  byte[] encodeHeader() {
    var writer = new ByteWriter().writeVarLong(blockPosition).writeVarInt(blockBytes);
    writer.writeVarInt(flags).writeVarInt(counts.length);
    for (int cell : counts) {
      writer.writeInt(cell);
    }
    return writer.toByteArray();
  }

  long getBlockPosition() {
    return blockPosition;
  }

  int getBlockBytes() {
    return blockBytes;
  }

  /** Returns the log position of the oldest change that the block lacks, or -1. */
  long getFirstChangePosition() {
    return firstChangePosition;
  }

  /** Returns false only if no posting has any of {@code postingFlags}. */
  boolean mayHaveFlags(int postingFlags) {
    return (flags & postingFlags) != 0;
  }

  /** Returns false only if no partition that satisfies {@code filter} has a tagged posting. */
  boolean mayHaveTags(IntPredicate filter) {
    return mayHaveFlags(Posting.TAGS) && PartitionCounts.hasTaggedCell(counts, filter);
  }

  boolean hasEndedTags(TagStates tagStates) {
    return mayHaveFlags(Posting.TAGS) && mayHaveTags(tagStates::hasEnded);
  }

  /** Returns the postings of this leaf: its {@code block} with its changes. */
  BlockMerger readPostings(BlockReader block, TagStates tagStates) {
    var postings = new BlockMerger(block, sortChanges());
    return hasEndedTags(tagStates) ? tagStates.resolve(postings, blockBytes) : postings;
  }

  /** Returns the merge whose result may replace this leaf. Only the tree's thread may call it. */
  @Nullable LeafMerge getMerge() {
    return merge;
  }

  /** Starts a merge of the changes so far, which supersedes any running one. */
  synchronized LeafMerge startMerge(byte[] lowerBound, long logPosition, TagStates tagStates) {
    var source = new Leaf(blockPosition, blockBytes, flags, counts.clone());
    source.sortedChanges = sortedChanges;
    source.unsortedChanges = Arrays.copyOf(unsortedChanges, unsortedBytes);
    source.unsortedBytes = unsortedBytes;
    merge = new LeafMerge(lowerBound, source, logPosition, tagStates);
    return merge;
  }

  /** Returns whether the lower bound is a part of a posting that has been removed. */
  boolean hasOrphanBound() {
    return (flags & HAS_ORPHAN_BOUND) != 0;
  }

  PrefixCounter.@Nullable Summary getPrefixSummary() {
    return prefixSummary;
  }

  void setPrefixSummary(PrefixCounter.Summary summary) {
    prefixSummary = summary;
  }

  CellCounter.@Nullable Summary getCellSummary() {
    return cellSummary;
  }

  void setCellSummary(CellCounter.Summary summary) {
    cellSummary = summary;
  }

  LeafFilter.@Nullable Rejection getRejection() {
    return rejection;
  }

  void setRejection(LeafFilter.Rejection newRejection) {
    rejection = newRejection;
  }

  int getFlags() {
    return flags;
  }

  /** See {@link PartitionCounts#addToTotals}. */
  long[] addToTotals(long[] totals) {
    return PartitionCounts.addToTotals(totals, counts);
  }

  int getPostingCount() {
    return postingCount;
  }

  void addPartitionsTo(BitSet partitions) {
    PartitionCounts.addPartitionsTo(counts, partitions);
  }

  int countPostings(BitSet partitions, BitSet publishedPartitions) {
    return PartitionCounts.sum(counts, partitions, publishedPartitions);
  }

  /** Returns this leaf, or a copy if a snapshot from before {@code treeRevision} may share it. */
  Leaf toWritable(int treeRevision) {
    if (revision == treeRevision) {
      return this;
    }
    var copy = new Leaf(blockPosition, blockBytes, flags, counts.clone());
    copy.sortedChanges = sortChanges();
    copy.sortedBytes = copy.sortedChanges.length;
    copy.sortCount = sortCount;
    copy.firstChangePosition = firstChangePosition;
    copy.prefixSummary = prefixSummary;
    copy.cellSummary = cellSummary;
    copy.rejection = rejection;
    copy.merge = merge;
    copy.revision = treeRevision;
    return copy;
  }

  /** Like {@link #toWritable}, for a snapshot that changes its own copy on any thread. */
  Leaf toDetached() {
    Leaf copy = toWritable(DETACHED_REVISION);
    copy.merge = null;
    return copy;
  }

  /** {@code entry} is the encoding of {@code change}. */
  void addChange(Posting change, ByteWriter entry, long position) {
    if (firstChangePosition == NO_POSITION) {
      firstChangePosition = position;
    }
    if (entry.size() > unsortedChanges.length - unsortedBytes) {
      unsortedChanges = Arrays.copyOf(unsortedChanges, 2 * (unsortedBytes + entry.size()) + 64);
    }
    System.arraycopy(entry.array(), 0, unsortedChanges, unsortedBytes, entry.size());
    unsortedBytes += entry.size();
    addToSummary(change.getPartition(), change.flags());
    if (merge != null) {
      merge.getLaterChanges().add(new LeafMerge.LaterChange(change, position));
    }
  }

  /** Adds strictly ascending {@code changes}. No merge may be running. */
  void addSortedChanges(List<Posting> changes, long position) {
    if (firstChangePosition == NO_POSITION) {
      firstChangePosition = position;
    }
    var block = new BlockWriter(changes.size() * changes.getFirst().key().length);
    for (Posting change : changes) {
      block.append(change);
      addToSummary(change.getPartition(), change.flags());
    }
    sortChanges();
    mergeChanges(block.toBytes());
  }

  private void mergeChanges(byte[] recent) {
    sortCount++;
    sortedChanges =
        new BlockWriter(sortedChanges.length + recent.length)
            .appendAll(new BlockMerger(sortedChanges, recent))
            .toBytes();
    sortedBytes = sortedChanges.length;
  }

  int getUnsortedBytes() {
    return unsortedBytes;
  }

  int getSortedBytes() {
    return sortedBytes;
  }

  /** Identifies the result of the preceding {@link #sortChanges}. */
  int getSortCount() {
    return sortCount;
  }

  /**
   * Returns the net effect of all changes, as a block. It is the only mutation of a leaf that
   * snapshots share, and their readers run on other threads.
   */
  synchronized byte[] sortChanges() {
    if (unsortedBytes == 0) {
      return sortedChanges;
    }
    byte[] recent = new UnsortedChanges(unsortedChanges, unsortedBytes).sortNetEffect();
    unsortedBytes = 0;
    mergeChanges(recent);
    return sortedChanges;
  }

  private void addToSummary(int partition, int postingFlags) {
    int change = (postingFlags & Posting.REMOVAL) == 0 ? 1 : -1;
    int[] updated = PartitionCounts.add(counts, partition, postingFlags, change);
    postingCount += change;
    if (updated.length != counts.length) {
      counts = updated; // Conditional, because a reference store into an old object is expensive.
    }
    flags |= postingFlags;
  }
}
