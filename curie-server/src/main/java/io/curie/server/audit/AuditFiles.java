package io.curie.server.audit;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One series of numbered files of the audit log. Confined to the log's thread. */
final class AuditFiles {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);

  private final Path directory;
  private final String prefix;
  private final long maxFileBytes;
  private final Executor syncExecutor;
  private @Nullable FileChannel file;

  AuditFiles(Path directory, String prefix, long maxFileBytes, Executor syncExecutor) {
    this.syncExecutor = syncExecutor;
    this.directory = directory;
    this.prefix = prefix;
    this.maxFileBytes = maxFileBytes;
  }

  /** Returns whether the next frame starts a new file. */
  boolean needsNewFile() throws IOException {
    return file == null || file.size() >= maxFileBytes;
  }

  /** A failure leaves no torn frame, which would hide every later frame of the same file. */
  void writeFrame(ByteBuffer frame) throws IOException {
    if (file == null || needsNewFile()) {
      closeFile();
      file = createNextFile();
      syncExecutor.execute(this::syncDirectory);
    }
    long offset = file.size();
    try {
      while (frame.hasRemaining()) {
        file.write(frame);
      }
    } catch (IOException e) {
      try {
        file.truncate(offset);
      } catch (IOException truncationError) {
        e.addSuppressed(truncationError);
        closeFile();
      }
      throw e;
    }
  }

  private void syncDirectory() {
    try {
      FileSync.syncPath(directory);
    } catch (IOException e) {
      LOG.error("syncing the audit directory failed: {}", e.toString());
    }
  }

  long getTotalBytes() throws IOException {
    long totalBytes = 0;
    for (Path path : listNewestFirst()) {
      totalBytes += Files.size(path);
    }
    return totalBytes;
  }

  /** Returns how much the open file can still grow. */
  long getRemainingFileBytes() throws IOException {
    return file == null ? 0 : Math.max(0, maxFileBytes - file.size());
  }

  /** Deletes empty files, and the oldest ones beyond {@code maxBytes}, but never the newest. */
  void deleteOldFiles(long maxBytes) throws IOException {
    List<Path> paths = listNewestFirst();
    long totalBytes = 0;
    for (Path path : paths) {
      long fileBytes = Files.size(path);
      totalBytes += fileBytes;
      if ((totalBytes > maxBytes || fileBytes == 0) && !path.equals(paths.getFirst())) {
        Files.delete(path);
      }
    }
  }

  void closeFile() {
    FileChannel closing = file;
    file = null;
    if (closing != null) {
      syncExecutor.execute(() -> syncAndClose(closing));
    }
  }

  private static void syncAndClose(FileChannel closing) {
    try (closing) {
      closing.force(false);
    } catch (IOException e) {
      LOG.error("closing an audit file failed: {}", e.toString());
    }
  }

  private FileChannel createNextFile() throws IOException {
    List<Path> paths = listNewestFirst();
    long number =
        paths.isEmpty()
            ? 0
            : Long.parseLong(paths.getFirst().getFileName().toString().replaceAll("[^0-9]", ""));
    return FileChannel.open(
        directory.resolve(String.format(Locale.ROOT, "%s-%010d.jsonl.zst", prefix, number + 1)),
        CREATE_NEW,
        WRITE);
  }

  private List<Path> listNewestFirst() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(
              path -> path.getFileName().toString().matches(prefix + "-[0-9]{10}\\.jsonl\\.zst"))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }
}
