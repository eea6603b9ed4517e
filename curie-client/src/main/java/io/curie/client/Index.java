package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Limits;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations on one index; thread-safe. */
public final class Index {
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final CurieClient client;
  private final Table table;
  private final String name;

  Index(Table table, String name) {
    Limits.checkName("index", name);
    this.client = table.getClient();
    this.table = table;
    this.name = name;
  }

  /**
   * Defines the index over the dotted names {@code fields} for all sites, and starts to build it.
   */
  public Response.Done create(String... fields) {
    return client.await(() -> createAsync(fields));
  }

  public CompletableFuture<Response.Done> createAsync(String... fields) {
    return client.submit(
        new Request.PutIndex(table.getName(), name, FieldPath.parseAll(List.of(fields))),
        Response.Done.class,
        done -> done);
  }

  public Response.Done drop() {
    return client.await(this::dropAsync);
  }

  public CompletableFuture<Response.Done> dropAsync() {
    return client.submit(
        new Request.DropIndex(table.getName(), name), Response.Done.class, done -> done);
  }

  public Response.IndexInfo getInfo() {
    return client.await(this::getInfoAsync);
  }

  public CompletableFuture<Response.IndexInfo> getInfoAsync() {
    return client.submit(
        new Request.GetIndex(table.getName(), name), Response.IndexInfo.class, info -> info);
  }

  /**
   * Waits until this site has built the index, or throws {@code index_building} after {@code
   * timeout}.
   */
  public void waitUntilReady(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!getInfo().ready()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new CurieException(
            ErrorCode.INDEX_BUILDING, "index " + name + " is not ready after timeout=" + timeout);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** Returns the keys that match {@code where}, {@code pageSize} at a time. */
  public Pages<String> queryKeys(Where where, Order order, int pageSize) {
    return new Pages<>(
        client,
        cursor ->
            queryAsync(where, order, pageSize, cursor, null)
                .thenApply(page -> new Pages.Page<>(page.keys(), page.cursor())),
        key -> key);
  }

  /** Returns {@code fields} of the records that match {@code where}, {@code pageSize} at a time. */
  public Pages<CurieRecord> queryRecords(
      Where where, Order order, int pageSize, List<String> fields) {
    return new Pages<>(
        client,
        cursor ->
            queryAsync(where, order, pageSize, cursor, fields)
                .thenApply(
                    page ->
                        new Pages.Page<>(
                            table.wrapRecords(Objects.requireNonNull(page.records())),
                            page.cursor())),
        CurieRecord::getKey);
  }

  /** Fetches one page, with its freshness, and with records if {@code fields} is not null. */
  public Response.QueryPage query(
      Where where,
      Order order,
      int limit,
      byte @Nullable [] cursor,
      @Nullable List<String> fields) {
    return client.await(() -> queryAsync(where, order, limit, cursor, fields));
  }

  public CompletableFuture<Response.QueryPage> queryAsync(
      Where where,
      Order order,
      int limit,
      byte @Nullable [] cursor,
      @Nullable List<String> fields) {
    return client.submit(
        table.addSnapshot(
            new Request.Query(
                table.getName(),
                name,
                where,
                order,
                limit,
                cursor,
                Table.parseFields(fields),
                table.omitsContext())),
        Response.QueryPage.class,
        page -> page);
  }

  /**
   * Counts the records that match {@code where}, by the field {@code groupBy} unless that is null.
   */
  public Response.Counts count(Where where, @Nullable String groupBy) {
    return client.await(() -> countAsync(where, groupBy));
  }

  public Response.Counts count(Request.Count request) {
    return client.await(() -> countAsync(request));
  }

  public CompletableFuture<Response.Counts> countAsync(Request.Count request) {
    return client.submit(table.addSnapshot(request), Response.Counts.class, counts -> counts);
  }

  public CompletableFuture<Response.Counts> countAsync(Where where, @Nullable String groupBy) {
    return groupBy == null
        ? countGroupsAsync(where)
        : countGroupsAsync(where, Grouping.of(groupBy));
  }

  /** Counts by up to two {@code groupings}. With two, each group's value is an array of two. */
  public Response.Counts countGroups(Where where, Grouping... groupings) {
    return client.await(() -> countGroupsAsync(where, groupings));
  }

  public CompletableFuture<Response.Counts> countGroupsAsync(Where where, Grouping... groupings) {
    return countAsync(createCount(where, groupings));
  }

  /**
   * Returns a request for {@link #count(Request.Count)}, which can also aggregate and select the
   * top groups.
   */
  public Request.Count createCount(Where where, Grouping... groupings) {
    return new Request.Count(table.getName(), name, List.of(groupings), where);
  }
}
