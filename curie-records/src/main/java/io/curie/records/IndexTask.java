package io.curie.records;

/**
 * A read of an index that runs in bounded steps. Its result is as of its start: one that needs more
 * than the first step continues on a snapshot, which {@link #close} releases.
 */
public interface IndexTask extends AutoCloseable {
  /** Does about a millisecond of work; returns true if the result is complete. */
  boolean step();

  @Override
  void close();
}
