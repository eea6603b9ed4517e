package io.curie.records;

/**
 * The open-addressing table of a {@link PlacementFilter}, from hashes of keys to those of terms.
 */
final class PlacementTable {
  static final short EMPTY_SLOT = 0;

  private long[] keyHashes = new long[2];
  private short[] termHashes = new short[2];
  private int keyCount;

  short getTermHash(long keyHash) {
    return termHashes[findSlot(keyHash)];
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Returns whether {@code addedCount} further keys fit without growth. */
  boolean hasCapacity(int addedCount) {
    return 4L * (keyCount + addedCount) <= 3L * keyHashes.length;
  }

  long getSizeBytes() {
    return (long) keyHashes.length * (Long.BYTES + Short.BYTES);
  }

  void putTermHash(long keyHash, short termHash) {
    int slot = findSlot(keyHash);
    boolean isNewKey = termHashes[slot] == EMPTY_SLOT;
    keyHashes[slot] = keyHash;
    termHashes[slot] = termHash;
    keyCount += isNewKey ? 1 : 0;
    if (!hasCapacity(0)) {
      growTable();
    }
  }

  private void growTable() {
    long[] oldKeyHashes = keyHashes;
    short[] oldTermHashes = termHashes;
    keyHashes = new long[2 * oldKeyHashes.length];
    termHashes = new short[keyHashes.length];
    keyCount = 0;
    for (int slot = 0; slot < oldKeyHashes.length; slot++) {
      if (oldTermHashes[slot] != EMPTY_SLOT) {
        putTermHash(oldKeyHashes[slot], oldTermHashes[slot]);
      }
    }
  }

  private int findSlot(long keyHash) {
    int mask = keyHashes.length - 1;
    int slot = (int) keyHash & mask;
    while (termHashes[slot] != EMPTY_SLOT && keyHashes[slot] != keyHash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
