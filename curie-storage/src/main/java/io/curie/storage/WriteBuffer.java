package io.curie.storage;

import java.util.Arrays;
import java.util.List;

/** Buffered writes to all tables. Once frozen it is never modified, so any thread may read it. */
final class WriteBuffer {
  private final TableBuffer[] tables = new TableBuffer[StoreTable.values().length];

  WriteBuffer() {
    Arrays.setAll(tables, _ -> new TableBuffer());
  }

  /** Returns a new buffer with the effect of {@code buffers}, oldest first. */
  static WriteBuffer merge(List<WriteBuffer> buffers) {
    var merged = new WriteBuffer();
    for (WriteBuffer buffer : buffers) {
      for (int index = 0; index < merged.tables.length; index++) {
        merged.tables[index].addAll(buffer.tables[index]);
      }
    }
    return merged;
  }

  @SuppressWarnings("EnumOrdinal") // An in-memory array index on the path of every read and write.
  TableBuffer getTable(StoreTable table) {
    return tables[table.ordinal()];
  }

  long getSizeBytes() {
    long sizeBytes = 0;
    for (TableBuffer table : tables) {
      sizeBytes += table.getSizeBytes();
    }
    return sizeBytes;
  }
}
