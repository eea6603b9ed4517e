package io.curie.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.hash.Hashing;
import io.curie.storage.FileSync;
import io.netty.buffer.Unpooled;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The oldest events of the log, in one series of files for each credential. Only the credential
 * with the most bytes here loses events, so none can evict those of a smaller one. An instance
 * reads the directory once, and serves one cleanup.
 */
final class AuditArchive {
  private static final Logger LOG = LoggerFactory.getLogger(AuditArchive.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("archive-([0-9a-f]{16})-([0-9]{10})\\.jsonl\\.zst");
  private static final String TEMPORARY_PREFIX = ".archive-";
  private static final String CREDENTIAL_MEMBER = "\"credential\":\"";
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  private record ArchiveFile(Path path, long sizeBytes) {}

  private final class Series {
    private final String id;
    private final Deque<ArchiveFile> files = new ArrayDeque<>();
    private long lastNumber;
    private long sizeBytes;

    Series(String id) {
      this.id = id;
    }

    void addFile(Path path, long number) throws IOException {
      var file = new ArchiveFile(path, Files.size(path));
      files.add(file);
      lastNumber = number;
      sizeBytes += file.sizeBytes();
    }

    void moveToNextFile(Path source) throws IOException {
      String name = String.format(Locale.ROOT, "archive-%s-%010d.jsonl.zst", id, lastNumber + 1);
      addFile(Files.move(source, directory.resolve(name), ATOMIC_MOVE), lastNumber + 1);
    }

    void deleteFile(ArchiveFile file) throws IOException {
      Files.deleteIfExists(file.path());
      files.remove(file);
      sizeBytes -= file.sizeBytes();
    }

    /** Returns the newest file if the next one is to replace it, which bounds the file count. */
    @Nullable ArchiveFile findSmallFile() {
      return !files.isEmpty() && files.getLast().sizeBytes() < minFileBytes
          ? files.getLast()
          : null;
    }
  }

  private final Path directory;
  private final long minFileBytes;
  private final Map<String, Series> seriesById = new HashMap<>();

  AuditArchive(Path directory, long minFileBytes) throws IOException {
    this.directory = directory;
    this.minFileBytes = minFileBytes;
    List<Path> paths;
    try (Stream<Path> listing = Files.list(directory)) {
      paths = listing.sorted().toList();
    }
    for (Path path : paths) {
      String name = path.getFileName().toString();
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        seriesById
            .computeIfAbsent(matcher.group(1), Series::new)
            .addFile(path, Long.parseLong(matcher.group(2)));
      } else if (name.startsWith(TEMPORARY_PREFIX)) {
        Files.delete(path);
      }
    }
  }

  long getTotalBytes() {
    return seriesById.values().stream().mapToLong(series -> series.sizeBytes).sum();
  }

  /** Deletes the oldest file of the credential with the most bytes. Needs a nonempty archive. */
  void evictFile() throws IOException {
    Series largest =
        seriesById.values().stream()
            .max(Comparator.comparingLong(series -> series.sizeBytes))
            .orElseThrow();
    largest.deleteFile(largest.files.getFirst());
  }

  /** Moves the events of {@code source} here. A crash or a failure can repeat some of them. */
  void importFile(Path source) throws IOException {
    String soleCredential = findSoleCredential(source);
    if (soleCredential != null && Files.size(source) >= minFileBytes) {
      getSeries(soleCredential).moveToNextFile(source);
      return;
    }
    Map<Series, Path> temporaryFiles = new HashMap<>();
    try {
      splitFile(source, temporaryFiles);
      for (Map.Entry<Series, Path> entry : temporaryFiles.entrySet()) {
        Series series = entry.getKey();
        ArchiveFile replaced = series.findSmallFile();
        FileSync.syncPath(entry.getValue());
        series.moveToNextFile(entry.getValue());
        if (replaced != null) {
          series.deleteFile(replaced);
        }
      }
    } finally {
      for (Path path : temporaryFiles.values()) {
        Files.deleteIfExists(path);
      }
    }
    FileSync.syncPath(directory);
    Files.delete(source);
  }

  private static @Nullable String findSoleCredential(Path source) throws IOException {
    String soleCredential = null;
    try (BufferedReader reader = openReader(source)) {
      for (String line; (line = readEvent(reader, source)) != null; ) {
        String credential = getCredential(line);
        if (soleCredential != null && !soleCredential.equals(credential)) {
          return null;
        }
        soleCredential = credential;
      }
    }
    return soleCredential;
  }

  private void splitFile(Path source, Map<Series, Path> temporaryFiles) throws IOException {
    Map<String, ByteArrayOutputStream> linesByCredential = new HashMap<>();
    long bufferedBytes = 0;
    try (BufferedReader reader = openReader(source)) {
      for (String line; (line = readEvent(reader, source)) != null; ) {
        ByteArrayOutputStream lines =
            linesByCredential.computeIfAbsent(
                getCredential(line), _ -> new ByteArrayOutputStream());
        lines.writeBytes(line.getBytes(ISO_8859_1));
        lines.write('\n');
        bufferedBytes += line.length();
        if (bufferedBytes >= MAX_BUFFERED_BYTES) {
          writeFrames(linesByCredential, temporaryFiles);
          bufferedBytes = 0;
        }
      }
    }
    writeFrames(linesByCredential, temporaryFiles);
  }

  private void writeFrames(
      Map<String, ByteArrayOutputStream> linesByCredential, Map<Series, Path> temporaryFiles)
      throws IOException {
    for (Map.Entry<String, ByteArrayOutputStream> entry : linesByCredential.entrySet()) {
      Series series = getSeries(entry.getKey());
      Path path = directory.resolve(TEMPORARY_PREFIX + series.id);
      ArchiveFile replaced = series.findSmallFile();
      if (temporaryFiles.put(series, path) == null && replaced != null) {
        Files.copy(replaced.path(), path);
      }
      Files.write(
          path,
          AuditFiles.compressFrame(Unpooled.wrappedBuffer(entry.getValue().toByteArray())),
          CREATE,
          APPEND);
    }
    linesByCredential.clear();
  }

  private Series getSeries(String credential) {
    String id = Hashing.sha256().hashString(credential, ISO_8859_1).toString().substring(0, 16);
    return seriesById.computeIfAbsent(id, Series::new);
  }

  /** ISO 8859-1 keeps each byte of the UTF-8 text. */
  private static BufferedReader openReader(Path source) throws IOException {
    var input =
        new ZstdInputStreamNoFinalizer(Files.newInputStream(source), RecyclingBufferPool.INSTANCE);
    return new BufferedReader(new InputStreamReader(input.setContinuous(true), ISO_8859_1));
  }

  /** Returns null at the end, and at damage, which must not keep the log above its budget. */
  private static @Nullable String readEvent(BufferedReader reader, Path source) {
    try {
      String line = reader.readLine();
      return line != null && line.endsWith("}") ? line : null;
    } catch (IOException e) {
      LOG.error("the rest of {} cannot be read: {}", source, e.toString());
      return null;
    }
  }

  private static String getCredential(String line) {
    int start = line.indexOf(CREDENTIAL_MEMBER) + CREDENTIAL_MEMBER.length();
    int end = line.indexOf('"', start);
    return end < 0 ? "" : line.substring(start, end);
  }
}
