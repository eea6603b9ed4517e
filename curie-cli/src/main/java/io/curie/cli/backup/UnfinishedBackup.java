package io.curie.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.server.PrivateFiles;
import io.curie.storage.FileSync;
import io.curie.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The directory of a backup that is being written. Its writer holds a lock on a marker file, so an
 * unlocked marker proves that the writer died. A backup that merely lost its manifest has no
 * marker.
 */
final class UnfinishedBackup implements Closeable {
  static final String MARKER = "unfinished.lock";

  private final BackupDirectory backups;
  private final String id;
  private final Path directory;
  private final FileChannel marker;
  private boolean isComplete;

  UnfinishedBackup(BackupDirectory backups, String id) throws IOException {
    this.backups = backups;
    this.id = id;
    directory = PrivateFiles.createDirectories(backups.root().resolve(id));
    marker = FileChannel.open(directory.resolve(MARKER), CREATE_NEW, WRITE);
    marker.lock();
  }

  /** Deletes the backups whose writers died. */
  static void deleteAbandoned(BackupDirectory backups) throws IOException {
    for (String id : backups.listIncompleteIds()) {
      Path directory = backups.root().resolve(id);
      try (FileChannel marker = FileChannel.open(directory.resolve(MARKER), WRITE)) {
        if (marker.tryLock() != null && !backups.hasManifest(id)) {
          BackupJob.deleteFiles(backups, id);
          FileTrees.deleteTree(directory);
        }
      } catch (NoSuchFileException | OverlappingFileLockException _) {
        // It has no marker, or this process is writing it.
      }
    }
  }

  /** Returns whether the writer of the backup {@code id} is alive. */
  static boolean hasWriter(BackupDirectory backups, String id) throws IOException {
    try (FileChannel marker = FileChannel.open(backups.root().resolve(id, MARKER), WRITE)) {
      return marker.tryLock() == null;
    } catch (NoSuchFileException _) {
      return false;
    } catch (OverlappingFileLockException _) {
      return true;
    }
  }

  /** Returns whether a backup that precedes {@code id} is still being written. */
  static boolean hasEarlierWriter(BackupDirectory backups, String id) throws IOException {
    return backups.listIncompleteIds().stream()
        .anyMatch(
            other ->
                other.compareTo(id) < 0
                    && Files.exists(backups.root().resolve(other).resolve(MARKER)));
  }

  /** Completes the backup, whose partition files are synced. */
  void complete(Manifest manifest) throws IOException {
    backups.writeManifest(manifest);
    isComplete = true;
    Files.delete(directory.resolve(MARKER));
    FileSync.syncPath(directory);
  }

  /** Deletes the backup unless it is complete. */
  @Override
  public void close() throws IOException {
    try (marker) {
      if (!isComplete) {
        BackupJob.deleteFiles(backups, id);
        FileTrees.deleteTree(directory);
      }
    }
  }
}
