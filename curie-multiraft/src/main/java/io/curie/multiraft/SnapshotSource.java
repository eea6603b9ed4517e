package io.curie.multiraft;

import org.jspecify.annotations.Nullable;

/** A stable copy of a {@link StateMachine}, read once from start to end. */
public interface SnapshotSource {
  /**
   * Returns the next chunk, of at most about {@code Tuning.chunkBytes}, or null after the last one.
   * Called on other threads than the shard's, one at a time.
   */
  byte @Nullable [] readChunk();

  void close();
}
