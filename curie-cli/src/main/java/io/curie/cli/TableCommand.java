package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import java.io.IOException;
import java.util.List;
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
        description = "Refuse overwrites without a context. Default: keep the table's setting.")
    private @Nullable Boolean requireContext;

    @Option(
        names = "--routed-fields",
        paramLabel = "FIELD",
        split = ",",
        description =
            "Selective fields whose lookups ask only the partitions that hold the value. They cannot change later.")
    private @Nullable List<String> routedFields;

    @Override
    void run() throws IOException {
      printResponse(
          ApiRequest.createTable(table, requireContext)
              .withParameter("routed_fields", routedFields));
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
