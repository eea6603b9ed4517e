package io.curie.multiraft;

import io.curie.raft.Entry;
import io.curie.raft.LogUpdate;
import io.curie.raft.RaftLog;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Replays a log of any length with a bounded window of commands in memory. The first pass recovers
 * the Raft states, and omits the commands' data once the window is full. If so, a second pass
 * restores the data in log order, and applies and discards the entries that leave the window.
 */
final class LogReplay {
  private record LoadedUpdate(GroupReplica<?> replica, long lastIndex, long sizeBytes) {}

  private final ShardLog log;
  private final long windowBytes;
  private final Queue<LoadedUpdate> window = new ArrayDeque<>();
  private final Map<GroupReplica<?>, Long> restoredIndexes = new HashMap<>();
  private Entry placeholder = new Entry(0, Entry.Type.COMMAND, new byte[0]);
  private long loadedBytes;

  LogReplay(ShardLog log, long windowBytes) {
    this.log = log;
    this.windowBytes = windowBytes;
  }

  /** Returns what the first pass keeps of {@code record}. */
  ShardRecord trimRecord(ShardRecord record) {
    if (!(record
        instanceof ShardRecord.ReplicaUpdate(int groupId, LogUpdate update, long previousTerm))) {
      return record;
    }
    loadedBytes += getSizeBytes(update);
    if (loadedBytes <= windowBytes) {
      return record;
    }
    List<Entry> entries = update.entries().stream().map(this::trimEntry).toList();
    return new ShardRecord.ReplicaUpdate(
        groupId,
        new LogUpdate(update.hardState(), update.firstIndex(), entries, update.commitIndex()),
        previousTerm);
  }

  /** Runs the second pass, if any data was omitted. Nothing may use the replicas' logs before. */
  void restoreEntries(Map<Integer, GroupReplica<?>> replicasById) {
    if (loadedBytes <= windowBytes) {
      return;
    }
    loadedBytes = 0;
    log.readRecoveredRecords(
        record -> {
          if (record instanceof ShardRecord.ReplicaUpdate(int groupId, LogUpdate update, long _)) {
            GroupReplica<?> replica = replicasById.get(groupId);
            if (replica != null) {
              restoreUpdate(replica, update);
            }
          }
        });
  }

  private Entry trimEntry(Entry entry) {
    if (placeholder.term() != entry.term()) {
      placeholder = new Entry(entry.term(), Entry.Type.COMMAND, placeholder.data());
    }
    return entry.type() == Entry.Type.COMMAND ? placeholder : entry;
  }

  private void restoreUpdate(GroupReplica<?> replica, LogUpdate update) {
    // After a gap, an entry can precede the refill of earlier ones. That refill repeats it.
    if (update.firstIndex() > findRestoredIndex(replica) + 1) {
      return;
    }
    long lastIndex = replica.raft.getLog().replaceEntries(update.firstIndex(), update.entries());
    // The control group's commands are small, and need a started shard.
    if (lastIndex > 0 && replica.getId() != GroupHost.CONTROL_GROUP) {
      long sizeBytes = getSizeBytes(update);
      window.add(new LoadedUpdate(replica, lastIndex, sizeBytes));
      loadedBytes += sizeBytes;
    }
    while (loadedBytes > windowBytes) {
      LoadedUpdate oldest = window.remove();
      loadedBytes -= oldest.sizeBytes();
      applyThrough(oldest.replica(), oldest.lastIndex());
    }
  }

  /** Returns the index up to which the log of {@code replica} has no placeholder. */
  private long findRestoredIndex(GroupReplica<?> replica) {
    RaftLog raftLog = replica.raft.getLog();
    long index = Math.max(raftLog.getBaseIndex(), restoredIndexes.getOrDefault(replica, 0L));
    while (index < raftLog.getLastIndex() && !isPlaceholder(raftLog.getEntry(index + 1))) {
      index++;
    }
    restoredIndexes.put(replica, index);
    return index;
  }

  private static boolean isPlaceholder(Entry entry) {
    return entry.type() == Entry.Type.COMMAND && entry.data().length == 0;
  }

  /**
   * The previous process has applied these entries without a durable checkpoint, so their writes
   * fit in the store's buffers. That does not hold for the rest of a large command.
   */
  private void applyThrough(GroupReplica<?> replica, long lastIndex) {
    while (replica.getAppliedIndex() < Math.min(lastIndex, replica.getCommitIndex())
        && replica.applier.canApplyEntry()
        && !log.areBuffersFull()
        && !(log.isStoreBehind() && replica.applier.isNextEntryBlocked())) {
      replica.applier.applyEntries(() -> false, /* mayWait= */ false);
    }
    replica.raft.getLog().compact(replica.getAppliedIndex());
  }

  private static long getSizeBytes(LogUpdate update) {
    return update.entries().stream().mapToLong(Entry::getSizeBytes).sum();
  }
}
