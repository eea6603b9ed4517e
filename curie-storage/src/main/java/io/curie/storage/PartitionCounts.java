package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * Record counts per partition. After the tag come fixed-width slots in ascending partition order:
 * the partition (2 bytes), its record count (4), and how many of those are multi-valued (4).
 *
 * <p>A slot stays when its count returns to zero. It tells scans that the partition's postings may
 * be a long run of deletions.
 */
record PartitionCounts(byte[] bytes) implements TermRow {
  private static final byte TAG = 1;
  private static final int RECORD_COUNT_OFFSET = 2;
  private static final int MULTI_VALUED_COUNT_OFFSET = 6;
  private static final int SLOT_BYTES = 10;

  static final PartitionCounts EMPTY = new PartitionCounts(new byte[] {TAG});

  int getSlotCount() {
    return (bytes.length - 1) / SLOT_BYTES;
  }

  int getPartition(int slot) {
    return StoreKeys.readPartition(bytes, getOffset(slot));
  }

  int getRecordCount(int slot) {
    return ByteBuffer.wrap(bytes).getInt(getOffset(slot) + RECORD_COUNT_OFFSET);
  }

  int getMultiValuedCount(int slot) {
    return ByteBuffer.wrap(bytes).getInt(getOffset(slot) + MULTI_VALUED_COUNT_OFFSET);
  }

  /** Returns these counts with {@code change} added for the record of {@code posting}. */
  PartitionCounts add(Posting posting, int change) {
    int partition = posting.getPartition();
    int slot = 0;
    while (slot < getSlotCount() && getPartition(slot) < partition) {
      slot++;
    }
    int offset = getOffset(slot);
    ByteBuffer result;
    if (slot < getSlotCount() && getPartition(slot) == partition) {
      result = ByteBuffer.wrap(bytes.clone());
    } else {
      result = ByteBuffer.allocate(bytes.length + SLOT_BYTES);
      result.put(0, bytes, 0, offset).putShort(offset, (short) partition);
      result.put(offset + SLOT_BYTES, bytes, offset, bytes.length - offset);
    }
    addToCount(result, offset + RECORD_COUNT_OFFSET, change);
    if (posting.isMultiValued()) {
      addToCount(result, offset + MULTI_VALUED_COUNT_OFFSET, change);
    }
    return new PartitionCounts(result.array());
  }

  @Override
  public boolean isEmpty() {
    for (int slot = 0; slot < getSlotCount(); slot++) {
      if (getRecordCount(slot) > 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public PartitionCounts getCounts() {
    return this;
  }

  @Override
  public long countRecords(BitSet partitions) {
    long recordCount = 0;
    for (int slot = 0; slot < getSlotCount(); slot++) {
      if (partitions.get(getPartition(slot))) {
        recordCount += getRecordCount(slot);
      }
    }
    return recordCount;
  }

  @Override
  public boolean hasMultiValuedRecord(BitSet partitions) {
    for (int slot = 0; slot < getSlotCount(); slot++) {
      if (getMultiValuedCount(slot) > 0 && partitions.get(getPartition(slot))) {
        return true;
      }
    }
    return false;
  }

  private static int getOffset(int slot) {
    return 1 + slot * SLOT_BYTES;
  }

  private static void addToCount(ByteBuffer buffer, int offset, int change) {
    int count = buffer.getInt(offset) + change;
    if (count < 0) {
      throw new StoreCorruptedException("an index counts fewer records than were removed", null);
    }
    buffer.putInt(offset, count);
  }
}
