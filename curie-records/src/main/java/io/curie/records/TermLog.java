package io.curie.records;

import java.util.function.LongConsumer;

/**
 * A ring of the {@link TermEntry}s of a shard's most recently added postings. It is not persisted,
 * and has only the prefixes that {@link IndexStore#scanTerms} was called with.
 */
public final class TermLog {
  private final int capacity;
  private long[] entries = {};
  private long startPosition;
  private long endPosition;

  TermLog(int capacity) {
    this.capacity = capacity;
  }

  /** Returns the position of the next entry. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Passes on the entries from {@code position}; returns false instead if any have expired. */
  public boolean read(long position, LongConsumer consumer) {
    if (position < startPosition || position > endPosition) {
      return false;
    }
    for (long next = position; next < endPosition; next++) {
      consumer.accept(entries[(int) (next % capacity)]);
    }
    return true;
  }

  void append(long entry) {
    if (entries.length == 0) {
      entries = new long[capacity];
    }
    entries[(int) (endPosition++ % capacity)] = entry;
    startPosition = Math.max(startPosition, endPosition - capacity);
  }

  /** Expires every position so far. */
  void clear() {
    startPosition = ++endPosition;
  }
}
