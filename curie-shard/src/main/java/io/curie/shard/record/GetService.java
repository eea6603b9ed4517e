package io.curie.shard.record;

import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.replica.RecordRenderer;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.function.Consumer;

/** The gateway side of point reads. */
public final class GetService {
  private final SiteClient shardClient;
  private final RecordExecutor localExecutor;
  private final RecordRenderer renderer;

  public GetService(SiteClient shardClient, RecordExecutor localExecutor, RecordRenderer renderer) {
    this.shardClient = shardClient;
    this.localExecutor = localExecutor;
    this.renderer = renderer;
  }

  public void getRecord(Request.Get request, RequestContext context, Consumer<Response> callback) {
    readRecord(context.getSiteClient(), request, callback);
  }

  /** Reads the system table's record {@code key} for the node itself. */
  public void getCatalogRecord(String key, Consumer<Response> callback) {
    readRecord(shardClient, new Request.Get(Limits.SYSTEM_TABLE, key, null), callback);
  }

  /** Reads from a replica on this shard without any call bookkeeping, or else from any replica. */
  private void readRecord(SiteClient siteClient, Request.Get request, Consumer<Response> callback) {
    var read =
        new ReplicaRequest.GetRecord(
            siteClient.getPartitionKey(request.table(), request.key()),
            request.fields(),
            request.omitsContext());
    if (siteClient.snapshot() != null
        || !siteClient.selector().prefersLocalRead(read.key().partition())) {
      readFromAnyReplica(siteClient, read, callback);
      return;
    }
    localExecutor.getRecord(
        read,
        renderer.withRestriction(siteClient.restriction()),
        reply -> {
          switch (reply) {
            case ReplicaReply.Found found -> callback.accept(new Response.Found(found.record()));
            case ReplicaReply.Failed failed -> callback.accept(failed.failure());
            default -> readFromAnyReplica(siteClient, read, callback);
          }
        });
  }

  private static void readFromAnyReplica(
      SiteClient siteClient, ReplicaRequest.GetRecord read, Consumer<Response> callback) {
    Scatter.start(
        siteClient,
        read.key().partition(),
        ReplicaReply.Found.class,
        read,
        found -> callback.accept(new Response.Found(found.record())),
        callback);
  }
}
