package io.curie.runtime;

/**
 * An immutable message between shards. Each protocol package extends this interface once, and has a
 * generated codec that {@code MessageCodec} calls.
 */
public interface Message {

  /** Returns whether the transport sends this message behind all live traffic. */
  default boolean isBulk() {
    return false;
  }

  /** Returns whether consecutive calls send this instance to several other sites. */
  default boolean isMulticast() {
    return false;
  }

  /** Estimates the heap that the message holds, or returns 0 if its sender bounds that itself. */
  default long getHeldBytes() {
    return 0;
  }
}
