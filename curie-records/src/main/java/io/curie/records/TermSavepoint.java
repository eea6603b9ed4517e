package io.curie.records;

import io.curie.protocol.Encoded;

/**
 * A point in a partition's {@link TermHistory}, which means the same on all of its replicas.
 *
 * @param position the last position of the change feed
 * @param admissionPosition the position of the admission that is being merged, or 0. Replicas merge
 *     its keys in any order, so all of them count as changed after the savepoint.
 */
@Encoded
public record TermSavepoint(long position, long admissionPosition) {
  boolean precedes(long changePosition) {
    return changePosition > position || changePosition == admissionPosition;
  }

  /** Returns the position up to which all changes are merged. */
  long getMergedPosition() {
    return admissionPosition == 0 ? position : admissionPosition - 1;
  }

  /** Returns whether a replica at this point has all changes that {@code other} includes. */
  boolean includes(TermSavepoint other) {
    return position >= other.position
        && (admissionPosition == 0 || other.precedes(admissionPosition));
  }
}
