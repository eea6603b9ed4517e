package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands that page through a whole table and print one line per item. */
final class ListCommands {
  private ListCommands() {}

  @Command(name = "scan", description = "Print all records of a table as JSON Lines.")
  static final class Scan extends TableScopedCommand {
    @Mixin private SnapshotOption snapshot;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N records.")
    private long limit = Long.MAX_VALUE;

    @Override
    void run() throws IOException {
      connect()
          .forEachPage(
              ApiRequest.scanRecords(table).withSnapshot(snapshot.token).withAfter(after),
              limit,
              page -> page.path("records").forEach(this::printResult));
    }
  }

  @Command(name = "conflicts", description = "Print the keys of records with conflicts.")
  static final class Conflicts extends TableScopedCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Stop after N keys.")
    private long limit = Long.MAX_VALUE;

    @Option(
        names = "--field",
        paramLabel = "FIELD",
        description = "Only conflicts that involve this field.")
    private @Nullable String field;

    @Override
    void run() throws IOException {
      connect()
          .forEachPage(
              ApiRequest.listConflicts(table).withParameter("field", field).withAfter(after),
              limit,
              page -> page.path("keys").forEach(this::printKey));
    }
  }

  @Command(
      name = "changes",
      description = "Print the change feed as JSON Lines, with a cursor line after each page.")
  static final class Changes extends TableScopedCommand {
    private static final int FOLLOW_WAIT_SECONDS = 20;

    @Option(
        names = "--cursor",
        paramLabel = "CURSOR",
        description =
            "Resume here, or give `now` to skip the existing records. Without it, the feed starts with every record.")
    private @Nullable String cursor;

    @Option(
        names = {"-f", "--follow"},
        description = "Keep waiting for further changes.")
    private boolean follow;

    @Option(names = "--fields", paramLabel = "A,B", description = "Print only these fields.")
    private @Nullable String fields;

    @Option(names = "--omit-context", description = "Print empty contexts, which is cheaper.")
    private boolean omitsContext;

    @Option(
        names = "--segment",
        paramLabel = "I",
        description = "Read only part I of --segment-count, from 0. A cursor keeps its segment.")
    private @Nullable Integer segment;

    @Option(
        names = "--segment-count",
        paramLabel = "N",
        description = "Divide the table into N parts, for parallel consumers.")
    private @Nullable Integer segmentCount;

    @Option(
        names = "--any-site",
        description = "Accept a cursor of another site. Some changes are then repeated.")
    private boolean allowsAnySite;

    @Override
    void run() throws IOException {
      if (cursor != null && cursor.isEmpty()) {
        throw new IllegalArgumentException("--cursor is empty; omit it to start with every record");
      }
      ApiClient client = connect();
      ApiRequest request =
          ApiRequest.readChanges(table, follow ? FOLLOW_WAIT_SECONDS : 0)
              .withParameter("fields", fields)
              .withParameter("omit_context", omitsContext ? true : null)
              .withParameter("segment", segment)
              .withParameter("segment_count", segmentCount)
              .withParameter("any_site", allowsAnySite ? true : null)
              .withAfter(after);
      JsonNode page;
      do {
        page = client.send(request.withParameter("cursor", cursor));
        cursor = page.path("cursor").asText();
        page.path("changes").forEach(this::printResult);
        printResult(Json.toTree(Map.of("cursor", cursor)));
      } while (follow || !page.path("changes").isEmpty());
    }
  }
}
