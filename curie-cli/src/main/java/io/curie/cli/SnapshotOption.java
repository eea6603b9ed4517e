package io.curie.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that can read a snapshot. */
final class SnapshotOption {
  @Option(
      names = "--snapshot",
      paramLabel = "SNAPSHOT",
      description = "Read this result of `curie snapshot open`.")
  @Nullable String token;
}
