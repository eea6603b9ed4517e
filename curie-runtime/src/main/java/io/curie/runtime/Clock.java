package io.curie.runtime;

/** Thread-safe time source. Neither reading decides safety. */
public interface Clock {
  /** Returns nanoseconds since the process started. The value never decreases. */
  long getMonotonicNanos();

  /** Returns milliseconds since 1970-01-01T00:00Z. The value may jump in either direction. */
  long getWallMillis();
}
