package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads a block of an {@link IndexHistory} in place, entry by entry. Each entry is one change of
 * one record, and they are in the order of their occurrence.
 *
 * <pre>
 * block   = varlong(base position) entry*
 * entry   = zigzag(position - base position) bytes(key suffix) bytes(posting*)
 * posting = varint(flags) bytes(term)
 * </pre>
 *
 * <p>No change of an earlier block is above the base position. The key suffix is what follows the
 * term in the key of a {@link Posting}. Each entry starts below {@link ChangeExtent#BLOCK_BYTES}.
 */
final class ChangeBlock {
  private final byte[] bytes;
  private final ByteReader reader;
  private final long basePosition;
  private long position;
  private int entryStart;
  private int entryEnd;
  private int keyStart;
  private int keyEnd;
  private int flags;
  private int termStart;
  private int termEnd;

  ChangeBlock(byte[] bytes) {
    this.bytes = bytes;
    reader = new ByteReader(bytes);
    basePosition = reader.readVarLong();
    entryEnd = reader.position();
  }

  static void writeHeader(ByteWriter block, long basePosition) {
    block.writeVarLong(basePosition);
  }

  static void writeEntry(
      ByteWriter block, long relativePosition, byte[] keySuffix, List<Posting> postings) {
    int postingBytes = 0;
    for (Posting posting : postings) {
      postingBytes += ByteWriter.getVarLongLength(posting.flags());
      postingBytes += ByteWriter.getVarLongLength(posting.termLength()) + posting.termLength();
    }
    block.writeSignedVarLong(relativePosition).writeBytes(keySuffix).writeVarInt(postingBytes);
    for (Posting posting : postings) {
      block.writeVarInt(posting.flags()).writeVarInt(posting.termLength());
      block.writeRaw(posting.key(), 0, posting.termLength());
    }
  }

  /** Returns {@code block} without the entries whose key suffix matches {@code isRemoved}. */
  static byte[] removeEntries(byte[] block, Predicate<ByteBuffer> isRemoved) {
    var entries = new ChangeBlock(block);
    var result = new ByteWriter(block.length).writeRaw(block, 0, entries.entryEnd);
    while (entries.nextEntry()) {
      if (!isRemoved.test(
          ByteBuffer.wrap(block, entries.keyStart, entries.keyEnd - entries.keyStart))) {
        result.writeRaw(block, entries.entryStart, entries.entryEnd - entries.entryStart);
      }
    }
    return result.size() == block.length ? block : result.toByteArray();
  }

  long getBasePosition() {
    return basePosition;
  }

  /** Moves before the first posting of the next entry; returns false at the end of the block. */
  boolean nextEntry() {
    if (entryEnd == bytes.length) {
      return false;
    }
    entryStart = entryEnd;
    reader.skip(entryStart - reader.position());
    position = basePosition + reader.readSignedVarLong();
    keyStart = reader.skip(reader.readVarInt());
    keyEnd = reader.position();
    int postingBytes = reader.readVarInt();
    entryEnd = reader.position() + postingBytes;
    return true;
  }

  /** Moves forward to the entry whose {@link #getEntryStart} is {@code offset}. */
  void skipToEntry(int offset) {
    entryEnd = offset;
    nextEntry();
  }

  int getEntryStart() {
    return entryStart;
  }

  long getPosition() {
    return position;
  }

  int getKeyStart() {
    return keyStart;
  }

  int getKeyEnd() {
    return keyEnd;
  }

  byte[] copyKeySuffix() {
    return Arrays.copyOfRange(bytes, keyStart, keyEnd);
  }

  boolean hasKeySuffix(byte[] keySuffix) {
    return Arrays.equals(bytes, keyStart, keyEnd, keySuffix, 0, keySuffix.length);
  }

  /** Moves to the entry's next posting; returns false after its last one. */
  private boolean nextPosting() {
    if (reader.position() == entryEnd) {
      return false;
    }
    flags = reader.readVarInt();
    termStart = reader.skip(reader.readVarInt());
    termEnd = reader.position();
    return true;
  }

  /**
   * Moves to the entry's next posting that its change, or the publication of its catch-up, removes
   * from the index; returns false if there is none.
   */
  boolean nextRemoval() {
    while (nextPosting()) {
      int kind = flags & (Posting.REMOVAL | Posting.TAGS);
      if ((kind == Posting.REMOVAL || kind == Posting.PENDING_REMOVAL)
          && bytes[termStart] != OverflowValues.PREFIX) {
        return true;
      }
    }
    return false;
  }

  int getFlags() {
    return flags;
  }

  int getTermStart() {
    return termStart;
  }

  int getTermEnd() {
    return termEnd;
  }

  Posting copyPosting() {
    int termLength = termEnd - termStart;
    var key = new byte[termLength + keyEnd - keyStart];
    System.arraycopy(bytes, termStart, key, 0, termLength);
    System.arraycopy(bytes, keyStart, key, termLength, keyEnd - keyStart);
    return new Posting(key, termLength, flags);
  }

  /** Reads the remaining postings of the entry. */
  List<Posting> readPostings() {
    List<Posting> postings = new ArrayList<>(2);
    while (nextPosting()) {
      postings.add(copyPosting());
    }
    return postings;
  }
}
