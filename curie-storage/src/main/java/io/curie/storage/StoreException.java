package io.curie.storage;

import org.jspecify.annotations.Nullable;

/** The store cannot be opened, read or written. The node must stop. */
public sealed class StoreException extends RuntimeException
    permits StoreCorruptedException, UnreadableFileException {
  private static final long serialVersionUID = 1;

  private @Nullable Integer partition;
  private @Nullable StoreTable failedTable;

  StoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** Returns whether a block is corrupt or unreadable, so that other reads can still succeed. */
  public boolean isBadBlock() {
    return this instanceof StoreCorruptedException || this instanceof UnreadableFileException;
  }

  /** Returns the partition whose row could not be read, or null if that is unknown. */
  public @Nullable Integer getPartition() {
    return partition;
  }

  /** Returns the table whose row or file could not be read, or null if that is unknown. */
  public @Nullable StoreTable getTable() {
    return failedTable;
  }

  void attributeToTable(StoreTable table) {
    failedTable = table;
  }

  /**
   * Records that the failed read was of {@code key}, or began there, and returns this exception.
   */
  StoreException attributeToRow(StoreTable table, byte[] key) {
    failedTable = table;
    partition =
        switch (table) {
          case RECORDS, STREAMS, CHANGES, STAGING, IDEMPOTENCY ->
              key.length < Short.BYTES ? null : StoreKeys.readPartition(key, 0);
          case POSTINGS, POSTING_BLOCKS, METADATA -> null;
        };
    return this;
  }
}
