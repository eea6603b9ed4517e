package io.curie.simulator;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The history of one incarnation of a site, as far as it decides which refusals are allowed. */
final class Incarnation {
  private final Set<ByteBuffer> issuedTokens = new HashSet<>();
  private final Map<Integer, Long> lastRefillNanos = new HashMap<>();
  private long openNanos;
  private long lastGracefulStopNanos = Long.MIN_VALUE;
  private long lastMembershipChangeNanos = Long.MIN_VALUE;

  Incarnation(boolean awaitsFirstSync) {
    openNanos = awaitsFirstSync ? Long.MAX_VALUE : 0;
  }

  void recordSuccess(Response response, long nowNanos) {
    openNanos = Math.min(openNanos, nowNanos);
    if (response instanceof Response.Found found) {
      issuedTokens.add(ByteBuffer.wrap(found.record().context()));
    } else if (response instanceof Response.Written written) {
      issuedTokens.add(ByteBuffer.wrap(written.version()));
    }
  }

  /**
   * Returns whether a request from {@code startNanos} may be refused for lack of the first sync.
   * During a local fault, a node may be unable to learn that the sync has ended.
   */
  boolean mayAwaitFirstSync(long startNanos, boolean isSiteHealthy) {
    return startNanos < openNanos || (openNanos > 0 && !isSiteHealthy);
  }

  void recordGracefulStop(long nowNanos) {
    lastGracefulStopNanos = nowNanos;
  }

  boolean hasStoppedNodeSince(long sinceNanos) {
    return lastGracefulStopNanos >= sinceNanos;
  }

  void recordRefill(int nodeId, long nowNanos) {
    lastRefillNanos.put(nodeId, nowNanos);
  }

  boolean hasRefilledSince(int nodeId, long sinceNanos) {
    return lastRefillNanos.getOrDefault(nodeId, Long.MIN_VALUE) >= sinceNanos;
  }

  void recordMembershipChange(long nowNanos) {
    lastMembershipChangeNanos = nowNanos;
  }

  boolean hasChangedMembershipSince(long sinceNanos) {
    return lastMembershipChangeNanos >= sinceNanos;
  }

  boolean hasForeignVersion(Request request) {
    return request instanceof Request.After after
        && after.versions().stream().anyMatch(this::isForeign);
  }

  boolean hasForeignContext(Request request) {
    return switch (request.unwrap()) {
      case Request.UpdateRecord update -> isForeign(update.update().context());
      case Request.DeleteRecord delete -> isForeign(delete.context());
      case Request.Bulk bulk -> bulk.operations().stream().anyMatch(this::hasForeignContext);
      default -> false;
    };
  }

  private boolean isForeign(byte @Nullable [] token) {
    return token != null && !issuedTokens.contains(ByteBuffer.wrap(token));
  }
}
