package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.ShardRecord.ReplicaUpdate;
import io.curie.multiraft.ShardRecord.Summary;
import io.curie.raft.LogUpdate;
import io.curie.raft.ReplicaState;
import io.curie.storage.Store;
import io.curie.storage.wal.WriteAheadLog;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Replays the records after the gaps in a log, if a {@link Summary} covers each gap. A replica that
 * lost no entry is then intact. Any other knows its term, its vote and the end of its log, and
 * keeps the entries after the gap as {@link DetachedUpdates}.
 */
final class GapReplay {
  private final ShardState state;
  private final Store store;
  private final UnaryOperator<ShardRecord> trimmer;
  private final long windowBytes;

  GapReplay(ShardState state, Store store, UnaryOperator<ShardRecord> trimmer, long windowBytes) {
    this.state = state;
    this.store = store;
    this.trimmer = trimmer;
    this.windowBytes = windowBytes;
  }

  /** Returns false, and changes nothing, if the effect of some lost records is unknown. */
  boolean replayRecords(WriteAheadLog log) {
    NavigableSet<Long> uncoveredGaps = new TreeSet<>();
    boolean hasEnd =
        log.readRecordsAfterGaps(
            uncoveredGaps::add,
            reader -> {
              if (ShardRecord.read(reader) instanceof Summary summary) {
                uncoveredGaps.tailSet(summary.startPosition()).clear();
              }
            });
    return hasEnd
        && uncoveredGaps.isEmpty()
        && log.readRecordsAfterGaps(_ -> {}, reader -> replayRecord(ShardRecord.read(reader)));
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
    if (!update.entries().isEmpty()) {
      new DetachedUpdates(store, record.groupId()).addUpdate(update, record.previousTerm());
    }
    // No entry has been applied yet, so the store still matches its checkpoint's position.
    if (store.getBufferedBytes() > windowBytes) {
      store.checkpointAndWait();
    }
  }
}
