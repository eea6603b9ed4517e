package io.curie.partition.history;

import java.util.List;

/** Read access to the state of a {@link HistoryLog}. */
public interface HistoryView {
  /** Returns at most one gap per actor. Without any, each applied write has its history. */
  List<HistoryGap> listGaps();

  boolean isEmpty();

  /** Returns whether a row expires before {@code day}. */
  boolean hasRowBefore(int day);
}
