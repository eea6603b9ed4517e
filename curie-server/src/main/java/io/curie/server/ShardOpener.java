package io.curie.server;

import io.curie.multiraft.LogGaps;
import io.curie.multiraft.LogRun;
import io.curie.multiraft.StoredCheckpoint;
import io.curie.shard.RefillCheck.PeerState;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.StoreException;
import io.curie.storage.StoreTable;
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
  private List<LogRun> readableRuns = List.of();
  private int failedAttemptCount;

  private interface FileTask<T> {
    T run() throws IOException;
  }

  ShardOpener(ShardDirectory directory, int shard, RocksStorage rocks, Executor executor) {
    this.directory = directory;
    this.shard = shard;
    this.rocks = rocks;
    this.executor = executor;
  }

  /** Like {@link #tryOpen(Duration, PeerState)}, if no peer has reported any entries. */
  @Nullable ShardStorage tryOpen(Duration elapsed, boolean canRefill) throws IOException {
    return tryOpen(elapsed, new PeerState(canRefill, List.of(), List.of()));
  }

  /**
   * Returns the shard's own files, or empty ones, or null if the caller must try again.
   *
   * @param elapsed the time since the first attempt
   * @param peers what the peers reported before this call, so that the files are read once more
   *     after an outage that the peers shared
   */
  @Nullable ShardStorage tryOpen(Duration elapsed, PeerState peers) throws IOException {
    boolean hasTimedOut = elapsed.compareTo(RETRY_TIMEOUT) >= 0;
    readableRuns = List.of();
    try {
      return openOwnFiles(hasTimedOut, peers);
    } catch (StoreCorruptedException | UnreadableFileException e) {
      // The peers of a new site cannot answer before this shard has started.
      boolean mayBeNeeded = !peers.canRefill() && directory.hasDataFiles();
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

  /** Returns what the last attempt could read of a log with lasting bad sectors. */
  List<LogRun> getReadableRuns() {
    return readableRuns;
  }

  private ShardStorage openOwnFiles(boolean hasTimedOut, PeerState peers) throws IOException {
    runFileTask(
        () -> {
          directory.finishStoreReplacement();
          checkLogFiles(
              hasTimedOut, blocks -> peers.canRefill() || isRedundant(blocks, peers.logRuns()));
          directory.checkFiles();
          return directory;
        });
    boolean isNeeded = hasTimedOut && !peers.canRefill();
    if (isNeeded && directory.hasHaltedAgain() && isDamageLasting()) {
      replaceStoreIfCovered(peers.sourceRuns());
    }
    try {
      return runFileTask(
          () -> {
            directory.finishStoreReplacement();
            // A shard that the peers need runs on all but its bad blocks.
            checkDamageMarkers(/* mayRunDamaged= */ isNeeded);
            if (directory.hasInconsistentIndex() && directory.hasDamageMarker()) {
              // The shard builds its indexes again, and no compaction may read their old blocks.
              rocks.clearTable(directory.getStorePath(), StoreTable.POSTING_BLOCKS);
            }
            return ShardStorage.open(directory, rocks, executor);
          });
    } catch (StoreCorruptedException | UnreadableFileException e) {
      if (!isNeeded || !replaceStoreIfCovered(peers.sourceRuns())) {
        throw e;
      }
      return ShardStorage.open(directory, rocks, executor);
    }
  }

  private <T> T runFileTask(FileTask<T> task) throws IOException {
    try {
      return task.run();
    } catch (StoreCorruptedException | UnreadableFileException e) {
      throw e;
    } catch (IOException | StoreException e) {
      // Each library reports a file that does not open in its own way.
      directory.checkOpenable();
      throw e;
    }
  }

  private boolean isDamageLasting() throws IOException {
    checkDamageMarkers(/* mayRunDamaged= */ true);
    return directory.hasDamageMarker();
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

  /**
   * Replaces the store by one that has only its votes and logs, if {@code sourceRuns} hold all that
   * it has applied. One sound peer then has a majority with this shard, and refills it.
   */
  private boolean replaceStoreIfCovered(List<LogRun> sourceRuns) {
    if (sourceRuns.isEmpty()) {
      return false;
    }
    try {
      StoredCheckpoint checkpoint = readCheckpoint();
      if (!checkpoint.isCoveredBy(sourceRuns)) {
        return false;
      }
      try (Store store = rocks.openStore(directory.createNextStorePath(), executor)) {
        store.putAndWait(StoreTable.METADATA, checkpoint.discardStates());
      }
      LOG.error(
          "shard {} is corrupt; it keeps its votes for its refill, and its files are now in {}",
          shard,
          directory.replaceStore());
      return true;
    } catch (IOException | StoreException e) {
      if (failedAttemptCount % ATTEMPTS_PER_WARNING == 0) {
        LOG.warn("shard {} cannot replace its store: {}", shard, e.toString());
      }
      return false;
    }
  }

  private StoredCheckpoint readCheckpoint() {
    return new StoredCheckpoint(
        rocks.readMetadata(directory.getStorePath(), StoredCheckpoint.KEY_PREFIXES));
  }

  /** Returns whether {@code blocks} hold no committed entry that {@code peerRuns} lack. */
  private boolean isRedundant(UnreadableBlocks blocks, List<LogRun> peerRuns) {
    if (!blocks.file().toString().endsWith(".wal")) {
      // An end mark holds no entry, and the other one remains.
      return true;
    }
    try {
      LogGaps gaps =
          LogGaps.previewGaps(new PreviewDisk(directory.getLogPath(), blocks), readCheckpoint());
      if (gaps == null) {
        return false;
      }
      readableRuns = gaps.listHeldRuns();
      return gaps.areCoveredBy(peerRuns);
    } catch (UncheckedIOException | StoreException _) {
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
