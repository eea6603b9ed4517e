package io.curie.records;

import com.google.common.collect.Iterators;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One step of a scan, bounded by count and by bytes, since a record may have several megabytes.
 *
 * @param isLast whether no record follows; if false, {@code records} is not empty
 */
public record RecordBatch(List<KeyedRecord> records, boolean isLast) {
  private static final int TARGET_BYTES = 1 << 20;

  /** Reads the first of {@code keys}. {@code isLast} tells whether no key follows them all. */
  public static RecordBatch load(
      Collection<RecordKey> keys,
      boolean isLast,
      int limit,
      Function<RecordKey, CrdtRecord> reader) {
    Iterator<KeyedRecord> records =
        Iterators.transform(keys.iterator(), key -> new KeyedRecord(key, reader.apply(key)));
    RecordBatch batch = collect(limit, () -> records.hasNext() ? records.next() : null);
    return new RecordBatch(batch.records, batch.isLast && isLast);
  }

  /** Reads from {@code source}, which returns null at its end. */
  static RecordBatch collect(int limit, Supplier<@Nullable KeyedRecord> source) {
    List<KeyedRecord> records = new ArrayList<>();
    for (long sizeBytes = 0; records.size() < limit && sizeBytes < TARGET_BYTES; ) {
      KeyedRecord next = source.get();
      if (next == null) {
        return new RecordBatch(records, true);
      }
      records.add(next);
      sizeBytes += next.record().getSizeBytes();
    }
    return new RecordBatch(records, false);
  }
}
