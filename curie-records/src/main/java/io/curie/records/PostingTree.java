package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;

import io.curie.crdt.TermRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The sorted postings of one index, as a buffer tree of height two (Arge, "The Buffer Tree"). The
 * list of {@link Leaf leaves} is in memory, and each leaf's postings are one block in the store. A
 * change reads nothing: it is appended to its leaf and to the {@link PostingLog}. A block is
 * rewritten once its leaf has collected many changes, or its oldest change must leave the log.
 *
 * <pre>
 * POSTING_BLOCKS  index id, lower bound        ->  block
 * POSTINGS        index id, 'h', lower bound   ->  leaf header
 * POSTINGS        index id, 'l', position      ->  log chunk
 * </pre>
 */
final class PostingTree {
  /** Keeps the leaves' lower bounds a small part of the index, also if its keys are long. */
  private static final int MIN_SPLIT_POSTING_COUNT = 16;

  /** A change adds at most one leaf to {@link #changedLeaves}, so two rewrites catch up. */
  private static final int MAX_EXPIRED_LEAVES_PER_CHANGE = 2;

  private static final int FLUSHED_LEAVES_PER_STEP = 4;
  private static final int READ_AHEAD_LEAF_COUNT = 64;

  /** Obsolete once the leaf at {@code lowerBound} has been rewritten. */
  private record ChangedLeaf(byte[] lowerBound, long firstChangePosition) {}

  private final Store store;
  private final BlockCache blockCache;
  private final byte[] headerPrefix;
  private final int maxBlockBytes;
  private final LeafList leaves = new LeafList();
  private final PostingView view;
  private final PostingLog log;

  /** In log order. */
  private final Queue<ChangedLeaf> changedLeaves = new ArrayDeque<>();

  /** The number of {@link #changedLeaves}, from the oldest, whose blocks were requested. */
  private int loadedLeafCount;

  /** The lower bounds of the leaves that wait in {@link #rewriteWhenLoaded}. */
  private final Set<byte[]> loadingBounds = new TreeSet<>(Arrays::compareUnsigned);

  private long maxLogBytes;
  private long flushPosition;

  /** The flush has yet to check the bounds up to this key; empty once it has checked all. */
  private byte[] sweepKey = {};

  private int generation;

  /** Opens the tree whose keys start with {@code idPrefix}, as the last checkpoint left it. */
  PostingTree(
      Store store, BlockCache blockCache, byte[] idPrefix, int maxBlockBytes, TagStates tagStates) {
    this.store = store;
    this.blockCache = blockCache;
    this.maxBlockBytes = maxBlockBytes;
    headerPrefix = concatenate(idPrefix, new byte[] {'h'});
    view = new PostingView(store, blockCache, idPrefix, leaves, tagStates);
    loadLeaves();
    long lastPosition = 0;
    for (int leafIndex = 0; leafIndex < leaves.size(); leafIndex++) {
      lastPosition = Math.max(lastPosition, leaves.get(leafIndex).getBlockPosition());
    }
    log = new PostingLog(store, concatenate(idPrefix, new byte[] {'l'}), lastPosition);
    log.replay(
        (change, position) -> {
          int leafIndex = leaves.find(change.key());
          if (position >= leaves.get(leafIndex).getBlockPosition()) {
            addToLeaf(leafIndex, change, change.encode(), position);
          }
        });
  }

  /** Bounds the log, and with it the changes in memory and the time to open the tree. */
  void setMaxLogBytes(long maxLogBytes) {
    this.maxLogBytes = maxLogBytes;
  }

  /** Returns the live postings. Cursors on them are invalid after the next change. */
  PostingView getView() {
    return view;
  }

  /** Returns the postings and records as of this call. Leaves are copied on their next change. */
  PostingView openSnapshot() {
    generation++;
    return new PostingView(
        store.openSnapshot(), null, view.idPrefix(), leaves.copy(), view.tagStates().copy());
  }

  /** Adds the keys of the uncached blocks at both ends of {@code range} to {@code blockKeys}. */
  void collectUncachedBlocks(TermRange range, List<byte[]> blockKeys) {
    int firstIndex = leaves.find(range.from());
    collectIfUncached(firstIndex, blockKeys);
    if (leaves.startsBelow(firstIndex + 1, range.toExclusive())) {
      collectIfUncached(leaves.find(range.toExclusive()), blockKeys);
    }
  }

