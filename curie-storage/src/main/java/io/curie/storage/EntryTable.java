package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A growing hash table of key-value entries in {@link Slab slabs}. An entry is named by a positive
 * location, and is never freed. Not thread-safe, but any number of threads may read it.
 */
final class EntryTable {
  static final int NO_ENTRY = 0;

  private static final int FIRST_SLAB_BYTES = 1 << 10;
  private static final int MAX_SLAB_COUNT = 1 << (Integer.SIZE - 1 - Slab.OFFSET_BITS);

  /** Index 0 stays unused, so that no location is 0. */
  private ByteBuffer[] slabs = {ByteBuffer.allocate(0)};

  /** Linear probing. A slot holds 32 bits of the key's hash, then the location. */
  private long[] slots = new long[8];

  private int appendOffset;
  private int entryCount;
  private long sizeBytes;

  /** Returns the heap that the entries occupy, with their slots and their replaced versions. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the location of {@code key}, whose {@link KeyHash} is {@code hash}, or NO_ENTRY. */
  int find(byte[] key, long hash) {
    return (int) slots[findSlot(key, hash)];
  }

  /**
   * Sets the value of {@code key}, and returns its location, which changes if it has outgrown it.
   */
  int put(byte[] key, long hash, ByteBuffer value, int state) {
    int index = findSlot(key, hash);
    int location = (int) slots[index];
    if (location == NO_ENTRY || !Slab.replaceValue(getSlab(location), getOffset(location), value)) {
      entryCount += location == NO_ENTRY ? 1 : 0;
      location = append(key, value);
      slots[index] = (hash >>> Integer.SIZE) << Integer.SIZE | location;
      if (entryCount > slots.length / 2) {
        growSlots();
      }
    }
    setState(location, state);
    return location;
  }

  int getState(int location) {
    return Slab.getState(getSlab(location), getOffset(location));
  }

  void setState(int location, int state) {
    Slab.setState(getSlab(location), getOffset(location), state);
  }

  int compareKey(int location, byte[] key) {
    return Slab.compareKey(getSlab(location), getOffset(location), key);
  }

  byte[] copyKey(int location) {
    return Slab.copyKey(getSlab(location), getOffset(location));
  }

  byte[] copyValue(int location) {
    return Slab.copyValue(getSlab(location), getOffset(location));
  }

  /** Returns a copy of the value, followed by {@code suffix}. */
  ByteBuffer concatenateValue(int location, ByteBuffer suffix) {
    int length = Slab.getValueLength(getSlab(location), getOffset(location));
    ByteBuffer value = ByteBuffer.wrap(new byte[length + suffix.remaining()]);
    Slab.copyValue(getSlab(location), getOffset(location), value.array());
    return value.put(length, suffix, suffix.position(), suffix.remaining());
  }

  private int findSlot(byte[] key, long hash) {
    int mask = slots.length - 1;
    int index = (int) (hash >>> Integer.SIZE) & mask;
    while (slots[index] != 0
        && ((slots[index] ^ hash) >>> Integer.SIZE != 0
            || compareKey((int) slots[index], key) != 0)) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    int mask = slots.length - 1;
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = (int) (slot >>> Integer.SIZE) & mask;
        while (slots[index] != 0) {
          index = (index + 1) & mask;
        }
        slots[index] = slot;
      }
    }
  }

  private int append(byte[] key, ByteBuffer value) {
    int entryBytes = Slab.getEntryBytes(key, value);
    int lastSlabBytes = slabs[slabs.length - 1].capacity();
    if (entryBytes > lastSlabBytes - appendOffset) {
      if (slabs.length == MAX_SLAB_COUNT) {
        throw new IllegalStateException("write buffer overflows at sizeBytes=" + sizeBytes);
      }
      slabs = Arrays.copyOf(slabs, slabs.length + 1);
      int slabBytes = Math.clamp(4L * lastSlabBytes, FIRST_SLAB_BYTES, Slab.MAX_BYTES);
      slabs[slabs.length - 1] = ByteBuffer.allocate(Math.max(entryBytes, slabBytes));
      appendOffset = 0;
    }
    int location = (slabs.length - 1) << Slab.OFFSET_BITS | appendOffset;
    Slab.writeEntry(getSlab(location), appendOffset, key, value);
    appendOffset += entryBytes;
    sizeBytes += entryBytes + 4 * Long.BYTES;
    return location;
  }

  private ByteBuffer getSlab(int location) {
    return slabs[location >>> Slab.OFFSET_BITS];
  }

  private static int getOffset(int location) {
    return location & ((1 << Slab.OFFSET_BITS) - 1);
  }
}
