package io.curie.bench.run;

/**
 * One of the {@code count} processes of a benchmark. It owns the numbers that are congruent to its
 * {@code index}.
 */
public record ProcessSlot(int index, int count) {
  public static final ProcessSlot ALONE = new ProcessSlot(0, 1);

  public boolean isAlone() {
    return count == 1;
  }

  /** Returns whether this process does the steps that are needed once per benchmark. */
  public boolean isFirst() {
    return index == 0;
  }

  public boolean ownsNumber(int number) {
    return number % count == index;
  }

  /** Returns the owned number that has {@code position} owned numbers below it. */
  public int getOwnedNumber(int position) {
    return Math.toIntExact((long) position * count + index);
  }

  public int countOwnedNumbers(int endExclusive) {
    return Math.ceilDiv(endExclusive - index, count);
  }
}
