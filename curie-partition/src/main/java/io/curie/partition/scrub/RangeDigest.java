package io.curie.partition.scrub;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.records.RecordCursor;
import io.curie.storage.StoreReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of consecutive stored records by table, which equal replicas agree on.
 *
 * @param tombstoneCount the deleted records that are not yet pruned
 * @param lastKey the key after which the next range starts, or null at the partition's end
 */
public record RangeDigest(
    List<TableDigest> tables, int tombstoneCount, @Nullable RecordKey lastKey) {
  /** The nominal cost of a record besides its size, which also bounds a range's record count. */
  private static final int RECORD_OVERHEAD_BYTES = 2 << 10;

  /** Hashes about {@code maxBytes} of the records that follow {@code after}; null is the start. */
  public static RangeDigest compute(
      StoreReader reader, int partition, @Nullable RecordKey after, int maxBytes) {
    try (var cursor = new RecordCursor(reader, partition, null, after)) {
      return compute(cursor, maxBytes, (_, _) -> true);
    }
  }

  /** Hashes about {@code maxBytes} of the next records, but none that {@code visitor} refuses. */
  public static RangeDigest compute(
      RecordCursor cursor, int maxBytes, BiPredicate<RecordKey, CrdtRecord> visitor) {
    Map<String, TableDigest> tables = new TreeMap<>();
    int tombstoneCount = 0;
    long sizeBytes = 0;
    while (cursor.next()) {
      RecordKey key = cursor.getKey();
      CrdtRecord record = cursor.getRecord();
      long digest = record.getDigestWithFlags() * (2L * key.hashCode() + 1);
      if (visitor.test(key, record) && digest != 0) {
        String table = key.getTable();
        tables.merge(
            table, new TableDigest(table, digest, record.isPresent() ? 1 : 0), TableDigest::add);
      }
      tombstoneCount += record.isPresent() || record.isErased() ? 0 : 1;
      // All replicas must end the range at the same key.
      sizeBytes += RECORD_OVERHEAD_BYTES + record.computeLogicalSizeBytes();
      if (sizeBytes >= maxBytes) {
        return new RangeDigest(List.copyOf(tables.values()), tombstoneCount, key);
      }
    }
    return new RangeDigest(List.copyOf(tables.values()), tombstoneCount, null);
  }

  long sumDigests() {
    return tables.stream().mapToLong(TableDigest::digest).sum();
  }
}
