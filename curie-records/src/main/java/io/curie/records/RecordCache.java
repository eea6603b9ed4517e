package io.curie.records;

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

  /** An entry's tag is the weight of its chain. */
  private final ValueCache encodedRecords;

  /** In order of access. No key is also in {@link #encodedRecords}. */
  private final SequencedMap<RecordKey, DeltaChain> objects = new LinkedHashMap<>(16, 0.75f, true);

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
    DeltaChain chain = objects.get(key);
    if (chain != null) {
      return chain.record();
    }
    byte[] bytes = encodedRecords.get(key.toBytes());
    return bytes == null ? null : CrdtRecord.fromBytes(bytes);
  }

  /** Returns the {@link DeltaChain#weight} of {@code key}, or 0 if it is empty or not cached. */
  int getWeight(RecordKey key) {
    DeltaChain chain = objects.get(key);
    return chain == null ? encodedRecords.getTag(key.toBytes()) : chain.weight();
  }

  /** Caches a record that was just read. */
  void add(RecordKey key, DeltaChain chain) {
    if (isLarge(chain.record())) {
      putObject(key, chain);
    } else {
      encodedRecords.put(key.toBytes(), chain.record().toBytes(), chain.weight());
    }
  }

  /** Leaves an uncached record uncached, so that bulk writes do not evict the records in use. */
  void replaceBytes(RecordKey key, DeltaChain chain) {
    removeObject(key);
    encodedRecords.replace(key.toBytes(), chain.record().toBytes(), chain.weight());
  }

  void putObject(RecordKey key, DeltaChain chain) {
    DeltaChain previous = objects.put(key, chain);
    if (previous == null) {
      encodedRecords.remove(key.toBytes());
    }
    objectBytes += getHeapBytes(chain) - getHeapBytes(previous);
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

  private static int getHeapBytes(@Nullable DeltaChain chain) {
    return chain == null ? 0 : chain.record().getSizeBytes() + OBJECT_OVERHEAD_BYTES;
  }
}
