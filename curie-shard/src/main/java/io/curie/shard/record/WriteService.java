package io.curie.shard.record;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.CurieException;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.runtime.Worker;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.overload.RequestSize;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.SiteClient;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns write requests into commands and sends them to their partitions' leaders. */
public final class WriteService {
  /** Gives each operation of one request its id, on any thread. */
  private interface WriteIds {
    WriteId get(int operationIndex, RecordKey key);
  }

  /** Marks the ids of a key that the application chose. */
  private record CallerKeyIds(WriteIds ids) implements WriteIds {
    @Override
    public WriteId get(int operationIndex, RecordKey key) {
      return ids.get(operationIndex, key);
    }
  }

  private static final Catalog.Table SYSTEM_TABLE = new Catalog.Table(Limits.SYSTEM_TABLE, false);
  private static final WriteId NO_ID = new WriteId(new WriteId.Group(0, 0, 0), 0, 0);

  private final SiteClient siteClient;
  private final CatalogCache catalogs;
  private final Tokens tokens;
  private final Worker worker;
  private final WriteCommandFactory commandFactory;
  private final UUID keySource;
  private long nextKeyNumber;

  public WriteService(
      SiteClient siteClient,
      SiteDirectory directory,
      CatalogCache catalogs,
      ContextAuthenticator contextAuthenticator,
      Tokens tokens) {
    this.tokens = tokens;
    this.catalogs = catalogs;
    this.siteClient = siteClient;
    worker = siteClient.environment().worker();
    commandFactory =
        new WriteCommandFactory(contextAuthenticator, directory, siteClient.environment());
    RandomGenerator random = siteClient.environment().random();
    keySource = new UUID(random.nextLong(), random.nextLong());
  }

  public void write(
      Catalog.Table table,
      Request.RecordWrite request,
      RequestSize size,
      RequestContext context,
      Consumer<? super Response.WriteResult> callback) {
    writeOperation(
        new WriteGuard(catalogs, table, context),
        request,
        size,
        assignWriteIds(request, 1),
        callback);
  }

  /**
   * Writes a record of the system table for the node itself.
   *
   * @param id unless null, replaces an idempotency key of {@code request}
   */
  public void writeCatalogRecord(
      Request.RecordWrite request,
      @Nullable WriteId id,
      Consumer<? super Response.WriteResult> callback) {
    long startNanos = siteClient.environment().clock().getMonotonicNanos();
    var context = new RequestContext(LocalCaller.NODE, request, startNanos, siteClient, tokens);
    writeOperation(
        new WriteGuard(catalogs, SYSTEM_TABLE, context),
        request,
        RequestSize.of(request),
        id == null ? assignWriteIds(request, 1) : (_, _) -> id,
        callback);
  }

  public void writeBulk(
      Catalog.Table table,
      Request.Bulk bulk,
      RequestSize bulkSize,
      RequestContext context,
      Consumer<Response> callback) {
    if (bulk.isAtomic() && !bulk.operations().isEmpty()) {
      writeAtomically(table, bulk, context, callback);
      return;
    }
    Supplier<WriteIds> ids =
        bulk.idempotencyKey() instanceof IdempotencyKey.Named named
            ? Suppliers.memoize(() -> assignBulkIds(named, bulk))
            : Suppliers.ofInstance(assignWriteIds(bulk, bulk.operations().size()));
    var guard = new WriteGuard(catalogs, table, context);
    BulkWrite.OperationWriter writer =
        (index, size, onLag, onResult) -> {
          Request.RecordWrite operation = bulk.operations().get(index);
          LeaderWrite write =
              createLeaderWrite(
                  guard,
                  operation,
                  result -> {
                    guard.recordResult(result);
                    onResult.accept(result);
                  });
          write.setLagListener(onLag);
          write.setPacedByCaller(BulkWrite.isPaced(bulk));
          guard.confirmToken(
              () -> sendOperation(guard, operation, size, ids.get(), index, write), write::fail);
        };
    var write = new BulkWrite(siteClient, bulk, bulkSize, writer, callback);
    long hashedBytes =
        bulk.idempotencyKey() instanceof IdempotencyKey.Named ? bulkSize.getExpandedBytes() : 0;
    worker.computeResult(hashedBytes, ids, _ -> write.startOperations());
  }

  private void writeAtomically(
      Catalog.Table table, Request.Bulk bulk, RequestContext context, Consumer<Response> callback) {
    var guard = new WriteGuard(catalogs, table, context);
    WriteId batchId =
        guard.restrictId(
            assignWriteIds(bulk, 1)
                .get(0, RecordKey.of(table.name(), bulk.getHomeOperation().key())));
    Function<Request.RecordWrite, WriteCommand> partFactory =
        operation -> {
          var key = RecordKey.of(table.name(), operation.key());
          WriteCommand draft = createDraft(guard.getTable(), key, operation);
          return new WriteCommand(
              key, guard.restrictMutation(draft.mutation(), operation), draft.context(), NO_ID);
        };
    new AtomicBulk(siteClient, guard, bulk, batchId, partFactory, callback).send();
  }

