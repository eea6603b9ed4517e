package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of a command that writes records. */
final class IdempotencyOption {
  @Option(
      names = "--idempotency-key",
      paramLabel = "ID",
      description = "Makes a repeated command apply once in the same site (default: random).")
  private @Nullable String key;

  ApiRequest applyTo(ApiRequest request, Target target) throws IOException {
    if (key != null) {
      target.checkUrlsHaveOneSite();
    }
    return request.withIdempotencyKey(key);
  }
}
