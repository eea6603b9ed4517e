package io.curie.server;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Multimap;
import io.curie.multiraft.LogGaps;
import io.curie.raft.LogPrefix;
import io.curie.storage.RocksStorage;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.StoreException;
import io.curie.storage.UnreadableBlocks;
import io.curie.storage.UnreadableFileException;
import io.curie.storage.wal.PreviewDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a start does with a shard's files. It gives up data only if that is corrupt or stays
 * unreadable, and only while the peers hold it; see journal/damaged-files.md.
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

  /** Like {@link #tryOpen(Duration, boolean, Multimap)}, if no peer has reported a log's end. */
  @Nullable ShardStorage tryOpen(Duration elapsed, boolean canRefill) throws IOException {
    return tryOpen(elapsed, canRefill, ImmutableMultimap.of());
  }

  /**
   * Returns the shard's own files, or empty ones, or null if the caller must try again.
   *
   * @param elapsed the time since the first attempt
   * @param canRefill what the peers reported before this call, so that the files are read once more
   *     after an outage that the peers shared
   * @param peerLogEnds see {@link LogGaps#areCoveredBy}
   */
  @Nullable ShardStorage tryOpen(
      Duration elapsed, boolean canRefill, Multimap<Integer, LogPrefix> peerLogEnds)
      throws IOException {
    boolean hasTimedOut = elapsed.compareTo(RETRY_TIMEOUT) >= 0;
    try {
      return openOwnFiles(hasTimedOut, canRefill, peerLogEnds);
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

  private ShardStorage openOwnFiles(
      boolean hasTimedOut, boolean canRefill, Multimap<Integer, LogPrefix> peerLogEnds)
      throws IOException {
    try {
      checkLogFiles(hasTimedOut, blocks -> canRefill || isRedundant(blocks, peerLogEnds));
      directory.checkFiles();
      // Otherwise the peers need this replica, and all but its bad blocks are usable.
      checkDamageMarkers(/* mayRunDamaged= */ hasTimedOut && !canRefill);
      return ShardStorage.open(directory, rocks, executor);
    } catch (StoreCorruptedException | UnreadableFileException e) {
      throw e;
    } catch (IOException | StoreException e) {
      // Each library reports a file that does not open in its own way.
      directory.checkOpenable();
      throw e;
    }
  }

  private void checkDamageMarkers(boolean mayRunDamaged) throws IOException {
    try {
      directory.checkDamageMarkers();
    } catch (StoreCorruptedException | UnreadableFileException e) {
      if (!mayRunDamaged) {
        throw e;
      }
    }
  }

  /** Returns whether {@code blocks} hold no committed entry that the running peers lack. */
  private boolean isRedundant(UnreadableBlocks blocks, Multimap<Integer, LogPrefix> peerLogEnds) {
    if (!blocks.file().toString().endsWith(".wal")) {
      // An end mark holds no entry, and the other one remains.
      return true;
    }
    try {
      LogGaps gaps = LogGaps.previewGaps(new PreviewDisk(directory.getLogPath(), blocks));
      return gaps != null && gaps.areCoveredBy(peerLogEnds);
    } catch (UncheckedIOException _) {
      // Further blocks have failed since the scan.
      return false;
    }
  }

  /** Turns lasting bad sectors of one file into garbled ones, which the log's recovery handles. */
  private void checkLogFiles(boolean hasTimedOut, Predicate<UnreadableBlocks> mayReplace)
      throws IOException {
    List<UnreadableBlocks> failures = directory.scanLogFiles();
    boolean isLasting = hasTimedOut && failures.equals(previousFailures);
    previousFailures = failures;
    if (isLasting
        && failures.size() == 1
        && failures.getFirst().isIsolated()
        && mayReplace.test(failures.getFirst())) {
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
