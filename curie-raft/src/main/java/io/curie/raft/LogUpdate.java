package io.curie.raft;

import io.curie.protocol.Encoded;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change to a {@link ReplicaState}.
 *
 * @param hardState null if unchanged
 * @param entries if not empty, they replace the log from {@code firstIndex} on
 * @param commitIndex applies only together with {@code entries}
 */
@Encoded
public record LogUpdate(
    @Nullable HardState hardState, long firstIndex, List<Entry> entries, long commitIndex) {
  /** Returns the index at which the log ends after this update. */
  public long getLastIndex() {
    return firstIndex + entries.size() - 1;
  }

  /** Returns the term at {@link #getLastIndex}, given that of the entry before the first index. */
  public long getLastTerm(long previousTerm) {
    return entries.isEmpty() ? previousTerm : entries.getLast().term();
  }
}
