package io.curie.storage;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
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

  /** One allocation for all native slabs, because malloc would leave a gap before each. */
  private final MemorySegment nativeRegion;

  private final int heapSlabCount;
  private final int slabBytes;

  /** The number of the slab that receives appends. It starts high enough for 0 to be invalid. */
  private long slabNumber;

  /**
   * A copy of the entry at {@link #currentSlot}, up to its value. Consecutive calls mostly name one
   * key, and only the first then hashes it or reads a slab.
   */
  private byte[] current = new byte[128];

  private long currentSlot;
  private int currentIndex;

  private int appendOffset;
  private long hitCount;
  private long missCount;

  /** Keeps the compiler from dropping the loads that only fill the processor's cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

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
    nativeRegion =
        nativeSlabCount == 0
            ? MemorySegment.NULL
            : NativeMemory.allocate((long) nativeSlabCount << Slab.OFFSET_BITS);
    slots =
        new long[Math.clamp(2 * heapBytes / expectedEntryBytes / SET_SIZE, 1, 1 << 26) * SET_SIZE];
    slabNumber = slabs.length;
    allocateSlab(0);
  }

  /** Returns a copy of the value of {@code key}, or null if it is not cached. */
  public byte @Nullable [] get(byte[] key) {
    if (!selectEntry(key)) {
      missCount++;
      return null;
    }
    byte[] value = new byte[Slab.getValueLength(current, 0)];
    readValue(key, value);
    return value;
  }

  /** Like {@link #get}, into {@code target}. Returns the length, or -1 if no value fits. */
  public int read(byte[] key, byte[] target) {
    return selectEntry(key) && Slab.getValueLength(current, 0) <= target.length
        ? readValue(key, target)
        : -1;
  }

  /** Returns the length of the value of {@code key}, or -1 if it is not cached. */
  public int getLength(byte[] key) {
    return selectEntry(key) ? Slab.getValueLength(current, 0) : -1;
  }

  public Statistics getStatistics() {
    return new Statistics(hitCount, missCount);
  }

  public boolean contains(byte[] key) {
    return selectEntry(key);
  }

  /**
   * Returns a bit set of the indexes of those of up to 64 {@code keys} that are not cached, except
   * for about one in 8,000. It reads no entry, and the cache misses of all keys overlap.
   */
  public long findMissing(List<byte[]> keys) {
    long[] hashes = prefetchSets(keys);
    long missing = 0;
    for (int index = 0; index < hashes.length; index++) {
      missing |= findCandidate(hashes[index], getSetStart(hashes[index])) < 0 ? 1L << index : 0;
    }
    return missing;
  }

  /** Returns the hashes of {@code keys}. */
  private long[] prefetchSets(List<byte[]> keys) {
    long[] hashes = new long[keys.size()];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = KeyHash.compute(keys.get(index));
    }
    // A set may span two cache lines.
    for (long hash : hashes) {
      prefetchSink += slots[getSetStart(hash)] + slots[getSetStart(hash) + SET_SIZE - 1];
    }
    return hashes;
  }

  /** Returns the tag that {@code key} was cached with, or 0 if it is not cached. */
  public int getTag(byte[] key) {
    return selectEntry(key) ? Slab.getState(current, 0) : 0;
  }

  /** Sets {@code bits} in the tag of {@code key}, if it is cached. */
  public void setTagBits(byte[] key, int bits) {
    if (selectEntry(key)) {
      Slab.setState(current, 0, Slab.getState(current, 0) | bits);
      getSlab(currentSlot).put(getOffset(currentSlot), current, 0, Slab.HEADER_BYTES);
    }
  }

  /** Caches a copy of {@code value}, unless it is too large. The old value is gone either way. */
  public void put(byte[] key, byte[] value) {
    put(key, value, 0);
  }

  /** Like {@link #put(byte[], byte[])}, with a number for {@link #getTag}. */
  public void put(byte[] key, byte[] value, int tag) {
    if (selectEntry(key)) {
      replaceValue(key, ByteBuffer.wrap(value), tag);
    } else {
      long hash = KeyHash.compute(key);
      append(findOldestSlot(hash), hash, key, ByteBuffer.wrap(value), tag);
    }
  }

  /** Like {@link #put}, but only if {@code key} is cached. {@code value} must wrap an array. */
  public void replace(byte[] key, ByteBuffer value, int tag) {
    if (selectEntry(key)) {
      replaceValue(key, value, tag);
    }
  }

  public void remove(byte[] key) {
    if (selectEntry(key)) {
      slots[currentIndex] = 0;
      currentSlot = 0;
    }
  }

  /** Makes the entry of {@code key} the {@link #current} one, or returns false if there is none. */
  private boolean selectEntry(byte[] key) {
    if (currentSlot != 0 && Slab.hasKey(current, 0, key)) {
      return true;
    }
    long hash = KeyHash.compute(key);
    for (int index = findCandidate(hash, getSetStart(hash));
        index >= 0;
        index = findCandidate(hash, index + 1)) {
      int offset = getOffset(slots[index]);
      clearCurrent(key);
      getSlab(slots[index])
          .get(offset, current, 0, Math.min(Slab.HEADER_BYTES + key.length, slabBytes - offset));
      if (Slab.hasKey(current, 0, key)) {
        currentIndex = index;
        currentSlot = slots[index];
        return true;
      }
    }
    return false;
  }

  private void clearCurrent(byte[] nextKey) {
    currentSlot = 0;
    if (current.length < Slab.HEADER_BYTES + nextKey.length) {
      current = new byte[Slab.HEADER_BYTES + nextKey.length];
    }
  }

  /** Returns the value's length. It appends the entry again if that is about to be overwritten. */
  private int readValue(byte[] key, byte[] target) {
    hitCount++;
    int length = Slab.getValueLength(current, 0);
    getSlab(currentSlot)
        .get(getOffset(currentSlot) + Slab.getValueOffset(current, 0), target, 0, length);
    if (getAge(currentSlot) >= slabs.length - slabs.length / 4) {
      append(
          currentIndex,
          currentSlot,
          key,
          ByteBuffer.wrap(target, 0, length),
          Slab.getState(current, 0));
    }
    return length;
  }

  private void replaceValue(byte[] key, ByteBuffer value, int tag) {
    if (value.remaining() <= Slab.getValueCapacity(current, 0)) {
      writeCurrent(value, tag);
    } else {
      append(currentIndex, currentSlot, key, value, tag);
    }
  }

  private void writeCurrent(ByteBuffer value, int tag) {
    Slab.setState(current, 0, tag);
    Slab.setValueLength(current, 0, value.remaining());
    int keyEnd = Slab.getValueOffset(current, 0);
    getSlab(currentSlot)
        .put(getOffset(currentSlot), current, 0, keyEnd)
        .put(
            getOffset(currentSlot) + keyEnd,
            value.array(),
            value.arrayOffset() + value.position(),
            value.remaining());
  }

  /** Only the {@link #CHECK_BITS} of {@code hash} matter, which the key's slot has too. */
  private void append(int index, long hash, byte[] key, ByteBuffer value, int tag) {
    clearCurrent(key);
    int capacity = Slab.addSlack(value.remaining());
    int entryBytes = Slab.HEADER_BYTES + key.length + capacity;
    if (entryBytes > slabBytes) {
      slots[index] = 0;
      return;
    }
    if (entryBytes > slabBytes - appendOffset) {
      startNextSlab();
    }
    currentIndex = index;
    currentSlot =
        (slabNumber << Slab.OFFSET_BITS | appendOffset) << CHECK_BITS | (hash & CHECK_MASK);
    slots[index] = currentSlot;
    Slab.writeKey(current, 0, key, capacity);
    writeCurrent(value, tag);
    appendOffset += entryBytes;
  }

  private void startNextSlab() {
    appendOffset = 0;
    int slabIndex = (int) (++slabNumber % slabs.length);
    if (slabs[slabIndex] == null) {
      allocateSlab(slabIndex);
    }
    // When the slab number outgrows its bits, after some 100 TB of appends, the cache starts empty.
    if (slabNumber >>> (Long.SIZE - 1 - CHECK_BITS - Slab.OFFSET_BITS) != 0) {
      Arrays.fill(slots, 0);
      slabNumber = slabNumber % slabs.length + slabs.length;
    }
  }

  private void allocateSlab(int index) {
    long nativeOffset = (long) (index - heapSlabCount) << Slab.OFFSET_BITS;
    slabs[index] =
        index < heapSlabCount
            ? ByteBuffer.allocate(slabBytes)
            : nativeRegion.asSlice(nativeOffset, slabBytes).asByteBuffer();
  }

  /** Returns the first valid slot from {@code fromIndex} that may belong to {@code hash}, or -1. */
  private int findCandidate(long hash, int fromIndex) {
    for (int index = fromIndex, end = getSetStart(hash) + SET_SIZE; index < end; index++) {
      if (((slots[index] ^ hash) & CHECK_MASK) == 0 && getAge(slots[index]) < slabs.length) {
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
