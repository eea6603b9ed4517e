package io.curie.partition.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to the state of a {@link HistoryLog}. */
public interface HistoryView {
  /** Returns at most one gap per actor, for which more history may still arrive. */
  List<HistoryGap> listGaps();

  /**
   * Returns at most one range per actor whose history may be missing, also if its gap was given up.
   * Without any, each applied write has its history.
   */
  List<HistoryGap> listMissingRanges();

  /**
   * Returns the actors whose missing ranges may have writes of {@code day} or later, and of {@code
   * job} unless that is null.
   */
  List<Integer> listMissingActorsSince(int day, @Nullable String job);

  /** Returns the jobs of the writes whose history may be missing. */
  JobSet getMissingJobs();

  JobSet getMissingJobs(int actor);

  @Nullable HistoryGap findMissingRange(int actor);

  /** Returns whether {@code sourceActor} has no more of the missing history of {@code actor}. */
  boolean isDrained(int actor, int sourceActor);

  /** Returns the gaps that format version 4 has opened, and of which no pull has ended since. */
  List<HistoryGap> listVersion4Gaps();

  boolean isEmpty();

  /** Returns whether a row expires before {@code day}. */
  boolean hasRowBefore(int day);

  /**
   * Returns the day for the next {@link HistoryLog#removeHiddenRows}, or {@link
   * HistoryIndex#NO_DAY}.
   */
  int getHiddenRowsDay();
}
