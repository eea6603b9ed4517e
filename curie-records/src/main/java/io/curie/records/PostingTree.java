package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;

import io.curie.crdt.TermRange;
import io.curie.protocol.ByteWriter;
import io.curie.storage.KeySnapshot;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sorted postings of one index, as a buffer tree of height two (Arge, "The Buffer Tree"). The
 * list of {@link Leaf leaves} is in memory, and each leaf's postings are one block in the store. A
 * change reads nothing: it is appended to its leaf and to the {@link PostingLog}. A block is
 * rewritten once its leaf has collected many changes, or its oldest change must leave the log.
 * Another thread computes it, as a {@link LeafMerge}, unless that thread does not keep up.
 *
 * <pre>
 * POSTING_BLOCKS  index id, lower bound        ->  block
 * POSTINGS        index id, 'h', lower bound   ->  leaf header
 * POSTINGS        index id, 'l', position      ->  log chunk
 * </pre>
 */
final class PostingTree {
  /** A change adds at most one leaf to {@link #changedLeaves}, so two rewrites catch up. */
  private static final int MAX_EXPIRED_LEAVES_PER_CHANGE = 2;

  private static final int FLUSHED_LEAVES_PER_STEP = 4;
  private static final int READ_AHEAD_LEAF_COUNT = 64;

  /** The merges that share a snapshot, a read and two hand-offs between threads. */
  private static final int BATCH_LEAF_COUNT = 16;

  // Beyond either bound, a leaf is rewritten without waiting for another thread.
  private static final int MAX_CHANGED_BLOCKS_PER_LEAF = 2;
  private static final int MAX_LATER_CHANGE_COUNT = 512;

  // Beyond either bound, a run waits for a merge.
  private static final int MAX_RUN_BLOCKS_PER_LEAF = 4;
  private static final int MAX_DUE_LEAF_COUNT = 4 * BATCH_LEAF_COUNT;

  private static final int MAX_SCANNED_LEAF_COUNT = 1024;

  private final Store store;
  private final BlockCache blockCache;
  private final byte[] headerPrefix;
  private final int maxBlockBytes;
  private final LeafList leaves = new LeafList();
  private final PostingView view;
  private final PostingLog log;
  private final PostingLogBudget budget;

  /** The lower bounds of the leaves with changes, by the log position of their oldest change. */
  private final NavigableMap<Long, byte[]> changedLeaves = new TreeMap<>();

  /** The first key of {@link #changedLeaves}, which each change would otherwise search for. */
  private long oldestPosition = Long.MAX_VALUE;

  /** The encoding of the last change that a leaf has received. */
  private final ByteWriter lastEntry = new ByteWriter();

  /** The keys in {@link #changedLeaves} of the leaves that wait for a batch. */
  private final NavigableSet<Long> duePositions = new TreeSet<>();

  /** The {@link #changedLeaves} below this position have been due. */
  private long expiredPosition;

  private final List<Runnable> batchCallbacks = new ArrayList<>();

  /** Includes those of a sweep, which {@link #isBatchRunning} does not. */
  private int runningBatchCount;

  private boolean isBatchRunning;
  private boolean isDropped;
  private long flushPosition;

  /** The flush has yet to check the bounds up to this key; empty once it has checked all. */
  private byte[] sweepKey = {};

  private int revision;