  /** Adds a posting that is absent, or applies the removal of one that is present. */
  void applyChange(Posting change) {
    int leafIndex = leaves.find(change.key());
    byte[] entry = change.encode();
    Leaf leaf = addToLeaf(leafIndex, change, entry, log.getEndPosition());
    log.append(entry);
    if (leaf.getSortedBytes() > getMaxChangeBytes(leaf)) {
      rewriteWhenLoaded(leafIndex);
    }
    truncateLog(log.getEndPosition() - maxLogBytes, MAX_EXPIRED_LEAVES_PER_CHANGE);
  }

  /** Returns the keys of the blocks that one step of a scan from {@code position} reads. */
  List<byte[]> listScannedBlocks(byte[] position) {
    List<byte[]> blockKeys = new ArrayList<>();
    var budget = new StepBudget();
    for (int index = leaves.find(position);
        index < leaves.size() && !budget.isExhausted();
        index++) {
      blockKeys.add(getBlockKey(index));
      budget.chargeRow(leaves.get(index).getBlockBytes());
      budget.chargePostings(leaves.get(index).getPostingCount());
    }
    return blockKeys;
  }

  /**
   * Returns the keys of the blocks that the next {@link #flushStep} rewrites. For some values of
   * {@code stepIndex} it adds those of the following steps, which then share one wait for the disk.
   */
  List<byte[]> listFlushedBlocks(int stepIndex) {
    boolean readsAhead = stepIndex % (READ_AHEAD_LEAF_COUNT / FLUSHED_LEAVES_PER_STEP) == 0;
    int leafCount = readsAhead ? READ_AHEAD_LEAF_COUNT : FLUSHED_LEAVES_PER_STEP;
    IntStream leafIndexes =
        hasChangeBelow(flushPosition)
            ? changedLeaves.stream()
                .limit(leafCount)
                .mapToInt(leaf -> leaves.find(leaf.lowerBound()))
            : IntStream.iterate(leaves.find(sweepKey), index -> index > 0, index -> index - 1)
                .filter(index -> leaves.get(index).hasOrphanBound() || view.hasEndedTags(index))
                .limit(leafCount)
                .flatMap(index -> IntStream.of(index - 1, index));
    return leafIndexes.distinct().mapToObj(this::getBlockKey).toList();
  }

  /** Selects all changes so far for {@link #flushStep}. */
  void startFlush() {
    log.flush();
    flushPosition = log.getEndPosition();
    sweepKey = leaves.getLowerBound(leaves.size() - 1);
  }

  /**
   * Moves some selected changes from the log to the blocks, then resolves the tags of ended
   * generations and replaces the bounds that removed postings left. Returns true if nothing is
   * left.
   */
  boolean flushStep() {
    if (hasChangeBelow(flushPosition)) {
      truncateLog(flushPosition, FLUSHED_LEAVES_PER_STEP);
      sweepKey = leaves.getLowerBound(leaves.size() - 1);
      return false;
    }
    log.truncate(flushPosition);
    int leafIndex = leaves.find(sweepKey);
    for (int rewriteCount = 0;
        leafIndex > 0 && rewriteCount < FLUSHED_LEAVES_PER_STEP;
        leafIndex--) {
      rewriteCount += resolveLeaf(leafIndex) ? 1 : 0;
      if (leaves.get(leafIndex).hasOrphanBound()) {
        joinLeaves(leafIndex - 1);
        rewriteCount++;
      }
    }
    sweepKey = leaves.getLowerBound(leafIndex);
    return leafIndex == 0 && !resolveLeaf(0);
  }

  /**
   * Resolves the tags of {@code partition}, whose generation has ended, in up to {@code
   * maxLeafCount} leaves. Returns true if none is left.
   */
  boolean resolveTags(int partition, int maxLeafCount) {
    int leafCount = 0;
    for (int index = 0; index < leaves.size() && leafCount < maxLeafCount; index++) {
      if (leaves.get(index).mayHaveTags(other -> other == partition) && resolveLeaf(index)) {
        leafCount++;
      }
    }
    return leafCount < maxLeafCount;
  }

