package io.curie.cli;

import io.curie.server.NodeConfig;
import io.curie.server.Server;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one node until it receives SIGTERM or SIGINT.")
final class ServerCommand extends BaseCommand {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's configuration, as written by `curie init`.")
  private Path configFile;

  @Override
  void run() throws IOException, InterruptedException {
    Server.run(NodeConfig.read(configFile));
  }
}
