package io.curie.server.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The two files of the audit journal of format version 5.
 *
 * <pre>line = event | "+" id " " event (a write starts) | "-" id (the log has an event of it)</pre>
 */
public final class TextAuditJournal {
  private final List<Path> paths;

  /** The names of the files start with {@code prefix}. */
  public TextAuditJournal(Path prefix) {
    paths = List.of(Path.of(prefix + "-0"), Path.of(prefix + "-1"));
  }

  /** Returns the events that an earlier process has left, including its interrupted writes. */
  public byte[] readEvents() throws IOException {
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

  public void deleteFiles() throws IOException {
    for (Path path : paths) {
      Files.deleteIfExists(path);
    }
  }
}
