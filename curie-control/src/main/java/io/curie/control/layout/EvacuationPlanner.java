package io.curie.control.layout;

import io.curie.control.api.HostStatus;
import io.curie.control.api.SiteLayout;
import io.curie.control.api.SiteLayout.Evacuation;
import io.curie.runtime.ClusterConfig.Node;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains the nodes that stay slow, and later ends those drains. Moving their leaderships is not
 * enough, because a partition with two slow replicas delays its whole site's replication.
 */
public final class EvacuationPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(EvacuationPlanner.class);

  /** At most one of so many nodes is evacuated, rounded up. */
  private static final int NODES_PER_EVACUATION = 10;

  private static final Duration EMPTY_DURATION = Duration.ofMinutes(30);

  /** How long the cancellation of its drain exempts a node. */
  private static final Duration EXEMPTION_DURATION = Duration.ofDays(1);

  private final SiteLayout layout;
  private final LayoutEditor editor;
  private final long wallMillis;

  /** Prepares one round of edits of {@code layout}, with which {@code editor} was created. */
  public EvacuationPlanner(SiteLayout layout, LayoutEditor editor, long wallMillis) {
    this.layout = layout;
    this.editor = editor;
    this.wallMillis = wallMillis;
  }

  /** Sets the ends of the evacuations, and ends those that are due or in the way of a rebuild. */
  public void updateEvacuations(Set<Integer> deadNodeIds) {
    for (Evacuation evacuation : layout.evacuations()) {
      int nodeId = evacuation.nodeId();
      boolean hasExpired = evacuation.endMillis() != 0 && wallMillis >= evacuation.endMillis();
      if (hasExpired || (!evacuation.isCanceled() && isNeededForRebuild(nodeId, deadNodeIds))) {
        editor.endEvacuation(nodeId);
      } else if (evacuation.endMillis() == 0 && (evacuation.isCanceled() || isEmpty(nodeId))) {
        Duration duration = evacuation.isCanceled() ? EXEMPTION_DURATION : EMPTY_DURATION;
        editor.putEvacuation(
            new Evacuation(nodeId, evacuation.isCanceled(), wallMillis + duration.toMillis()));
      }
    }
  }

  /** Starts to evacuate the first of {@code slowNodeIds} whose replicas the others can take. */
  public void startEvacuation(List<Integer> slowNodeIds, Map<Integer, HostStatus> hosts) {
    long runningCount = layout.evacuations().stream().filter(each -> !each.isCanceled()).count();
    if (runningCount >= Math.ceilDiv(layout.nodes().size(), NODES_PER_EVACUATION)) {
      return;
    }
    for (int nodeId : slowNodeIds) {
      if (!layout.drainedNodeIds().contains(nodeId)
          && layout.findEvacuation(nodeId) == null
          && canPlaceWithout(editor.getActiveNodes(), nodeId)
          && new PlacementRisks(layout)
              .listShortages(hosts).stream().noneMatch(shortage -> shortage.nodeId() == nodeId)) {
        LOG.warn("Node {} has stayed slow, so its replicas move to other nodes", nodeId);
        editor.putEvacuation(new Evacuation(nodeId, /* isCanceled= */ false, /* endMillis= */ 0));
        return;
      }
    }
  }

  private boolean isNeededForRebuild(int nodeId, Set<Integer> deadNodeIds) {
    List<Node> liveNodes =
        layout.nodes().stream()
            .filter(node -> node.id() == nodeId || editor.getActiveNodes().contains(node))
            .filter(node -> !deadNodeIds.contains(node.id()))
            .toList();
    return !deadNodeIds.contains(nodeId) && !canPlaceWithout(liveNodes, nodeId);
  }

  /** Returns whether the other {@code nodes} can hold all replicas, in as many zones. */
  private static boolean canPlaceWithout(List<Node> nodes, int nodeId) {
    List<Node> others = nodes.stream().filter(node -> node.id() != nodeId).toList();
    return others.size() >= Placement.REPLICA_COUNT
        && Placement.getZoneLimit(others) == Placement.getZoneLimit(nodes);
  }

  private boolean isEmpty(int nodeId) {
    return layout.replicas().stream().noneMatch(replicas -> replicas.contains(nodeId))
        && layout.moves().stream().noneMatch(move -> move.leavingNodeIds().contains(nodeId));
  }
}