  /** Evaluates {@code request} with the commands that its writes would have. */
  public void previewImports(
      Catalog.Table table,
      Request.PreviewImports request,
      RequestContext context,
      Consumer<Response> callback) {
    new PreviewService(context.createCancellableClient(), commandFactory)
        .previewImports(table, request, callback);
  }

  private void writeOperation(
      WriteGuard guard,
      Request.RecordWrite operation,
      RequestSize size,
      WriteIds ids,
      Consumer<? super Response.WriteResult> callback) {
    sendOperation(guard, operation, size, ids, 0, createLeaderWrite(guard, operation, callback));
  }

  private LeaderWrite createLeaderWrite(
      WriteGuard guard,
      Request.RecordWrite operation,
      Consumer<? super Response.WriteResult> callback) {
    int partition = siteClient.getPartition(guard.getTable().name(), operation.key());
    return new LeaderWrite(siteClient, partition, callback);
  }

  private void sendOperation(
      WriteGuard guard,
      Request.RecordWrite operation,
      RequestSize size,
      WriteIds ids,
      int operationIndex,
      LeaderWrite write) {
    var key = RecordKey.of(guard.getTable().name(), operation.key());
    WriteCommand draft = createDraft(guard.getTable(), key, operation);
    long catalogEpoch = guard.getCatalogEpoch();
    Runnable onOutdated =
        () ->
            guard.repeatChecks(
                () -> sendOperation(guard, operation, size, ids, operationIndex, write),
                write::fail);
    worker.computeResult(
        size.getExpandedBytes(),
        () ->
            EncodedWrite.of(
                new WriteCommand(
                    key,
                    guard.restrictMutation(draft.mutation(), operation),
                    draft.context(),
                    guard.restrictId(ids.get(operationIndex, key))),
                ids instanceof CallerKeyIds),
        command ->
            write.startAttempt(new LeaderWrite.CheckedWrite(command, catalogEpoch, onOutdated)));
  }

  /** Returns the command without its id, whose digest takes as long as the encoding. */
  private WriteCommand createDraft(
      Catalog.Table table, RecordKey key, Request.RecordWrite operation) {
    try {
      return commandFactory.createCommand(table, key, operation, NO_ID);
    } catch (CurieException e) {
      return new WriteCommand(key, new Mutation.Refuse(e), null, NO_ID);
    }
  }

  /** A request without a key gets one here, because this service retries it too. */
  private WriteIds assignWriteIds(Request.Write request, int operationCount) {
    return switch (request.idempotencyKey()) {
      case IdempotencyKey.Named named -> {
        WriteIds ids = (_, key) -> WriteId.of(named, 0, key, computeDigest(request));
        yield named.isGenerated() ? ids : new CallerKeyIds(ids);
      }
      case IdempotencyKey.Serial serial -> (index, _) -> WriteId.of(serial, index);
      case null -> {
        var serial = new IdempotencyKey.Serial(keySource, nextKeyNumber);
        nextKeyNumber += operationCount;
        yield (index, _) -> WriteId.of(serial, index);
      }
    };
  }

  /**
   * An id depends only on the operations on its own record, so these may be resent in any request.
   * Their digests are combined: a part of them could not be told from equal operations before it.
   */
  private static WriteIds assignBulkIds(IdempotencyKey.Named named, Request.Bulk bulk) {
    record RecordOperations(int lastOrdinal, long digest) {}
    Map<String, RecordOperations> operationsByKey = new HashMap<>();
    int[] ordinals = new int[bulk.operations().size()];
    for (int index = 0; index < ordinals.length; index++) {
      Request.RecordWrite operation = bulk.operations().get(index);
      RecordOperations operations =
          operationsByKey.merge(
              operation.key(),
              new RecordOperations(0, computeDigest(operation)),
              (earlier, next) ->
                  new RecordOperations(
                      earlier.lastOrdinal() + 1, combineDigests(earlier.digest(), next.digest())));
      ordinals[index] = operations.lastOrdinal();
    }
    return new CallerKeyIds(
        (index, key) -> {
          String keyText = bulk.operations().get(index).key();
          long digest = Objects.requireNonNull(operationsByKey.get(keyText)).digest();
          return WriteId.of(named, ordinals[index], key, digest);
        });
  }

  private static long computeDigest(Request.Write write) {
    return new ByteReader(write.computeDigest()).readLong();
  }

  private static long combineDigests(long first, long second) {
    return Hashing.sha256().newHasher().putLong(first).putLong(second).hash().asLong();
  }
}
