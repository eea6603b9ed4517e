package io.curie.server;

import io.curie.storage.RocksStorage;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.UnreadableBlocks;
import io.curie.storage.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a start does with a shard's files. They are quarantined only if they are corrupt or
 * stay unreadable, and only while the peers can refill the shard; see journal/damaged-files.md.
 */
final class ShardOpener {
  static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** A start retries for this long before it takes a failed read, or silent peers, as lasting. */
  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  private static final int ATTEMPTS_PER_WARNING = 30;
  private static final Logger LOG = LoggerFactory.getLogger(ShardOpener.class);

  private final ShardDirectory directory;
  private final int shard;
  private final RocksStorage rocks;
  private final Executor executor;
  private List<UnreadableBlocks> previousFailures = List.of();
  private int failedAttemptCount;

  ShardOpener(ShardDirectory directory, int shard, RocksStorage rocks, Executor executor) {
    this.directory = directory;
    this.shard = shard;
    this.rocks = rocks;
    this.executor = executor;
  }

  /**
   * Returns the shard's own files, or empty ones, or null if the caller must try again.
   *
   * @param elapsed the time since the first attempt
   * @param canRefill what the peers reported before this call, so that the files are read once more
   *     after an outage that the peers shared
   */
  @Nullable ShardStorage tryOpen(Duration elapsed, boolean canRefill) throws IOException {
    boolean hasTimedOut = elapsed.compareTo(RETRY_TIMEOUT) >= 0;
    try {
      checkLogFiles(hasTimedOut);
      directory.checkFiles();
      // Otherwise the peers need this replica, and all but its corrupt blocks are usable.
      if (canRefill || !hasTimedOut) {
        directory.checkCorruptionMarker();
      }
      return ShardStorage.open(directory, rocks, executor);
    } catch (StoreCorruptedException | UnreadableFileException e) {
      // The peers of a new site cannot answer before this shard has started.
      boolean mayBeNeeded = !canRefill && directory.hasDataFiles();
      if (mayBeNeeded || (e instanceof UnreadableFileException && !hasTimedOut)) {
        if (failedAttemptCount++ % ATTEMPTS_PER_WARNING == 0) {
          LOG.warn(
              "shard {} waits until its files are usable or its peers can refill it: {}",
              shard,
              e.getMessage());
        }
        return null;
      }
      Path quarantinePath = directory.quarantine();
      LOG.error(
          "shard {} is corrupt ({}); it restarts empty and its files are now in {}",
          shard,
          e.getMessage(),
          quarantinePath);
      return ShardStorage.open(directory, rocks, executor);
    }
  }

  /** Turns lasting bad sectors of one file into garbled ones, which the log's recovery handles. */
  private void checkLogFiles(boolean hasTimedOut) throws IOException {
    List<UnreadableBlocks> failures = directory.scanLogFiles();
    boolean isLasting = hasTimedOut && failures.equals(previousFailures);
    previousFailures = failures;
    if (isLasting && failures.size() == 1 && failures.getFirst().isIsolated()) {
      UnreadableBlocks blocks = failures.getFirst();
      Path quarantinePath = directory.replaceFile(blocks);
      LOG.error(
          "{} has bad sectors at offsets={}; a copy replaces it, and the file is now {}",
          blocks.file(),
          blocks.offsets(),
          quarantinePath);
    } else {
      failures.forEach(UnreadableBlocks::checkReadable);
    }
  }
}
