package io.curie.client;

import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects the writes of one request. Each is atomic by itself. Not thread-safe. */
public final class BulkWriter {
  private final CurieClient client;
  private final String table;
  private final List<Request.RecordWrite> operations = new ArrayList<>();

  BulkWriter(CurieClient client, String table) {
    this.client = client;
    this.table = table;
  }

  public BulkWriter update(String key, Update update) {
    operations.add(new Request.UpdateRecord(table, key, update, null));
    return this;
  }

  public BulkWriter delete(String key) {
    return delete(key, null);
  }

  public BulkWriter delete(String key, byte @Nullable [] context) {
    operations.add(new Request.DeleteRecord(table, key, context, null));
    return this;
  }

  /** See {@link Table#forceDelete}. */
  public BulkWriter forceDelete(String key) {
    operations.add(new Request.DeleteRecord(table, key, null, Requirement.NONE, true, null));
    return this;
  }

  /** See {@link Table#erase}. A bulk with an erasure must have only erasures. */
  public BulkWriter erase(String key) {
    operations.add(new Request.EraseRecord(table, key, null));
    return this;
  }

  /**
   * Sends the operations and retries those that fail transiently. Operations on one key take effect
   * in order. A failed operation is reported in the results and does not throw.
   */
  public Response.BulkResults execute() {
    return client.await(this::executeAsync);
  }

  public CompletableFuture<Response.BulkResults> executeAsync() {
    return client.submit(
        new Request.Bulk(table, operations, null), Response.BulkResults.class, results -> results);
  }
}
