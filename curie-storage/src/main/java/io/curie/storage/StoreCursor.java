package io.curie.storage;

/**
 * Iterates over a key range. It starts before the first entry, holds native resources until it is
 * closed, and returns arrays that the caller must not modify.
 */
public interface StoreCursor extends AutoCloseable {
  /** Moves to the next entry; returns false at the end of the range. */
  boolean next();

  /** Returns the current key. Valid only after {@link #next} returned true. */
  byte[] getKey();

  /** Returns the current value. Valid only after {@link #next} returned true. */
  byte[] getValue();

  @Override
  void close();
}
