package io.curie.records;

import com.google.common.collect.Lists;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordBuffer;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Worker;
import io.curie.storage.StoreKeys;
import io.curie.storage.ValueCache;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Recently used records. Most are cached as bytes, which cost the garbage collector nothing. A
 * fragmented record can be cached as an object, so that an update shares its unchanged fragments
 * instead of copying them.
 *
 * <p>The entry of a record that has a hidden {@linkplain PreparedRecords prepared} version is
 * marked, because a publication outdates it. That version has its own entry, which holds only the
 * join that leads to it until a write or the publication needs the result.
 */
final class RecordCache {
  private static final int MAX_COPIED_BYTES = RecordBuffer.CAPACITY_BYTES;

  /** The heap that an object may need beyond its encoding, for its parsed fragments. */
  private static final int OBJECT_OVERHEAD_BYTES = 8 << 10;

  private static final int MAX_LARGE_SIZE_COUNT = 4096;
  private static final int IS_PREPARED = Integer.MIN_VALUE;

  /** The tag of a prepared version's entry that is a {@link RecordJoin} into the current one. */
  private static final int IS_JOIN = -1;

  /** No table's name starts with this byte, which is not valid in UTF-8. */
  private static final byte[] PREPARED_KEY_PREFIX = {(byte) 0xFF};

  /** An entry's tag is the weight of its chain, with {@link #IS_PREPARED}. */
  private final ValueCache encodedRecords;

  /** In order of access. No key is also in {@link #encodedRecords}. */
  private final SequencedMap<RecordKey, DeltaChain> objects = new LinkedHashMap<>(16, 0.75f, true);

  /** The sizes of the latest very large records, by their keys' hashes. They outlast eviction. */
  private final SequencedMap<Integer, Integer> largeSizes = new LinkedHashMap<>();

  private final long maxObjectBytes;
  private long objectBytes;

  RecordCache(ValueCache encodedRecords, long maxObjectBytes) {
    this.encodedRecords = encodedRecords;
    this.maxObjectBytes = maxObjectBytes;
  }

  /** A fragmented record that is being edited is neither encoded nor decoded for each edit. */
  static boolean isKeptAsObject(CrdtRecord before, CrdtRecord after) {
    return isLarge(after) || (before.isFragmented() && after.isFragmented());
  }

  @Nullable CrdtRecord get(RecordKey key) {
    DeltaChain chain = findObject(key);
    if (chain != null) {
      return chain.record();
    }
    byte[] bytes = encodedRecords.get(key.toBytes());
    return bytes == null ? null : CrdtRecord.fromBytes(bytes);
  }

  /** Like {@link #get(RecordKey)}, for an encoded record, which may borrow {@code buffer}. */
  @Nullable CrdtRecord get(RecordKey key, RecordBuffer buffer) {
    int length = encodedRecords.read(key.toBytes(), buffer.getArray());
    return length < 0 ? null : buffer.wrapRecord(length);
  }

  /** Returns the size of the record, or -1 if it is not cached. */
  int getSizeBytes(RecordKey key) {
    DeltaChain chain = findObject(key);
    return chain == null ? encodedRecords.getLength(key.toBytes()) : chain.record().getSizeBytes();
  }

  /** Returns the {@link DeltaChain#weight} of {@code key}, or 0 if it is empty or not cached. */
  int getWeight(RecordKey key) {
    DeltaChain chain = findObject(key);
    return chain == null ? encodedRecords.getTag(key.toBytes()) & ~IS_PREPARED : chain.weight();
  }

  /** Returns whether {@code key} is cached with {@link DeltaChain#hasHiddenChange}. */
  boolean isPrepared(RecordKey key) {
    DeltaChain chain = findObject(key);
    return chain == null
        ? (encodedRecords.getTag(key.toBytes()) & IS_PREPARED) != 0
        : chain.hasHiddenChange();
  }

  /** Caches a record that was just read. */
  void add(RecordKey key, DeltaChain chain) {
    recordSize(key, chain.record());
    if (isLarge(chain.record())) {
      putObject(key, chain);
    } else {
      encodedRecords.put(key.toBytes(), chain.record().toBytes(), getTag(chain));
    }
  }

  /** Leaves an uncached record uncached, so that bulk writes do not evict the records in use. */
  void update(RecordKey key, CrdtRecord before, DeltaChain after) {
    recordSize(key, after.record());
    if (isKeptAsObject(before, after.record())) {
      putObject(key, after);
    } else {
      removeObject(key);
      encodedRecords.replace(key.toBytes(), after.record().toByteBuffer(), getTag(after));
    }
  }

  /** See {@link RecordStore#estimateLargeBytes}. */
  int estimateLargeBytes(RecordKey key) {
    return largeSizes.isEmpty() ? 0 : largeSizes.getOrDefault(key.hashCode(), 0);
  }

  private void recordSize(RecordKey key, CrdtRecord record) {
    if (record.getSizeBytes() >= Worker.LARGE_INPUT_BYTES) {
      largeSizes.putLast(key.hashCode(), record.getSizeBytes());
      if (largeSizes.size() > MAX_LARGE_SIZE_COUNT) {
        largeSizes.pollFirstEntry();
      }
    } else if (!largeSizes.isEmpty()) {
      largeSizes.remove(key.hashCode());
    }
  }

