package io.curie.partition.recovery;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RemovedEntries;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.Row;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.partition.state.PartitionState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the entries of {@link SalvagedRemovals} that an admitted catch-up removes too. */
final class CatchUpRemovals {
  /** A record before a local write, without and with the rows of the current catch-up. */
  private record Versions(RecordKey key, CrdtRecord before, CrdtRecord joined) {}

  private final List<Versions> trackedRecords = new ArrayList<>();
  private final Set<RemovedEntries.EntryId> removedIds = new HashSet<>();
  private long catchUpId;

  void trackRecord(StagedRowsView rows, RecordKey key, CrdtRecord before, CrdtRecord prepared) {
    followCatchUp(rows);
    trackedRecords.add(new Versions(key, before, prepared));
  }

  /** Joins the tracked records with {@code chunk}, which {@code state} has just staged. */
  void recordChunk(PartitionState state, RowChunk chunk) {
    followCatchUp(state.getRows());
    VersionVector sourceSequences = state.getRows().getTransfer().getSequences();
    VersionVector sequences = state.getDeltas().getAppliedSequences().max(sourceSequences);
    Map<RecordKey, RecordDiff> diffs =
        Row.decodeAll(chunk.rows()).stream().collect(Collectors.toMap(Row::key, Row::diff));
    trackedRecords.replaceAll(
        versions ->
            diffs.containsKey(versions.key) || isInFullSyncRange(versions.key, chunk)
                ? new Versions(
                    versions.key,
                    versions.before,
                    versions.joined.join(
                        sequences,
                        diffs.getOrDefault(versions.key, RecordDiff.EMPTY),
                        sourceSequences))
                : versions);
  }

  Set<RemovedEntries.EntryId> collectRemovedIds(StagedRowsView rows) {
    if (rows.getAppliedCatchUpId() == catchUpId
        || (rows.getCatchUpId() == catchUpId && rows.getPhase() == StagedRows.Phase.APPLYING)) {
      for (Versions versions : trackedRecords) {
        var entries = new RemovedEntries();
        entries.recordWrite(/* sequence= */ 0, versions.before, versions.joined);
        entries.listRemovals().forEach(removal -> removedIds.add(removal.id()));
      }
    }
    return removedIds;
  }

  private void followCatchUp(StagedRowsView rows) {
    if (rows.getCatchUpId() != catchUpId) {
      collectRemovedIds(rows);
      trackedRecords.replaceAll(
          versions -> new Versions(versions.key, versions.before, versions.before));
      catchUpId = rows.getCatchUpId();
    }
  }

  /** In a full sync, a key without a row is deleted. */
  private static boolean isInFullSyncRange(RecordKey key, RowChunk chunk) {
    RecordKey lastKey = chunk.end().lastKey();
    return chunk.end().isFullSync()
        && (chunk.afterKey() == null || key.compareTo(chunk.afterKey()) > 0)
        && (chunk.end().isEnd() || (lastKey != null && key.compareTo(lastKey) <= 0));
  }
}
