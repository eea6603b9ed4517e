package io.curie.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import io.curie.server.migration.Version1Directory;
import io.curie.storage.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Lines of {@code name=value} that state whose data a directory holds. On disk a checksum follows
 * them, which tells a damaged file from that of another owner.
 *
 * @param lines empty if the file is missing or damaged
 */
record IdentityFile(Path path, List<String> lines) {
  static IdentityFile read(Path path) throws IOException {
    String content = Files.notExists(path) ? "" : UnreadableFileException.readText(path);
    List<String> lines = content.lines().takeWhile(line -> !line.startsWith("checksum=")).toList();
    boolean isIntact = content.equals(format(lines)) || Version1Directory.isIdentity(content);
    return new IdentityFile(path, isIntact ? lines : List.of());
  }

  void write() throws IOException {
    PrivateFiles.write(path, format(lines));
  }

  boolean isIntact() {
    return !lines.isEmpty();
  }

  /**
   * Compares the start of an intact file with {@code expectedLines}.
   *
   * @throws ConfigurationException if a line differs
   */
  void checkOwner(List<String> expectedLines) {
    for (int index = 0; isIntact() && index < expectedLines.size(); index++) {
      String actual = index < lines.size() ? lines.get(index) : "nothing";
      if (!actual.equals(expectedLines.get(index))) {
        throw new ConfigurationException(
            "data_directory: %s has %s, but this node has %s"
                .formatted(path, actual, expectedLines.get(index)));
      }
    }
  }

  private static String format(List<String> lines) {
    String text = String.join("\n", lines) + "\n";
    return text + "checksum=" + Hashing.crc32c().hashString(text, ISO_8859_1) + "\n";
  }
}
