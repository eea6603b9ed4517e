package io.curie.records;

import io.curie.crdt.ShortKeys;
import io.curie.protocol.ByteReader;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the entries of a {@link BlockWriter} without allocating. It starts at the first.
 */
final class BlockReader {
  private static final int UNKNOWN = -1;

  private final byte[] block;
  private final int blockLength;

  /** Where the current entry starts in {@link #block}. */
  private int startOffset;

  private int endOffset;

  /** What the last key that {@link #countBelow} has skipped shares with its target. */
  private int matchedLength;

  private byte[] key = new byte[64];
  private int sharedLength;
  private int keyLength;
  private int termLength;
  private int flags;
  private boolean isValid;

  // A key that keeps the first byte in which an earlier one was below another key is below it too.
  // Each length is what the two shared, or UNKNOWN once a key has not kept more than that.
  private byte @Nullable [] lastBound;
  private int boundSharedLength = UNKNOWN;
  private int rivalOffset;
  private int rivalSharedLength = UNKNOWN;

  BlockReader(byte[] block) {
    this(block, block.length);
  }

  BlockReader(byte[] block, int length) {
    this.block = block;
    blockLength = length;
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
    return countBelow(target, target.length, partitions);
  }

  private int countBelow(byte[] target, int targetLength, @Nullable BitSet partitions) {
    int postingCount = 0;
    while (isValid && ShortKeys.compare(key, 0, keyLength, target, 0, targetLength) < 0) {
      // A key that keeps the first byte in which this one differs from target is below it too. The
      // next other key shares only earlier bytes, so no suffix is needed but for its partition.
      matchedLength =
          ShortKeys.countSharedBytes(key, 0, target, 0, Math.min(keyLength, targetLength));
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
        }
      }
      readSuffix();
    }
    return postingCount;
  }

  @SuppressWarnings("ReferenceEquality") // Identifies the previous call's bound.
  boolean isBelow(byte[] bound) {
    if (boundSharedLength == UNKNOWN || bound != lastBound) {
      lastBound = bound;
      boundSharedLength = findSharedLengthIfBelow(bound, bound.length);
    }
    return boundSharedLength != UNKNOWN;
  }

  /**
   * Returns whether the key is below that of {@code rival}, which must be the same in each call.
   */
  boolean precedes(BlockReader rival) {
    if (rivalSharedLength == UNKNOWN || rivalOffset != rival.endOffset) {
      rivalOffset = rival.endOffset;
      rivalSharedLength = findSharedLengthIfBelow(rival.key, rival.keyLength);
    }
    return rivalSharedLength != UNKNOWN;
  }

  private int findSharedLengthIfBelow(byte[] other, int otherLength) {
    int length = ShortKeys.countSharedBytes(key, 0, other, 0, Math.min(keyLength, otherLength));
    boolean isBelow =
        length < otherLength
            && (length == keyLength || Byte.compareUnsigned(key[length], other[length]) < 0);
    return isBelow ? length : UNKNOWN;
  }

  /** Compares the current postings as {@link Posting#compareTo} does. */
  int comparePosting(BlockReader other) {
    int order = ShortKeys.compare(key, 0, keyLength, other.key, 0, other.keyLength);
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
    return endOffset;
  }

  int getTermLength() {
    return termLength;
  }

  int getKeyLength() {
    return keyLength;
  }

  /** Returns an array that starts with the key, and that the next {@link #advance} overwrites. */
  byte[] borrowKey() {
    return key;
  }

  Posting toPosting() {
    return new Posting(Arrays.copyOf(key, keyLength), termLength, flags);
  }

  void appendTo(BlockWriter writer) {
    writer.append(key, 0, keyLength, termLength, flags);
  }

  /**
   * Consumes this posting and the next ones whose keys are below that of {@code bound}, or all if
   * that has ended. It appends all but the first to {@code writer} without decoding them.
   */
  void copyBelow(BlockReader bound, BlockWriter writer) {
    appendTo(writer);
    int runStart = endOffset;
    if (!bound.isValid) {
      writer.appendRun(block, runStart, blockLength, key, 0);
      endOffset = blockLength;
    }
    advance();
    countBelow(bound.key, bound.keyLength, null);
    if (bound.isValid && startOffset > runStart) {
      writer.appendRun(block, runStart, startOffset, bound.key, matchedLength);
    }
  }

  boolean hasTerm(byte[] term) {
    return termLength == term.length
        && ShortKeys.countSharedBytes(key, 0, term, 0, termLength) == termLength;
  }

  /** Returns {@code prefix}, followed by what the key has after its term and partition. */
  byte[] copyRecordKey(byte[] prefix) {
    int offset = termLength + Short.BYTES;
    byte[] recordKey = Arrays.copyOf(prefix, prefix.length + keyLength - offset);
    System.arraycopy(key, offset, recordKey, prefix.length, keyLength - offset);
    return recordKey;
  }

  /** Returns false at the end of the block. */
  private boolean readHeader() {
    int offset = endOffset;
    startOffset = offset;
    isValid = offset < blockLength;
    if (isValid) {
      sharedLength = block[offset];
      termLength = block[offset + 2];
      flags = block[offset + 3];
      setSuffix(offset + 4, block[offset + 1]);
    }
    return isValid;
  }

  private void setSuffix(int offset, int suffixLength) {
    keyLength = sharedLength + suffixLength;
    endOffset = offset + suffixLength;
    if ((sharedLength | suffixLength | termLength | flags | (blockLength - endOffset)) < 0) {
      readLongHeader();
    }
  }

  /** Reads a header that has a field of several bytes. */
  private void readLongHeader() {
    var input = new ByteReader(block, startOffset, blockLength - startOffset);
    sharedLength = input.readVarInt();
    keyLength = sharedLength + input.readVarInt();
    termLength = input.readVarInt();
    flags = input.readVarInt();
    input.skip(keyLength - sharedLength);
    endOffset = input.position();
  }

  private void readSuffix() {
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    boundSharedLength = sharedLength > boundSharedLength ? boundSharedLength : UNKNOWN;
    rivalSharedLength = sharedLength > rivalSharedLength ? rivalSharedLength : UNKNOWN;
    int suffixLength = keyLength - sharedLength;
    System.arraycopy(block, endOffset - suffixLength, key, sharedLength, suffixLength);
  }
}
