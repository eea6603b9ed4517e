package io.curie.storage;

import static io.curie.storage.EntryTable.NO_ENTRY;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a small reader of a snapshot's {@code rows}, once all its write buffers are durable. It
 * reads only frozen data, so any thread may run it.
 *
 * @param newBase the durable data, which includes writes that followed the snapshot
 * @param differences has every key whose value in {@code newBase} may not be the snapshot's
 */
record SnapshotRebase(RowPrefix rows, StoreReader newBase, List<WriteBuffer> differences) {
  /** Each restored row may cost a read from the disk, so it has to save this many bytes. */
  private static final int MIN_SAVED_BYTES_PER_RESTORED_ROW = 512;

  /** Returns a reader with the same rows as {@code old}, which shares no buffer with it. */
  OverlayReader rebase(OverlayReader old) {
    KeyRange range = rows.toRange();
    long copyBytes = 0;
    for (WriteBuffer buffer : old.buffers()) {
      copyBytes += buffer.getTable(rows.table()).measureRange(range);
    }
    try {
      WriteBuffer restored = tryRestoreRows(old, copyBytes);
      if (restored != null) {
        return new OverlayReader(List.of(restored), newBase);
      }
    } catch (StoreException _) {
      // The copy reads no file. The snapshot's owner gets the error if it reads that row.
    }
    var copy = new WriteBuffer();
    for (WriteBuffer buffer : old.buffers()) {
      copy.getTable(rows.table()).addRange(buffer.getTable(rows.table()), range);
    }
    return new OverlayReader(List.of(copy), old.base());
  }

  /** Returns the old values of the changed rows, or null if a copy of the buffers is better. */
  private @Nullable WriteBuffer tryRestoreRows(OverlayReader old, long copyBytes) {
    KeyRange range = rows.toRange();
    long changeCount = 0;
    for (WriteBuffer buffer : differences) {
      TableBuffer changes = buffer.getTable(rows.table());
      if (!changes.getDeletedRanges().listOverlapping(range).isEmpty()) {
        return null;
      }
      for (var cursor = changes.openCursor(range, false); cursor.next() != NO_ENTRY; ) {
        changeCount++;
      }
    }
    if (changeCount * MIN_SAVED_BYTES_PER_RESTORED_ROW > copyBytes) {
      return null;
    }
    var restored = new WriteBuffer();
    TableBuffer target = restored.getTable(rows.table());
    for (WriteBuffer buffer : differences) {
      TableBuffer changes = buffer.getTable(rows.table());
      EntryOrder.Cursor cursor = changes.openCursor(range, false);
      for (int entry = cursor.next(); entry != NO_ENTRY; entry = cursor.next()) {
        byte[] key = changes.getKey(entry);
        byte[] value = old.get(rows.table(), key);
        if (value == null) {
          target.delete(key);
        } else {
          target.put(key, value, /* isAbsent= */ false);
        }
        if (target.getSizeBytes() > copyBytes) {
          return null;
        }
      }
    }
    return restored;
  }
}
