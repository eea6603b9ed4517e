package io.curie.multiraft;

import io.curie.multiraft.ShardRecord.Summary;
import io.curie.raft.LogUpdate;
import io.curie.raft.RaftLog;
import io.curie.raft.ReplicaState;
import io.curie.storage.wal.Disk;
import io.curie.storage.wal.EndMark;
import io.curie.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a log has lost in its gaps, as far as the {@link Summary} records after them tell. */
public final class LogGaps {
  /** For each replica that the lost records may have changed, a run that includes their entries. */
  private final List<LogRun> lostRuns = new ArrayList<>();

  private final LogRuns heldRuns = new LogRuns();
  private final NavigableSet<Long> uncoveredGaps = new TreeSet<>();

  /** The {@link #heldRuns} before the first of the {@link #uncoveredGaps}. */
  private List<LogRun> runsBeforeGap = List.of();

  private LogGaps() {}

  /**
   * Recovers the log on the read-only {@code disk} from {@code checkpoint}. Returns null if the
   * effect of some lost records is unknown.
   */
  public static @Nullable LogGaps previewGaps(Disk disk, StoredCheckpoint checkpoint) {
    EndMark mark = disk.readEndMark();
    var log =
        new WriteAheadLog(disk, WriteAheadLog.DEFAULT_LOG_FILE_BYTES, new SplittableRandom(0));
    if (mark == null || !mark.isExact()) {
      return null;
    }
    var gaps = new LogGaps();
    checkpoint
        .getReplicas()
        .forEach((groupId, replica) -> gaps.addReplica(groupId, replica.raftState().state()));
    boolean isIntact =
        log.recover(
            checkpoint.getLogPosition(), reader -> gaps.addRecord(ShardRecordCodec.decode(reader)));
    return isIntact || gaps.readGaps(log) ? gaps : null;
  }

  /** Returns whether the effect of all records that the recovery of {@code log} lost is known. */
  static boolean areGapsSummarized(WriteAheadLog log) {
    return new LogGaps().readGaps(log);
  }

  /** Returns the entries outside the gaps. */
  public List<LogRun> listHeldRuns() {
    return heldRuns.listRuns();
  }

  /** Returns whether {@code peerRuns} hold every committed entry in the gaps. */
  public boolean areCoveredBy(Collection<LogRun> peerRuns) {
    return lostRuns.stream().allMatch(lost -> peerRuns.stream().anyMatch(run -> run.covers(lost)));
  }

  private boolean readGaps(WriteAheadLog log) {
    return log.readRecordsAfterGaps(
            this::addGap, reader -> addRecord(ShardRecordCodec.decode(reader)))
        && uncoveredGaps.isEmpty();
  }

  private void addGap(long position) {
    if (uncoveredGaps.isEmpty()) {
      runsBeforeGap = heldRuns.listRuns();
    }
    uncoveredGaps.add(position);
  }

  private void addRecord(ShardRecord record) {
    switch (record) {
      case ShardRecord.ReplicaUpdate(int groupId, LogUpdate update, long previousTerm) ->
          heldRuns.addRun(
              new LogRun(
                  groupId,
                  update.firstIndex() - 1,
                  update.getLastIndex(),
                  update.getLastTerm(previousTerm)),
              previousTerm);
      case ShardRecord.ReplicaCreation(int groupId, ReplicaState state) ->
          addReplica(groupId, state);
      case ShardRecord.ReplicaDestruction(int groupId) -> heldRuns.removeGroup(groupId);
      case Summary summary when uncoveredGaps.ceiling(summary.startPosition()) != null -> {
        uncoveredGaps.tailSet(summary.startPosition()).clear();
        summary.ends().forEach(this::addLostRun);
      }
      default -> {}
    }
  }

  private void addReplica(int groupId, ReplicaState state) {
    if (state.hasState()) {
      RaftLog log = state.getLog();
      heldRuns.addPrefix(groupId, log.getPrefix(log.getLastIndex()));
    }
  }

  /** Only the entries of one term are certain to continue those before the gap. */
  private void addLostRun(LogEnd end) {
    long previousIndex =
        runsBeforeGap.stream()
            .filter(run -> run.groupId() == end.groupId() && run.lastTerm() == end.lastTerm())
            .mapToLong(run -> Math.min(run.lastIndex(), end.lastIndex()))
            .max()
            .orElse(0);
    if (previousIndex < end.lastIndex()) {
      lostRuns.add(new LogRun(end.groupId(), previousIndex, end.lastIndex(), end.lastTerm()));
    }
  }
}
