package io.curie.control.api;

/**
 * The id of the coordinator term that made {@code epoch} of {@code actor}. A rollback reuses the
 * number, but not the id.
 */
public record TermMark(int actor, long epoch, int termId) {
  /** How marks relate to a site's history, in ascending order of precedence. */
  public enum Match {
    SAME_BRANCH,
    UNDECIDED,
    OTHER_BRANCH
  }
}
