package io.curie.records;

/** Which of the {@link RecordVersions} have an entry of a list. The ordinals are stored. */
enum Visibility {
  BOTH,
  ONLY_CURRENT,
  ONLY_PREPARED,
  NEITHER;

  static Visibility of(boolean isInCurrent, boolean isInPrepared) {
    if (isInCurrent == isInPrepared) {
      return isInCurrent ? BOTH : NEITHER;
    }
    return isInCurrent ? ONLY_CURRENT : ONLY_PREPARED;
  }

  /** Returns the visibility once only one version is left. */
  Visibility resolve(boolean isPublished) {
    return this == BOTH || this == of(!isPublished, isPublished) ? BOTH : NEITHER;
  }
}
