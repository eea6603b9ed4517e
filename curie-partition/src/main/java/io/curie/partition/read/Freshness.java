package io.curie.partition.read;

/** What a replica holds of the changes that were visible in its site when a read began. */
public enum Freshness {
  /** Unknown: the replica cannot serve now. */
  UNREADABLE,

  /**
   * All local writes, and the admissions up to the requested epoch. A key is current unless it
   * {@linkplain Partition#mayHavePendingChange may have a pending change}.
   */
  RECENT,

  /** As {@link #RECENT} for postings, but {@link Partition#getRecord} is current for every key. */
  MERGING,

  /** All of them. */
  CURRENT
}
