package io.curie.records;

/**
 * A read of an index that runs in bounded steps. Its result is as of its start: one that needs more
 * than the first step continues on a snapshot, which {@link #close} releases.
 */
public interface IndexTask extends AutoCloseable {
  /** The heap that the objects of one hit or group take besides its bytes. */
  int ENTRY_OVERHEAD_BYTES = 80;

  /** Does about a millisecond of work; returns true if the result is complete. */
  boolean step();

  /** Estimates the heap that the task holds between steps, or returns 0 if that is always small. */
  default long getHeldBytes() {
    return 0;
  }

  @Override
  void close();
}
