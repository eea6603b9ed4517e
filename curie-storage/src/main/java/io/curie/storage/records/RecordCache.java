package io.curie.storage.records;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.storage.ValueCache;
import org.jspecify.annotations.Nullable;

/**
 * Recently used records. An ordinary record is cached as bytes. A large one is cached as an object,
 * so that an update shares its unchanged segments instead of copying them.
 */
final class RecordCache {
  private static final int MAX_COPIED_BYTES = 16 << 10;
  private static final int EXPECTED_ENTRY_BYTES = 256;

  private final ValueCache ordinaryRecords;
  private final Cache<RecordKey, CrdtRecord> largeRecords;

  RecordCache(long capacityBytes) {
    long largeBytes = capacityBytes / 8;
    ordinaryRecords = new ValueCache(capacityBytes - largeBytes, EXPECTED_ENTRY_BYTES);
    largeRecords =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(largeBytes)
            .weigher((RecordKey _, CrdtRecord record) -> record.getSizeBytes())
            .build();
  }

  static boolean isLarge(CrdtRecord record) {
    return record.getSizeBytes() > MAX_COPIED_BYTES;
  }

  @Nullable CrdtRecord get(RecordKey key) {
    byte[] bytes = ordinaryRecords.get(key.toBytes());
    return bytes == null ? largeRecords.getIfPresent(key) : CrdtRecord.fromBytes(bytes);
  }

  void put(RecordKey key, CrdtRecord record) {
    if (isLarge(record)) {
      ordinaryRecords.remove(key.toBytes());
      largeRecords.put(key, record);
    } else {
      ordinaryRecords.put(key.toBytes(), record.toBytes());
      largeRecords.invalidate(key);
    }
  }

  void remove(RecordKey key) {
    ordinaryRecords.remove(key.toBytes());
    largeRecords.invalidate(key);
  }
}
