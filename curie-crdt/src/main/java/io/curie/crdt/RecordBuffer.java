package io.curie.crdt;

import io.curie.protocol.ByteWriter;

/**
 * Reusable memory for one ordinary record. A record that <em>borrows</em> it is valid only on this
 * thread, and only until the buffer's next use; so are the entries and contexts derived from it.
 */
public final class RecordBuffer {
  public static final int CAPACITY_BYTES = 16 << 10;

  private final ByteWriter writer = new ByteWriter(CAPACITY_BYTES);
  private final int[] layout = Fragment.allocateLayout(Fragment.MAX_ENTRY_COUNT);

  /** For the edits whose results borrow this buffer. */
  final SlotTablePool tables = new SlotTablePool();

  /** Returns the array to fill before {@link #wrapRecord}. */
  public byte[] getArray() {
    return writer.array();
  }

  /** Like {@link CrdtRecord#fromBytes} for the first {@code length} bytes, which it may borrow. */
  public CrdtRecord wrapRecord(int length) {
    return CrdtRecord.decode(getArray(), length, this);
  }

  /** Empties the buffer. At most {@link #CAPACITY_BYTES} may be written. */
  ByteWriter openWriter() {
    writer.truncate(0);
    return writer;
  }

  int[] getLayout() {
    return layout;
  }
}
