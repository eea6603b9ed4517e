package io.curie.partition.catchup;

import io.curie.partition.stream.LargeMessageLimit;
import io.curie.partition.stream.SendWindow;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * A shard's windows for catch-up rows, one for each receiving site. Its partitions share them, so
 * the last one to finish gets the whole window, and a round starts with that of its predecessor.
 */
public final class RowWindows {
  /** Below that of the streams, which therefore have priority on the link. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(100);

  /** 4 MiB by default: 400 Mbit/s at 80 ms, which is more than one shard can stage. */
  private static final int MAX_CHUNK_COUNT = 64;

  /** 2 KiB by default, which limits each partition to one chunk per round trip. */
  private static final int MIN_WINDOWS_PER_CHUNK = 32;

  private final Environment environment;
  private final Map<Integer, SendWindow> windowsBySite = new HashMap<>();
  private final LargeMessageLimit largeMessages;

  public RowWindows(Environment environment) {
    this.environment = environment;
    largeMessages = new LargeMessageLimit(environment.clock());
  }

  LargeMessageLimit getLargeMessageLimit() {
    return largeMessages;
  }

  SendWindow.Flow openFlow(int site) {
    long chunkBytes = environment.tuning().chunkBytes();
    return windowsBySite
        .computeIfAbsent(
            site,
            _ ->
                new SendWindow(
                    environment.clock(),
                    TARGET_DELAY,
                    Math.ceilDiv(chunkBytes, MIN_WINDOWS_PER_CHUNK),
                    MAX_CHUNK_COUNT * chunkBytes))
        .openFlow();
  }
}
