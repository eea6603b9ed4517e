package io.curie.shard.record;

import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.CurieException;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Turns write requests into commands and sends them to their partitions' leaders. */
public final class WriteService {
  /** Gives each operation of one request its id. */
  private interface WriteIds {
    WriteId get(int operationIndex, RecordKey key);
  }

  private final SiteClient siteClient;
  private final WriteCommandFactory commandFactory;
  private final UUID keySource;
  private long nextKeyNumber;

  public WriteService(SiteClient siteClient, ContextAuthenticator contextAuthenticator) {
    this.siteClient = siteClient;
    commandFactory = new WriteCommandFactory(contextAuthenticator);
    RandomGenerator random = siteClient.environment().random();
    keySource = new UUID(random.nextLong(), random.nextLong());
  }

  public void write(
      Catalog.Table table,
      Request.RecordWrite request,
      Consumer<? super Response.WriteResult> callback) {
    writeOperation(table, request, assignWriteIds(request, 1), 0, callback);
  }

  public void writeBulk(Catalog.Table table, Request.Bulk bulk, Consumer<Response> callback) {
    WriteIds ids = assignWriteIds(bulk, bulk.operations().size());
    BulkWrite.OperationWriter writer =
        (index, onResult) ->
            writeOperation(table, bulk.operations().get(index), ids, index, onResult);
    new BulkWrite(siteClient, bulk, writer, callback).startOperations();
  }

  private void writeOperation(
      Catalog.Table table,
      Request.RecordWrite operation,
      WriteIds ids,
      int operationIndex,
      Consumer<? super Response.WriteResult> callback) {
    var key = RecordKey.of(table.name(), operation.key());
    WriteCommand command;
    try {
      command = commandFactory.createCommand(table, key, operation, ids.get(operationIndex, key));
    } catch (CurieException e) {
      callback.accept(Response.Failure.of(e));
      return;
    }
    int partition = siteClient.getPartition(table.name(), operation.key());
    var request = new ReplicaRequest.WriteRecord(partition, command);
    new LeaderWrite(siteClient, request, callback).startAttempt();
  }

  /** A request without a key gets one here, because this service retries it too. */
  private WriteIds assignWriteIds(Request.Write request, int operationCount) {
    return switch (request.idempotencyKey()) {
      case IdempotencyKey.Named named -> {
        long bodyDigest = new ByteReader(request.computeDigest()).readLong();
        yield (index, key) -> WriteId.of(named, index, key, bodyDigest);
      }
      case IdempotencyKey.Serial serial -> (index, _) -> WriteId.of(serial, index);
      case null -> {
        var serial = new IdempotencyKey.Serial(keySource, nextKeyNumber);
        nextKeyNumber += operationCount;
        yield (index, _) -> WriteId.of(serial, index);
      }
    };
  }
}
