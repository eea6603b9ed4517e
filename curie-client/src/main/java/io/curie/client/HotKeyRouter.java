package io.curie.client;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.HotKeySketch;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the gets of one site's hot keys to followers, since the leaders have those keys' writes.
 */
final class HotKeyRouter {
  /** For this long after the last get of a hot key, each topology includes the read nodes. */
  private static final long DEMAND_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** For this long after a node of release 0.3 has refused that request, none does. */
  private static final long REFUSAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final HotKeySketch sketch = new HotKeySketch(System.nanoTime());
  private long demandedAtNanos = System.nanoTime() - DEMAND_NANOS;
  private long refusedAtNanos = System.nanoTime() - REFUSAL_NANOS;
  private int[][] readNodeIds = {};
  private Map<Integer, Node> nodesById = Map.of();
  private int siteShardCount = 1;

  /** Counts {@code get}, and returns the node that should serve it, or null for the leader. */
  @Nullable Node selectNode(Request.Get get, int partition) {
    long nowNanos = System.nanoTime();
    if (!sketch.recordGet(get.table(), get.key(), siteShardCount, nowNanos)) {
      return null;
    }
    demandedAtNanos = nowNanos;
    if (partition >= readNodeIds.length || readNodeIds[partition].length == 0) {
      return null;
    }
    int[] nodeIds = readNodeIds[partition];
    Node node = nodesById.get(nodeIds[ThreadLocalRandom.current().nextInt(nodeIds.length)]);
    // The leader takes the part of a failed follower, which the other one could not add to its own.
    return node != null && node.isUp() && !node.hasLateCall() ? node : null;
  }

  Request.GetTopology createTopologyRequest(long nowNanos) {
    return new Request.GetTopology(
        nowNanos - demandedAtNanos < DEMAND_NANOS && nowNanos - refusedAtNanos >= REFUSAL_NANOS);
  }

  /** Notes whether {@code response} shows that the node does not know {@code request}. */
  void recordResponse(Request.GetTopology request, Response response) {
    if (request.includesReadNodes()
        && response instanceof Response.Failure failure
        && failure.code() == ErrorCode.INVALID_REQUEST) {
      refusedAtNanos = System.nanoTime();
    }
  }

  void setTopology(Topology topology, Map<Integer, Node> members) {
    readNodeIds = topology.readNodeIds();
    nodesById = members;
    siteShardCount = topology.nodes().size() * topology.shardCount();
  }
}
