package io.curie.multiraft;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.curie.raft.LogPrefix;
import java.util.List;

/** Joins the updates that a shard holds into {@link LogRun}s. */
final class LogRuns {
  private final ListMultimap<Integer, LogRun> runsByGroup = ArrayListMultimap.create();

  /** Adds a log that is complete up to {@code end}. */
  void addPrefix(int groupId, LogPrefix end) {
    runsByGroup.put(groupId, new LogRun(groupId, 0, end.index(), end.term()));
  }

  /** Adds {@code run}, which follows an entry of {@code previousTerm}. */
  void addRun(LogRun run, long previousTerm) {
    List<LogRun> runs = runsByGroup.get(run.groupId());
    boolean isContinuation =
        !runs.isEmpty()
            && runs.getLast().lastIndex() == run.previousIndex()
            && runs.getLast().lastTerm() == previousTerm;
    long previousIndex = isContinuation ? runs.removeLast().previousIndex() : run.previousIndex();
    runsByGroup.put(
        run.groupId(), new LogRun(run.groupId(), previousIndex, run.lastIndex(), run.lastTerm()));
  }

  void removeGroup(int groupId) {
    runsByGroup.removeAll(groupId);
  }

  /** Returns the runs of each group in the order of their addition. */
  List<LogRun> listRuns() {
    return List.copyOf(runsByGroup.values());
  }
}
