package io.curie.server;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in {@code logDirectory} that holds its own inode and creation time, and the inodes of the
 * end marks. A running node keeps replacing it, so a restored copy of it describes other files.
 *
 * <p>A copy from just before a crash has the last marker. {@code cp} and {@code tar} then still
 * replace the symbolic link that it describes, and {@code rsync --inplace} changes only some files.
 */
record RestoreMarker(Path logDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreMarker.class);
  private static final String NAME = "marker";
  private static final String LINK_NAME = "marker.link";
  private static final String FINAL_LINE = "final\n";

  /** Tolerates a file system that sets a written file's two times one after the other. */
  private static final Duration MAX_TIME_DIFFERENCE = Duration.ofMillis(100);

  /** Returns true also if there is no marker, as before format version 3. */
  boolean isCurrent() {
    Path file = logDirectory.resolve(NAME);
    try {
      if (Files.notExists(file)) {
        return true;
      }
      String text = Files.readString(file, StandardCharsets.ISO_8859_1);
      boolean isFinal = text.endsWith(FINAL_LINE);
      return List.of(describeFiles(file), describeFiles(file) + describeLink())
              .contains(text.replace(FINAL_LINE, ""))
          && !isRewritten("end0", isFinal)
          && !isRewritten("end1", isFinal);
    } catch (IOException e) {
      LOG.warn("Cannot check {}: {}", file, e.toString());
      return false;
    }
  }

  /** Leaves the previous marker if it fails, because a node must start on a full disk. */
  void replaceFile() {
    writeFile("");
  }

  /** Like {@link #replaceFile}, after the last write of a process. */
  void writeFinalFile() {
    writeFile(FINAL_LINE);
  }

  private void writeFile(String lastLine) {
    createLink();
    Path temporary = logDirectory.resolve(NAME + ".tmp");
    try {
      Files.deleteIfExists(temporary);
      FileTime creationTime = readCreationTime(Files.createFile(temporary));
      Files.writeString(temporary, describeFiles(temporary) + describeLink() + lastLine);
      // A file system without creation times reports the modification time instead.
      FileSync.syncPath(Files.setLastModifiedTime(temporary, creationTime));
      Files.move(temporary, logDirectory.resolve(NAME), ATOMIC_MOVE);
      FileSync.syncPath(logDirectory);
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", temporary, e.toString());
      if (lastLine.isEmpty()) {
        removeFinalLine();
      }
    }
  }

  /** A truncation needs no free space. The marker's times must stay as they were. */
  private void removeFinalLine() {
    Path file = logDirectory.resolve(NAME);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      if (Files.readString(file, StandardCharsets.ISO_8859_1).endsWith(FINAL_LINE)) {
        FileTime modificationTime = Files.getLastModifiedTime(file);
        channel.truncate(channel.size() - FINAL_LINE.length());
        Files.setLastModifiedTime(file, modificationTime);
        channel.force(/* metaData= */ true);
      }
    } catch (IOException e) {
      LOG.debug("Cannot truncate {}: {}", file, e.toString());
    }
  }

  private void createLink() {
    Path link = logDirectory.resolve(LINK_NAME);
    try {
      if (Files.notExists(link, NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(link, Path.of(ShardDirectory.OWNER_FILE));
        FileSync.syncPath(logDirectory);
      }
    } catch (IOException e) {
      LOG.debug("Cannot create {}: {}", link, e.toString());
    }
  }

  /**
   * Returns whether a tool may have set back the modification time of the file {@code name} since
   * the last marker. A recursive {@code chown} or {@code chmod}, which changes the owner file too,
   * can hide that. It is harmless only if the marker {@code isFinal}, since a copy with that marker
   * has all writes.
   */
  private boolean isRewritten(String name, boolean isFinal) throws IOException {
    Instant modified = readModificationTime(name);
    Instant changed = readChangeTime(name);
    return changed.isAfter(modified.plus(MAX_TIME_DIFFERENCE))
        && changed.isAfter(readModificationTime(NAME))
        && (!isFinal || readChangeTime(ShardDirectory.OWNER_FILE).isBefore(modified));
  }

  private Instant readModificationTime(String name) throws IOException {
    return Files.getLastModifiedTime(logDirectory.resolve(name)).toInstant();
  }

  private Instant readChangeTime(String name) throws IOException {
    return ((FileTime) Files.getAttribute(logDirectory.resolve(name), "unix:ctime")).toInstant();
  }

  static FileTime readCreationTime(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "creationTime", NOFOLLOW_LINKS);
  }

  private String describeLink() throws IOException {
    Path link = logDirectory.resolve(LINK_NAME);
    return Files.isSymbolicLink(link) ? "link=%s\n".formatted(readCreationTime(link)) : "";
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
