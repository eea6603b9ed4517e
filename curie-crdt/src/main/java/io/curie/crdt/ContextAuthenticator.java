package io.curie.crdt;

/** Binds contexts to record keys. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class ContextAuthenticator {
  public ContextAuthenticator(byte[] clusterSecret) {}

  /** Returns the opaque context for a client. */
  public byte[] sign(RecordKey key, ReadContext context) {
    throw new UnsupportedOperationException();
  }

  /**
   * Throws CurieException (invalid_request) unless {@link #sign} made {@code token} for the key.
   */
  public ReadContext verify(RecordKey key, byte[] token) {
    throw new UnsupportedOperationException();
  }
}
