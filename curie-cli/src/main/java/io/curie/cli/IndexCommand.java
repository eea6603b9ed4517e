package io.curie.cli;

import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "index",
    description = "Create, inspect and drop indexes.",
    subcommands = {
      IndexCommand.Create.class,
      IndexCommand.Get.class,
      IndexCommand.ListAll.class,
      IndexCommand.Drop.class
    })
final class IndexCommand {
  abstract static class NamedIndexCommand extends SiteCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    String table;

    @Parameters(index = "1", paramLabel = "INDEX")
    String index;
  }

  @Command(name = "create", description = "Define an index for all sites and build it online.")
  static final class Create extends NamedIndexCommand {
    private static final Duration BUILD_TIMEOUT = Duration.ofDays(1);

    @Parameters(index = "2..*", arity = "1..*", split = ",", paramLabel = "FIELD")
    private List<String> fields;

    @Option(names = "--no-wait", description = "Return before this site has built the index.")
    private boolean noWait;

    @Override
    void run() throws IOException {
      ApiClient client = connect();
      client.send(ApiRequest.createIndex(table, index, fields));
      if (!noWait) {
        Polling.waitUntil(
            "the index is ready", BUILD_TIMEOUT, () -> client.isIndexReady(table, index));
      }
      printResponse(ApiRequest.getIndex(table, index));
    }
  }

  @Command(name = "get", description = "Print an index's fields and state.")
  static final class Get extends NamedIndexCommand {
    @Override
    void run() throws IOException {
      printResponse(ApiRequest.getIndex(table, index));
    }
  }

  @Command(name = "list", description = "Print the indexes of a table as JSON Lines.")
  static final class ListAll extends SiteCommand {
    @Parameters(paramLabel = "TABLE")
    private String table;

    @Override
    void run() throws IOException {
      send(ApiRequest.listIndexes(table)).path("indexes").forEach(this::printResult);
    }
  }

  @Command(name = "drop", description = "Drop an index in all sites.")
  static final class Drop extends NamedIndexCommand {
    @Override
    void run() throws IOException {
      printResponse(ApiRequest.dropIndex(table, index));
    }
  }
}