  /** Notes that {@code join} has changed the prepared version of {@code key}. */
  void markPrepared(RecordKey key, RecordJoin join) {
    CrdtRecord previous =
        isPrepared(key) ? getPrepared(key, Objects.requireNonNull(get(key))) : null;
    if (previous != null) {
      putPrepared(key, join.applyTo(previous));
    } else if (contains(key) && !isPrepared(key)) {
      var writer = new ByteWriter(join.diff().length + 128);
      join.encode(writer);
      removePrepared(key);
      encodedRecords.put(getPreparedKey(key).toBytes(), writer.toByteArray(), IS_JOIN);
    } else {
      removePrepared(key);
    }
    DeltaChain chain = findObject(key);
    if (chain == null) {
      encodedRecords.setTagBits(key.toBytes(), IS_PREPARED);
    } else {
      objects.put(key, new DeltaChain(chain.record(), chain.weight(), 0, true));
    }
  }

  void removeIfPrepared(RecordKey key) {
    if (isPrepared(key)) {
      remove(key);
    }
  }

  /** Replaces an entry that a publication has outdated by its prepared version, or removes it. */
  void promoteIfPrepared(RecordKey key) {
    if (!isPrepared(key)) {
      return;
    }
    int weight = getWeight(key);
    CrdtRecord outdated = Objects.requireNonNull(get(key));
    CrdtRecord published = getPrepared(key, outdated);
    remove(key);
    removePrepared(key);
    if (published != null) {
      weight += Math.max(0, published.getSizeBytes() - outdated.getSizeBytes());
      add(key, new DeltaChain(published, weight, 0, false));
    }
  }

  /** Returns the prepared version of the record {@code current}, or null if it is not cached. */
  @Nullable CrdtRecord getPrepared(RecordKey key, CrdtRecord current) {
    RecordKey preparedKey = getPreparedKey(key);
    if (encodedRecords.getTag(preparedKey.toBytes()) != IS_JOIN) {
      return get(preparedKey);
    }
    byte[] join = Objects.requireNonNull(encodedRecords.get(preparedKey.toBytes()));
    return RecordJoin.decode(new ByteReader(join)).applyTo(current);
  }

  /** Returns whether {@code key} has a prepared version that only its row holds. */
  boolean lacksPrepared(RecordKey key) {
    return isPrepared(key) && !contains(getPreparedKey(key));
  }

  void putPrepared(RecordKey key, CrdtRecord record) {
    removePrepared(key);
    add(getPreparedKey(key), DeltaChain.of(record));
  }

  void removePrepared(RecordKey key) {
    remove(getPreparedKey(key));
  }

  boolean contains(RecordKey key) {
    return encodedRecords.contains(key.toBytes()) || objects.containsKey(key);
  }

  /** Returns nearly all of {@code keys} that are not cached; see {@link ValueCache#findMissing}. */
  List<RecordKey> listMissing(List<RecordKey> keys) {
    List<RecordKey> missingKeys = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += Long.SIZE) {
      List<RecordKey> batch = keys.subList(start, Math.min(keys.size(), start + Long.SIZE));
      long missing = encodedRecords.findMissing(Lists.transform(batch, RecordKey::toBytes));
      for (; missing != 0; missing &= missing - 1) {
        RecordKey key = batch.get(Long.numberOfTrailingZeros(missing));
        if (!objects.containsKey(key)) {
          missingKeys.add(key);
        }
      }
    }
    return missingKeys;
  }

  void remove(RecordKey key) {
    encodedRecords.remove(key.toBytes());
    removeObject(key);
  }

  /** Asks {@link #encodedRecords} first, which has most keys, and remembers the last one. */
  private @Nullable DeltaChain findObject(RecordKey key) {
    return encodedRecords.contains(key.toBytes()) ? null : objects.get(key);
  }

  private void putObject(RecordKey key, DeltaChain chain) {
    DeltaChain previous = objects.put(key, chain);
    if (previous == null) {
      encodedRecords.remove(key.toBytes());
    }
    objectBytes += getHeapBytes(chain) - getHeapBytes(previous);
    while (objectBytes > maxObjectBytes) {
      objectBytes -= getHeapBytes(Objects.requireNonNull(objects.pollFirstEntry()).getValue());
    }
  }

  private void removeObject(RecordKey key) {
    objectBytes -= getHeapBytes(objects.remove(key));
  }

  private static boolean isLarge(CrdtRecord record) {
    return record.getSizeBytes() > MAX_COPIED_BYTES;
  }

  private static int getTag(DeltaChain chain) {
    return chain.weight() | (chain.hasHiddenChange() ? IS_PREPARED : 0);
  }

  private static RecordKey getPreparedKey(RecordKey key) {
    return RecordKey.fromBytes(StoreKeys.concatenate(PREPARED_KEY_PREFIX, key.toBytes()));
  }

  private static int getHeapBytes(@Nullable DeltaChain chain) {
    return chain == null ? 0 : chain.record().getSizeBytes() + OBJECT_OVERHEAD_BYTES;
  }
}
