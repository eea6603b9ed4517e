package io.curie.records;

import io.curie.protocol.Encoded;
import io.curie.records.PackedRows.Row;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A merge of consecutive {@link TermSegment}s, in steps. Queries read the sources until it ends.
 *
 * <p>A step resumes after the last row of {@code target}. A copy of that key would outlive an
 * erasure of its term.
 */
@Encoded
record SegmentMerge(List<TermSegment> sources, TermSegment target) {
  /** Each row is thus copied a logarithmic number of times. */
  private static final int MIN_GROWTH_FACTOR = 3;

  /**
   * Returns the next of the consecutive {@code segments} to merge, or none. A segment of a catch-up
   * or of at least {@code fullBytes} is never merged.
   */
  static List<TermSegment> selectSources(List<TermSegment> segments, long fullBytes) {
    int start = 0;
    long totalBytes = 0;
    for (int end = 0; end < segments.size(); end++) {
      TermSegment segment = segments.get(end);
      totalBytes += segment.sizeBytes();
      if (segment.isCatchUp() || segment.sizeBytes() >= fullBytes) {
        if (end - start > 1) {
          return List.copyOf(segments.subList(start, end));
        }
        start = end + 1;
        totalBytes = 0;
      } else if (totalBytes >= fullBytes) {
        return List.copyOf(segments.subList(start, end + 1));
      }
    }
    while (start < segments.size()
        && totalBytes <= MIN_GROWTH_FACTOR * segments.get(start).sizeBytes()) {
      totalBytes -= segments.get(start++).sizeBytes();
    }
    return List.copyOf(segments.subList(start, segments.size()));
  }

  static SegmentMerge startMerge(List<TermSegment> sources, long targetId) {
    TermSegment last = sources.getLast();
    long sizeBytes = sources.stream().mapToLong(TermSegment::sizeBytes).sum();
    var target = new TermSegment(last.partition(), targetId, false, sizeBytes, last.lastPosition());
    return new SegmentMerge(sources, target);
  }

  /** Copies about {@code maxBytes} of rows; returns true if none is left. */
  boolean copyRows(Store store, long maxBytes) {
    List<PackedRows.Cursor> cursors = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    byte[] key = target.getRows().readEndKey(store);
    try {
      for (TermSegment source : sources) {
        cursors.add(source.getRows().openCursor(store, key));
      }
      for (long copiedBytes = 0; key != null && copiedBytes < maxBytes; ) {
        Row row = findFirstRow(cursors, key);
        key = row == null ? null : StoreKeys.getSuccessor(row.key());
        if (row != null) {
          rows.add(row);
          copiedBytes += row.getSizeBytes();
        }
      }
    } finally {
      cursors.forEach(PackedRows.Cursor::close);
    }
    target.getRows().putRows(store, rows);
    return key == null;
  }

  /** Returns the first row at or after {@code from}. Of equal keys, the newest source's wins. */
  private static @Nullable Row findFirstRow(List<PackedRows.Cursor> cursors, byte[] from) {
    Row first = null;
    for (PackedRows.Cursor cursor : cursors) {
      Row row = cursor.skipTo(from);
      if (row != null && (first == null || !StoreKeys.isBelow(first.key(), row.key()))) {
        first = row;
      }
    }
    return first;
  }
}
