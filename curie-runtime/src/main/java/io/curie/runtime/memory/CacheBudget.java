package io.curie.runtime.memory;

/** Divides {@link MemoryBudget#getCacheBytes} between the records and their indexes. */
public record CacheBudget(long totalBytes) {
  private static final long MAX_POSTING_BUFFER_BYTES = 64 << 20;

  public long getRecordBytes() {
    return totalBytes - totalBytes / 4;
  }

  /** Replaying the maximum from the posting logs after a restart takes about a second. */
  public long getPostingBufferBytes() {
    return Math.min(totalBytes / 8, MAX_POSTING_BUFFER_BYTES);
  }

  public long getPostingBlockBytes() {
    return totalBytes - getRecordBytes() - getPostingBufferBytes();
  }
}
