package io.curie.records;

import io.curie.crdt.TermRange;
import io.curie.storage.InconsistentIndexException;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * One page's view of an {@link IndexHistory}: its changes after a savepoint, as {@link
 * BlockRange}s. It is created on the store's thread, and may then be used on any one thread at a
 * time.
 */
final class HistoryReader {
  /** The sizes of aligned ranges are its powers, so the pages of all cursors share their runs. */
  private static final int RANGE_SIZE_FACTOR = 4;

  private final TermSavepoint savepoint;
  private final HistoryKeys keys;
  private final Object contentVersion;
  private final SortedRunCache runCache;

  /** They precede {@link #cachedBlocks}. */
  private final List<ChangeExtent> extents;

  private final List<byte[]> cachedBlocks;

  /** From the oldest; empty before the first {@link #sortStep}. */
  private final List<BlockRange> ranges = new ArrayList<>();

  private int sortedRangeCount;

  /** {@code history} must have changes above the merged position of {@code savepoint}. */
  HistoryReader(IndexHistory history, TermSavepoint savepoint, SortedRunCache runCache) {
    this.savepoint = savepoint;
    this.runCache = runCache;
    keys = history.getKeys();
    contentVersion = history.getContentVersion();
    List<byte[]> blocks = history.findCachedBlocks(savepoint.getMergedPosition());
    extents = blocks == null ? history.listExtents(savepoint.getMergedPosition()) : List.of();
    cachedBlocks = blocks == null ? history.copyOpenBlock() : blocks;
  }

  TermSavepoint getSavepoint() {
    return savepoint;
  }

  Object getContentVersion() {
    return contentVersion;
  }

  int getPartition() {
    return keys.partition();
  }

  /** Returns whether {@link #sortStep} needs a snapshot from the moment of the construction. */
  boolean readsStore() {
    return !extents.isEmpty();
  }

  boolean isSorted() {
    return sortedRangeCount > 0 && sortedRangeCount == ranges.size();
  }

  /** Sorts the next range; see {@link BlockRange#sortBlocks}. Reads need {@link #isSorted}. */
  long sortStep(StoreReader snapshot, TermRange removalKeys, StepBudget budget) {
    if (ranges.isEmpty()) {
      for (int index = 0; index < extents.size(); index++) {
        ChangeExtent extent = extents.get(index);
        boolean isPartial = index == 0 && !extent.isCatchUp();
        boolean mayGrow = index == extents.size() - 1 && !extent.isCatchUp();
        addRanges(
            snapshot, extent, isPartial ? findFirstBlock(snapshot, extent, budget) : 0, mayGrow);
      }
      if (!cachedBlocks.isEmpty()) {
        ranges.add(new BlockRange.Cached(cachedBlocks, savepoint.getMergedPosition()));
      }
    }
    return ranges.get(sortedRangeCount++).sortBlocks(removalKeys, budget);
  }

  List<BlockRange> getRanges() {
    return ranges;
  }

  long getHeldBytes() {
    return ranges.isEmpty() ? 0 : ranges.getLast().getHeldBytes();
  }

  /**
   * Visits a record's changes from the newest, while {@code visitor} returns true. They include all
   * changes above the merged position of the savepoint.
   */
  void visitChanges(byte[] keySuffix, Predicate<TermChange> visitor, StepBudget budget) {
    List<TermChange> catchUpEntries = new ArrayList<>();
    for (int index = ranges.size() - 1; index >= 0; index--) {
      BlockRange range = ranges.get(index);
      ChangeExtent catchUp = range.getCatchUp();
      if (!visitEntries(
          range, keySuffix, catchUp == null ? visitor : catchUpEntries::add, budget)) {
        return;
      }
      boolean startsCatchUp =
          catchUp != null && (index == 0 || !catchUp.equals(ranges.get(index - 1).getCatchUp()));
      if (startsCatchUp && !catchUpEntries.isEmpty()) {
        TermChange change = combineCatchUpEntries(catchUpEntries.reversed());
        catchUpEntries.clear();
        if (!change.postings().isEmpty() && !visitor.test(change)) {
          return;
        }
      }
    }
  }

  /** Returns false if {@code visitor} has. */
  private static boolean visitEntries(
      BlockRange range, byte[] keySuffix, Predicate<TermChange> visitor, StepBudget budget) {
    int[] blockIndexes = range.getRun().findBlocks(keySuffix);
    for (int index = blockIndexes.length - 1;
        index >= 0 && blockIndexes[index] >= range.getFirstNeededIndex();
        index--) {
      List<TermChange> changes = new ArrayList<>();
      var entry = new ChangeBlock(range.readBlock(blockIndexes[index], budget));
      while (entry.nextEntry()) {
        if (entry.hasKeySuffix(keySuffix)) {
          changes.add(new TermChange(range.getPosition(entry), entry.readPostings()));
        }
      }
      for (TermChange change : changes.reversed()) {
        if (!visitor.test(change)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns what a catch-up with these {@code entries} of one record has published. */
  private static TermChange combineCatchUpEntries(List<TermChange> entries) {
    NavigableSet<Posting> tagged = new TreeSet<>();
    List<Posting> valueChanges = List.of();
    for (TermChange entry : entries) {
      if (entry.postings().isEmpty() || !entry.postings().getFirst().hasTag()) {
        valueChanges = entry.postings();
        continue;
      }
      for (Posting posting : entry.postings()) {
        if (posting.isRemoval()) {
          tagged.remove(posting);
        } else {
          tagged.add(posting);
        }
      }
    }
    List<Posting> postings = new ArrayList<>(valueChanges);
    tagged.forEach(posting -> postings.add(posting.toPublishedChange()));
    return new TermChange(entries.getFirst().position(), postings);
  }

  /** Returns the number of the last block before which no change is above the merged position. */
  private int findFirstBlock(StoreReader snapshot, ChangeExtent extent, StepBudget budget) {
    int firstNumber = 0;
    int low = 1;
    int high = extent.endBlockNumber() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int number = middle + 1;
      byte[] block = null;
      while (block == null) {
        if (--number < 0) {
          throw new InconsistentIndexException("the first block of a term history is missing");
        }
        budget.chargeRow(0);
        block = snapshot.get(StoreTable.STREAMS, keys.encodeBlockKey(extent, number));
      }
      if (new ChangeBlock(block).getBasePosition() <= savepoint.getMergedPosition()) {
        firstNumber = number;
        low = middle + 1;
      } else {
        high = number - 1;
      }
    }
    return firstNumber;
  }

  /**
   * Covers the blocks from {@code firstNumber} on. The ranges start at most as many blocks earlier
   * as are needed. They get smaller toward the end if the extent {@code mayGrow}, so that later
   * pages sort each block only once for each size.
   */
  private void addRanges(
      StoreReader snapshot, ChangeExtent extent, int firstNumber, boolean mayGrow) {
    int end = extent.endBlockNumber();
    int size = SortedRun.MAX_BLOCK_COUNT;
    while (size > end - firstNumber && size > RANGE_SIZE_FACTOR) {
      size /= RANGE_SIZE_FACTOR;
    }
    for (int start = firstNumber - firstNumber % size; start < end; start += size) {
      while (mayGrow && size > end - start && size > RANGE_SIZE_FACTOR) {
        size /= RANGE_SIZE_FACTOR;
      }
      var cacheKey =
          new SortedRunCache.Key(contentVersion, extent.id(), start, Math.min(size, end - start));
      ranges.add(new BlockRange.Stored(snapshot, keys, extent, runCache, cacheKey, firstNumber));
    }
  }
}
