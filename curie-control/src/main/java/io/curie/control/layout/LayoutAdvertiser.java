package io.curie.control.layout;

import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends the layout to silent control members while the site has no coordinator. A wiped one may
 * know no present node, and an election with an unconfirmed vote needs its abstention.
 */
public final class LayoutAdvertiser {
  private static final long REPLY_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final Environment environment;
  private final Map<Integer, Long> replyNanosByNode = new HashMap<>();

  public LayoutAdvertiser(Environment environment) {
    this.environment = environment;
  }

  /** Records that {@code nodeId} runs in this shard's incarnation. */
  public void recordReply(int nodeId) {
    replyNanosByNode.put(nodeId, environment.clock().getMonotonicNanos());
  }

  /**
   * Sends {@code layout} if a majority of the control members has replied lately, so that a
   * forgotten process does not hand it to a site that is being rebuilt.
   */
  public void advertiseLayout(SiteLayout layout) {
    recordReply(environment.address().node());
    long nowNanos = environment.clock().getMonotonicNanos();
    replyNanosByNode.values().removeIf(nanos -> nowNanos - nanos > REPLY_TIMEOUT_NANOS);
    List<Integer> silentIds =
        layout.controlMembers().stream().filter(id -> !replyNanosByNode.containsKey(id)).toList();
    if (2 * silentIds.size() < layout.controlMembers().size()) {
      for (int silentId : silentIds) {
        environment
            .network()
            .send(environment.address().withNode(silentId), new LayoutReply(0, layout));
      }
    }
  }
}
