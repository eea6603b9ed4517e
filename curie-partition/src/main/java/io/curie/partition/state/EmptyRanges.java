package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers up to which key a replica's tables have only tombstones, until they change. It is local
 * to the replica, and is not saved.
 */
public final class EmptyRanges {
  /** No record is present up to {@code lastKey}, or at all if {@code isWholeTable}. */
  public record Range(RecordKey lastKey, boolean isWholeTable) {}

  private final Map<String, Range> rangesByTable = new HashMap<>();

  public @Nullable Range findRange(String table) {
    return rangesByTable.get(table);
  }

  /**
   * Records that a scan after {@code start} has just found no record in {@code range}. That counts
   * only if all earlier keys are known too.
   */
  public void extendRange(@Nullable RecordKey start, Range range) {
    String table = range.lastKey().getTable();
    Range known = rangesByTable.get(table);
    if (start == null || (known != null && start.compareTo(known.lastKey()) <= 0)) {
      rangesByTable.put(table, range);
    }
  }

  /** Must follow each change that may make the record {@code key} present. */
  public void recordChange(RecordKey key) {
    if (!rangesByTable.isEmpty()) {
      rangesByTable.remove(key.getTable());
    }
  }

  void clear() {
    rangesByTable.clear();
  }
}
