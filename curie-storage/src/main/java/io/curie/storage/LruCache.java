package io.curie.storage;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A deterministic cache bounded by bytes, which evicts the least recently used entries. */
final class LruCache<K, V> {
  /** Approximate heap size of a map node, a slot, and the objects that wrap a key and a value. */
  private static final int ENTRY_OVERHEAD_BYTES = 176;

  private final LinkedHashMap<K, Slot<V>> slots = new LinkedHashMap<>(16, 0.75f, true);
  private final long capacityBytes;
  private long sizeBytes;

  LruCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Nullable V get(K key) {
    Slot<V> slot = slots.get(key);
    return slot == null ? null : slot.value();
  }

  void put(K key, V value, int payloadBytes) {
    var slot = new Slot<>(value, payloadBytes + ENTRY_OVERHEAD_BYTES);
    sizeBytes += slot.sizeBytes();
    release(slots.put(key, slot));
    while (sizeBytes > capacityBytes) {
      release(slots.pollFirstEntry().getValue());
    }
  }

  void remove(K key) {
    release(slots.remove(key));
  }

  private void release(@Nullable Slot<V> slot) {
    if (slot != null) {
      sizeBytes -= slot.sizeBytes();
    }
  }

  private record Slot<V>(V value, int sizeBytes) {}
}
