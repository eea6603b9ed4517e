package io.curie.server;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.curie.storage.wal.FileDisk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds the disk space for one start, in case another program fills the disk. RocksDB
 * cannot open a store without writing, and the native libraries may be extracted to the same disk.
 */
final class DiskReserve implements AutoCloseable {
  static final String FILE_NAME = "reserve";
  static final int RESERVE_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);
  private static final int START_BYTES = 24 << 20;
  private static final int BLOCK_BYTES = 1 << 20;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final long REFILL_PERIOD_SECONDS = 5;

  private final Path file;
  private final FileStore fileStore;
  private final ScheduledExecutorService refiller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disk-reserve").daemon().factory());

  /**
   * Returns once the disk of {@code dataDirectory} has space for a start. If it is full, this
   * deletes the reserve, and waits for space if that is not enough.
   */
  DiskReserve(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve(FILE_NAME);
    fileStore = Files.getFileStore(dataDirectory);
    if (fileStore.getUsableSpace() < START_BYTES) {
      awaitSpace();
    }
    var _ =
        refiller.scheduleWithFixedDelay(
            this::refill, REFILL_PERIOD_SECONDS, REFILL_PERIOD_SECONDS, SECONDS);
  }

  /** Tests by writing, because a privileged user can write more than the usable space. */
  private void awaitSpace() throws IOException {
    LOG.warn(
        "the disk is full; the node starts once {} has {} bytes free",
        file.getParent(),
        START_BYTES);
    try {
      while (!tryReplaceFile(START_BYTES)) {
        Thread.sleep(RETRY_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for disk space");
    }
    Files.delete(file);
  }

  /** Never takes the space that the shards need to accept writes. */
  private void refill() {
    try {
      if (file.toFile().length() < RESERVE_BYTES
          && fileStore.getUsableSpace() > FileDisk.DEFAULT_RESERVE_BYTES + RESERVE_BYTES) {
        tryReplaceFile(RESERVE_BYTES);
      }
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", file, e.toString());
    }
  }

  /** Writes random bytes, which occupy their size on a compressing file system too. */
  private boolean tryReplaceFile(int sizeBytes) throws IOException {
    Files.deleteIfExists(file);
    var random = new SplittableRandom();
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      while (channel.position() < sizeBytes) {
        random.nextBytes(block.array());
        channel.write(block.clear());
        channel.force(false); // A sync of the log never waits behind more than one block.
      }
      return true;
    } catch (IOException _) {
      // Java does not identify ENOSPC, so any failure is retried.
      Files.deleteIfExists(file);
      return false;
    }
  }

  @Override
  public void close() {
    refiller.close();
  }
}
