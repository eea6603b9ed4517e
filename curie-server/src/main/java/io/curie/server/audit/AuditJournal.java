package io.curie.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds the newest events uncompressed until they are enough to compress well, and the events of
 * running writes, which only a crash adds to the log. It alternates between two files, which it
 * never syncs. Confined to the log's thread.
 *
 * <pre>line = event | "+" id " " event (a write starts) | "-" id (the log has an event of it)</pre>
 */
final class AuditJournal {
  private final List<Path> paths;
  private final List<FileChannel> files = new ArrayList<>();
  private final Map<Long, byte[]> startLinesById = new LinkedHashMap<>();
  private final ByteArrayOutputStream bufferedLines = new ByteArrayOutputStream();
  private int currentIndex;
  private boolean isCompact;

  /** The names of the files start with {@code prefix}. */
  AuditJournal(Path prefix) {
    paths = List.of(Path.of(prefix + "-0"), Path.of(prefix + "-1"));
  }

  /** Returns the events that an earlier process has left, including its interrupted writes. */
  byte[] readEvents() throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path path : paths) {
      lines.addAll(readLines(path));
    }
    Set<String> endedIds = new HashSet<>();
    lines.stream()
        .filter(line -> line.startsWith("-"))
        .forEach(end -> endedIds.add(end.substring(1)));
    var events = new StringBuilder();
    for (String line : lines) {
      int offset = line.indexOf('{');
      if (offset == 0
          || (offset > 1 && line.startsWith("+") && endedIds.add(line.substring(1, offset - 1)))) {
        events.append(line, offset, line.length()).append('\n');
      }
    }
    return events.toString().getBytes(ISO_8859_1);
  }

  private static List<String> readLines(Path path) throws IOException {
    try {
      String text = Files.readString(path, ISO_8859_1);
      // A power failure can leave zeros in place of the blocks that were not written.
      int zeroOffset = text.indexOf(0);
      int length = text.lastIndexOf('\n', zeroOffset < 0 ? text.length() : zeroOffset) + 1;
      return text.substring(0, length).lines().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  void addStart(long id, byte[] eventLine) {
    byte[] line = Bytes.concat(("+" + id + " ").getBytes(ISO_8859_1), eventLine);
    startLinesById.put(id, line);
    bufferedLines.writeBytes(line);
  }

  void addEnd(long id) {
    startLinesById.remove(id);
    bufferedLines.writeBytes(("-" + id + "\n").getBytes(ISO_8859_1));
  }

  /**
   * Writes {@code eventLines}, and then the starts and ends that were added. Needs a {@link
   * #compact} before its first call, and after a failure.
   */
  void appendLines(byte[] eventLines) throws IOException {
    isCompact = false;
    byte[] lines = Bytes.concat(eventLines, bufferedLines.toByteArray());
    bufferedLines.reset();
    writeFully(files.get(currentIndex), lines);
  }

  boolean isCompact() {
    return isCompact;
  }

  /** Keeps only the starts of running writes, which one of the files has at all times. */
  void compact() throws IOException {
    bufferedLines.reset();
    while (files.size() < paths.size()) {
      files.add(FileChannel.open(paths.get(files.size()), CREATE, WRITE));
    }
    FileChannel next = files.get(1 - currentIndex).truncate(0);
    writeFully(next, Bytes.concat(startLinesById.values().toArray(byte[][]::new)));
    files.get(currentIndex).truncate(0);
    currentIndex = 1 - currentIndex;
    isCompact = true;
  }

  private static void writeFully(FileChannel file, byte[] bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.hasRemaining()) {
      file.write(buffer);
    }
  }

  void closeFiles() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }
}
