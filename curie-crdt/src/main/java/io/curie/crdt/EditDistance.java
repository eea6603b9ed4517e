package io.curie.crdt;

import java.util.Arrays;

/**
 * Tests the optimal string alignment distance of two texts, in code points. It tries each kind of
 * edit at the first difference, so it suits only a few edits. Commons Text's distance counts UTF-16
 * units, and in version 1.15.0 treats equal characters outside ASCII as different.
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
            || (isSwapped(leftIndex, rightIndex)
                && isSuffixWithin(leftIndex + 2, rightIndex + 2, editCount - 1)));
  }

  private boolean isSwapped(int leftIndex, int rightIndex) {
    return leftIndex + 1 < left.length
        && rightIndex + 1 < right.length
        && left[leftIndex] == right[rightIndex + 1]
        && left[leftIndex + 1] == right[rightIndex];
  }
}
