package io.curie.control.layout;

import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.crdt.Actor;
import io.curie.multiraft.Group;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One shard's view of the layout, of the partition leaders, and of every site's nodes. */
public final class LocalDirectory implements SiteDirectory {
  private final Environment environment;
  private final IntFunction<@Nullable Group<?>> localGroups;
  private final List<List<Node>> siteNodes = new ArrayList<>();
  private final List<List<Integer>> siteNodeIds = new ArrayList<>();

  private List<Integer> connectedSites = List.of();
  private List<Integer> divergedSites = List.of();
  private @Nullable SiteLayout layout;
  private Map<Integer, Integer> leaderHints = Map.of();
  private Map<Integer, Long> downMillisByNode = Map.of();
  private List<ShardWeight> reducedWeights = List.of();
  private SiteAvailability availability = SiteAvailability.NO_COORDINATOR;
  private BitSet unavailablePartitions = new BitSet();
  private boolean lacksControlMajority;

  /** {@code localGroups} returns this shard's replica of a partition, if it has one. */
  public LocalDirectory(Environment environment, IntFunction<@Nullable Group<?>> localGroups) {
    this.environment = environment;
    this.localGroups = localGroups;
    for (var site : environment.cluster().sites()) {
      siteNodes.add(site.nodes());
      siteNodeIds.add(getIds(site.nodes()));
    }
  }

  @Override
  public boolean hasLayout() {
    return layout != null;
  }

  @Override
  public SiteLayout getLayout() {
    if (layout == null) {
      throw new IllegalStateException("the site's layout is not known yet");
    }
    return layout;
  }

  @Override
  public int getLeaderNode(int partition) {
    Group<?> group = localGroups.apply(partition);
    int leaderNode = group == null ? -1 : group.getLeaderNode();
    return leaderNode >= 0 ? leaderNode : getHintedLeaderNode(partition);
  }

  /** Returns the likeliest leader of {@code partition} according to the last announcement. */
  private int getHintedLeaderNode(int partition) {
    List<Integer> replicas = getLayout().getReplicas(partition);
    Integer hint = leaderHints.isEmpty() ? null : leaderHints.get(partition);
    if (hint != null
        && !downMillisByNode.containsKey(hint)
        && getLayout().hasReplica(partition, hint)) {
      return hint;
    }
    for (int index = 0; index < replicas.size(); index++) {
      if (!downMillisByNode.containsKey(replicas.get(index))) {
        return replicas.get(index);
      }
    }
    return replicas.getFirst();
  }

  @Override
  public List<ShardWeight> listReducedWeights() {
    return reducedWeights;
  }

  @Override
  public SiteAvailability getAvailability() {
    return availability;
  }

  @Override
  public BitSet getUnavailablePartitions() {
    return unavailablePartitions;
  }

  @Override
  public boolean lacksControlMajority() {
    return lacksControlMajority;
  }

  public void setHealth(
      SiteAvailability availability, BitSet unavailablePartitions, boolean lacksControlMajority) {
    this.availability = availability;
    this.unavailablePartitions = unavailablePartitions;
    this.lacksControlMajority = lacksControlMajority;
  }

  public void setReducedWeights(List<ShardWeight> weights) {
    reducedWeights = weights;
  }

  @Override
  public boolean mayStreamWith(int actor, boolean isStreamActive) {
    int site = Actor.getSite(actor);
    return (isStreamActive ? !divergedSites.contains(site) : connectedSites.contains(site))
        && !getLayout().endedActors().isFenced(actor);
  }

  public void setSiteLinks(List<Integer> newConnectedSites, List<Integer> newDivergedSites) {
    connectedSites = newConnectedSites;
    divergedSites = newDivergedSites;
  }

  @Override
  public List<Integer> getNodeIds(int site) {
    return siteNodeIds.get(site);
  }

  /** Replaces the layout, and tells the network the new endpoints and the format versions. */
  public void setLayout(SiteLayout newLayout) {
    layout = newLayout;
    for (int site = 0; site < Math.min(siteNodes.size(), newLayout.siteNodes().size()); site++) {
      List<Node> nodes = newLayout.siteNodes().get(site);
      for (Node node : nodes) {
        if (!siteNodes.get(site).contains(node)) {
          environment.network().setEndpoint(site, node.id(), node.peerEndpoint());
        }
      }
      environment.network().setSiteVersion(site, newLayout.getFormatVersion(site));
      siteNodes.set(site, nodes);
      siteNodeIds.set(site, getIds(nodes));
    }
  }

  /** Sets the leaders that are not the preferred ones, and the nodes that do not respond. */
  public void setHints(
      Map<Integer, Integer> newLeaderHints, Map<Integer, Long> newDownMillisByNode) {
    leaderHints = newLeaderHints;
    downMillisByNode = newDownMillisByNode;
  }

  /** Returns how long each node that was down at the last announcement had been silent by then. */
  public Map<Integer, Long> getDownMillisByNode() {
    return downMillisByNode;
  }

  private static List<Integer> getIds(List<Node> nodes) {
    return nodes.stream().map(Node::id).toList();
  }
}
