package io.curie.partition.catchup;

import io.curie.partition.stream.LargeMessageLimit;
import io.curie.runtime.Environment;
import java.util.HashMap;
import java.util.Map;

/**
 * A shard's windows for catch-up rows, one for each receiving site. Its partitions share them, so
 * the last one to finish gets the whole window, and a round starts with that of its predecessor.
 */
public final class RowWindows {
  private final Environment environment;
  private final Map<Integer, RowWindow> windowsBySite = new HashMap<>();
  private final LargeMessageLimit largeMessages;
  private final HistoryWindows historyWindows;

  public RowWindows(Environment environment) {
    this.environment = environment;
    largeMessages = new LargeMessageLimit(environment.clock());
    historyWindows = new HistoryWindows(environment);
  }

  public HistoryWindows getHistoryWindows() {
    return historyWindows;
  }

  LargeMessageLimit getLargeMessageLimit() {
    return largeMessages;
  }

  /** See {@link RowWindow#openFlow}. */
  RowWindow.Flow openFlow(int site, Runnable onReserved) {
    return windowsBySite
        .computeIfAbsent(
            site, _ -> new RowWindow(environment.clock(), environment.tuning().chunkBytes()))
        .openFlow(onReserved);
  }
}
