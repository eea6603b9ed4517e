package io.curie.storage.wal;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;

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

  private interface IoTask {
    void run() throws IOException;
  }

  private final Path directory;
  private final FileStore fileStore;
  private final long reserveBytes;
  private final Executor shardExecutor;
  private final ExecutorService writer = createExecutor("curie-wal-writer");
  private final ExecutorService allocator = createExecutor("curie-wal-allocator");

  // Confined to the writer thread.
  private final SegmentWriter frameWriter = new SegmentWriter();
  private String openName = "";

  // Confined to the allocator thread.
  private final SegmentWriter zeroWriter = new SegmentWriter();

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
    FileSync.syncPath(this.directory);
    fileStore = Files.getFileStore(this.directory);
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
  public void write(String name, int offset, byte[] data, int length, Runnable onDurable) {
    runInBackground(
        writer,
        () -> {
          if (offset == 0 || !name.equals(openName)) {
            frameWriter.open(directory.resolve(name));
            openName = name;
          }
          frameWriter.padTo(offset);
          frameWriter.append(data, length);
          frameWriter.sync();
          shardExecutor.execute(onDurable);
        });
  }

  @Override
  public void deleteFile(String name) {
    runInBackground(allocator, () -> Files.deleteIfExists(directory.resolve(name)));
  }

  @Override
  public boolean hasFreeSpace() {
    try {
      return fileStore.getUsableSpace() > reserveBytes;
    } catch (IOException exception) {
      throw wrapFailure(exception);
    }
  }

  /** Waits for the operations in progress and releases the threads. */
  @Override
  public void close() throws IOException {
    allocator.close();
    writer.close();
    frameWriter.close();
  }

  private boolean allocateFile(Path file, int sizeBytes) throws IOException {
    try (zeroWriter) {
      zeroWriter.open(Files.createFile(file));
      zeroWriter.padTo(sizeBytes);
      zeroWriter.sync();
    } catch (IOException _) {
      // Java does not identify ENOSPC. The file holds no data yet, so any failure can be retried.
      Files.deleteIfExists(file);
      return false;
    }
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

  private static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().name(threadName).daemon().factory());
  }
}
