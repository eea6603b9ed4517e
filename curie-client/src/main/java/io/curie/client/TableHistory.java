package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.RevertResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The history of a table's records; thread-safe. docs/history.md has the rules. */
public final class TableHistory {
  private final CurieClient client;
  private final String table;
  private final @Nullable String user;

  TableHistory(CurieClient client, String table, @Nullable String user) {
    this.client = client;
    this.table = table;
    this.user = user;
  }

  /** Declares the table, and keeps the history of each later write that long; 0 keeps none. */
  public Response.Done setRetentionDays(int dayCount) {
    var request = new Request.PutTable(table, null, null, dayCount);
    return client.await(() -> client.submit(request, Response.Done.class, done -> done));
  }

  /** Reads up to {@code limit} writes to {@code key}, and whether its history is complete. */
  public HistoryPage readPage(String key, int limit, byte @Nullable [] cursor) {
    return client.await(() -> readPageAsync(key, limit, cursor));
  }

  public CompletableFuture<HistoryPage> readPageAsync(
      String key, int limit, byte @Nullable [] cursor) {
    return client.submit(
        new ReadHistory(table, key, limit, cursor), HistoryPage.class, page -> page);
  }

  /** Returns the writes to {@code key}, the newest first, {@code pageSize} at a time. */
  public Pages<HistoryEntry> listEntries(String key, int pageSize) {
    return new Pages<>(
        client,
        cursor ->
            client.submit(
                new ReadHistory(table, key, pageSize, cursor),
                HistoryPage.class,
                page -> new Pages.Page<>(page.entries(), page.cursor())));
  }

  /** Returns what {@link #revertJob} would do, and changes nothing. */
  public Pages<RevertResult> previewRevert(String job) {
    return createRevert(job, /* isDryRun= */ true);
  }

  /**
   * Undoes the writes of {@code job}, and passes the result for each record to {@code listener}.
   *
   * @return the number of records that failed; repeat the call unless that is 0
   * @throws CurieException with {@code outcome_unknown} if a page after the first fails
   */
  public long revertJob(String job, Consumer<RevertResult> listener) {
    long failureCount = 0;
    Pages<RevertResult> pages = createRevert(job, /* isDryRun= */ false);
    Pages.Page<RevertResult> page = pages.fetchPage(null);
    while (true) {
      for (RevertResult result : page.items()) {
        failureCount += result.failure() == null ? 0 : 1;
        listener.accept(result);
      }
      if (page.cursor() == null) {
        return failureCount;
      }
      try {
        page = pages.fetchPage(page.cursor());
      } catch (CurieException e) {
        throw new CurieException(
            ErrorCode.OUTCOME_UNKNOWN,
            "a part of the job is reverted; %s: %s"
                .formatted(e.getCode().getWireName(), e.getMessage()));
      }
    }
  }

  private Pages<RevertResult> createRevert(String job, boolean isDryRun) {
    return new Pages<>(
        client,
        cursor ->
            client.submit(
                new RevertJob(table, job, isDryRun, user, RevertJob.MAX_LIMIT, cursor),
                RevertPage.class,
                page -> new Pages.Page<>(page.results(), page.cursor())));
  }
}
