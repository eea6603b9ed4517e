package io.curie.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in {@code logDirectory} that holds its own inode and creation time, and the inodes of the
 * end marks. A running node keeps replacing it, so a restored copy of it describes other files.
 */
record RestoreMarker(Path logDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreMarker.class);
  private static final String NAME = "marker";

  /** Returns true also if there is no marker, as before format version 3. */
  boolean isCurrent() {
    Path file = logDirectory.resolve(NAME);
    try {
      return Files.notExists(file)
          || Files.readString(file, StandardCharsets.ISO_8859_1).equals(describeFiles(file));
    } catch (IOException e) {
      LOG.warn("Cannot check {}: {}", file, e.toString());
      return false;
    }
  }

  /** Leaves the previous marker if it fails, because a node must start on a full disk. */
  void replaceFile() {
    Path temporary = logDirectory.resolve(NAME + ".tmp");
    try {
      Files.deleteIfExists(temporary);
      FileTime creationTime = readCreationTime(Files.createFile(temporary));
      Files.writeString(temporary, describeFiles(temporary));
      // A file system without creation times reports the modification time instead.
      FileSync.syncPath(Files.setLastModifiedTime(temporary, creationTime));
      Files.move(temporary, logDirectory.resolve(NAME), ATOMIC_MOVE);
      FileSync.syncPath(logDirectory);
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", temporary, e.toString());
    }
  }

  static FileTime readCreationTime(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "creationTime");
  }

  private String describeFiles(Path marker) throws IOException {
    return "inode=%s created=%s end0=%s end1=%s\n"
        .formatted(
            readInode(marker),
            readCreationTime(marker),
            readInode(logDirectory.resolve("end0")),
            readInode(logDirectory.resolve("end1")));
  }

  private static Object readInode(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino");
  }
}
