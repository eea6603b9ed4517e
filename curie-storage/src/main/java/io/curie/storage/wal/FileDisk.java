package io.curie.storage.wal;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Disk} on the local file system. One thread writes and syncs; another allocates and
 * deletes files, so that no commit waits behind an allocation.
 *
 * <p>A failed write or sync is never retried, since the kernel may have dropped the dirty pages. It
 * is thrown as {@link UncheckedIOException} from a task on the shard's executor.
 */
public final class FileDisk implements Disk, AutoCloseable {
  /** Leaves room for the store's flushes and compactions that are in progress. */
  public static final long DEFAULT_RESERVE_BYTES = 256 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);

  private interface IoTask {
    void run() throws IOException;
  }

  private final Path directory;
  private final FileStore fileStore;
  private final long reserveBytes;
  private final Executor shardExecutor;
  private final ExecutorService writer = createExecutor("curie-wal-writer");
  private final ExecutorService allocator = createExecutor("curie-wal-allocator");
  private volatile LongConsumer syncObserver = _ -> {};

  // Confined to the writer thread, after the start.
  private final EndMarkFiles endMarkFiles;
  private final LogFileWriter frameWriter = new LogFileWriter();
  private String openName = "";

  // Confined to the allocator thread.
  private final LogFileWriter blankWriter = new LogFileWriter();
  private boolean hasAllocationFailed;

  /**
   * Opens {@code directory}, creating it if necessary.
   *
   * @param reserveBytes the free space below which {@link #hasFreeSpace} is false
   * @param shardExecutor runs callbacks as events of the shard, and stops the node if one throws
   */
  public FileDisk(Path directory, long reserveBytes, Executor shardExecutor) throws IOException {
    this.directory = directory.toAbsolutePath();
    this.reserveBytes = reserveBytes;
    this.shardExecutor = shardExecutor;
    FileSync.createDirectories(this.directory);
    fileStore = Files.getFileStore(this.directory);
    endMarkFiles = new EndMarkFiles(this.directory);
  }

  /** Adds an end mark to the log in {@code directory}, which release 0.1.0 wrote without one. */
  public static void addEndMark(Path directory) throws IOException {
    try (var files = new EndMarkFiles(directory);
        var logFiles = Files.newDirectoryStream(directory, "*.wal")) {
      // A log that has lost all its log files stays without a mark, so recovery reports it.
      if (files.read() == null && logFiles.iterator().hasNext()) {
        files.write(EndMark.ZERO);
      }
    }
  }

  /**
   * Reports the nanoseconds of each write and its syncs to {@code observer}, on the writing thread.
   */
  public void setSyncObserver(LongConsumer observer) {
    syncObserver = observer;
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (IOException exception) {
      throw wrapFailure(exception);
    }
  }

  @Override
  public byte[] readFile(String name) {
    try {
      FileSync.syncPath(directory.resolve(name));
      return Files.readAllBytes(directory.resolve(name));
    } catch (IOException exception) {
      throw wrapFailure(exception);
    }
  }

  @Override
  public void createFile(String name, int sizeBytes, Consumer<Boolean> onDone) {
    runInBackground(
        allocator,
        () -> {
          boolean isCreated = allocateFile(directory.resolve(name), sizeBytes);
          shardExecutor.execute(() -> onDone.accept(isCreated));
        });
  }

  @Override
  public @Nullable EndMark readEndMark() {
    try {
      return endMarkFiles.read();
    } catch (IOException exception) {
      throw wrapFailure(exception);
    }
  }

  @Override
  public void resetEndMark(EndMark mark) {
    try {
      endMarkFiles.write(mark);
    } catch (IOException exception) {
      throw wrapFailure(exception);
    }
  }

  @Override
  public void write(
      String name, int offset, byte[] data, int length, EndMark mark, Runnable onDurable) {
    runInBackground(
        writer,
        () -> {
          if (offset == 0 || !name.equals(openName)) {
            frameWriter.open(directory.resolve(name));
            openName = name;
          }
          long startNanos = System.nanoTime();
          frameWriter.write(offset, data, length);
          frameWriter.sync();
          endMarkFiles.write(mark);
          syncObserver.accept(System.nanoTime() - startNanos);
          shardExecutor.execute(onDurable);
        });
  }

  @Override
  public void deleteFile(String name) {
    runInBackground(allocator, () -> Files.deleteIfExists(directory.resolve(name)));
  }

  @Override
  public long getSpareBytes() {
    return Math.max(0, getUsableBytes() - reserveBytes);
  }

  @Override
  public boolean hasReserve() {
    return getUsableBytes() > reserveBytes / 2;
  }

  private long getUsableBytes() {
    try {
      return fileStore.getUsableSpace();
    } catch (IOException exception) {
      throw wrapFailure(exception);
    }
  }

  /** Waits for the operations in progress and releases the threads. */
  @Override
  public void close() throws IOException {
    allocator.close();
    writer.close();
    try (endMarkFiles) {
      frameWriter.close();
    }
  }

  private boolean allocateFile(Path file, int sizeBytes) throws IOException {
    Path temporaryFile = directory.resolve("segment.tmp");
    try (blankWriter) {
      Files.deleteIfExists(temporaryFile);
      blankWriter.open(Files.createFile(temporaryFile));
      blankWriter.writeBlankBlocks(sizeBytes);
      blankWriter.sync();
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      if (!hasAllocationFailed) {
        LOGGER.error("Cannot allocate the log file {}: {}", file, exception.toString());
      }
      hasAllocationFailed = true;
      // Java does not identify ENOSPC. The file holds no data yet, so any failure can be retried.
      Files.deleteIfExists(temporaryFile);
      return false;
    }
    hasAllocationFailed = false;
    FileSync.syncPath(directory);
    return true;
  }

  private void runInBackground(Executor executor, IoTask task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException exception) {
            shardExecutor.execute(
                () -> {
                  throw wrapFailure(exception);
                });
          }
        });
  }

  private UncheckedIOException wrapFailure(IOException cause) {
    return new UncheckedIOException("write-ahead log I/O failed in directory=" + directory, cause);
  }

  /** Its queue has no lock, for which the shard would wait if the other thread were preempted. */
  private static ExecutorService createExecutor(String threadName) {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new LinkedTransferQueue<>(),
        Thread.ofPlatform().name(threadName).daemon().factory());
  }
}
