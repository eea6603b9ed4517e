package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.protocol.Attribution;
import io.curie.protocol.RevertJob;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that read a record's history and undo a job. */
final class HistoryCommands {
  private static final int PAGE_SIZE = 1000;

  private HistoryCommands() {}

  @Command(
      name = "history",
      description = "Print who changed a record, when and from what, as JSON Lines, newest first.")
  static final class History extends RecordCommands.KeyCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Stop after N writes.")
    private long limit = Long.MAX_VALUE;

    @Override
    void run() throws IOException {
      ApiClient client = connect();
      Set<String> pendingSites = new TreeSet<>();
      long remainingCount = limit;
      String cursor = null;
      do {
        JsonNode page =
            client.send(
                ApiRequest.readHistory(table, key)
                    .withParameter("limit", Math.min(remainingCount, PAGE_SIZE))
                    .withParameter("cursor", cursor)
                    .withAfter(after));
        page.path("entries").forEach(this::printResult);
        page.path("pending_sites").forEach(site -> pendingSites.add(site.asText()));
        remainingCount -= page.path("entries").size();
        cursor = page.path("cursor").textValue();
      } while (cursor != null && remainingCount > 0);
      if (!pendingSites.isEmpty()) {
        printRemark(
            "The history may be incomplete: this site is still receiving, or has lost, that of "
                + String.join(", ", pendingSites)
                + ".");
      }
    }
  }

  @Command(
      name = "revert",
      description = "Undo a job's writes, and keep every later edit.",
      footer = {
        "%nIt prints one JSON line for each record that the job wrote, and is safe to repeat.",
        "Example: curie revert cases --job recode-7 --dry-run"
      })
  static final class Revert extends TableScopedCommand {
    @Option(names = "--job", required = true, paramLabel = "ID", description = "The job to undo.")
    private String job;

    @Option(names = "--dry-run", description = "Print the changes, but make none.")
    private boolean isDryRun;

    @Option(
        names = "--user",
        paramLabel = "NAME",
        description = "The end user that the history names.")
    private @Nullable String user;

    private long changedCount;
    private long unchangedCount;
    private long keptCount;
    private long failedCount;

    @Override
    void run() throws IOException {
      ApiClient client = connect();
      ApiRequest request =
          ApiRequest.revertJob(table, job, isDryRun)
              .withParameter("limit", RevertJob.MAX_LIMIT)
              .withAttribution(new Attribution(user, null))
              .withAfter(after);
      String cursor = null;
      do {
        JsonNode page = revertPage(client, request.withParameter("cursor", cursor));
        page.path("results").forEach(this::reportResult);
        cursor = page.path("cursor").textValue();
      } while (cursor != null);
      if (changedCount + unchangedCount + failedCount == 0) {
        throw new ApiException(
            404,
            "not_found",
            "the history of table %s in this site has no write of job %s".formatted(table, job));
      }
      printRemark(
          "%s%d reverted, %d unchanged, %d failed; %d keep later edits"
              .formatted(
                  isDryRun ? "dry run: " : "",
                  changedCount,
                  unchangedCount,
                  failedCount,
                  keptCount));
      if (failedCount > 0) {
        throw new IOException("some records were not reverted; see their errors, and repeat this");
      }
    }

    /** A site's {@code not_found} means that writes of the job may remain, not that it has none. */
    private JsonNode revertPage(ApiClient client, ApiRequest request) throws IOException {
      try {
        return client.send(request);
      } catch (ApiException e) {
        if (changedCount > 0 && !isDryRun && !e.getCode().equals("not_found")) {
          throw new ApiException(
              504,
              "outcome_unknown",
              "a part of the job is reverted; repeat this (%s)".formatted(e.getMessage()));
        }
        throw e.getCode().equals("not_found") ? new IOException(e.getMessage(), e) : e;
      }
    }

    private void reportResult(JsonNode result) {
      printResult(result);
      keptCount += result.path("kept").isEmpty() ? 0 : 1;
      if (result.has("error")) {
        failedCount++;
      } else if (result.path("deleted").asBoolean() || !result.path("changes").isEmpty()) {
        changedCount++;
      } else {
        unchangedCount++;
      }
    }
  }
}
