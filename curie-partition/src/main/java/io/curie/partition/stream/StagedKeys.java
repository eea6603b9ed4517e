package io.curie.partition.stream;

import java.util.function.LongUnaryOperator;

/**
 * The key hashes of one actor's latest staged entries, and the fields that they change. It tells a
 * query that a pending change cannot affect its index, which spares it a read of the record.
 * Staging only stores a hash; an entry is decoded when a query first asks about its key.
 */
final class StagedKeys {
  private static final int MIN_CAPACITY = 16;
  private static final int MAX_CAPACITY = 16_384;

  /** Bounds the decoding that one question about a hot key causes. */
  private static final int MAX_DECODED_COUNT = 32;

  /** An entry that really has this mask is only decoded again. */
  private static final long UNKNOWN_MASK = 0x5555_5555_5555_5555L;

  // Rings, by sequence. They have the entries from firstSequence to below endSequence.
  private int[] keyHashes = new int[MIN_CAPACITY];
  private long[] fieldMasks = new long[MIN_CAPACITY];
  private long firstSequence;
  private long endSequence;

  /** Adds the entry at {@code sequence}, and may forget those up to {@code appliedSequence}. */
  void addEntry(long sequence, int keyHash, long appliedSequence) {
    firstSequence =
        sequence == endSequence
            ? Math.clamp(appliedSequence + 1, firstSequence, sequence)
            : sequence;
    endSequence = sequence;
    long entryCount = endSequence - firstSequence;
    if (entryCount == MAX_CAPACITY) {
      firstSequence++;
    } else if (entryCount == keyHashes.length) {
      resize(2 * keyHashes.length);
    } else if (entryCount < keyHashes.length / 64 && keyHashes.length > MIN_CAPACITY) {
      resize(keyHashes.length / 2);
    }
    keyHashes[getIndex(sequence)] = keyHash;
    fieldMasks[getIndex(sequence)] = UNKNOWN_MASK;
    endSequence++;
  }

  /**
   * Returns false only if no entry that follows {@code afterSequence}, up to {@code lastSequence},
   * changes a field in {@code fieldMask} of the key with {@code keyHash}.
   *
   * @param maskReader returns the field mask of the entry at a sequence
   */
  boolean mayChangeFields(
      long afterSequence,
      long lastSequence,
      int keyHash,
      long fieldMask,
      LongUnaryOperator maskReader) {
    if (afterSequence + 1 < firstSequence || lastSequence >= endSequence) {
      return true;
    }
    int decodedCount = 0;
    for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
      int index = getIndex(sequence);
      if (keyHashes[index] != keyHash) {
        continue;
      }
      if (fieldMasks[index] == UNKNOWN_MASK) {
        if (++decodedCount > MAX_DECODED_COUNT) {
          return true;
        }
        fieldMasks[index] = maskReader.applyAsLong(sequence);
      }
      if ((fieldMasks[index] & fieldMask) != 0) {
        return true;
      }
    }
    return false;
  }

  private int getIndex(long sequence) {
    return (int) sequence & (keyHashes.length - 1);
  }

  private void resize(int capacity) {
    int[] newHashes = new int[capacity];
    long[] newMasks = new long[capacity];
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      newHashes[(int) sequence & (capacity - 1)] = keyHashes[getIndex(sequence)];
      newMasks[(int) sequence & (capacity - 1)] = fieldMasks[getIndex(sequence)];
    }
    keyHashes = newHashes;
    fieldMasks = newMasks;
  }
}
