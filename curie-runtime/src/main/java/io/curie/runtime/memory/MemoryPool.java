package io.curie.runtime.memory;

/** Counts what the accounts of one {@link MemoryLimit} hold. Not thread-safe. */
public final class MemoryPool {
  private final MemoryLimit limit;
  private long totalBytes;

  public MemoryPool(MemoryLimit limit) {
    this.limit = limit;
  }

  /** Returns an empty account. An empty account needs no closing. */
  public Account openAccount() {
    return new Account();
  }

  /** Returns whether only the guaranteed bytes of each account are left. */
  public boolean isFull() {
    return totalBytes >= limit.capacityBytes();
  }

  /** Returns what is left of twice the capacity. It can be negative. */
  public long getReserveBytes() {
    return 2 * limit.capacityBytes() - totalBytes;
  }

  /** The bytes of one holder. */
  public final class Account {
    private long heldBytes;

    private Account() {}

    public long getHeldBytes() {
      return heldBytes;
    }

    public boolean hasCapacity(long byteCount) {
      return limit.admits(heldBytes, totalBytes, byteCount);
    }

    /** Adds {@code byteCount} if there is capacity, and returns whether it did. */
    public boolean tryAdd(long byteCount) {
      boolean hasCapacity = hasCapacity(byteCount);
      if (hasCapacity) {
        add(byteCount);
      }
      return hasCapacity;
    }

    /** Adds {@code byteCount} whether or not there is capacity. */
    public void add(long byteCount) {
      resize(heldBytes + byteCount);
    }

    public void release(long byteCount) {
      resize(heldBytes - byteCount);
    }

    /** Releases all but {@code keptBytes}. */
    public void shrinkTo(long keptBytes) {
      resize(Math.min(heldBytes, keptBytes));
    }

    private void resize(long newBytes) {
      long maxChargeBytes = limit.maxChargeBytes();
      totalBytes += Math.min(newBytes, maxChargeBytes) - Math.min(heldBytes, maxChargeBytes);
      heldBytes = newBytes;
    }
  }
}
