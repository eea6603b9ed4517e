package io.curie.server.peer;

/** Bounds the bytes that one shard has queued but not yet handed to the kernel. */
final class SendBudget {
  /** Each link may queue this much, so that stalled links cannot starve a healthy one. */
  private static final long GUARANTEED_LINK_BYTES = 1 << 20;

  private static final long MAX_LINK_BYTES = 32 << 20;
  private static final long MAX_SHARD_BYTES = 64 << 20;

  private long shardBytes;

  /** Returns whether a link that has queued {@code linkBytes} may add one message of any size. */
  boolean hasCapacity(long linkBytes) {
    return linkBytes < GUARANTEED_LINK_BYTES
        || (linkBytes < MAX_LINK_BYTES && shardBytes < MAX_SHARD_BYTES);
  }

  void addBytes(long byteCount) {
    shardBytes += byteCount;
  }
}
