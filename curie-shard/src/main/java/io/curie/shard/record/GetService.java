package io.curie.shard.record;

import io.curie.protocol.HotKeySketch;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.replica.RecordRenderer;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.function.Consumer;

/** The gateway side of point reads. */
public final class GetService {
  /** After this time, the get of a hot key goes to any replica. */
  private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(1);

  private final SiteClient shardClient;
  private final HotKeySketch hotKeys;
  private final RecordExecutor localExecutor;
  private final RecordRenderer renderer;

  public GetService(SiteClient shardClient, RecordExecutor localExecutor, RecordRenderer renderer) {
    this.shardClient = shardClient;
    this.localExecutor = localExecutor;
    this.renderer = renderer;
    hotKeys = new HotKeySketch(shardClient.environment().clock().getMonotonicNanos());
  }

  public void getRecord(Request.Get request, RequestContext context, Consumer<Response> callback) {
    readRecord(context.getSiteClient(), request, callback);
  }

  /** Reads the system table's record {@code key} for the node itself. */
  public void getCatalogRecord(String key, Consumer<Response> callback) {
    readRecord(shardClient, new Request.Get(Limits.SYSTEM_TABLE, key, null), callback);
  }

  /**
   * Reads from a replica on this shard without any call bookkeeping, or else from another one,
   * which for a hot key is a follower.
   */
  private void readRecord(SiteClient siteClient, Request.Get request, Consumer<Response> callback) {
    var read =
        new ReplicaRequest.GetRecord(
            siteClient.getPartitionKey(request.table(), request.key()),
            request.fields(),
            request.omitsContext());
    if (siteClient.snapshot() != null) {
      readFromAnyReplica(siteClient, read, callback);
      return;
    }
    Consumer<ReplicaReply> onReply =
        reply -> {
          switch (reply) {
            case ReplicaReply.Found found -> callback.accept(new Response.Found(found.record()));
            case ReplicaReply.Failed failed -> callback.accept(failed.failure());
            default -> readFromAnyReplica(siteClient, read, callback);
          }
        };
    if (siteClient.selector().prefersLocalRead(read.key().partition())) {
      localExecutor.getRecord(read, renderer.withRestriction(siteClient.restriction()), onReply);
      return;
    }
    Address follower =
        isHot(request) ? siteClient.selector().selectReadShard(read.key().partition()) : null;
    if (follower == null) {
      readFromAnyReplica(siteClient, read, callback);
    } else {
      long deadlineNanos = siteClient.getDeadlineNanos(FOLLOWER_TIMEOUT);
      siteClient.call(follower, read, deadlineNanos, siteClient.isCancelled(), onReply);
    }
  }

  private boolean isHot(Request.Get request) {
    Environment environment = shardClient.environment();
    return hotKeys.recordGet(
        request.table(),
        request.key(),
        shardClient.selector().getNodeCount() * environment.cluster().shardCount(),
        environment.clock().getMonotonicNanos());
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
