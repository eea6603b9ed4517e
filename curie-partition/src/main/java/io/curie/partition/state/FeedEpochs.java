package io.curie.partition.state;

import io.curie.crdt.VersionVector;

/**
 * Translates between the positions of a partition's change feed, which belong to one site, and
 * epochs, which mean the same in all sites. See journal/parallel-feed.md.
 */
public interface FeedEpochs {
  /** Returns epochs of which no change follows {@code position}, now or later. */
  VersionVector getCompleteEpochs(long position);

  /** Returns a position up to which {@code epochs} cover all changes, or -1 if it has expired. */
  long findPosition(VersionVector epochs);

  /** Returns whether the feed has listed the key of every applied change beyond {@code epochs}. */
  boolean listsAllChangesAfter(VersionVector epochs);
}
