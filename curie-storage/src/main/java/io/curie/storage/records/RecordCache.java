package io.curie.storage.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.storage.ValueCache;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Recently used records. Most are cached as bytes, which cost the garbage collector nothing. A
 * segmented record can be cached as an object, so that an update shares its unchanged segments
 * instead of copying them.
 */
final class RecordCache {
  private static final int MAX_COPIED_BYTES = 16 << 10;
  private static final int EXPECTED_ENTRY_BYTES = 256;

  /** The heap that an object may need beyond its encoding, for its parsed segments. */
  private static final int OBJECT_OVERHEAD_BYTES = 8 << 10;

  private final ValueCache encodedRecords;

  /** In order of access. No key is also in {@link #encodedRecords}. */
  private final SequencedMap<RecordKey, CrdtRecord> objects = new LinkedHashMap<>(16, 0.75f, true);

  private final long maxObjectBytes;
  private long objectBytes;

  RecordCache(long capacityBytes) {
    maxObjectBytes = capacityBytes / 8;
    encodedRecords = new ValueCache(capacityBytes - maxObjectBytes, EXPECTED_ENTRY_BYTES);
  }

  static boolean isLarge(CrdtRecord record) {
    return record.getSizeBytes() > MAX_COPIED_BYTES;
  }

  @Nullable CrdtRecord get(RecordKey key) {
    CrdtRecord record = objects.get(key);
    if (record != null) {
      return record;
    }
    byte[] bytes = encodedRecords.get(key.toBytes());
    return bytes == null ? null : CrdtRecord.fromBytes(bytes);
  }

  void putBytes(RecordKey key, byte[] bytes) {
    removeObject(key);
    encodedRecords.put(key.toBytes(), bytes);
  }

  /** Leaves an uncached record uncached, so that bulk writes do not evict the records in use. */
  void replaceBytes(RecordKey key, byte[] bytes) {
    removeObject(key);
    encodedRecords.replace(key.toBytes(), bytes);
  }

  void putObject(RecordKey key, CrdtRecord record) {
    CrdtRecord previous = objects.put(key, record);
    if (previous == null) {
      encodedRecords.remove(key.toBytes());
    }
    objectBytes += getHeapBytes(record) - getHeapBytes(previous);
    while (objectBytes > maxObjectBytes) {
      objectBytes -= getHeapBytes(Objects.requireNonNull(objects.pollFirstEntry()).getValue());
    }
  }

  boolean contains(RecordKey key) {
    return objects.containsKey(key) || encodedRecords.contains(key.toBytes());
  }

  void remove(RecordKey key) {
    encodedRecords.remove(key.toBytes());
    removeObject(key);
  }

  private void removeObject(RecordKey key) {
    objectBytes -= getHeapBytes(objects.remove(key));
  }

  private static int getHeapBytes(@Nullable CrdtRecord record) {
    return record == null ? 0 : record.getSizeBytes() + OBJECT_OVERHEAD_BYTES;
  }
}
