package io.curie.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The disk failed to open or read a file. The error may be transient, and the file intact. */
public final class UnreadableFileException extends StoreException {
  private static final long serialVersionUID = 1;

  private final String fileName;

  UnreadableFileException(String fileName, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.fileName = fileName;
  }

  /** Reads a small file, and throws this exception if the disk fails to open or read it. */
  public static String readText(Path file) throws FileSystemException {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (AccessDeniedException | NoSuchFileException e) {
      // These say nothing about the disk.
      throw e;
    } catch (IOException e) {
      throw wrapFailure(file, e);
    }
  }

  /**
   * Throws this exception if {@code path}, or anything below it, exists and is permitted but does
   * not open, as with a damaged inode. It holds few descriptors, so a lack of them is not mistaken
   * for that.
   */
  public static void checkOpenable(Path path) {
    try {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        MoreFiles.listFiles(path).forEach(UnreadableFileException::checkOpenable);
      } else {
        FileChannel.open(path).close();
      }
    } catch (AccessDeniedException | NoSuchFileException _) {
      // These say nothing about the disk.
    } catch (IOException e) {
      throw wrapFailure(path, e);
    }
  }

  private static UnreadableFileException wrapFailure(Path file, IOException cause) {
    return new UnreadableFileException(
        file.getFileName().toString(), "cannot read " + file + ": " + cause.getMessage(), cause);
  }

  /** Returns the name without its directory. It is empty for RocksDB's metadata files. */
  public String getFileName() {
    return fileName;
  }
}
