package io.curie.bench.run;

/**
 * One of the {@code count} processes of a benchmark. It owns the numbers that are congruent to its
 * {@code index}.
 *
 * @param remoteCount if positive, the last so many processes use the sites after the first in turn,
 *     and the others use the first site
 */
public record ProcessSlot(int index, int count, int remoteCount) {
  public static final ProcessSlot ALONE = new ProcessSlot(0, 1);

  public ProcessSlot(int index, int count) {
    this(index, count, 0);
  }

  /** Returns whether this is one of the last {@code remoteCount} processes. */
  public boolean isRemote() {
    return index >= count - remoteCount;
  }

  int getHomeSite(int siteCount) {
    if (remoteCount == 0 || siteCount == 1) {
      return index % siteCount;
    }
    return isRemote() ? 1 + (index - (count - remoteCount)) % (siteCount - 1) : 0;
  }

  /** Like an application server, a process uses one site if the sites get their intended shares. */
  boolean usesAllSites(int siteCount) {
    return remoteCount == 0 && count % siteCount != 0;
  }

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
