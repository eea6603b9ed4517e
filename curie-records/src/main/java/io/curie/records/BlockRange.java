package io.curie.records;

import io.curie.crdt.TermRange;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.storage.InconsistentIndexException;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive {@link ChangeBlock}s that a page reads through one {@link SortedRun}. */
abstract sealed class BlockRange {
  /** Blocks of the store. All pages share their run. */
  static final class Stored extends BlockRange {
    private final StoreReader snapshot;
    private final HistoryKeys keys;
    private final ChangeExtent extent;
    private final SortedRunCache cache;
    private final SortedRunCache.Key cacheKey;
    private final int firstNeededIndex;

    Stored(
        StoreReader snapshot,
        HistoryKeys keys,
        ChangeExtent extent,
        SortedRunCache cache,
        SortedRunCache.Key cacheKey,
        int firstNeededNumber) {
      this.snapshot = snapshot;
      this.keys = keys;
      this.extent = extent;
      this.cache = cache;
      this.cacheKey = cacheKey;
      firstNeededIndex = Math.max(0, firstNeededNumber - cacheKey.firstBlockNumber());
    }

    @Override
    int getBlockCount() {
      return cacheKey.blockCount();
    }

    @Override
    int getFirstNeededIndex() {
      return firstNeededIndex;
    }

    @Override
    @Nullable ChangeExtent getCatchUp() {
      return extent.isCatchUp() ? extent : null;
    }

    @Override
    byte @Nullable [] findBlock(int blockIndex, StepBudget budget) {
      int blockNumber = cacheKey.firstBlockNumber() + blockIndex;
      byte[] block = snapshot.get(StoreTable.STREAMS, keys.encodeBlockKey(extent, blockNumber));
      budget.chargeRow(block == null ? 0 : block.length / SCAN_COST_DIVISOR);
      return block;
    }

    @Override
    long sortBlocks(TermRange keys, StepBudget budget) {
      SortedRun run = cache.find(cacheKey);
      if (run == null) {
        run = buildRun(/* afterPosition= */ -1, /* keys= */ null, budget);
        cache.put(cacheKey, run);
      }
      return run.getSizeBytes();
    }

    /** A page holds no run between its steps, so the cache bounds the memory of all of them. */
    @Override
    SortedRun getRun() {
      SortedRun run = cache.find(cacheKey);
      if (run == null) {
        throw new CurieException(
            ErrorCode.OVERLOADED, "too many pages of old cursors are being read; try again");
      }
      return run;
    }
  }

  /** The newest blocks. Each page indexes only the changes in them that it can need. */
  static final class Cached extends BlockRange {
    private final List<byte[]> blocks;
    private final long afterPosition;
    private @Nullable SortedRun run;

    Cached(List<byte[]> blocks, long afterPosition) {
      this.blocks = blocks;
      this.afterPosition = afterPosition;
    }

    @Override
    int getBlockCount() {
      return blocks.size();
    }

    @Override
    byte[] findBlock(int blockIndex, StepBudget budget) {
      budget.chargeSeek(blocks.get(blockIndex).length / SCAN_COST_DIVISOR);
      return blocks.get(blockIndex);
    }

    @Override
    long sortBlocks(TermRange keys, StepBudget budget) {
      run = buildRun(afterPosition, keys, budget);
      return 0;
    }

    @Override
    SortedRun getRun() {
      return Objects.requireNonNull(run);
    }

    @Override
    long getHeldBytes() {
      return blocks.getLast().length + (run == null ? 0L : run.getSizeBytes());
    }
  }

  /** A scan of a block skips most of its bytes. */
  private static final int SCAN_COST_DIVISOR = 8;

  abstract int getBlockCount();

  /** Returns null for an index that a large block before it has taken. */
  abstract byte @Nullable [] findBlock(int blockIndex, StepBudget budget);

  /**
   * Prepares {@link #getRun}, which may then lack removals of displayed terms outside {@code keys}.
   *
   * @return the bytes that the run occupies in the {@link SortedRunCache}
   */
  abstract long sortBlocks(TermRange keys, StepBudget budget);

  abstract SortedRun getRun();

  /** The blocks below this index have no change after the page's savepoint. */
  int getFirstNeededIndex() {
    return 0;
  }

  /** Returns the extent of the blocks if that is a catch-up's. */
  @Nullable ChangeExtent getCatchUp() {
    return null;
  }

  long getHeldBytes() {
    return 0;
  }

  /** Reads a block that the run refers to. */
  final byte[] readBlock(int blockIndex, StepBudget budget) {
    byte[] block = findBlock(blockIndex, budget);
    if (block == null) {
      throw new InconsistentIndexException("a block of a term history is missing");
    }
    return block;
  }

  /** Returns the position at which {@code entry}, of one of the blocks, became visible. */
  final long getPosition(ChangeBlock entry) {
    ChangeExtent catchUp = getCatchUp();
    return catchUp == null ? entry.getPosition() : catchUp.lastPosition();
  }

  /** Null {@code keys} select all removals, for a run that pages share. */
  final SortedRun buildRun(long afterPosition, @Nullable TermRange keys, StepBudget budget) {
    var builder = new SortedRun.Builder();
    for (int blockIndex = 0; blockIndex < getBlockCount(); blockIndex++) {
      byte[] block = findBlock(blockIndex, budget);
      if (block == null) {
        continue;
      }
      for (var entry = new ChangeBlock(block); entry.nextEntry(); ) {
        if (entry.getPosition() <= afterPosition) {
          continue;
        }
        budget.chargePosting();
        builder.addEntry(blockIndex, block, entry);
        for (int ordinal = 0; entry.nextRemoval(); ordinal++) {
          if (keys == null || mayContain(keys, block, entry)) {
            builder.addRemoval(blockIndex, block, entry, ordinal);
          }
        }
      }
    }
    return keys == null ? builder.build() : builder.buildWithUnsortedRemovals();
  }

  /** Conflict and overflow postings, which sort after all others, are always included. */
  private static boolean mayContain(TermRange keys, byte[] block, ChangeBlock posting) {
    return compareCommonPrefix(block, posting, ConflictPostings.PREFIX) >= 0
        || (compareCommonPrefix(block, posting, keys.from()) >= 0
            && compareCommonPrefix(block, posting, keys.toExclusive()) <= 0);
  }

  private static int compareCommonPrefix(byte[] block, ChangeBlock posting, byte[] boundary) {
    int start = posting.getTermStart();
    int length = Math.min(posting.getTermEnd() - start, boundary.length);
    return Arrays.compareUnsigned(block, start, start + length, boundary, 0, length);
  }
}