  /** Opens the tree whose keys start with {@code idPrefix}, as the last checkpoint left it. */
  PostingTree(
      Store store,
      BlockCache blockCache,
      byte[] idPrefix,
      int maxBlockBytes,
      TagStates tagStates,
      PostingLogBudget budget) {
    this.store = store;
    this.budget = budget;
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
            addToLeaf(leafIndex, change, position);
          }
        });
    budget.addTree(this);
  }

  /** Returns the current limit of {@link #getChargedBytes}. */
  long getMaxLogBytes() {
    return budget.getLimitBytes();
  }

  /** Returns the part of the log that leaves need, and that counts toward the budget's capacity. */
  long getChargedBytes() {
    return Math.max(0, getChargedEndPosition() - Math.min(oldestPosition, log.getEndPosition()));
  }

  long getTaggedBytes() {
    return log.getTaggedBytes();
  }

  /** Runs {@code callback} after the next batch of merges ends, or now if none is running. */
  void awaitBatch(Runnable callback) {
    if (runningBatchCount > 0) {
      batchCallbacks.add(callback);
    } else {
      callback.run();
    }
  }

  /** Returns the live postings. Cursors on them are invalid after the next change. */
  PostingView getView() {
    return view;
  }

  /** Returns the postings and records as of this call. Leaves are copied on their next change. */
  PostingView openSnapshot() {
    return openSnapshot(store.openSnapshot());
  }

  /** Like {@link #openSnapshot()}, with a {@code snapshot} of the store from this moment. */
  PostingView openSnapshot(StoreSnapshot snapshot) {
    revision++;
    return new PostingView(snapshot, null, view.idPrefix(), leaves.copy(), view.tagStates().copy());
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
    Leaf leaf = addToLeaf(leafIndex, change, log.getEndPosition());
    log.append(lastEntry, change.hasTag() ? lastEntry.size() : 0);
    LeafMerge merge = leaf.getMerge();
    int changeBytes = leaf.getSortedBytes();
    boolean isUrgent = false;
    if (changeBytes > MAX_CHANGED_BLOCKS_PER_LEAF * maxBlockBytes
        || (merge != null && merge.getLaterChanges().size() > MAX_LATER_CHANGE_COUNT)) {
      rewriteLeaf(leafIndex);
    } else if (merge == null && changeBytes > getMaxChangeBytes(leaf)) {
      duePositions.add(leaf.getFirstChangePosition());
      isUrgent = changeBytes > getMaxChangeBytes(leaf) + getHalfBlockBytes(leaf);
    }
    boundLog(1, isUrgent);
    budget.recordChanges(this, 1);
  }

  /** Returns false if the leaf of {@code key} cannot take an {@link #applyRun} before a batch. */
  boolean prepareRun(byte[] key) {
    Leaf leaf = leaves.get(leaves.find(key));
    if (leaf.getMerge() == null
        && leaf.getSortedBytes() > MAX_RUN_BLOCKS_PER_LEAF * maxBlockBytes) {
      duePositions.add(leaf.getFirstChangePosition());
      startBatchIfDue(/* isUrgent= */ true);
      return false;
    }
    return leaf.getMerge() == null && !(isBatchRunning && duePositions.size() > MAX_DUE_LEAF_COUNT);
  }

  /** Returns the bound that follows the leaf of {@code key}, or null for the last leaf. */
  byte @Nullable [] findLeafEnd(byte[] key) {
    int nextIndex = leaves.find(key) + 1;
    return nextIndex == leaves.size() ? null : leaves.getLowerBound(nextIndex);
  }

  /** Like {@link #applyChange}, for strictly ascending changes of one {@link #prepareRun} leaf. */
  void applyRun(List<Posting> run) {
    int leafIndex = leaves.find(run.getFirst().key());
    Leaf leaf = getWritableLeaf(leafIndex, log.getEndPosition());
    leaf.addSortedChanges(run, log.getEndPosition());
    lastEntry.truncate(0);
    int taggedBytes = 0;
    for (Posting change : run) {
      int startOffset = lastEntry.size();
      change.encode(lastEntry);
      taggedBytes += change.hasTag() ? lastEntry.size() - startOffset : 0;
      leaves.addPartition(change.getPartition());
    }
    log.append(lastEntry, taggedBytes);
    if (leaf.getSortedBytes() > getMaxChangeBytes(leaf)) {
      duePositions.add(leaf.getFirstChangePosition());
    }
    boundLog(run.size(), /* isUrgent= */ false);
    budget.recordChanges(this, run.size());
  }

  /** Makes room for {@code changeCount} changes, of this tree or of others with the same budget. */
  void boundLog(int changeCount, boolean isUrgent) {
    int maxLeafCount = MAX_EXPIRED_LEAVES_PER_CHANGE * changeCount;
    truncateLog(getChargedEndPosition() - getMaxLogBytes(), maxLeafCount);
    expireChanges(maxLeafCount);
    startBatchIfDue(isUrgent);
  }

  /**
   * Merges the next few leaves from {@code position} that have tags of an ended revision. Then it
   * passes the next position to {@code onMerged}, or an empty one after the last leaf.
   */
  void mergeTaggedLeaves(byte[] position, TagSweep.Pacer pacer, Consumer<byte[]> onMerged) {
    List<byte[]> lowerBounds = new ArrayList<>();
    int index = isDropped ? leaves.size() : leaves.find(position);
    int endIndex = Math.min(leaves.size(), index + MAX_SCANNED_LEAF_COUNT);
    for (; index < endIndex && lowerBounds.size() < BATCH_LEAF_COUNT; index++) {
      if (view.hasEndedTags(index)) {
        lowerBounds.add(leaves.getLowerBound(index));
      }
    }
    byte[] nextPosition = index == leaves.size() ? new byte[0] : leaves.getLowerBound(index);
    runBatch(lowerBounds, pacer::runOffThread, () -> onMerged.accept(nextPosition));
  }

  /** Returns the keys of the blocks that one step of a scan from {@code position} reads. */
  List<byte[]> listScannedBlocks(byte[] position) {
    List<byte[]> blockKeys = new ArrayList<>();
    var step = new StepBudget();
    for (int index = leaves.find(position); index < leaves.size() && !step.isExhausted(); index++) {
      blockKeys.add(getBlockKey(index));
      step.chargeRow(leaves.get(index).getBlockBytes());
      step.chargePostings(leaves.get(index).getPostingCount());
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
            ? changedLeaves.values().stream().limit(leafCount).mapToInt(leaves::find)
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
   * revisions and replaces the bounds that removed postings left. Returns true if nothing is left.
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
   * Resolves the tags of {@code partition}, whose revision has ended, in up to {@code maxLeafCount}
   * leaves. Returns true if none is left.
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
    isDropped = true;
    budget.removeTree(this);
    duePositions.clear();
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

  /** A leaf with tags collects more changes, because the {@link TagSweep} will rewrite it. */
  private int getMaxChangeBytes(Leaf leaf) {
    return leaf.mayHaveFlags(Posting.TAGS)
        ? Math.min(3 * getHalfBlockBytes(leaf), maxBlockBytes + maxBlockBytes / 4)
        : getHalfBlockBytes(leaf);
  }

  /** Relative to the block's size, so that removals cannot leave a long run of emptied leaves. */
  private int getHalfBlockBytes(Leaf leaf) {
    return Math.max(leaf.getBlockBytes(), maxBlockBytes / 4) / 2;
  }

  private long getChargedEndPosition() {
    return log.getEndPosition() - budget.getExemptBytes(log.getTaggedBytes());
  }

  /** Returns the position below which changes are in the oldest of {@code partCount} parts. */
  private long getExpiryPosition(int partCount) {
    return getChargedEndPosition() - getMaxLogBytes() + getMaxLogBytes() / partCount;
  }

  /** Makes the leaves due whose oldest changes must soon leave the log. */
  private void expireChanges(int maxLeafCount) {
    long endPosition = getExpiryPosition(PostingLogBudget.LOG_PART_COUNT);
    for (int count = 0; count < maxLeafCount && expiredPosition < endPosition; count++) {
      Long position = changedLeaves.ceilingKey(expiredPosition);
      expiredPosition = position == null ? log.getEndPosition() : position;
      if (expiredPosition < endPosition) {
        duePositions.add(expiredPosition++);
      }
    }
  }

  /**
   * An incomplete batch starts if {@code isUrgent}, or if half of a leaf's time has passed. A batch
   * also takes the leaves whose tags queries have to resolve, which the sweep may reach in minutes.
   */
  void startBatchIfDue(boolean isUrgent) {
    long urgentPosition = getExpiryPosition(2 * PostingLogBudget.LOG_PART_COUNT);
    boolean hasDueBatch =
        !duePositions.isEmpty()
            && (isUrgent
                || duePositions.size() >= BATCH_LEAF_COUNT
                || (hasChangeBelow(urgentPosition) && duePositions.first() < urgentPosition));
    if (isBatchRunning || isDropped || !(hasDueBatch || leaves.hasResolution())) {
      return;
    }
    Set<byte[]> lowerBounds = new TreeSet<>(Arrays::compareUnsigned);
    while (lowerBounds.size() < 2 * BATCH_LEAF_COUNT && !duePositions.isEmpty()) {
      lowerBounds.add(changedLeaves.get(duePositions.pollFirst()));
    }
    while (lowerBounds.size() < 3 * BATCH_LEAF_COUNT && leaves.hasResolution()) {
      int leafIndex = leaves.removeResolution();
      if (view.hasEndedTags(leafIndex) && leaves.get(leafIndex).getMerge() == null) {
        lowerBounds.add(leaves.getLowerBound(leafIndex));
      }
    }
    if (lowerBounds.isEmpty()) {
      return;
    }
    isBatchRunning = true;
    runBatch(
        List.copyOf(lowerBounds),
        store::readInBackground,
        () -> {
          isBatchRunning = false;
          startBatchIfDue(/* isUrgent= */ false);
        });
  }

  /** Merges the leaves at {@code lowerBounds} through {@code executor}, and installs them. */
  private void runBatch(
      List<byte[]> lowerBounds,
      BiConsumer<Supplier<List<LeafMerge>>, Consumer<List<LeafMerge>>> executor,
      Runnable onInstalled) {
    TagStates tagStates = view.tagStates().copy();
    List<LeafMerge> merges = new ArrayList<>();
    for (byte[] bound : lowerBounds) {
      merges.add(leaves.get(leaves.find(bound)).startMerge(bound, log.getEndPosition(), tagStates));
    }
    KeySnapshot blocks =
        store.openSnapshot(
            StoreTable.POSTING_BLOCKS, lowerBounds.stream().map(view::encodeBlockKey).toList());
    runningBatchCount++;
    executor.accept(
        () -> {
          IntFunction<byte @Nullable []> rows = blocks.readValues();
          for (int index = 0; index < merges.size(); index++) {
            merges.get(index).computeBlocks(rows.apply(index), maxBlockBytes);
          }
          return merges;
        },
        computed -> {
          blocks.close();
          computed.forEach(this::installMerge);
          runningBatchCount--;
          onInstalled.run();
          List<Runnable> callbacks = List.copyOf(batchCallbacks);
          batchCallbacks.clear();
          callbacks.forEach(Runnable::run);
        });
  }

  /** Ignores {@code merge} if its leaf has been rewritten since its start. */
  private void installMerge(LeafMerge merge) {
    int leafIndex = leaves.find(merge.getLowerBound());
    if (isDropped || !merge.equals(leaves.get(leafIndex).getMerge())) {
      return;
    }
    replaceLeaf(leafIndex, merge.getBlocks());
    for (LeafMerge.LaterChange later : merge.getLaterChanges()) {
      Posting change = later.change();
      addToLeaf(leaves.find(change.key()), change, later.position());
    }
    if (merge.getBlocks().size() == 1 && needsJoin(leaves.get(leafIndex).getBlockBytes())) {
      joinLeaves(Math.max(0, leafIndex - 1));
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

  /** Returns the leaf, which must then get a change at {@code position} of the log. */
  private Leaf getWritableLeaf(int leafIndex, long position) {
    Leaf current = leaves.get(leafIndex);
    Leaf leaf = current.toWritable(revision);
    if (!leaf.equals(current)) {
      leaves.set(leafIndex, leaf);
    }
    leaves.invalidateGroup(leafIndex);
    if (leaf.getFirstChangePosition() < 0) {
      changedLeaves.put(position, leaves.getLowerBound(leafIndex));
      oldestPosition = Math.min(oldestPosition, position);
    }
    return leaf;
  }

  private Leaf addToLeaf(int leafIndex, Posting change, long position) {
    Leaf leaf = getWritableLeaf(leafIndex, position);
    lastEntry.truncate(0);
    change.encode(lastEntry);
    leaf.addChange(change, lastEntry, position);
    leaves.addPartition(change.getPartition());
    if (leaf.getUnsortedBytes() > maxBlockBytes / 4) {
      leaf.sortChanges();
    }
    return leaf;
  }

  /** Rewrites up to {@code maxLeafCount} leaves with changes below {@code position}. */
  private void truncateLog(long position, int maxLeafCount) {
    for (int leafCount = 0; leafCount < maxLeafCount && hasChangeBelow(position); leafCount++) {
      rewriteLeaf(leaves.find(changedLeaves.sequencedValues().getFirst()));
    }
    log.truncate(Math.min(log.getEndPosition(), oldestPosition));
  }

  private boolean hasChangeBelow(long position) {
    return oldestPosition < position;
  }

  /** Rewrites a leaf, and returns true, if it has tags of an ended revision. */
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
    if (needsJoin(postings.length)) {
      joinLeaves(Math.max(0, leafIndex - 1));
    } else {
      replaceLeaf(leafIndex, postings);
    }
  }

  private boolean needsJoin(int blockBytes) {
    return blockBytes < maxBlockBytes / 4 && leaves.size() > 1;
  }

  /** Rewrites the leaf at {@code firstIndex} and the next one without the bound between them. */
  private void joinLeaves(int firstIndex) {
    byte[] postings = mergeLeaves(firstIndex, 2);
    byte[] removedBound = leaves.getLowerBound(firstIndex + 1);
    store.delete(StoreTable.POSTING_BLOCKS, view.encodeBlockKey(removedBound));
    store.delete(StoreTable.POSTINGS, concatenate(headerPrefix, removedBound));
    releaseChanges(firstIndex + 1);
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

  private void replaceLeaf(int leafIndex, byte[] postings) {
    byte[] lowerBound = leaves.getLowerBound(leafIndex);
    replaceLeaf(
        leafIndex,
        LeafBlock.splitPostings(lowerBound, postings, maxBlockBytes, log.getEndPosition()));
  }

  private void replaceLeaf(int leafIndex, List<LeafBlock> blocks) {
    releaseChanges(leafIndex);
    blocks.forEach(this::writeBlock);
    leaves.set(leafIndex, blocks.getFirst().leaf());
    for (int index = 1; index < blocks.size(); index++) {
      leaves.insert(leafIndex + index, blocks.get(index).lowerBound(), blocks.get(index).leaf());
    }
  }

  /** Lets the log drop the changes of a leaf that is being replaced. */
  private void releaseChanges(int leafIndex) {
    long position = leaves.get(leafIndex).getFirstChangePosition();
    changedLeaves.remove(position);
    duePositions.remove(position);
    if (position == oldestPosition) {
      oldestPosition = changedLeaves.isEmpty() ? Long.MAX_VALUE : changedLeaves.firstKey();
    }
  }

  private void writeBlock(LeafBlock block) {
    byte[] blockKey = view.encodeBlockKey(block.lowerBound());
    blockCache.remove(blockKey);
    store.put(StoreTable.POSTING_BLOCKS, blockKey, block.block());
    store.put(
        StoreTable.POSTINGS,
        concatenate(headerPrefix, block.lowerBound()),
        block.leaf().encodeHeader());
  }
}
