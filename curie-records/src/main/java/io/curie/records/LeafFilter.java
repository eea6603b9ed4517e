package io.curie.records;

import com.google.common.hash.HashCode;
import io.curie.crdt.TermRange;
import io.curie.storage.StoreKeys;
import org.jspecify.annotations.Nullable;

/**
 * Finds runs of leaves in which every posting fails a page's filter, as for the {@code null} group
 * of timestamps. It leaves a {@link Rejection} in each such leaf, so that a later page with the
 * same conditions decodes only the leaves that have a match or have changed.
 */
final class LeafFilter {
  /** A filter that passes more than one in this many postings rarely rejects a whole leaf. */
  private static final int MIN_REJECTED_COUNT = 32;

  /**
   * No posting of the leaf's block passes the conditions with {@code digest}.
   *
   * @param sortCount the {@link Leaf#getSortCount} at which none of its changes did either, or -1
   */
  record Rejection(HashCode digest, int sortCount) {}

  private final IndexReader reader;
  private final boolean reverse;
  private @Nullable HashCode digest;
  private int rejectedCount;

  /** The index of the last leaf that was found to need a cursor. */
  private int candidateIndex = -1;

  LeafFilter(IndexReader reader, boolean reverse) {
    this.reader = reader;
    this.reverse = reverse;
  }

  /**
   * Follows a cursor over {@code range}, which has just visited {@code posting}. Returns the rest
   * of the range if that skips any leaves, and otherwise null.
   *
   * @param isHit whether the posting has added a hit to the page
   */
  @Nullable TermRange skipRejectedLeaves(
      Posting posting, boolean isHit, TermRange range, StepBudget budget) {
    rejectedCount = isHit ? 0 : rejectedCount + 1;
    if (rejectedCount < MIN_REJECTED_COUNT) {
      return null;
    }
    rejectedCount = 0;
    LeafList leaves = reader.getView().leaves();
    int firstIndex = leaves.find(posting.key());
    int leafIndex = firstIndex;
    while (!budget.isExhausted() && isRejected(leafIndex, range, budget)) {
      leafIndex += reverse ? -1 : 1;
    }
    if (leafIndex == firstIndex) {
      return null;
    }
    return reverse
        ? new TermRange(range.from(), leaves.getLowerBound(leafIndex + 1))
        : new TermRange(leaves.getLowerBound(leafIndex), range.toExclusive());
  }

  /** Returns false for a leaf at either end of {@code range}, which may have other postings. */
  private boolean isRejected(int leafIndex, TermRange range, StepBudget budget) {
    LeafList leaves = reader.getView().leaves();
    if (leafIndex == candidateIndex
        || !StoreKeys.isBelow(range.from(), leaves.getLowerBound(leafIndex))
        || !leaves.startsBelow(leafIndex + 1, range.toExclusive())) {
      return false;
    }
    if (digest == null) {
      digest = reader.computeWhereDigest();
    }
    budget.chargePosting();
    Leaf leaf = leaves.get(leafIndex);
    byte[] changes = leaf.sortChanges();
    Rejection known = leaf.getRejection();
    if (known == null || !known.digest().equals(digest)) {
      budget.chargeRow(leaf.getBlockBytes());
      known =
          rejectsAll(reader.getView().readBlock(leafIndex), budget)
              ? new Rejection(digest, -1)
              : null;
    }
    if (known == null
        || (known.sortCount() != leaf.getSortCount() && !rejectsAll(changes, budget))) {
      candidateIndex = leafIndex;
      return false;
    }
    leaf.setRejection(new Rejection(digest, leaf.getSortCount()));
    return true;
  }

  /** Only the record decides about a posting with flags. A removal cannot add a match. */
  private boolean rejectsAll(byte[] block, StepBudget budget) {
    byte[] rejectedTerm = {};
    for (var postings = new BlockReader(block); postings.isValid(); postings.advance()) {
      budget.chargePosting();
      if ((postings.getFlags() & ~Posting.REMOVAL) != 0) {
        return false;
      }
      if (postings.getFlags() == 0 && !postings.hasTerm(rejectedTerm)) {
        budget.chargeValueTest();
        rejectedTerm = postings.toPosting().copyTerm();
        if (reader.getQuery().mayPassFilter(rejectedTerm)) {
          return false;
        }
      }
    }
    return true;
  }
}
