package io.curie.cli;

import io.curie.protocol.Attribution;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a write names its end user and its job. */
final class AttributionOptions {
  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "The end user that the history names.")
  private @Nullable String user;

  @Option(
      names = "--job",
      paramLabel = "ID",
      description = "The job that the history names, and that `curie revert` can undo.")
  private @Nullable String job;

  Attribution toAttribution() {
    return new Attribution(user, job);
  }
}
