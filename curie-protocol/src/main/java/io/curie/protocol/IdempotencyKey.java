package io.curie.protocol;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Identifies a write, so that its retries within a site apply once. */
public sealed interface IdempotencyKey {
  /** A key that the application chose. Its reuse for another write to the record is refused. */
  record Named(String text) implements IdempotencyKey {
    public Named {
      Limits.checkIdempotencyKey(text);
    }
  }

  /**
   * A key that a client library generated. It costs the servers far less than a named one, because
   * consecutive numbers are stored together and their writes are not compared.
   *
   * @param source a random id of the generator
   * @param number of this write. A bulk takes one number for each operation, starting at this one.
   */
  record Serial(UUID source, long number) implements IdempotencyKey {}

  /** Returns the key named {@code text}, or null if that is null. */
  static @Nullable IdempotencyKey of(@Nullable String text) {
    return text == null ? null : new Named(text);
  }
}
