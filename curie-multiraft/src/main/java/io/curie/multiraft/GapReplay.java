package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.ShardRecord.ReplicaUpdate;
import io.curie.multiraft.ShardRecord.Summary;
import io.curie.raft.LogUpdate;
import io.curie.raft.ReplicaState;
import io.curie.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Replays the records after the gaps in a log, if a {@link Summary} covers each gap. A replica that
 * lost no entry is then intact. Any other knows its term, its vote and the end of its log, and
 * keeps the latest entries after the gap as its detached log.
 */
final class GapReplay {
  private record DetachedUpdate(ReplicaState replica, long lastIndex, long sizeBytes) {}

  private final ShardState state;
  private final UnaryOperator<ShardRecord> trimmer;
  private final long windowBytes;
  private final Queue<DetachedUpdate> window = new ArrayDeque<>();
  private long detachedBytes;

  GapReplay(ShardState state, UnaryOperator<ShardRecord> trimmer, long windowBytes) {
    this.state = state;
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
      long sizeBytes = LogReplay.getSizeBytes(update);
      window.add(new DetachedUpdate(replica, update.getLastIndex(), sizeBytes));
      detachedBytes += sizeBytes;
    }
    while (detachedBytes > windowBytes) {
      DetachedUpdate oldest = window.remove();
      detachedBytes -= oldest.sizeBytes();
      oldest.replica().compactDetachedLog(oldest.lastIndex());
    }
  }
}
