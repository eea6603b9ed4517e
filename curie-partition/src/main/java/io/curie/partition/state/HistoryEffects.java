package io.curie.partition.state;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.partition.history.HistoryCoverage;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.history.JobSetCodec;
import io.curie.partition.stream.DeltaLogView;
import io.curie.protocol.ByteReader;
import io.curie.records.HistoryRows;
import io.curie.records.RecordStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes the changes of a history to the replica, and to the feed for incremental backups. */
record HistoryEffects(ChangeFeed feed, ReplicaListener listener) implements HistoryLog.Listener {

  static HistoryLog openLog(
      RecordStore records,
      int partition,
      ChangeFeed feed,
      ReplicaListener listener,
      SavedParts parts) {
    return new HistoryLog(
        records, partition, new HistoryEffects(feed, listener), parts.find(SavedParts.HISTORY));
  }

  /**
   * Notes which history the transfer of {@code chunk} brings, and adds its history rows if it is a
   * restore.
   */
  static void addRestoredRows(
      HistoryLog history, @Nullable Epoch epoch, RowChunk chunk, DeltaLogView deltas) {
    CatchUp listed = epoch == null ? null : epoch.catchUp();
    if (listed == null || listed.id() != chunk.catchUpId()) {
      return;
    }
    if (listed.isRestore()) {
      List<Integer> closedActors = Objects.requireNonNull(epoch).closedActors();
      HistoryCoverage coverage = RestoreChunks.readCoverage(chunk);
      if (coverage != null) {
        history.stageCoverage(listed.id(), coverage, RestoreChunks.hasCoverage(chunk));
      }
      Row.forEachEncoded(
          chunk.rows(),
          (key, diff) -> {
            if (HistoryRows.isRowKey(key)) {
              history.addRestoredRow(
                  key, RecordDiff.fromBytes(diff), deltas.getAppliedSequences(), closedActors);
            }
          });
    } else if (chunk.pinSequences() != null) {
      ByteReader reader = Row.skipAll(chunk.rows());
      // A chunk of format version 4 names no jobs.
      if (reader.hasRemaining()) {
        history.stageCoverage(
            listed.id(),
            HistoryCoverage.forCatchUp(chunk.pinSequences(), JobSetCodec.decode(reader)),
            /* hasRemovableRows= */ false);
      }
    }
  }

  @Override
  public void onRowChanged(RecordKey rowKey) {
    feed.append(rowKey);
  }

  @Override
  public void onErasedRows(RecordKey key) {
    listener.onErasedKeyChanged(key);
  }
}
