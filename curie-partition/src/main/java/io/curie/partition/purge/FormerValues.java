package io.curie.partition.purge;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.PartitionView;
import io.curie.records.HistoryRows;
import io.curie.records.RecordStore;
import io.curie.storage.StoreCursor;
import org.jspecify.annotations.Nullable;

/**
 * The values that a copy by {@code restore-table} may have had for a {@code key} that is not erased
 * there. A purge removes them from the files once no record or history holds them.
 *
 * @param formerWrites null unless the table has since been created again, after these writes
 */
public record FormerValues(int partition, RecordKey key, @Nullable VersionVector formerWrites) {
  /** Where one shard has the values. */
  public enum State {
    /** The record or its history may have them, so that only an erasure removes them. */
    HELD,
    PURGING,
    PURGED
  }

  /** Returns the state in the shard of {@code replica}, and requests the purge that it needs. */
  public State pollPurge(
      PartitionView replica, RecordStore records, PurgeQueue queue, long nowNanos) {
    CrdtRecord record = records.get(partition, key);
    if (mayHoldCopiedValues(record, replica) || hasCopiedHistory(records, replica)) {
      queue.forgetFormerValues(key);
      return State.HELD;
    }
    if (!replica.hasNoPendingData(key)) {
      return State.PURGING;
    }
    if (!queue.hasRequested(this)) {
      // A tombstone or a floor has the sums of counters until it is pruned.
      boolean isPruned = record.isPresent() ? !record.hasPruningCandidates() : record.isEmpty();
      if (isPruned && queue.tryAddFormerValues(this, nowNanos)) {
        records.discardFormerValues(partition, key);
      }
      return State.PURGING;
    }
    return queue.pollRequest(this, nowNanos);
  }

  /** A rejoin can add a retired site's writes to a table that was created again without them. */
  private boolean mayHoldCopiedValues(CrdtRecord record, PartitionView replica) {
    return record.isPresent()
        && (!isReused()
            || replica.getClosedActors().stream()
                .anyMatch(actor -> record.getFrontier().get(actor) > 0));
  }

  boolean isReused() {
    return formerWrites != null;
  }

  private boolean hasCopiedHistory(RecordStore records, PartitionView replica) {
    try (StoreCursor rows = HistoryRows.openCursor(records.getStore(), partition, key, null)) {
      while (rows.next()) {
        Dot dot = RecordedWrite.getDot(HistoryRows.decodeRow(rows.getValue()));
        if (formerWrites == null
            || dot.isCoveredBy(formerWrites)
            || replica.getClosedActors().contains(dot.actor())) {
          return true;
        }
      }
    }
    return false;
  }
}
