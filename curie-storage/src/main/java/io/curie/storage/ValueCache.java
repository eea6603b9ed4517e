package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cache of byte arrays that creates no long-lived objects. Entries are appended to a ring of
 * slabs, and the oldest slab is overwritten. A hit on an entry that is about to be overwritten
 * appends it again, which approximates least-recently-used eviction. Not thread-safe.
 *
 * <p>The index is set-associative, and forgets the oldest entry of a full set. A slot holds 16 bits
 * of the key's hash and the entry's position, which counts all bytes ever appended; so overwriting
 * a slab invalidates its slots without visiting them.
 */
public final class ValueCache {
  private static final int SET_SIZE = 8;
  private static final int MIN_SLAB_COUNT = 8;
  private static final int CHECK_BITS = 16;
  private static final long CHECK_MASK = (1 << CHECK_BITS) - 1;

  /** The reads that found a value, and the calls of {@link #get} that found none. */
  public record Statistics(long hitCount, long missCount) {}

  private final long[] slots;

  /** Allocated on first use. Those from {@link #heapSlabCount} on are in native memory. */
  private final ByteBuffer[] slabs;

  private final int heapSlabCount;
  private final int slabBytes;

  /** The number of the slab that receives appends. It starts high enough for 0 to be invalid. */
  private long slabNumber;

  private int appendOffset;
  private long hitCount;
  private long missCount;

  /** Creates a cache that is full with entries of about {@code expectedEntryBytes}. */
  public ValueCache(long heapBytes, int expectedEntryBytes) {
    this(heapBytes, 0, expectedEntryBytes);
  }

  /**
   * {@code nativeBytes} adds space for larger entries, but no index slots, which are on the heap.
   */
  public ValueCache(long heapBytes, long nativeBytes, int expectedEntryBytes) {
    slabBytes = Math.clamp((heapBytes + nativeBytes) / MIN_SLAB_COUNT, 1, Slab.MAX_BYTES);
    int nativeSlabCount = (int) (nativeBytes >> Slab.OFFSET_BITS);
    heapSlabCount = (int) Math.max(MIN_SLAB_COUNT - nativeSlabCount, heapBytes / slabBytes);
    slabs = new ByteBuffer[heapSlabCount + nativeSlabCount];
    slots =
        new long[Math.clamp(2 * heapBytes / expectedEntryBytes / SET_SIZE, 1, 1 << 26) * SET_SIZE];
    slabNumber = slabs.length;
    allocateSlab(0);
  }

  /** Returns a copy of the value of {@code key}, or null if it is not cached. */
  public byte @Nullable [] get(byte[] key) {
    long hash = KeyHash.compute(key);
    int index = findSlot(key, hash);
    if (index < 0) {
      missCount++;
      return null;
    }
    byte[] value = Slab.copyValue(getSlab(slots[index]), getOffset(slots[index]));
    retainEntry(index, hash, key, value, value.length);
    return value;
  }

  /** Like {@link #get}, into {@code target}. Returns the length, or -1 if no value fits. */
  public int read(byte[] key, byte[] target) {
    long hash = KeyHash.compute(key);
    int index = findSlot(key, hash);
    if (index < 0
        || Slab.getValueLength(getSlab(slots[index]), getOffset(slots[index])) > target.length) {
      return -1;
    }
    int length = Slab.copyValue(getSlab(slots[index]), getOffset(slots[index]), target);
    retainEntry(index, hash, key, target, length);
    return length;
  }

  /** Returns the length of the value of {@code key}, or -1 if it is not cached. */
  public int getLength(byte[] key) {
    int index = findSlot(key, KeyHash.compute(key));
    return index < 0 ? -1 : Slab.getValueLength(getSlab(slots[index]), getOffset(slots[index]));
  }

  public Statistics getStatistics() {
    return new Statistics(hitCount, missCount);
  }

  public boolean contains(byte[] key) {
    return findSlot(key, KeyHash.compute(key)) >= 0;
  }

  /** Returns the tag that {@code key} was cached with, or 0 if it is not cached. */
  public int getTag(byte[] key) {
    int index = findSlot(key, KeyHash.compute(key));
    return index < 0 ? 0 : Slab.getState(getSlab(slots[index]), getOffset(slots[index]));
  }

  /** Sets {@code bits} in the tag of {@code key}, if it is cached. */
  public void setTagBits(byte[] key, int bits) {
    int index = findSlot(key, KeyHash.compute(key));
    if (index >= 0) {
      ByteBuffer slab = getSlab(slots[index]);
      int offset = getOffset(slots[index]);
      Slab.setState(slab, offset, Slab.getState(slab, offset) | bits);
    }
  }

