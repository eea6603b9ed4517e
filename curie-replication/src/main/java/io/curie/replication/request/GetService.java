package io.curie.replication.request;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.util.function.Consumer;

/** The gateway side of point reads. */
final class GetService {
  private final Gateway gateway;
  private final RecordExecutor localExecutor;

  GetService(Gateway gateway, RecordExecutor localExecutor) {
    this.gateway = gateway;
    this.localExecutor = localExecutor;
  }

  /** Reads from a replica on this shard without any call bookkeeping, or else from any replica. */
  void getRecord(Request.Get request, Consumer<Response> callback) {
    var read =
        new ReplicaRequest.GetRecord(
            gateway.getPartitionKey(request.table(), request.key()), request.fields());
    if (!gateway.selector().isLocal(read.key().partition())) {
      readFromAnyReplica(read, callback);
      return;
    }
    localExecutor.getRecord(
        read,
        reply -> {
          switch (reply) {
            case ReplicaReply.Found found -> callback.accept(new Response.Found(found.record()));
            case ReplicaReply.Failed failed -> callback.accept(failed.failure());
            default -> readFromAnyReplica(read, callback);
          }
        });
  }

  private void readFromAnyReplica(ReplicaRequest.GetRecord read, Consumer<Response> callback) {
    Scatter.start(
        gateway,
        read.key().partition(),
        ReplicaReply.Found.class,
        read,
        found -> callback.accept(new Response.Found(found.record())),
        callback);
  }
}
