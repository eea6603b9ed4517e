package io.curie.storage;

/**
 * The independent key spaces of a {@link Store}. The names are part of the disk format. Keys of
 * data that a partition owns start with the partition as two big-endian bytes.
 */
public enum StoreTable {
  /** Merged records, each with its latest deltas; written only by {@code RecordStore}. */
  RECORDS,
  /**
   * Headers and logs of indexes, and lists of flagged records; written only by {@code RecordStore}.
   */
  POSTINGS,
  /** Blocks of index postings; written only by {@code RecordStore}. */
  POSTING_BLOCKS,
  /** Sequence logs: the replication backlog, the change feed and the epoch history. */
  STREAMS,
  /** The change index that catch-up reads. */
  CHANGES,
  /** Remote changes that are durable and not yet applied. */
  STAGING,
  /** Results of writes that carried an idempotency key. */
  IDEMPOTENCY,
  /**
   * Small state. The first key byte names the owner: 'g' Raft groups, 'c' control plane, 'p'
   * partitions, 'i' indexes, 'k' catalog, 'e' pending purges, 'l' spooled log entries, 'r' routed
   * index prefixes.
   */
  METADATA
}