  /** Makes the store's content complete; must precede each checkpoint. */
  void flushLog() {
    log.flush();
  }

  /** Deletes the tree from the store. It must not be used afterward. */
  void drop() {
    loadingBounds.clear();
    store.deletePrefix(StoreTable.POSTING_BLOCKS, view.idPrefix());
    store.deletePrefix(StoreTable.POSTINGS, view.idPrefix());
  }

  private void collectIfUncached(int leafIndex, List<byte[]> blockKeys) {
    byte[] key = getBlockKey(leafIndex);
    if (!blockCache.contains(key)) {
      blockKeys.add(key);
    }
  }

  private byte[] getBlockKey(int leafIndex) {
    return view.encodeBlockKey(leaves.getLowerBound(leafIndex));
  }

  /** Relative to the block's size, so that removals cannot leave a long run of emptied leaves. */
  private int getMaxChangeBytes(Leaf leaf) {
    return Math.max(leaf.getBlockBytes(), maxBlockBytes / 4) / 2;
  }

  /** The leaf collects further changes while its block is loading. */
  private void rewriteWhenLoaded(int leafIndex) {
    byte[] lowerBound = leaves.getLowerBound(leafIndex);
    if (!store.isReadSlow(StoreTable.POSTING_BLOCKS)) {
      rewriteLeaf(leafIndex);
    } else if (loadingBounds.add(lowerBound)) {
      store.load(
          StoreTable.POSTING_BLOCKS,
          List.of(getBlockKey(leafIndex)),
          () -> {
            if (loadingBounds.remove(lowerBound)) {
              rewriteLeaf(leaves.find(lowerBound));
            }
          });
    }
  }

  private void loadLeaves() {
    try (StoreCursor rows = store.openPrefixCursor(StoreTable.POSTINGS, headerPrefix)) {
      while (rows.next()) {
        byte[] key = rows.getKey();
        byte[] lowerBound = Arrays.copyOfRange(key, headerPrefix.length, key.length);
        leaves.insert(leaves.size(), lowerBound, Leaf.decodeHeader(rows.getValue()));
      }
    }
    if (leaves.size() == 0) {
      leaves.insert(0, new byte[0], Leaf.summarize(new byte[0], new byte[0], 0));
    }
  }

  private Leaf addToLeaf(int leafIndex, Posting change, byte[] entry, long position) {
    Leaf current = leaves.get(leafIndex);
    Leaf leaf = current.toWritable(generation);
    if (!leaf.equals(current)) {
      leaves.set(leafIndex, leaf);
    }
    leaf.addChange(change, entry, position);
    leaves.addPartition(change.getPartition());
    if (leaf.getFirstChangePosition() == position) {
      changedLeaves.add(new ChangedLeaf(leaves.getLowerBound(leafIndex), position));
    }
    if (leaf.getUnsortedBytes() > maxBlockBytes / 4) {
      leaf.sortChanges();
    }
    return leaf;
  }

  /** Rewrites up to {@code maxLeafCount} leaves with changes below {@code position}. */
  private void truncateLog(long position, int maxLeafCount) {
    for (int leafCount = 0; leafCount < maxLeafCount && hasChangeBelow(position); leafCount++) {
      ChangedLeaf oldest = removeOldestChange();
      int leafIndex = leaves.find(oldest.lowerBound());
      if (leaves.get(leafIndex).getFirstChangePosition() == oldest.firstChangePosition()) {
        rewriteLeaf(leafIndex);
      }
    }
    ChangedLeaf next = changedLeaves.peek();
    log.truncate(next == null ? log.getEndPosition() : next.firstChangePosition());
  }

  /** Also loads the blocks that will expire next, so that no write waits for the disk. */
  private ChangedLeaf removeOldestChange() {
    ChangedLeaf oldest = changedLeaves.remove();
    loadedLeafCount = Math.max(0, loadedLeafCount - 1);
    if (loadedLeafCount < READ_AHEAD_LEAF_COUNT / 2
        && store.isReadSlow(StoreTable.POSTING_BLOCKS)) {
      List<byte[]> blockKeys =
          changedLeaves.stream()
              .limit(READ_AHEAD_LEAF_COUNT)
              .skip(loadedLeafCount)
              .map(leaf -> view.encodeBlockKey(leaf.lowerBound()))
              .toList();
      loadedLeafCount += blockKeys.size();
      store.load(StoreTable.POSTING_BLOCKS, blockKeys, () -> {});
    }
    return oldest;
  }

