package io.curie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Maps records to partitions. The mapping is part of the disk and wire formats. */
public final class Partitioner {
  /** The partition that holds all of {@link Limits#SYSTEM_TABLE}. */
  public static final int SYSTEM_PARTITION = 0;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private Partitioner() {}

  /**
   * Hashes the UTF-8 bytes of {@code table}, a zero byte and {@code key} with 64-bit FNV-1a and
   * MurmurHash3's finalizer. The system table is entirely in partition 0.
   */
  public static int getPartition(String table, String key, int partitionCount) {
    if (table.equals(Limits.SYSTEM_TABLE)) {
      return SYSTEM_PARTITION;
    }
    long hash = hashText(hashText(FNV_OFFSET_BASIS, table) * FNV_PRIME, key);
    hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
    hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return (int) Long.remainderUnsigned(hash ^ (hash >>> 33), partitionCount);
  }

  private static long hashText(long initialHash, String text) {
    long hash = initialHash;
    for (byte next : text.getBytes(UTF_8)) {
      hash = (hash ^ (next & 0xFF)) * FNV_PRIME;
    }
    return hash;
  }
}
