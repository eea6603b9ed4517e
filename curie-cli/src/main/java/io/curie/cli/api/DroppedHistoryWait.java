package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.protocol.AdminOperation;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Waits until a site has removed the history of its dropped tables. */
public final class DroppedHistoryWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int SILENT_POLL_COUNT = 10;

  /** A site that cannot remove the rows, as with a full disk, must still get its backups. */
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private DroppedHistoryWait() {}

  /** Tells {@code remarks} of a long wait, and of the tables that remain after the timeout. */
  public static void awaitRemoval(ApiClient site, Consumer<String> remarks) throws IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<String> tables = listPendingTables(site);
    for (int pollCount = 1; !tables.isEmpty(); pollCount++) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        remarks.accept("The site still holds history of the dropped tables " + tables);
        return;
      }
      if (pollCount == SILENT_POLL_COUNT) {
        remarks.accept("Waiting until the history of the dropped tables " + tables + " is removed");
      }
      Polling.sleep(POLL_INTERVAL);
      tables = listPendingTables(site);
    }
  }

  private static List<String> listPendingTables(ApiClient site) throws IOException {
    try {
      return site.send(ApiRequest.administer(AdminOperation.TABLE_PURGE_HISTORY, Map.of()))
          .path("pending_tables")
          .valueStream()
          .map(JsonNode::asText)
          .toList();
    } catch (ApiException e) {
      // A node before release 0.4.0 lacks the operation.
      if (e.getCode().equals("invalid_request")) {
        return List.of();
      }
      throw e;
    }
  }
}
