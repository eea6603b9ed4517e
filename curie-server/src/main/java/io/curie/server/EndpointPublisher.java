package io.curie.server;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Scheduler;
import io.curie.server.api.Backend;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a node's configured endpoints in the layout, where peers and clients look them up. */
final class EndpointPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(EndpointPublisher.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  private EndpointPublisher() {}

  /** Retries until the coordinator has answered. Call it on the loop of {@code shard}. */
  static void publishEndpoints(ClusterConfig.Node node, Backend shard, Scheduler scheduler) {
    Value arguments =
        Value.from(
            Map.of(
                "id", node.id(),
                "zone", node.zone(),
                "peer_endpoint", node.peerEndpoint(),
                "client_endpoint", node.clientEndpoint()));
    shard.submit(
        new Request.Admin(AdminOperation.NODE_SET_ENDPOINTS, arguments),
        LocalCaller.NODE,
        response -> {
          if (!(response instanceof Response.Failure failure)) {
            return;
          }
          if (failure.code() == ErrorCode.PRECONDITION_FAILED) {
            LOG.error("the site refuses this node's settings: {}", failure.message());
          } else {
            scheduler.schedule(RETRY_INTERVAL, () -> publishEndpoints(node, shard, scheduler));
          }
        });
  }
}
