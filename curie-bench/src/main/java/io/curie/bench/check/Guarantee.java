package io.curie.bench.check;

/** A guarantee that a history can violate. */
public enum Guarantee {
  /** An acknowledged write is in every later read of its site, and finally in every site. */
  DURABILITY,
  /** A site without a majority acknowledges no write, and a refused write never appears. */
  REFUSAL,
  /** The reads, writes and compare-and-sets of one key in one site are linearizable. */
  LINEARIZABILITY,
  /** No read shows an effect without its causes, or less than the client has already seen. */
  CAUSAL_ORDER,
  /** The records of a multi-get are causally consistent with each other. */
  MULTI_GET,
  /**
   * An atomic batch applies once and whole, or not at all, and no get or multi-get shows a part. Of
   * concurrent batches, all keys display the same one.
   */
  ATOMIC_BATCH,
  /** A read with {@code Curie-After} includes everything that the version saw. */
  CURIE_AFTER,
  /** A site accepts a context only once it has the writes and deletes that its read observed. */
  CONTEXTS,
  /** A set element, register value or increment stays until a write that observed it removes it. */
  NO_LOST_EDIT,
  /** What was removed does not come back. */
  NO_RESURRECTION,
  /** A counter is the exact sum of its increments, however often they are resent. */
  EXACT_COUNTERS,
  /** Every key that a query returns matches. */
  INDEX_MATCH,
  /**
   * A query or count includes the site's writes; it may miss the last second's in a large site, or
   * from other sites.
   */
  INDEX_FRESHNESS,
  /**
   * A paged query returns each key that matches throughout exactly once, in order and full pages.
   * Its cursor expires only in a node fault.
   */
  PAGING,
  /** A scan, whole or in segments, lists each record that exists throughout exactly once. */
  SCAN,
  /** The change feed never goes back to an older state, and misses no change. */
  CHANGE_FEED,
  /** An erased record stays absent and refuses writes, in every site. */
  ERASURE,
  /** A restricted token reads and writes the records within its limits, and nothing else. */
  ACCESS,
  /**
   * A record displays its latest acknowledged event, whatever is redelivered, and types refuse bad
   * values.
   */
  SOURCE_FEEDS,
  /**
   * A snapshot has the writes that preceded it, and its scans, multi-gets and counts always agree.
   * Only a node fault ends it within its lease.
   */
  SNAPSHOTS,
  /** A history lists each acknowledged write once, alike in all sites, and none once erased. */
  HISTORY,
  /** A job that is reverted while it runs, and again after it, leaves only the users' writes. */
  REVERT,

  /** A site that starts with empty disks serves nothing until its first sync. */
  FIRST_SYNC,
  /** Within 5 minutes of the last fault, all replicas of all sites hold identical records. */
  CONVERGENCE,
  /** No site is {@code rolled_back}, and no link {@code diverged}, unless disks were restored. */
  NO_FALSE_ROLLBACK,
  /** After convergence, queries, counts and the conflict list equal a full scan. */
  INDEX_EQUALS_SCAN,
  /** The Java client reports no error while its site has a majority, whatever links are cut. */
  AVAILABILITY,
  /** A Java client leaves a failed or drained site, and returns once. A drain fails no request. */
  SITE_FAILOVER,
  /** No valid request gets an error that is not documented for it. */
  DOCUMENTED_ERRORS,
  /** No node exits by itself, and each site becomes healthy again after a fault. */
  RECOVERY
}
