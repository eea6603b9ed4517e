package io.curie.control.api;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/**
 * The id of the coordinator term that made {@code epoch} of {@code actor}. A rollback reuses the
 * number, but not the id.
 */
@Encoded
public record CoordinatorTermMark(@Fixed int actor, long epoch, @Fixed int termId) {
  /** How marks relate to a site's history, in ascending order of precedence. */
  public enum Match {
    SAME_BRANCH,
    UNDECIDED,
    OTHER_BRANCH
  }
}
