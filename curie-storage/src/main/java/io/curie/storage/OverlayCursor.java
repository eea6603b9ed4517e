package io.curie.storage;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges one table buffer with the data older than it. Older data is read only in the gaps between
 * the buffer's deleted ranges, so skipping a deleted range costs one seek.
 */
final class OverlayCursor implements StoreCursor {
  private final TableBuffer buffer;
  private final EntryOrder.Cursor entries;
  private final boolean reverse;
  private final Function<KeyRange, StoreCursor> olderCursorFactory;
  private final Iterator<KeyRange> gaps;

  private int entry;
  private @Nullable StoreCursor olderCursor;

  // The sources that are positioned at the current key. They advance only in the following call to
  // next(), because advancing may have to skip many deletions that the caller never needs.
  private boolean isAtEntry = true;
  private boolean isAtOlderKey = true;

  OverlayCursor(
      TableBuffer buffer,
      KeyRange range,
      boolean reverse,
      Function<KeyRange, StoreCursor> olderCursorFactory) {
    this.buffer = buffer;
    entries = buffer.openCursor(range, reverse);
    this.reverse = reverse;
    this.olderCursorFactory = olderCursorFactory;
    List<KeyRange> ascendingGaps =
        range.isEmpty() ? List.of() : buffer.getDeletedRanges().listGaps(range);
    gaps = (reverse ? ascendingGaps.reversed() : ascendingGaps).iterator();
  }

  @Override
  public boolean next() {
    do {
      if (isAtEntry) {
        entry = entries.next();
      }
      if (isAtOlderKey) {
        advanceOlderCursor();
      }
      if (entry == EntryTable.NO_ENTRY || olderCursor == null) {
        isAtEntry = entry != EntryTable.NO_ENTRY;
        isAtOlderKey = olderCursor != null;
      } else {
        int order = buffer.compareKey(entry, olderCursor.getKey());
        isAtEntry = order == 0 || (order < 0) != reverse;
        isAtOlderKey = order == 0 || !isAtEntry;
      }
    } while (isAtEntry && buffer.isDeletion(entry));
    return isAtEntry || isAtOlderKey;
  }

  @Override
  public byte[] getKey() {
    return isAtEntry ? buffer.getKey(entry) : requireNonNull(olderCursor).getKey();
  }

  @Override
  public byte[] getValue() {
    if (isAtEntry && isAtOlderKey && buffer.isSuffix(entry)) {
      return StoreKeys.concatenate(
          requireNonNull(olderCursor).getValue(), requireNonNull(buffer.getValue(entry)));
    }
    return isAtEntry
        ? requireNonNull(buffer.getValue(entry), "the current key was deleted")
        : requireNonNull(olderCursor).getValue();
  }

  @Override
  public void close() {
    if (olderCursor != null) {
      olderCursor.close();
      olderCursor = null;
    }
  }

  private void advanceOlderCursor() {
    while (olderCursor == null || !olderCursor.next()) {
      close();
      if (!gaps.hasNext()) {
        return;
      }
      olderCursor = olderCursorFactory.apply(gaps.next());
    }
  }
}
