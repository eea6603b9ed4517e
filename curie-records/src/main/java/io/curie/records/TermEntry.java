package io.curie.records;

/** Says that a partition has a term: a hash of 48 bits and the partition, packed into a long. */
public final class TermEntry {
  /** The hash of an overflow posting, whose record may match any term. */
  public static final long ANY_TERM_HASH = 0;

  private TermEntry() {}

  public static long pack(long hash, int partition) {
    return hash << Short.SIZE | partition;
  }

  public static long getHash(long entry) {
    return entry >>> Short.SIZE;
  }

  public static int getPartition(long entry) {
    return Short.toUnsignedInt((short) entry);
  }
}
