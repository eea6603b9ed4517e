package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A growing hash table of key-value entries in {@link Slab slabs}. An entry is named by a positive
 * location, and is never freed. A value that is passed as a buffer must wrap an array. Not
 * thread-safe, but any number of threads may read it.
 */
final class EntryTable {
  static final int NO_ENTRY = 0;

  private static final int FIRST_SLAB_BYTES = 1 << 10;
  private static final int MAX_SLAB_COUNT = 1 << (Integer.SIZE - 1 - Slab.OFFSET_BITS);

  /** Index 0 stays unused, so that no location is 0. */
  private byte[][] slabs = {{}};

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
   * {@code state} must not be negative.
   */
  int put(byte[] key, long hash, ByteBuffer value, int state) {
    return write(find(key, hash), key, hash, 0, value, state);
  }

  /**
   * Like {@link #put}, given the result of {@link #find}. The value continues the first {@code
   * keptLength} bytes of the present one.
   */
  int write(int found, byte[] key, long hash, int keptLength, ByteBuffer value, int state) {
    int length = keptLength + value.remaining();
    int location =
        found != NO_ENTRY && length <= Slab.getValueCapacity(getSlab(found), getOffset(found))
            ? found
            : allocateEntry(found, key, hash, keptLength, length);
    byte[] slab = getSlab(location);
    int start = Slab.getValueOffset(slab, getOffset(location)) + keptLength;
    System.arraycopy(
        value.array(), value.arrayOffset() + value.position(), slab, start, value.remaining());
    Slab.setValueLength(slab, getOffset(location), length);
    setState(location, state);
    return location;
  }

  /** Returns the present location of the key that once had {@code location}. */
  int resolveLocation(int location) {
    int current = location;
    while (getState(current) < 0) {
      current = ~getState(current);
    }
    return current;
  }

  int getValueLength(int location) {
    return Slab.getValueLength(getSlab(location), getOffset(location));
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

  /** The state of an entry that has moved is the complement of its next location. */
  private int allocateEntry(int previous, byte[] key, long hash, int keptLength, int length) {
    int index = findSlot(key, hash);
    // A value that has been extended is likely to be extended again.
    int location = append(key, Slab.addSlack(length) + keptLength);
    slots[index] = (hash >>> Integer.SIZE) << Integer.SIZE | location;
    if (previous != NO_ENTRY) {
      System.arraycopy(
          getSlab(previous),
          Slab.getValueOffset(getSlab(previous), getOffset(previous)),
          getSlab(location),
          Slab.getValueOffset(getSlab(location), getOffset(location)),
          keptLength);
      setState(previous, ~location);
    } else if (++entryCount > slots.length / 2) {
      growSlots();
    }
    return location;
  }

  private int findSlot(byte[] key, long hash) {
    int mask = slots.length - 1;
    int index = (int) (hash >>> Integer.SIZE) & mask;
    while (slots[index] != 0
        && ((slots[index] ^ hash) >>> Integer.SIZE != 0
            || !Slab.hasKey(getSlab((int) slots[index]), getOffset((int) slots[index]), key))) {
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

  private int append(byte[] key, int valueCapacity) {
    int entryBytes = Slab.HEADER_BYTES + key.length + valueCapacity;
    int lastSlabBytes = slabs[slabs.length - 1].length;
    if (entryBytes > lastSlabBytes - appendOffset) {
      if (slabs.length == MAX_SLAB_COUNT) {
        throw new IllegalStateException("write buffer overflows at sizeBytes=" + sizeBytes);
      }
      slabs = Arrays.copyOf(slabs, slabs.length + 1);
      int slabBytes = Math.clamp(4L * lastSlabBytes, FIRST_SLAB_BYTES, Slab.MAX_BYTES);
      slabs[slabs.length - 1] = new byte[Math.max(entryBytes, slabBytes)];
      appendOffset = 0;
    }
    int location = (slabs.length - 1) << Slab.OFFSET_BITS | appendOffset;
    Slab.writeKey(getSlab(location), appendOffset, key, valueCapacity);
    appendOffset += entryBytes;
    sizeBytes += entryBytes + 4 * Long.BYTES;
    return location;
  }

  private byte[] getSlab(int location) {
    return slabs[location >>> Slab.OFFSET_BITS];
  }

  private static int getOffset(int location) {
    return location & ((1 << Slab.OFFSET_BITS) - 1);
  }
}
