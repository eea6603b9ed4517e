package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "table",
    description = "Create and list tables.",
    subcommands = {TableCommand.Create.class, TableCommand.ListAll.class})
final class TableCommand {
  @Command(name = "create", description = "Declare a table for all sites.")
  static final class Create extends SiteCommand {
    @Parameters(paramLabel = "TABLE")
    private String table;

    @Option(
        names = "--require-context",
        negatable = true,
        description =
            "Replacing a value needs --context or --overwrite. Default: on for a new table.")
    private @Nullable Boolean requireContext;

    @Override
    void run() throws IOException {
      printResponse(ApiRequest.createTable(table, requireContext));
    }
  }

  @Command(name = "list", description = "Print the tables as JSON Lines.")
  static final class ListAll extends SiteCommand {
    @Override
    void run() throws IOException {
      send(ApiRequest.listTables()).path("tables").forEach(this::printResult);
    }
  }
}
