package io.curie.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.curie.cli.dev.DevCluster;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/** Searches the files of a running cluster. */
final class ClusterFiles {
  private ClusterFiles() {}

  /** Returns the cluster's files that contain {@code text}, relative to its directory. */
  static List<String> findText(DevCluster cluster, String text) throws IOException {
    List<String> names = new ArrayList<>();
    Files.walkFileTree(
        cluster.getDirectory(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            try {
              String content = Files.readString(file, ISO_8859_1);
              if (content.contains(text) || content.contains(toTermText(text))) {
                names.add(cluster.getDirectory().relativize(file).toString());
              }
            } catch (NoSuchFileException _) {
              // A running node deleted it.
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return names;
  }

  /** An index term stores each byte of a string plus one. */
  private static String toTermText(String text) {
    var term = new StringBuilder();
    text.chars().forEach(character -> term.append((char) (character + 1)));
    return term.toString();
  }
}
