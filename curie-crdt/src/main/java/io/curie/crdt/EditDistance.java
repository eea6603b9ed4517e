package io.curie.crdt;

import java.util.Arrays;

/**
 * Tests the unrestricted Damerau-Levenshtein distance of two texts, in code points. It tries each
 * kind of edit at the first difference, so it suits only a few edits. Commons Text's distance
 * counts UTF-16 units, and in version 1.15.0 treats equal characters outside ASCII as different.
 */
record EditDistance(int[] left, int[] right) {
  boolean isAtMost(int editCount) {
    return isSuffixWithin(0, 0, editCount);
  }

  private boolean isSuffixWithin(int leftStart, int rightStart, int editCount) {
    if (Math.abs((left.length - leftStart) - (right.length - rightStart)) > editCount) {
      return false;
    }
    int commonLength =
        Arrays.mismatch(left, leftStart, left.length, right, rightStart, right.length);
    int leftIndex = leftStart + commonLength;
    int rightIndex = rightStart + commonLength;
    if (commonLength < 0 || leftIndex == left.length || rightIndex == right.length) {
      return true;
    }
    return editCount > 0
        && (isSuffixWithin(leftIndex + 1, rightIndex + 1, editCount - 1)
            || isSuffixWithin(leftIndex + 1, rightIndex, editCount - 1)
            || isSuffixWithin(leftIndex, rightIndex + 1, editCount - 1)
            || isSwapWithin(leftIndex, rightIndex, editCount - 1));
  }

  /** Tries each swap of two characters that deletions bring together, or insertions then part. */
  private boolean isSwapWithin(int leftIndex, int rightIndex, int editCount) {
    for (int deletedCount = 0; deletedCount <= editCount; deletedCount++) {
      for (int insertedCount = 0; deletedCount + insertedCount <= editCount; insertedCount++) {
        int leftEnd = leftIndex + deletedCount + 1;
        int rightEnd = rightIndex + insertedCount + 1;
        if (leftEnd < left.length
            && rightEnd < right.length
            && left[leftIndex] == right[rightEnd]
            && left[leftEnd] == right[rightIndex]
            && isSuffixWithin(
                leftEnd + 1, rightEnd + 1, editCount - deletedCount - insertedCount)) {
          return true;
        }
      }
    }
    return false;
  }
}
