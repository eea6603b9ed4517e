package io.curie.multiraft;

import io.curie.multiraft.ShardRecord.ReplicaUpdate;
import io.curie.multiraft.ShardRecord.Summary;
import io.curie.raft.HardState;
import io.curie.raft.LogUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link Summary} that starts each frame. It covers the previous frame or, on request,
 * the whole log since a checkpoint, but no record that changes the set of replicas or the lineage.
 */
final class LogSummarizer {
  /** The logged state of a replica, and the positions after the records that set it. */
  private static final class LoggedState {
    final int groupId;
    @Nullable HardState hardState;
    long hardStatePosition;
    long lastIndex;
    long lastTerm;
    long position;

    LoggedState(int groupId) {
      this.groupId = groupId;
    }
  }

  /** In ascending order of position. */
  private final SequencedMap<Integer, LoggedState> states = new LinkedHashMap<>();

  private long minStartPosition;
  private long nextStartPosition;
  private long lastFramePosition;

  /** Notes that {@code record} was logged, and ends at {@code position}. */
  void addRecord(ShardRecord record, long position) {
    if (record instanceof ReplicaUpdate(int groupId, LogUpdate update, long previousTerm)) {
      LoggedState state = states.computeIfAbsent(groupId, LoggedState::new);
      states.putLast(groupId, state);
      if (update.hardState() != null) {
        state.hardState = update.hardState();
        state.hardStatePosition = position;
      }
      state.lastIndex = update.getLastIndex();
      state.lastTerm = update.getLastTerm(previousTerm);
      state.position = position;
    } else if (!(record instanceof ShardRecord.PeerMark
        || record instanceof ShardRecord.LineageUpdate)) {
      minStartPosition = position;
      states.clear();
    }
  }

  /** Makes the next summary cover the log from {@code position} on. */
  void extendNextSummary(long position) {
    nextStartPosition = Math.min(nextStartPosition, position);
  }

  /** Returns the summary for the frame at {@code framePosition}, or null for the first frame. */
  @Nullable Summary createSummary(long framePosition) {
    long startPosition = Math.max(minStartPosition, nextStartPosition);
    nextStartPosition = framePosition;
    lastFramePosition = framePosition;
    return minStartPosition == 0 ? null : summarizeFrom(startPosition);
  }

  /** Returns the summary of the current frame, for its end mark. */
  Summary summarizeFrame() {
    return summarizeFrom(Math.max(minStartPosition, lastFramePosition));
  }

  private Summary summarizeFrom(long startPosition) {
    List<LogEnd> ends = new ArrayList<>();
    for (LoggedState state : states.sequencedValues().reversed()) {
      if (state.position <= startPosition) {
        break;
      }
      HardState hardState = state.hardStatePosition > startPosition ? state.hardState : null;
      ends.add(new LogEnd(state.groupId, hardState, state.lastIndex, state.lastTerm));
    }
    return new Summary(startPosition, ends);
  }
}
