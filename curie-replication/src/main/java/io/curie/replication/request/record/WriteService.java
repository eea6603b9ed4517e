package io.curie.replication.request.record;

import com.google.common.hash.Hashing;
import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.replication.partition.WriteCommand;
import io.curie.replication.request.call.LeaderWrite;
import io.curie.replication.request.call.ReplicaRequest;
import io.curie.replication.request.call.SiteClient;
import io.curie.replication.request.catalog.Catalog;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns write requests into commands and sends them to their partitions' leaders. */
public final class WriteService {
  private static final int IDEMPOTENCY_KEY_BYTES = 16;

  /** A client's idempotency key and the digest of the request that carries it. */
  private record ClientKey(String text, long bodyDigest) {
    static @Nullable ClientKey of(Request.Write request) {
      String text = request.idempotencyKey();
      return text == null
          ? null
          : new ClientKey(text, new ByteReader(request.computeDigest()).readLong());
    }
  }

  private final SiteClient siteClient;
  private final ContextAuthenticator contextAuthenticator;
  private final long internalKeyPrefix;
  private long internalKeyCount;

  public WriteService(SiteClient siteClient, ContextAuthenticator contextAuthenticator) {
    this.siteClient = siteClient;
    this.contextAuthenticator = contextAuthenticator;
    internalKeyPrefix = siteClient.environment().random().nextLong();
  }

  public void write(
      Catalog.Table table,
      Request.RecordWrite request,
      Consumer<? super Response.WriteResult> callback) {
    writeOperation(table, request, ClientKey.of(request), 0, callback);
  }

  public void writeBulk(Catalog.Table table, Request.Bulk bulk, Consumer<Response> callback) {
    ClientKey clientKey = ClientKey.of(bulk);
    BulkWrite.OperationWriter writer =
        (index, onResult) ->
            writeOperation(table, bulk.operations().get(index), clientKey, index, onResult);
    new BulkWrite(siteClient, bulk, writer, callback).startOperations();
  }

  private void writeOperation(
      Catalog.Table table,
      Request.RecordWrite operation,
      @Nullable ClientKey clientKey,
      int operationIndex,
      Consumer<? super Response.WriteResult> callback) {
    var key = RecordKey.of(table.name(), operation.key());
    ReadContext context;
    try {
      context = authenticateContext(table, key, operation);
    } catch (CurieException e) {
      callback.accept(Response.Failure.of(e));
      return;
    }
    var command =
        new WriteCommand(
            key,
            toMutation(operation),
            context,
            clientKey == null ? createInternalKey() : deriveKey(clientKey, key, operationIndex),
            clientKey == null ? 0 : clientKey.bodyDigest());
    int partition = siteClient.getPartition(table.name(), operation.key());
    var request = new ReplicaRequest.WriteRecord(partition, command);
    new LeaderWrite(siteClient, request, callback).startAttempt();
  }

  private @Nullable ReadContext authenticateContext(
      Catalog.Table table, RecordKey key, Request.RecordWrite operation) {
    byte[] token =
        switch (operation) {
          case Request.UpdateRecord update -> update.update().context();
          case Request.DeleteRecord delete -> delete.context();
          case Request.EraseRecord _ -> null;
        };
    if (token != null) {
      return contextAuthenticator.verify(key, token);
    }
    if (table.requiresContext() && needsContext(operation)) {
      throw new CurieException(
          ErrorCode.CONTEXT_REQUIRED,
          "table " + table.name() + " requires a context, or require=absent to create a record");
    }
    return null;
  }

  /** A creation has no earlier read and replaces nothing, and an erasure ignores all contexts. */
  private static boolean needsContext(Request.RecordWrite operation) {
    return operation instanceof Request.UpdateRecord update
        ? update.update().require() != Requirement.ABSENT && !replacesNothing(update.update())
        : operation instanceof Request.DeleteRecord;
  }

  private static boolean replacesNothing(Update update) {
    return !update.keep() && FieldEdit.Put.areAllConcurrent(update.edits());
  }

  private static Mutation toMutation(Request.RecordWrite operation) {
    return switch (operation) {
      case Request.UpdateRecord update -> Mutation.of(update.update());
      case Request.DeleteRecord _ -> Mutation.DELETE;
      case Request.EraseRecord _ -> Mutation.ERASE;
    };
  }

  private byte[] createInternalKey() {
    var key = new ByteWriter(IDEMPOTENCY_KEY_BYTES);
    return key.writeLong(internalKeyPrefix).writeLong(++internalKeyCount).array();
  }

  /** Scopes the client's key to one record, whichever records share its partition. */
  private static byte[] deriveKey(ClientKey clientKey, RecordKey key, int operationIndex) {
    var input = new ByteWriter(128).writeString(clientKey.text()).writeVarInt(operationIndex);
    key.encode(input);
    byte[] digest = Hashing.sha256().hashBytes(input.array(), 0, input.size()).asBytes();
    return Arrays.copyOf(digest, IDEMPOTENCY_KEY_BYTES);
  }
}
