package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the entries of a {@link BlockWriter} without allocating. It starts at the first.
 */
final class BlockReader {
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
    if (readHeader()) {
      readSuffix();
    }
  }

  /** Advances to the first key that is not below {@code target}. */
  void skipTo(byte[] target) {
    countBelow(target, null);
  }

  /**
   * Like {@link #skipTo}; returns the skipped postings, minus removals.
   *
   * @param partitions those to count, or null for all
   */
  int countBelow(byte[] target, @Nullable BitSet partitions) {
    int postingCount = 0;
    while (isValid && isBelow(target)) {
      // A key that keeps the first byte in which this one differs from target is below it too. The
      // next other key shares only earlier bytes, so no suffix is needed but for its partition.
      int matchedLength = Arrays.mismatch(key, 0, keyLength, target, 0, target.length);
      boolean isSelected = partitions == null || partitions.get(getPartition());
      while (true) {
        if (isSelected) {
          postingCount += (flags & Posting.REMOVAL) == 0 ? 1 : -1;
        }
        if (!readHeader()) {
          return postingCount;
        }
        if (sharedLength <= matchedLength) {
          break;
        }
        if (partitions != null && sharedLength < termLength + Short.BYTES) {
          readSuffix();
          isSelected = partitions.get(getPartition());
        } else {
          input.skip(keyLength - sharedLength);
        }
      }
      readSuffix();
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

  /** Returns false at the end of the block. */
  private boolean readHeader() {
    isValid = input.hasRemaining();
    if (isValid) {
      sharedLength = input.readVarInt();
      keyLength = sharedLength + input.readVarInt();
      termLength = input.readVarInt();
      flags = input.readVarInt();
    }
    return isValid;
  }

  private void readSuffix() {
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    int suffixLength = keyLength - sharedLength;
    System.arraycopy(input.array(), input.skip(suffixLength), key, sharedLength, suffixLength);
  }
}
