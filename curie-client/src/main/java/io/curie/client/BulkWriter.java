package io.curie.client;

import io.curie.protocol.Attribution;
import io.curie.protocol.CurieException;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the writes of one request, to apply each by itself or all atomically. Not thread-safe.
 */
public final class BulkWriter {
  private final CurieClient client;
  private final String table;
  private final Attribution attribution;
  private final List<Request.RecordWrite> operations = new ArrayList<>();

  BulkWriter(CurieClient client, String table, Attribution attribution) {
    this.client = client;
    this.table = table;
    this.attribution = attribution;
  }

  public BulkWriter update(String key, Update update) {
    operations.add(new Request.UpdateRecord(table, key, update, null));
    return this;
  }

  /** Adds the edits of a record, with its read's context, in place of {@link RecordEditor#save}. */
  public BulkWriter save(RecordEditor editor) {
    operations.add(editor.toOperation());
    return this;
  }

  public BulkWriter delete(String key) {
    return delete(key, null);
  }

  public BulkWriter delete(String key, byte @Nullable [] context) {
    operations.add(new Request.DeleteRecord(table, key, context, null));
    return this;
  }

  /** Deletes {@code record}, or fails if the site has changed it since its read. */
  public BulkWriter deleteIfUnchanged(CurieRecord record) {
    operations.add(
        new Request.DeleteRecord(
            table, record.getKey(), record.getContext(), Requirement.UNCHANGED, false, null));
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
        attribution.applyTo(new Request.Bulk(table, operations, null)),
        Response.BulkResults.class,
        results -> results);
  }

  /**
   * Applies all operations or none, and returns their version. There must be 1 to 100, each with
   * its own key. The exception of a failed operation names its index.
   */
  public byte[] executeAtomically() {
    return executeAtomically(null);
  }

  /**
   * Uses the caller's {@code idempotencyKey}, as {@link Table#update(String, Update, String)} does.
   */
  public byte[] executeAtomically(@Nullable String idempotencyKey) {
    return client.await(() -> executeAtomicallyAsync(idempotencyKey));
  }

  public CompletableFuture<byte[]> executeAtomicallyAsync(@Nullable String idempotencyKey) {
    if (operations.isEmpty()) {
      throw CurieException.invalidRequest("the bulk has no operation");
    }
    return client.submit(
        attribution.applyTo(
            new Request.Bulk(
                table, operations, IdempotencyKey.of(idempotencyKey), /* isAtomic= */ true)),
        Response.BulkResults.class,
        bulk -> ((Response.Written) bulk.results().get(0)).version());
  }
}
