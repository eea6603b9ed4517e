package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * All postings of a small term, so that one point lookup reads them. After the tag come entries in
 * ascending address order: two bytes that hold twice the address length, plus one if the record is
 * multi-valued, then the address.
 */
record InlinePostings(byte[] bytes) implements TermRow {
  static final byte TAG = 0;
  static final InlinePostings EMPTY = new InlinePostings(new byte[] {TAG});

  private static final int HEADER_BYTES = Short.BYTES;

  /** Returns these postings and {@code posting}, which they must not contain. */
  InlinePostings add(Posting posting) {
    byte[] address = posting.address();
    int offset = findCeiling(address);
    return new InlinePostings(
        ByteBuffer.allocate(bytes.length + HEADER_BYTES + address.length)
            .put(bytes, 0, offset)
            .putShort((short) (address.length << 1 | (posting.isMultiValued() ? 1 : 0)))
            .put(address)
            .put(bytes, offset, bytes.length - offset)
            .array());
  }

  InlinePostings remove(Posting posting) {
    int offset = findCeiling(posting.address());
    if (offset == bytes.length || compareAddress(offset, posting.address()) != 0) {
      throw new StoreCorruptedException("an index lacks the posting of a stored record", null);
    }
    int end = getEnd(offset);
    byte[] result = Arrays.copyOf(bytes, bytes.length - (end - offset));
    System.arraycopy(bytes, end, result, offset, bytes.length - end);
    return new InlinePostings(result);
  }

  List<Posting> listPostings() {
    List<Posting> postings = new ArrayList<>();
    for (int offset = 1; offset < bytes.length; offset = getEnd(offset)) {
      byte[] address = Arrays.copyOfRange(bytes, offset + HEADER_BYTES, getEnd(offset));
      postings.add(new Posting(address, isMultiValued(offset)));
    }
    return postings;
  }

  @Override
  public boolean isEmpty() {
    return bytes.length == 1;
  }

  @Override
  public PartitionCounts getCounts() {
    PartitionCounts counts = PartitionCounts.EMPTY;
    for (Posting posting : listPostings()) {
      counts = counts.add(posting, 1);
    }
    return counts;
  }

  @Override
  public long countRecords(BitSet partitions) {
    long recordCount = 0;
    for (int offset = 1; offset < bytes.length; offset = getEnd(offset)) {
      if (partitions.get(getPartition(offset))) {
        recordCount++;
      }
    }
    return recordCount;
  }

  @Override
  public boolean hasMultiValuedRecord(BitSet partitions) {
    for (int offset = 1; offset < bytes.length; offset = getEnd(offset)) {
      if (isMultiValued(offset) && partitions.get(getPartition(offset))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the offset of the first entry that is not below {@code address}. */
  private int findCeiling(byte[] address) {
    int offset = 1;
    while (offset < bytes.length && compareAddress(offset, address) < 0) {
      offset = getEnd(offset);
    }
    return offset;
  }

  private int compareAddress(int offset, byte[] address) {
    return Arrays.compareUnsigned(
        bytes, offset + HEADER_BYTES, getEnd(offset), address, 0, address.length);
  }

  private int getEnd(int offset) {
    return offset + HEADER_BYTES + ((bytes[offset] & 0xFF) << 7 | (bytes[offset + 1] & 0xFF) >>> 1);
  }

  private int getPartition(int offset) {
    return StoreKeys.readPartition(bytes, offset + HEADER_BYTES);
  }

  private boolean isMultiValued(int offset) {
    return (bytes[offset + 1] & 1) != 0;
  }
}
