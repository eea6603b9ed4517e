package io.curie.cli;

import io.curie.cli.dev.DevCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A command that needs a cluster's directory, and not only the URLs of its nodes. */
abstract class DirectoryCommand extends BaseCommand {
  @Option(
      names = {"-d", "--directory"},
      paramLabel = "D",
      required = true,
      defaultValue = "${env:CURIE_DIRECTORY}",
      description = "The cluster's directory, with cluster.json (default: CURIE_DIRECTORY).")
  Path directory;

  /** Opens the local cluster in {@link #directory}. */
  final DevCluster openCluster() throws IOException {
    return DevCluster.open(directory);
  }
}
