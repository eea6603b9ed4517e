package io.curie.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies RocksDB's errors. */
final class RocksErrors {
  private static final Pattern DATA_FILE_NAME = Pattern.compile("[0-9]+\\.sst(?=:)");

  /** A file system may refuse a write while it still reports a few free blocks. */
  private static final long NEARLY_FULL_BYTES = 8 << 20;

  /** The text of {@code ENOSPC} in the C locale. */
  private static final String NO_SPACE_MESSAGE = "No space left on device";

  private RocksErrors() {}

  static StoreException translate(String operation, RocksDBException cause) {
    Status status = cause.getStatus();
    String message = "cannot " + operation + ": " + cause.getMessage();
    if (status != null && isFailedRead(status)) {
      Matcher name = DATA_FILE_NAME.matcher(status.getState());
      return new UnreadableFileException(name.find() ? name.group() : "", message, cause);
    }
    return status != null && status.getCode() == Status.Code.Corruption
        ? new StoreCorruptedException(message, cause)
        : new StoreException(message, cause);
  }

  /** Also names the table of a bad file, which a compaction's error tells only by that file. */
  static StoreException translate(String operation, RocksDBException cause, RocksDB database) {
    StoreException error = translate(operation, cause);
    if (error.isBadBlock()) {
      String message = String.valueOf(cause.getMessage());
      for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
        for (StoreTable table : StoreTable.values()) {
          if (Arrays.equals(file.columnFamilyName(), RocksEngine.getFamilyName(table))
              && message.contains(file.fileName())) {
            error.attributeToTable(table);
          }
        }
      }
    }
    return error;
  }

  static boolean isOutOfSpace(RocksDBException exception) {
    Status status = exception.getStatus();
    return status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  /** Java reports {@code ENOSPC} only as text, which a locale may translate. */
  static boolean isOutOfSpace(IOException exception, Path directory) throws IOException {
    return isOutOfSpace(exception, Files.getFileStore(directory).getUsableSpace());
  }

  static boolean isOutOfSpace(IOException exception, long usableBytes) {
    return String.valueOf(exception.getMessage()).contains(NO_SPACE_MESSAGE)
        || usableBytes < NEARLY_FULL_BYTES;
  }

  /** Returns an exception that {@link #isOutOfSpace} accepts even after space has been freed. */
  static IOException createOutOfSpaceException(IOException cause) {
    return new IOException(NO_SPACE_MESSAGE, cause);
  }

  /** Only RocksDB's text names the system call, whichever status code wraps it. */
  private static boolean isFailedRead(Status status) {
    String state = String.valueOf(status.getState());
    return state.contains("While pread offset") || state.contains("While reading file");
  }
}
