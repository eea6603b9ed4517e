package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Print a site's nodes, partitions and replication state.")
final class StatusCommand extends SiteCommand {
  @Override
  void run() throws IOException {
    printResult(send(ApiRequest.getStatus()).toPrettyString());
  }
}
