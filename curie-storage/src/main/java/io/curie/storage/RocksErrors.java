package io.curie.storage;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies RocksDB's errors. */
final class RocksErrors {
  private RocksErrors() {}

  static StoreException translate(String operation, RocksDBException cause) {
    Status status = cause.getStatus();
    String message = "cannot " + operation + ": " + cause.getMessage();
    return status != null && (status.getCode() == Status.Code.Corruption || isFailedRead(status))
        ? new StoreCorruptedException(message, cause)
        : new StoreException(message, cause);
  }

  static boolean isOutOfSpace(RocksDBException exception) {
    Status status = exception.getStatus();
    return status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  /** A bad sector fails every later read too. Only RocksDB's text names the system call. */
  private static boolean isFailedRead(Status status) {
    String state = String.valueOf(status.getState());
    return status.getCode() == Status.Code.IOError
        && (state.contains("While pread offset") || state.contains("While reading file"));
  }
}
