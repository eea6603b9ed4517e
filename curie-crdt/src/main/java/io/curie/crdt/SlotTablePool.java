package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;

/** Opens {@link SlotTable}s, and reuses a few that were released. Not thread-safe. */
final class SlotTablePool {
  /** One admission can touch this many fragments of a large, busy record. */
  private static final int MAX_IDLE_TABLE_COUNT = 64;

  private final List<SlotTable> idleTables = new ArrayList<>();

  /** Without {@code tracksFlags}, {@link SlotTable#mayChangeFlags} is always true. */
  SlotTable openTable(Fragment source, boolean tracksFlags) {
    SlotTable table = idleTables.isEmpty() ? new SlotTable() : idleTables.removeLast();
    table.loadFragment(source, tracksFlags);
    return table;
  }

  /** Invalidates {@code table} and the {@link Entry}s that it has returned. */
  void releaseTable(SlotTable table) {
    if (idleTables.size() < MAX_IDLE_TABLE_COUNT && table.isSmall()) {
      idleTables.add(table);
    }
  }
}
