package io.curie.storage;

import org.jspecify.annotations.Nullable;

/** Stored data is missing or fails its checksum. The replica must be rebuilt from its peers. */
public sealed class StoreCorruptedException extends StoreException
    permits InconsistentIndexException {
  private static final long serialVersionUID = 1;

  public StoreCorruptedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