  private boolean hasChangeBelow(long position) {
    return !changedLeaves.isEmpty() && changedLeaves.element().firstChangePosition() < position;
  }

  /** Rewrites a leaf, and returns true, if it has tags of an ended generation. */
  private boolean resolveLeaf(int leafIndex) {
    boolean hasEndedTags = view.hasEndedTags(leafIndex);
    if (hasEndedTags) {
      replaceLeaf(leafIndex, mergeLeaves(leafIndex, 1));
    }
    return hasEndedTags;
  }

  /** Applies a leaf's changes to its block. A block that becomes small joins its neighbor. */
  private void rewriteLeaf(int leafIndex) {
    byte[] postings = mergeLeaves(leafIndex, 1);
    if (postings.length >= maxBlockBytes / 4 || leaves.size() == 1) {
      replaceLeaf(leafIndex, postings);
    } else {
      joinLeaves(Math.max(0, leafIndex - 1));
    }
  }

  /** Rewrites the leaf at {@code firstIndex} and the next one without the bound between them. */
  private void joinLeaves(int firstIndex) {
    byte[] postings = mergeLeaves(firstIndex, 2);
    byte[] removedBound = leaves.getLowerBound(firstIndex + 1);
    store.delete(StoreTable.POSTING_BLOCKS, view.encodeBlockKey(removedBound));
    store.delete(StoreTable.POSTINGS, concatenate(headerPrefix, removedBound));
    leaves.remove(firstIndex + 1);
    replaceLeaf(firstIndex, postings);
  }

  private byte[] mergeLeaves(int firstIndex, int leafCount) {
    var block = new BlockWriter(2 * maxBlockBytes);
    for (int leafIndex = firstIndex; leafIndex < firstIndex + leafCount; leafIndex++) {
      block.appendAll(view.withoutCache().readLeaf(leafIndex));
    }
    return block.toBytes();
  }

  /** Stores {@code postings} as one block if they fit, and otherwise as blocks of equal size. */
  private void replaceLeaf(int leafIndex, byte[] postings) {
    byte[] lowerBound = leaves.getLowerBound(leafIndex);
    if (postings.length <= maxBlockBytes) {
      leaves.set(leafIndex, writeBlock(lowerBound, postings));
      return;
    }
    int partCount = Math.ceilDiv(postings.length, maxBlockBytes);
    var reader = new BlockReader(postings);
    BlockWriter part = copyPart(reader, postings.length / partCount);
    leaves.set(leafIndex, writeBlock(lowerBound, part.toBytes()));
    for (int partIndex = 1; reader.isValid(); partIndex++) {
      lowerBound = part.getSeparator(reader.toPosting().key());
      part = copyPart(reader, postings.length * (partIndex + 1L) / partCount);
      leaves.insert(leafIndex + partIndex, lowerBound, writeBlock(lowerBound, part.toBytes()));
    }
  }

  /**
   * Consumes the postings of {@code reader} up to {@code endOffset}, or more if those are few. No
   * bound could separate the postings that two {@link RecordVersions} have under one key.
   */
  private BlockWriter copyPart(BlockReader reader, long endOffset) {
    var part = new BlockWriter(maxBlockBytes);
    int postingCount = 0;
    while (reader.isValid()
        && (postingCount++ < MIN_SPLIT_POSTING_COUNT
            || reader.getEndOffset() <= endOffset
            || part.endsWith(reader.toPosting().key()))) {
      reader.appendTo(part);
      reader.advance();
    }
    return part;
  }

  private Leaf writeBlock(byte[] lowerBound, byte[] block) {
    Leaf leaf = Leaf.summarize(lowerBound, block, log.getEndPosition());
    byte[] blockKey = view.encodeBlockKey(lowerBound);
    blockCache.remove(blockKey);
    store.put(StoreTable.POSTING_BLOCKS, blockKey, block);
    store.put(StoreTable.POSTINGS, concatenate(headerPrefix, lowerBound), leaf.encodeHeader());
    return leaf;
  }
}
