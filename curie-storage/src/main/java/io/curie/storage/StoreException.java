package io.curie.storage;

import org.jspecify.annotations.Nullable;

/** The store cannot be opened, read or written. The node must stop. */
public sealed class StoreException extends RuntimeException
    permits StoreCorruptedException, UnreadableFileException {
  private static final long serialVersionUID = 1;

  StoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
