package io.curie.shard.record;

import io.curie.crdt.RecordAccess;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.function.Consumer;

/** The gateway side of point reads. */
public final class GetService {
  private final SiteClient siteClient;
  private final RecordExecutor localExecutor;

  public GetService(SiteClient siteClient, RecordExecutor localExecutor) {
    this.siteClient = siteClient;
    this.localExecutor = localExecutor;
  }

  /** Returns the service of one request of a restricted token. */
  public GetService withClient(SiteClient restrictedClient) {
    return new GetService(
        restrictedClient,
        localExecutor.withAccess(new RecordAccess(restrictedClient.restriction())));
  }

  /** Reads from a replica on this shard without any call bookkeeping, or else from any replica. */
  public void getRecord(Request.Get request, Consumer<Response> callback) {
    var read =
        new ReplicaRequest.GetRecord(
            siteClient.getPartitionKey(request.table(), request.key()),
            request.fields(),
            request.omitsContext());
    if (siteClient.snapshot() != null
        || !siteClient.selector().prefersLocalRead(read.key().partition())) {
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
        siteClient,
        read.key().partition(),
        ReplicaReply.Found.class,
        read,
        found -> callback.accept(new Response.Found(found.record())),
        callback);
  }
}
