package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.ShardRecord.ReplicaUpdate;
import io.curie.multiraft.ShardRecord.Summary;
import io.curie.raft.Entry;
import io.curie.raft.LogUpdate;
import io.curie.raft.ReplicaState;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Replays the records after the gaps in a log, if a {@link Summary} covers each gap. A replica that
 * lost no entry is then intact. Any other knows its term, its vote and the end of its log, and
 * keeps the entries after the gap as {@link DetachedUpdates}.
 *
 * <p>A full disk cannot take copies of those entries. They then stay in the log, which no
 * checkpoint may truncate while {@link #hasDeferredUpdates}.
 */
final class GapReplay {
  /** A small part of the disk's reserve, so that no write starts without the space for it. */
  private static final long MAX_BATCH_BYTES = 8 << 20;

  private final WriteAheadLog log;
  private final ShardState state;
  private final Store store;
  private final UnaryOperator<ShardRecord> trimmer;
  private final long batchBytes;

  /** The first index of the entries that are only in the log, by group. */
  private final Map<Integer, Long> deferredIndexes = new HashMap<>();

  private final List<Map.Entry<byte[], byte[]>> pendingRows = new ArrayList<>();
  private long pendingBytes;
  private long visitedRecordCount;
  private long copiedRecordCount;

  GapReplay(
      WriteAheadLog log,
      ShardState state,
      Store store,
      UnaryOperator<ShardRecord> trimmer,
      long windowBytes) {
    this.state = state;
    this.store = store;
    this.trimmer = trimmer;
    this.log = log;
    batchBytes = Math.min(windowBytes, MAX_BATCH_BYTES);
  }

  /** Returns false, and replays only entries, if the effect of some lost records is unknown. */
  boolean replayRecords() {
    if (!LogGaps.areGapsSummarized(log)) {
      log.readRecordsAfterGaps(_ -> {}, reader -> replayEntries(ShardRecordCodec.decode(reader)));
      return false;
    }
    return log.readRecordsAfterGaps(
        _ -> {}, reader -> replayRecord(ShardRecordCodec.decode(reader)));
  }

  /** Returns whether a replica that is not refilled yet has entries that only the log holds. */
  boolean hasDeferredUpdates() {
    deferredIndexes.keySet().removeIf(groupId -> !hasDetachedLog(groupId));
    return !deferredIndexes.isEmpty();
  }

  /** Copies the deferred entries to the store, as far as the disk's space allows. It blocks. */
  void copyDeferredUpdates() {
    visitedRecordCount = 0;
    log.readRecoveredRecords(reader -> copyRecord(ShardRecordCodec.decode(reader)));
    if (log.hasReserve()) {
      writePendingRows();
      deferredIndexes.clear();
    }
  }

  /** Copies the deferred entries to the store's buffer, for a stopped shard that writes no more. */
  void bufferDeferredUpdates() {
    log.readRecoveredRecords(
        reader -> {
          if (ShardRecordCodec.decode(reader)
                  instanceof ReplicaUpdate(int groupId, LogUpdate update, long previousTerm)
              && isDeferred(groupId, update)) {
            new DetachedUpdates(store, groupId).addUpdate(update, previousTerm);
          }
        });
    deferredIndexes.clear();
  }

  private boolean isDeferred(int groupId, LogUpdate update) {
    return update.firstIndex() >= deferredIndexes.getOrDefault(groupId, Long.MAX_VALUE);
  }

  private boolean hasDetachedLog(int groupId) {
    ShardState.StoredReplica replica = state.replicas.get(groupId);
    return replica != null && replica.raftState.hasDetachedLog();
  }

  private void copyRecord(ShardRecord record) {
    if (++visitedRecordCount > copiedRecordCount
        && log.hasReserve()
        && record instanceof ReplicaUpdate(int groupId, LogUpdate update, long previousTerm)
        && !update.entries().isEmpty()
        && isDeferred(groupId, update)) {
      pendingRows.addAll(new DetachedUpdates(store, groupId).createRows(update, previousTerm));
      pendingBytes += update.entries().stream().mapToLong(Entry::getSizeBytes).sum();
      if (pendingBytes > batchBytes) {
        writePendingRows();
      }
    }
  }

  /** Replicas have applied entries by now, so the store's buffer is ahead of its checkpoint. */
  private void writePendingRows() {
    store.putAndWait(StoreTable.METADATA, pendingRows);
    pendingRows.clear();
    pendingBytes = 0;
    copiedRecordCount = visitedRecordCount;
    log.refreshSpace();
  }

  /** The replicas will abstain, but a salvage may need their entries. */
  private void replayEntries(ShardRecord record) {
    if (record instanceof ReplicaUpdate(int groupId, LogUpdate update, long previousTerm)
        && !update.entries().isEmpty()) {
      ShardState.StoredReplica replica = state.replicas.get(groupId);
      if (replica != null) {
        replica.raftState.raiseTerm(update.getLastTerm(previousTerm));
        replayUpdate(
            new ReplicaUpdate(
                groupId,
                new LogUpdate(null, update.firstIndex(), update.entries(), update.commitIndex()),
                previousTerm));
      }
    }
  }

  private void replayRecord(ShardRecord record) {
    switch (record) {
      case Summary summary -> summary.ends().forEach(end -> replayUpdate(end.toUpdate()));
      case ReplicaUpdate update -> replayUpdate(update);
      case ShardRecord.ReplicaDestruction(int groupId) -> {
        new DetachedUpdates(store, groupId).deleteUpdates();
        state.apply(record);
      }
      default -> state.apply(record);
    }
  }

  private void replayUpdate(ReplicaUpdate record) {
    ReplicaState replica = requireNonNull(state.replicas.get(record.groupId())).raftState;
    LogUpdate update = record.update();
    if (replica.canReplay(update, record.previousTerm())) {
      state.apply(trimmer.apply(record));
      return;
    }
    replica.replayDetached(update, record.previousTerm());
    if (update.entries().isEmpty()) {
      return;
    }
    if (!log.hasReserve()) {
      deferredIndexes.merge(record.groupId(), update.firstIndex(), Math::min);
      return;
    }
    new DetachedUpdates(store, record.groupId()).addUpdate(update, record.previousTerm());
    // No entry has been applied yet, so the store still matches its checkpoint's position.
    if (store.getBufferedBytes() > batchBytes) {
      store.checkpointAndWait();
      log.refreshSpace();
    }
  }
}
