package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.DroppedHistoryWait;
import io.curie.protocol.AdminOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "table",
    description = "Create, list and drop tables.",
    subcommands = {
      TableCommand.Create.class,
      TableCommand.ListAll.class,
      TableCommand.Drop.class,
      TableCommand.DeclareOrigin.class
    })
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

    @Option(
        names = "--field-types",
        paramLabel = "JSON",
        description = {
          "Replace the types that writes must meet: string, number, integer, boolean, date or timestamp.",
          "Example: '{\"onset\": \"date\"}'"
        })
    private @Nullable String fieldTypes;

    @Option(
        names = "--history-days",
        paramLabel = "DAYS",
        description = "Keep the history of each later write this long; 0 keeps none.")
    private @Nullable Integer historyDays;

    @Override
    void run() throws IOException {
      printResponse(
          ApiRequest.createTable(table, requireContext)
              .withParameter("history_days", historyDays)
              .withParameter(
                  "field_types",
                  fieldTypes == null
                      ? null
                      : JsonArguments.parseObject("--field-types", fieldTypes)));
    }
  }

  @Command(
      name = "drop",
      description =
          "Drop an empty table and its history in all sites. A write that this site has not seen undoes it.")
  static final class Drop extends SiteCommand {
    @Parameters(paramLabel = "TABLE")
    private String table;

    @Option(
        names = "--delete-all-records",
        description = "First delete each record as this site has it.")
    private boolean deletesRecords;

    @Override
    void run() throws IOException {
      ApiClient client = connect();
      try {
        // The first attempt proves that the token may drop the table, before anything is deleted.
        dropTable(client);
      } catch (ApiException e) {
        if (!deletesRecords || !e.getCode().equals("precondition_failed")) {
          throw e;
        }
        deleteRecords(client);
        dropTable(client);
      }
      DroppedHistoryWait.awaitRemoval(client, this::printRemark);
    }

    private void dropTable(ApiClient client) throws IOException {
      client.send(ApiRequest.administer(AdminOperation.TABLE_DROP, Map.of("table", table)));
    }

    private void deleteRecords(ApiClient client) throws IOException {
      String cursor = null;
      do {
        JsonNode page = client.send(ApiRequest.scanRecords(table).withParameter("cursor", cursor));
        List<JsonNode> deletes = new ArrayList<>();
        for (JsonNode record : page.path("records")) {
          deletes.add(((ObjectNode) record).retain("key", "context").put("delete", true));
        }
        client.writeAll(table, deletes);
        cursor = page.path("cursor").textValue();
      } while (cursor != null);
    }
  }

  @Command(
      name = "declare-origin",
      description =
          "State whether tables from before release 0.3.1 are copies, so that erasures check only the copies.")
  static final class DeclareOrigin extends SiteCommand {
    @Parameters(paramLabel = "TABLE", arity = "1..*")
    private List<String> tables;

    @ArgGroup(multiplicity = "1")
    private Origin origin = new Origin();

    static final class Origin {
      @Option(
          names = "--copy-of",
          paramLabel = "SOURCE",
          description = "A table whose records restore-table has copied into them. Repeatable.")
      private List<String> sources = new ArrayList<>();

      @Option(names = "--original", description = "They have never been copies.")
      private boolean isOriginal;
    }

    @Override
    void run() throws IOException {
      ApiClient client = connect();
      List<String> sources = origin.isOriginal ? List.of() : origin.sources;
      for (String table : tables) {
        client.send(
            ApiRequest.administer(
                AdminOperation.TABLE_DECLARE_ORIGIN, Map.of("table", table, "sources", sources)));
      }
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
