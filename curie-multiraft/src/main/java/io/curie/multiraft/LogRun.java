package io.curie.multiraft;

import io.curie.protocol.Encoded;

/**
 * Consecutive entries of a group's log. With a {@code previousIndex} of 0, it includes the entries
 * that are applied and compacted.
 */
@Encoded
public record LogRun(int groupId, long previousIndex, long lastIndex, long lastTerm) {
  /**
   * Returns whether this run holds each committed entry of {@code other}. As in an election, a log
   * that ends no earlier proves that.
   */
  public boolean covers(LogRun other) {
    return groupId == other.groupId
        && previousIndex <= other.previousIndex
        && (lastTerm == other.lastTerm ? lastIndex >= other.lastIndex : lastTerm > other.lastTerm);
  }
}
