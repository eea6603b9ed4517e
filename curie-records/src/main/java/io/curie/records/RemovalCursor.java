package io.curie.records;

import io.curie.crdt.TermRange;
import java.util.HashMap;
import java.util.Map;

/** Reads the removed postings of a {@link BlockRange} that are in a range of keys. */
final class RemovalCursor {
  interface Visitor {
    /** Returns false if neither {@code posting} nor any that follows it in the order is needed. */
    boolean visitRemoval(Posting posting, long position);
  }

  private final BlockRange range;
  private final boolean reverse;

  /** Consecutive removals are in unrelated blocks, so a long visit needs each block many times. */
  private final Map<Integer, byte[]> blocksByIndex = new HashMap<>();

  private TermRange keys;
  private long heldBytes;
  private boolean isStarted;
  private int nextIndex;

  RemovalCursor(BlockRange range, TermRange keys, boolean reverse) {
    this.range = range;
    this.keys = keys;
    this.reverse = reverse;
  }

  /** Returns false if {@code budget} was exhausted before the end. */
  boolean visitRemovals(Visitor visitor, StepBudget budget) {
    SortedRun run = range.getRun();
    if (!isStarted) {
      isStarted = true;
      nextIndex = findStart(run, budget) - (reverse ? 1 : 0);
    }
    for (; nextIndex >= 0 && nextIndex < run.getRemovalCount(); nextIndex += reverse ? -1 : 1) {
      if (budget.isExhausted()) {
        return false;
      }
      ChangeBlock entry = seek(run, nextIndex, budget);
      Posting stored = entry.copyPosting();
      budget.chargeSeek(stored.key().length);
      var removal = stored.withTag(0).toRemoval();
      if (keys.contains(removal.key())) {
        if (visitor.visitRemoval(removal, range.getPosition(entry))) {
          continue;
        }
        keys =
            reverse
                ? new TermRange(removal.key(), keys.toExclusive())
                : new TermRange(keys.from(), removal.key());
      }
      if (run.hasSortedRemovals()) {
        break;
      }
    }
    return true;
  }

  long getHeldBytes() {
    return heldBytes;
  }

  void releaseBlocks() {
    blocksByIndex.clear();
    heldBytes = 0;
  }

  private int findStart(SortedRun run, StepBudget budget) {
    if (!run.hasSortedRemovals()) {
      return reverse ? run.getRemovalCount() : 0;
    }
    byte[] boundary = reverse ? keys.toExclusive() : keys.from();
    return run.findRemoval(boundary, index -> seek(run, index, budget).copyPosting().key());
  }

  private ChangeBlock seek(SortedRun run, int removalIndex, StepBudget budget) {
    int blockIndex = run.getBlockIndex(removalIndex);
    byte[] block = blocksByIndex.get(blockIndex);
    if (block == null) {
      block = range.readBlock(blockIndex, budget);
      blocksByIndex.put(blockIndex, block);
      heldBytes += block.length;
    }
    return run.openRemoval(removalIndex, block);
  }
}
