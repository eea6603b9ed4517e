package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Iterates over the entries of a {@link BlockWriter} without allocating. It starts at the first.
 */
final class BlockReader {
  private static final BitSet NO_PARTITIONS = new BitSet();

  private final ByteReader input;
  private byte[] key = new byte[64];
  private int sharedLength;
  private int keyLength;
  private int termLength;
  private int flags;
  private boolean isValid;

  BlockReader(byte[] block) {
    this(block, block.length);
  }

  BlockReader(byte[] block, int length) {
    input = new ByteReader(block, 0, length);
    advance();
  }

  /** Returns whether the reader is at a posting; the other accessors require that. */
  boolean isValid() {
    return isValid;
  }

  void advance() {
    isValid = input.hasRemaining();
    if (!isValid) {
      return;
    }
    sharedLength = input.readVarInt();
    int suffixLength = input.readVarInt();
    termLength = input.readVarInt();
    flags = input.readVarInt();
    keyLength = sharedLength + suffixLength;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    System.arraycopy(input.array(), input.skip(suffixLength), key, sharedLength, suffixLength);
  }

  /** Advances to the first key that is not below {@code target}. */
  void skipTo(byte[] target) {
    countBelow(target, NO_PARTITIONS);
  }

  /** Like {@link #skipTo}; returns the skipped postings in {@code partitions}, minus removals. */
  int countBelow(byte[] target, BitSet partitions) {
    int postingCount = 0;
    while (isValid && isBelow(target)) {
      // A key that keeps the first byte in which this one differs from target is below it too.
      int matchedLength = Arrays.mismatch(key, 0, keyLength, target, 0, target.length);
      do {
        if (partitions.get(getPartition())) {
          postingCount += (flags & Posting.REMOVAL) == 0 ? 1 : -1;
        }
        advance();
      } while (isValid && sharedLength > matchedLength);
    }
    return postingCount;
  }

  boolean isBelow(byte[] bound) {
    return Arrays.compareUnsigned(key, 0, keyLength, bound, 0, bound.length) < 0;
  }

  /** Compares the current postings as {@link Posting#compareTo} does. */
  int comparePosting(BlockReader other) {
    int order = Arrays.compareUnsigned(key, 0, keyLength, other.key, 0, other.keyLength);
    return order != 0 ? order : (flags | Posting.REMOVAL) - (other.flags | Posting.REMOVAL);
  }

  int getPartition() {
    return StoreKeys.readPartition(key, termLength);
  }

  int getFlags() {
    return flags;
  }

  boolean hasTag() {
    return (flags & Posting.TAGS) != 0;
  }

  /** Returns the offset in the block at which the current entry ends. */
  int getEndOffset() {
    return input.position();
  }

  Posting toPosting() {
    return new Posting(Arrays.copyOf(key, keyLength), termLength, flags);
  }

  void appendTo(BlockWriter writer) {
    writer.append(key, keyLength, termLength, flags);
  }
}
