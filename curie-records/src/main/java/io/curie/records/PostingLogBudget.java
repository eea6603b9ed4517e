package io.curie.records;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The bound that the {@link PostingLog}s of a shard's indexes share. It limits their changes in
 * memory, and the time to open them. The shares are max-min fair: all trees have one limit, which
 * rises until the logs fill the capacity. So an index with few changes takes nothing from the
 * others, and one that has become idle gives its share up. Not thread-safe.
 *
 * <p>Tagged changes have an allowance beyond the capacity. The {@link TagSweep} must rewrite their
 * leaves after the publication anyway, so a sparse catch-up rewrites none before it.
 */
final class PostingLogBudget {
  /** A tree starts merges when a change reaches the oldest of this many parts of its limit. */
  static final int LOG_PART_COUNT = 8;

  /** The limit is computed again after this many changes. */
  private static final int UPDATE_CHANGE_COUNT = 16;

  private final long capacityBytes;
  private final long tagAllowanceBytes;
  private final List<PostingTree> trees = new ArrayList<>();
  private long[] chargedBytes = {};
  private long limitBytes;
  private double exemptTagFraction = 1;
  private int changeCount;

  PostingLogBudget(long capacityBytes, long tagAllowanceBytes) {
    this.capacityBytes = capacityBytes;
    this.tagAllowanceBytes = tagAllowanceBytes;
    limitBytes = capacityBytes;
  }

  void addTree(PostingTree tree) {
    trees.add(tree);
    updateLimit();
  }

  void removeTree(PostingTree tree) {
    trees.remove(tree);
    updateLimit();
  }

  /** Returns the most that one tree may hold now, without its {@link #getExemptBytes}. */
  long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the part of a log's {@code taggedBytes} that the allowance covers. */
  long getExemptBytes(long taggedBytes) {
    return (long) (exemptTagFraction * taggedBytes);
  }

  /** Returns the most that all logs hold together, now that their tags are as they are. */
  long getMaxTotalBytes() {
    return capacityBytes + getExemptBytes(sumTaggedBytes());
  }

  /** Must follow each append to the log of {@code source}, which bounds that log itself. */
  void recordChanges(PostingTree source, int count) {
    changeCount += count;
    if (changeCount >= UPDATE_CHANGE_COUNT) {
      int expiredCount = changeCount;
      changeCount = 0;
      updateLimit();
      for (int index = 0; index < trees.size(); index++) {
        if (!trees.get(index).equals(source)) {
          trees.get(index).boundLog(expiredCount, /* isUrgent= */ false);
        }
      }
    }
  }

  /** The trees keep their logs one part below the limit, so that is what they divide. */
  private void updateLimit() {
    long taggedBytes = sumTaggedBytes();
    exemptTagFraction =
        taggedBytes <= tagAllowanceBytes ? 1 : (double) tagAllowanceBytes / taggedBytes;
    if (chargedBytes.length != trees.size()) {
      chargedBytes = new long[trees.size()];
    }
    for (int index = 0; index < chargedBytes.length; index++) {
      chargedBytes[index] = trees.get(index).getChargedBytes();
    }
    Arrays.sort(chargedBytes);
    long remainingBytes = capacityBytes - capacityBytes / LOG_PART_COUNT;
    int remainingCount = chargedBytes.length;
    for (long byteCount : chargedBytes) {
      if (remainingCount == 1 || byteCount * remainingCount >= remainingBytes) {
        break;
      }
      remainingBytes -= byteCount;
      remainingCount--;
    }
    limitBytes =
        remainingBytes / Math.max(1, remainingCount) * LOG_PART_COUNT / (LOG_PART_COUNT - 1);
  }

  private long sumTaggedBytes() {
    long taggedBytes = 0;
    for (int index = 0; index < trees.size(); index++) {
      taggedBytes += trees.get(index).getTaggedBytes();
    }
    return taggedBytes;
  }
}
