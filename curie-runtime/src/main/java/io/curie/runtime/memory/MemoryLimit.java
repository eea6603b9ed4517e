package io.curie.runtime.memory;

/**
 * The rule by which accounts, such as connections or partitions, share one use of memory. While the
 * total is below the capacity, an item of any size is admitted, so that a large one cannot starve.
 *
 * @param guaranteedBytes what each account may hold regardless of the others
 * @param maxAccountBytes the size from which an account may add nothing
 * @param maxChargeBytes the most that one account counts toward the total
 * @param maxTotalBytes the total from which the guarantees end, for accounts of unbounded number
 */
public record MemoryLimit(
    long capacityBytes,
    long guaranteedBytes,
    long maxAccountBytes,
    long maxChargeBytes,
    long maxTotalBytes) {
  public static MemoryLimit of(long capacityBytes, long guaranteedBytes) {
    return new MemoryLimit(
        capacityBytes, guaranteedBytes, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  MemoryLimit withMaxAccountBytes(long maxBytes) {
    return new MemoryLimit(capacityBytes, guaranteedBytes, maxBytes, maxChargeBytes, maxTotalBytes);
  }

  /**
   * Returns a limit that no single account can exhaust. Up to two accounts reach the cap, and then
   * grow regardless of the others, so that large operations cannot all fail each other.
   */
  MemoryLimit withCappedCharges() {
    return new MemoryLimit(
        capacityBytes,
        guaranteedBytes,
        maxAccountBytes,
        Math.ceilDiv(capacityBytes, 2),
        maxTotalBytes);
  }

  /**
   * Like {@link #withCappedCharges}, and also bounds the sum of the guarantees. Large accounts are
   * charged at most half of that bound, so they alone never end the guarantees.
   */
  MemoryLimit withCappedTotal() {
    return new MemoryLimit(
        capacityBytes,
        guaranteedBytes,
        maxAccountBytes,
        withCappedCharges().maxChargeBytes,
        3 * capacityBytes);
  }

  /**
   * Returns whether an account may add {@code byteCount} while all are charged {@code totalBytes}.
   */
  public boolean admits(long accountBytes, long totalBytes, long byteCount) {
    return (accountBytes + byteCount <= guaranteedBytes && totalBytes < maxTotalBytes)
        || (accountBytes < maxAccountBytes
            && (totalBytes < capacityBytes || accountBytes >= maxChargeBytes));
  }
}
