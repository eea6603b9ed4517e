package io.curie.runtime.work;

/**
 * A kind of work on a shard's thread. Background classes that have work divide the background time
 * in proportion to their weights. Foreground classes are only measured, because requests wait for
 * them.
 */
public enum WorkClass {
  /** Applying log entries of no other class, mostly local writes. Foreground. */
  LOG_APPLY(0, true),
  /** Staging and merging the deltas of other sites. Foreground. */
  REMOTE_APPLY(0, true),
  /** The later slices of a request that needs more than one. */
  LONG_REQUEST(16, false),
  /** The expected time to merge a backlog of deltas, which is {@link #REMOTE_APPLY} later. */
  REPLAY(16, true),
  /** Reading the rows of a catch-up for another site. */
  CATCH_UP_SEND(8, false),
  /** Staging and preparing the rows of a catch-up or restore. */
  CATCH_UP_RECEIVE(16, true),

  /** Writing the rows of an admitted catch-up to their records. */
  WRITE_BACK(2, true),
  SNAPSHOT_SEND(16, false),
  SNAPSHOT_INSTALL(16, true),
  INDEX_BUILD(8, true),
  BACKUP(4, false),
  /** Pruning floors, purging erased data, flushing indexes and clearing removed replicas. */
  CLEANUP(2, true),
  SCRUB(1, false);

  final int weight;
  final boolean writesToStore;

  WorkClass(int weight, boolean writesToStore) {
    this.weight = weight;
    this.writesToStore = writesToStore;
  }

  public boolean isBackground() {
    return weight > 0;
  }
}
