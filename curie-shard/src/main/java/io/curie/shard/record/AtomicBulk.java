package io.curie.shard.record;

import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends an atomic bulk to the leader of its home, which is the partition of its smallest key. */
final class AtomicBulk {
  private final WriteGuard guard;
  private final Request.Bulk bulk;
  private final Function<Request.RecordWrite, WriteCommand> commandFactory;
  private final WriteId batchId;
  private final LeaderWrite write;

  /** {@code commandFactory} must use the present definitions of {@code guard}. */
  AtomicBulk(
      SiteClient siteClient,
      WriteGuard guard,
      Request.Bulk bulk,
      WriteId batchId,
      Function<Request.RecordWrite, WriteCommand> commandFactory,
      Consumer<Response> callback) {
    this.guard = guard;
    this.bulk = bulk;
    this.batchId = batchId;
    this.commandFactory = commandFactory;
    int operationCount = bulk.operations().size();
    write =
        new LeaderWrite(
            siteClient,
            siteClient.getPartition(bulk.table(), bulk.getHomeOperation().key()),
            result ->
                callback.accept(
                    result instanceof Response.Written
                        ? new Response.BulkResults(Collections.nCopies(operationCount, result))
                        : result));
  }

  /**
   * An update that only requires an absent record would create it, whereas a delete only checks.
   */
  private static Request.RecordWrite toCheckIfEmpty(Request.RecordWrite operation) {
    return operation instanceof Request.UpdateRecord(String table, String key, Update update, _)
            && update.require() == Requirement.ABSENT
            && update.edits().isEmpty()
            && !update.keep()
        ? new Request.DeleteRecord(table, key, null, Requirement.ABSENT, false, null)
        : operation;
  }

  void send() {
    List<WriteCommand> writes =
        bulk.operations().stream().map(AtomicBulk::toCheckIfEmpty).map(commandFactory).toList();
    long catalogEpoch = guard.getCatalogEpoch();
    write.startAttempt(
        new LeaderWrite.Payload() {
          @Override
          public ReplicaRequest createRequest(int partition, long maxQueueNanos) {
            return new ReplicaRequest.WriteBatch(
                partition, batchId, writes, maxQueueNanos, catalogEpoch);
          }

          @Override
          public void handleOutdatedChecks() {
            guard.repeatChecks(AtomicBulk.this::send, write::fail);
          }
        });
  }
}
