package io.curie.storage;

import java.util.Arrays;

/**
 * Loads the rows ahead of an ascending scan on another thread, so that the scan's steps do not wait
 * for the disk. It keeps between one and two windows loaded. Confined to the store's thread.
 */
public final class ReadAhead {
  private static final int WINDOW_BYTES = 512 << 10;

  private final Store store;
  private final StoreTable table;
  private byte[] lastPosition = {};
  private byte[] windowStart = {};
  private byte[] windowEnd = {};
  private boolean isLoading;
  private boolean isAtEnd;

  public ReadAhead(Store store, StoreTable table) {
    this.store = store;
    this.table = table;
  }

  /** Reports that the scan continues at {@code position}. A lower one than before is a new scan. */
  public void advanceTo(byte[] position) {
    if (isLoading) {
      return;
    }
    boolean isNewScan = Arrays.compareUnsigned(position, lastPosition) < 0;
    lastPosition = position;
    if (isNewScan || (!isAtEnd && Arrays.compareUnsigned(position, windowStart) >= 0)) {
      windowStart =
          isNewScan || Arrays.compareUnsigned(position, windowEnd) > 0 ? position : windowEnd;
      isLoading = true;
      store.loadRange(
          table,
          new KeyRange(windowStart, null),
          WINDOW_BYTES,
          end -> {
            isLoading = false;
            isAtEnd = Arrays.equals(end, windowStart);
            windowEnd = end;
          });
    }
  }
}
