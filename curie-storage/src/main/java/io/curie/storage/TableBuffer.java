package io.curie.storage;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of consecutive writes to one table: first the deleted ranges, which apply only to
 * older data, then one entry per key.
 */
final class TableBuffer {
  /** Approximate heap size of an entry, its two map nodes and its array headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 176;

  /** The latest write to one key. */
  static final class Entry {
    private final byte[] key;
    private final boolean isAbsentFromOlderData;
    private byte @Nullable [] value;
    private @Nullable Supplier<byte[]> encoder;
    private int sizeBytes;

    private Entry(byte[] key, boolean isAbsentFromOlderData) {
      this.key = key;
      this.isAbsentFromOlderData = isAbsentFromOlderData;
    }

    byte[] getKey() {
      return key;
    }

    boolean isDeletion() {
      return value == null && encoder == null;
    }

    /** Returns the value, or null for a deletion. */
    byte @Nullable [] getValue() {
      return encoder == null ? value : encoder.get();
    }
  }

  // Lookups and overwrites use only the hash map; a key enters the tree once per buffer.
  private final Map<ByteKey, Entry> entries = new HashMap<>();
  private final TreeMap<byte[], Entry> sortedEntries = new TreeMap<>(Arrays::compareUnsigned);
  private final RangeSet deletedRanges = new RangeSet();
  private long sizeBytes;

  @Nullable Entry find(ByteKey key) {
    return entries.get(key);
  }

  /** Returns the first entry of {@code range} that follows {@code previous} in the direction. */
  @Nullable Entry findNext(KeyRange range, @Nullable Entry previous, boolean reverse) {
    byte[] end = range.toExclusive();
    Map.Entry<byte[], Entry> next;
    if (previous != null) {
      next =
          reverse
              ? sortedEntries.lowerEntry(previous.key)
              : sortedEntries.higherEntry(previous.key);
    } else if (reverse) {
      next = end == null ? sortedEntries.lastEntry() : sortedEntries.lowerEntry(end);
    } else {
      next = sortedEntries.ceilingEntry(range.from());
    }
    return next != null && range.contains(next.getKey()) ? next.getValue() : null;
  }

  Collection<Entry> getSortedEntries() {
    return sortedEntries.values();
  }

  RangeSet getDeletedRanges() {
    return deletedRanges;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void put(byte[] key, byte[] value, boolean isAbsent) {
    assign(findOrAdd(key, isAbsent), value, null, value.length);
  }

  void putDeferred(byte[] key, Supplier<byte[]> encoder, int valueBytes, boolean isAbsent) {
    assign(findOrAdd(key, isAbsent), null, encoder, valueBytes);
  }

  void delete(byte[] key) {
    Entry entry = findOrAdd(key, false);
    if (entry.isAbsentFromOlderData) {
      sortedEntries.remove(key);
      release(entry);
    } else {
      assign(entry, null, null, 0);
    }
  }

  void deleteRange(KeyRange range) {
    Map<byte[], Entry> covered = range.select(sortedEntries);
    covered.values().forEach(this::release);
    covered.clear();
    deletedRanges.add(range);
    sizeBytes += ENTRY_OVERHEAD_BYTES;
  }

  private Entry findOrAdd(byte[] key, boolean isAbsent) {
    var hashKey = new ByteKey(key);
    Entry entry = entries.get(hashKey);
    if (entry == null) {
      entry = new Entry(key, isAbsent);
      entries.put(hashKey, entry);
      sortedEntries.put(key, entry);
    }
    return entry;
  }

  private void assign(
      Entry entry, byte @Nullable [] value, @Nullable Supplier<byte[]> encoder, int valueBytes) {
    sizeBytes -= entry.sizeBytes;
    entry.value = value;
    entry.encoder = encoder;
    entry.sizeBytes = ENTRY_OVERHEAD_BYTES + entry.key.length + valueBytes;
    sizeBytes += entry.sizeBytes;
  }

  private void release(Entry entry) {
    entries.remove(new ByteKey(entry.key));
    sizeBytes -= entry.sizeBytes;
  }
}