  /** Caches a copy of {@code value}, unless it is too large. The old value is gone either way. */
  public void put(byte[] key, byte[] value) {
    put(key, value, 0);
  }

  /** Like {@link #put(byte[], byte[])}, with a number for {@link #getTag}. */
  public void put(byte[] key, byte[] value, int tag) {
    long hash = KeyHash.compute(key);
    int index = findSlot(key, hash);
    if (index < 0) {
      append(findOldestSlot(hash), hash, key, ByteBuffer.wrap(value), tag);
    } else {
      replaceEntry(index, hash, key, ByteBuffer.wrap(value), tag);
    }
  }

  /** Like {@link #put}, but only if {@code key} is cached. */
  public void replace(byte[] key, ByteBuffer value, int tag) {
    long hash = KeyHash.compute(key);
    int index = findSlot(key, hash);
    if (index >= 0) {
      replaceEntry(index, hash, key, value, tag);
    }
  }

  public void remove(byte[] key) {
    int index = findSlot(key, KeyHash.compute(key));
    if (index >= 0) {
      slots[index] = 0;
    }
  }

  /** Appends an entry again if it is about to be overwritten. */
  private void retainEntry(int index, long hash, byte[] key, byte[] value, int length) {
    hitCount++;
    long slot = slots[index];
    if (getAge(slot) >= slabs.length - slabs.length / 4) {
      int tag = Slab.getState(getSlab(slot), getOffset(slot));
      append(index, hash, key, ByteBuffer.wrap(value, 0, length), tag);
    }
  }

  private void replaceEntry(int index, long hash, byte[] key, ByteBuffer value, int tag) {
    if (Slab.replaceValue(getSlab(slots[index]), getOffset(slots[index]), value)) {
      Slab.setState(getSlab(slots[index]), getOffset(slots[index]), tag);
    } else {
      append(index, hash, key, value, tag);
    }
  }

  private void append(int index, long hash, byte[] key, ByteBuffer value, int tag) {
    int entryBytes = Slab.getEntryBytes(key, value);
    if (entryBytes > slabBytes) {
      slots[index] = 0;
      return;
    }
    if (entryBytes > slabBytes - appendOffset) {
      appendOffset = 0;
      int slabIndex = (int) (++slabNumber % slabs.length);
      if (slabs[slabIndex] == null) {
        allocateSlab(slabIndex);
      }
    }
    // When the slab number outgrows its bits, after some 100 TB of appends, the cache starts empty.
    if (slabNumber >>> (Long.SIZE - 1 - CHECK_BITS - Slab.OFFSET_BITS) != 0) {
      Arrays.fill(slots, 0);
      slabNumber = slabNumber % slabs.length + slabs.length;
    }
    long slot = (slabNumber << Slab.OFFSET_BITS | appendOffset) << CHECK_BITS | (hash & CHECK_MASK);
    Slab.writeEntry(getSlab(slot), appendOffset, key, value);
    Slab.setState(getSlab(slot), appendOffset, tag);
    slots[index] = slot;
    appendOffset += entryBytes;
  }

  private void allocateSlab(int index) {
    slabs[index] =
        index < heapSlabCount ? ByteBuffer.allocate(slabBytes) : NativeMemory.allocate(slabBytes);
  }

  private int findSlot(byte[] key, long hash) {
    int start = getSetStart(hash);
    for (int index = start; index < start + SET_SIZE; index++) {
      long slot = slots[index];
      if (((slot ^ hash) & CHECK_MASK) == 0
          && getAge(slot) < slabs.length
          && Slab.compareKey(getSlab(slot), getOffset(slot), key) == 0) {
        return index;
      }
    }
    return -1;
  }

  private int findOldestSlot(long hash) {
    int start = getSetStart(hash);
    int oldest = start;
    for (int index = start + 1; index < start + SET_SIZE; index++) {
      oldest = slots[index] < slots[oldest] ? index : oldest;
    }
    return oldest;
  }

  private int getSetStart(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, slots.length / SET_SIZE) * SET_SIZE;
  }

  /** Returns how many slabs were started after the slot's own. */
  private long getAge(long slot) {
    return slabNumber - (slot >>> (CHECK_BITS + Slab.OFFSET_BITS));
  }

  private ByteBuffer getSlab(long slot) {
    return slabs[(int) ((slot >>> (CHECK_BITS + Slab.OFFSET_BITS)) % slabs.length)];
  }

  private static int getOffset(long slot) {
    return (int) (slot >>> CHECK_BITS) & ((1 << Slab.OFFSET_BITS) - 1);
  }
}
