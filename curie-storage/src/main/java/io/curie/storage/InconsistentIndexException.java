package io.curie.storage;

/** An index contradicts itself or the records, although no checksum has failed. */
public final class InconsistentIndexException extends StoreCorruptedException {
  private static final long serialVersionUID = 1;

  public InconsistentIndexException(String message) {
    super(message, null);
  }
}
