package io.curie.protocol;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Identifies a write, so that its retries within a site apply once. */
public sealed interface IdempotencyKey {
  /** A key that the application chose. Its reuse for another write to the record is refused. */
  record Named(String text) implements IdempotencyKey {
    private static final String GENERATED_PREFIX = "curie-generated-";

    public Named {
      Limits.checkIdempotencyKey(text);
    }

    /** Returns a random key for one HTTP request and its retries. */
    public static Named generate() {
      return new Named(GENERATED_PREFIX + UUID.randomUUID());
    }

    /** Returns whether the key is from {@link #generate}, so that no other request has used it. */
    public boolean isGenerated() {
      return text.startsWith(GENERATED_PREFIX);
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
