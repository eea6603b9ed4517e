package io.curie.client;

import java.util.Objects;
import java.util.function.Supplier;

/** Calls the application's token supplier, whose exception must not end the I/O thread. */
final class TokenSource implements Supplier<String> {
  private final Supplier<String> supplier;
  private volatile String lastToken = "";
  private volatile boolean isFailing;

  TokenSource(Supplier<String> supplier) {
    this.supplier = supplier;
  }

  /**
   * Returns the last token while the supplier fails. A node decides whether that is still valid.
   */
  @Override
  public String get() {
    try {
      String token = Objects.requireNonNull(supplier.get(), "tokenSupplier returned null");
      lastToken = token;
      isFailing = false;
      return token;
    } catch (Throwable e) {
      if (!isFailing) {
        isFailing = true;
        System.getLogger(CurieClient.class.getName())
            .log(System.Logger.Level.ERROR, "tokenSupplier failed; using its last token", e);
      }
      return lastToken;
    }
  }
}
