package io.curie.server.audit;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.curie.storage.FileSync;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One series of numbered files of the audit log. Only the log's thread uses the open file. */
final class AuditFiles {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);
  private static final int ZSTD_LEVEL = 1;

  private final Path directory;
  private final String prefix;
  private final long maxFileBytes;
  private final Executor syncExecutor;
  private @Nullable FileChannel file;
  private boolean hasUnsyncedFrame;
  private volatile boolean isSyncPending;

  AuditFiles(Path directory, String prefix, long maxFileBytes, Executor syncExecutor) {
    this.syncExecutor = syncExecutor;
    this.directory = directory;
    this.prefix = prefix;
    this.maxFileBytes = maxFileBytes;
  }

  static byte[] compressFrame(ByteBuf lines) throws IOException {
    var frame = new ByteArrayOutputStream();
    try (var output =
        new ZstdOutputStreamNoFinalizer(frame, RecyclingBufferPool.INSTANCE, ZSTD_LEVEL)) {
      output.write(lines.array(), lines.arrayOffset(), lines.writerIndex());
    }
    return frame.toByteArray();
  }

  /** Returns whether the next frame starts a new file. */
  boolean needsNewFile() throws IOException {
    return file == null || file.size() >= maxFileBytes;
  }

  void startNextFile() throws IOException {
    closeFile();
    file = createNextFile();
    syncExecutor.execute(this::syncDirectory);
  }

  /** Returns the frame's size. A failure leaves no torn frame, which would hide all later ones. */
  int writeFrame(ByteBuf lines) throws IOException {
    FileChannel output = Objects.requireNonNull(file);
    ByteBuffer frame = ByteBuffer.wrap(compressFrame(lines));
    long offset = output.size();
    try {
      while (frame.hasRemaining()) {
        output.write(frame);
      }
    } catch (IOException e) {
      try {
        output.truncate(offset);
      } catch (IOException truncationError) {
        e.addSuppressed(truncationError);
        closeFile();
      }
      throw e;
    }
    hasUnsyncedFrame = true;
    return frame.limit();
  }

  /** Syncs the open file in the background, unless the previous request is still pending. */
  void requestSync() {
    FileChannel output = file;
    if (output == null || !hasUnsyncedFrame || isSyncPending) {
      return;
    }
    hasUnsyncedFrame = false;
    isSyncPending = true;
    syncExecutor.execute(
        () -> {
          try {
            output.force(false);
          } catch (IOException e) {
            LOG.error("syncing an audit file failed: {}", e.toString());
          }
          isSyncPending = false;
        });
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

  List<Path> listNewestFirst() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(
              path -> path.getFileName().toString().matches(prefix + "-[0-9]{10}\\.jsonl\\.zst"))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }
}
