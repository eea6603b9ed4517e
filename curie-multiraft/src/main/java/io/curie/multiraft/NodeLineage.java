package io.curie.multiraft;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;

/**
 * The {@link Lineage} of the shard on {@code node}, in a generation in which it has replicated as
 * an intact member.
 *
 * @param ancestors the end of each earlier generation
 * @param tip the generation, and the highest position that it is known to have reached
 */
@Encoded
public record NodeLineage(
    int node, @Fixed long firstCheckedGeneration, List<LogMark> ancestors, LogMark tip) {
  /**
   * Returns whether neither descends from the other, so that two majorities may have shared no
   * disk.
   */
  boolean hasForkedFrom(NodeLineage other) {
    return !covers(other.tip) && !other.covers(tip);
  }

  NodeLineage withMark(LogMark mark) {
    return mark.generation() == tip.generation() && mark.isAfter(tip)
        ? new NodeLineage(node, firstCheckedGeneration, ancestors, mark)
        : this;
  }

  private boolean covers(LogMark mark) {
    return mark.generation() == tip.generation()
        || mark.generation() < firstCheckedGeneration
        || ancestors.stream()
            .anyMatch(end -> end.generation() == mark.generation() && !mark.isAfter(end));
  }
}
