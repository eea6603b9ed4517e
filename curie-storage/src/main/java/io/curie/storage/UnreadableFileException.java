package io.curie.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The disk failed a read of an open file. The error may be transient, and the file intact. */
public final class UnreadableFileException extends StoreException {
  private static final long serialVersionUID = 1;

  private final String fileName;

  UnreadableFileException(String fileName, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.fileName = fileName;
  }

  /** Reads a small file, and throws this exception if it opens but cannot be read. */
  public static String readText(Path file) throws FileSystemException {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (FileSystemException e) {
      // A missing permission or file descriptor says nothing about the disk.
      throw e;
    } catch (IOException e) {
      throw new UnreadableFileException(
          file.getFileName().toString(), "cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the name without its directory. It is empty for RocksDB's metadata files. */
  public String getFileName() {
    return fileName;
  }
}
