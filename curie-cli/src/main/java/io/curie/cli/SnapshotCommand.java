package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import io.curie.protocol.SnapshotRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands that open and close a snapshot. */
@Command(
    name = "snapshot",
    description = "Keep a site's state at one instant, for reads that must agree.",
    subcommands = {SnapshotCommand.Open.class, SnapshotCommand.Close.class})
final class SnapshotCommand {
  @Command(
      name = "open",
      description =
          "Print a new snapshot, for the --snapshot of get, scan, query, count and export.")
  static final class Open extends SiteCommand {
    @Option(
        names = "--lease",
        paramLabel = "SECONDS",
        description = "How long it outlasts its last read (default: ${DEFAULT-VALUE}).")
    private int leaseSeconds = SnapshotRequest.DEFAULT_LEASE_SECONDS;

    @Option(
        names = "--after",
        paramLabel = "VERSION",
        description = "First wait until the site has everything that VERSION saw.")
    private @Nullable String after;

    @Override
    void run() throws IOException {
      printResult(
          connect()
              .send(ApiRequest.openSnapshot(leaseSeconds).withAfter(after))
              .path("snapshot")
              .asText());
    }
  }

  @Command(name = "close", description = "Free a snapshot before its lease ends.")
  static final class Close extends SiteCommand {
    @Parameters(paramLabel = "SNAPSHOT")
    private String token;

    @Override
    void run() throws IOException {
      connect().send(ApiRequest.closeSnapshot(token));
    }
  }
}
