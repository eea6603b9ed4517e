package io.curie.control.layout;

import io.curie.control.api.EndedActors;
import io.curie.control.api.SiteLayout;
import io.curie.control.api.SiteLayout.Evacuation;
import io.curie.control.api.SiteLayout.Move;
import io.curie.control.api.SiteLayout.RegisterConfig;
import io.curie.crdt.Actor;
import io.curie.multiraft.GroupHost;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.ClusterConfig.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Builds the next version of a {@link SiteLayout}. */
public final class LayoutEditor {
  private final SiteLayout base;
  private final List<List<Node>> siteNodes;
  private final List<Integer> formatVersions;
  private final Set<Integer> retiredSites;
  private final Set<Integer> drainedNodeIds;
  private final List<List<Integer>> replicas;
  private final Map<Integer, Move> moves = new TreeMap<>();
  private final Map<Integer, Evacuation> evacuations = new TreeMap<>();
  private List<Integer> controlMembers;
  private RegisterConfig register;
  private EndedActors endedActors;
  private boolean isOpen;
  private SiteLayout.SyncState syncState;
  private boolean isRolledBack;
  private boolean isDrained;
  private boolean isCatchingUp;

  public LayoutEditor(SiteLayout base) {
    this.base = base;
    siteNodes = new ArrayList<>(base.siteNodes());
    formatVersions = new ArrayList<>(base.formatVersions());
    retiredSites = new TreeSet<>(base.retiredSites());
    drainedNodeIds = new TreeSet<>(base.drainedNodeIds());
    replicas = new ArrayList<>(base.replicas());
    controlMembers = base.controlMembers();
    register = base.register();
    endedActors = base.endedActors();
    isOpen = base.isOpen();
    syncState = base.syncState();
    isRolledBack = base.isRolledBack();
    isDrained = base.isDrained();
    isCatchingUp = base.isCatchingUp();
    base.moves().forEach(move -> moves.put(move.group(), move));
    base.evacuations().forEach(evacuation -> evacuations.put(evacuation.nodeId(), evacuation));
  }

  /** Returns the next version, or the base layout if nothing changed. */
  public SiteLayout build() {
    return buildVersion(base.version()).equals(base) ? base : buildVersion(base.version() + 1);
  }

  /** Adds the sites that were configured after the layout was created. */
  public void addConfiguredSites(ClusterConfig cluster) {
    cluster.sites().stream().skip(siteNodes.size()).forEach(site -> siteNodes.add(site.nodes()));
  }

  /** Records that all nodes of {@code site} have {@code version}. The local site must be first. */
  public void raiseFormatVersion(int site, int version) {
    if (version > FormatVersion.V5) {
      formatVersions.addAll(
          Collections.nCopies(siteNodes.size() - formatVersions.size(), FormatVersion.V5));
      formatVersions.set(site, Math.max(version, formatVersions.get(site)));
    }
  }

  /**
   * Returns the format versions, in which a retired or added site has at least the lowest of the
   * other sites, because it will receive their data.
   */
  private List<Integer> listFormatVersions() {
    if (formatVersions.isEmpty()) {
      return List.of();
    }
    int lowestVersion =
        IntStream.range(0, formatVersions.size())
            .filter(site -> !retiredSites.contains(site) || site == Actor.getSite(base.actor()))
            .map(formatVersions::get)
            .min()
            .orElseThrow();
    return IntStream.range(0, siteNodes.size())
        .mapToObj(
            site ->
                site < formatVersions.size()
                    ? Math.max(lowestVersion, formatVersions.get(site))
                    : lowestVersion)
        .toList();
  }

  public void setSiteNodes(int site, List<Node> nodes) {
    siteNodes.set(site, List.copyOf(nodes));
  }

  /** Adds {@code node} to the local site, or replaces the node with its id, as not drained. */
  public void putNode(Node node) {
    updateNode(node);
    drainedNodeIds.remove(node.id());
    evacuations.computeIfPresent(
        node.id(), (id, _) -> new Evacuation(id, /* isCanceled= */ true, /* endMillis= */ 0));
  }

  /** Like {@link #putNode}, but a drained node stays drained. */
  public void updateNode(Node node) {
    List<Node> nodes = new ArrayList<>(getNodes());
    nodes.replaceAll(existing -> existing.id() == node.id() ? node : existing);
    if (!nodes.contains(node)) {
      nodes.add(node);
    }
    setSiteNodes(Actor.getSite(base.actor()), nodes);
  }

  public void openSite() {
    isOpen = true;
  }

  public void setSyncState(SiteLayout.SyncState syncState) {
    this.syncState = syncState;
  }

  public void markRolledBack() {
    isRolledBack = true;
  }

  public void setSiteDrained(boolean isDrained) {
    this.isDrained = isDrained;
  }

  public void setCatchingUp(boolean isCatchingUp) {
    this.isCatchingUp = isCatchingUp;
  }

  public void setRetired(int site, boolean isRetired) {
    if (isRetired) {
      retiredSites.add(site);
    } else {
      retiredSites.remove(site);
    }
  }

  public void addEndedActors(EndedActors ended) {
    endedActors = endedActors.merge(ended);
  }

  /** Drains {@code nodeId} for good, even if it was only being evacuated. */
  public void drainNode(int nodeId) {
    drainedNodeIds.add(nodeId);
    evacuations.remove(nodeId);
  }

  void putEvacuation(Evacuation evacuation) {
    evacuations.put(evacuation.nodeId(), evacuation);
    if (!evacuation.isCanceled()) {
      drainedNodeIds.add(evacuation.nodeId());
    }
  }

  void endEvacuation(int nodeId) {
    evacuations.remove(nodeId);
    drainedNodeIds.remove(nodeId);
  }

  public void removeNode(int nodeId) {
    List<Node> nodes = getNodes().stream().filter(node -> node.id() != nodeId).toList();
    setSiteNodes(Actor.getSite(base.actor()), nodes);
    drainedNodeIds.remove(nodeId);
    evacuations.remove(nodeId);
  }

  /** Returns the local nodes that are not drained. */
  public List<Node> getActiveNodes() {
    return getNodes().stream().filter(node -> !drainedNodeIds.contains(node.id())).toList();
  }

  public List<Integer> getReplicas(int group) {
    return group == GroupHost.CONTROL_GROUP ? controlMembers : replicas.get(group);
  }

  /** Sets the members of {@code group}, and lists a move unless only their order changes. */
  public void setReplicas(int group, List<Integer> nodeIds) {
    List<Integer> previous = getReplicas(group);
    if (!previous.containsAll(nodeIds) || previous.size() != nodeIds.size()) {
      Set<Integer> leaving = listHolders(group);
      leaving.removeAll(nodeIds);
      int joining =
          nodeIds.stream()
              .filter(id -> !previous.contains(id))
              .findFirst()
              .orElse(nodeIds.getFirst());
      moves.put(group, new Move(group, base.version() + 1, joining, List.copyOf(leaving)));
    }
    if (group == GroupHost.CONTROL_GROUP) {
      controlMembers = List.copyOf(nodeIds);
    } else {
      replicas.set(group, List.copyOf(nodeIds));
    }
  }

  public boolean isMoving(int group) {
    return moves.containsKey(group);
  }

  public void finishMove(int group) {
    moves.remove(group);
  }

  public void setRegisterMembers(Set<Integer> members) {
    register = new RegisterConfig(register.version() + 1, List.copyOf(members));
  }

  List<Node> getNodes() {
    return siteNodes.get(Actor.getSite(base.actor()));
  }

  /** Returns the members of {@code group}, and the nodes that are still leaving it. */
  Set<Integer> listHolders(int group) {
    Set<Integer> nodeIds = new TreeSet<>(getReplicas(group));
    Move move = moves.get(group);
    if (move != null) {
      nodeIds.addAll(move.leavingNodeIds());
    }
    return nodeIds;
  }

  int getPartitionCount() {
    return replicas.size();
  }

  boolean isJoining(int group, int nodeId) {
    Move move = moves.get(group);
    return move != null && move.joiningNodeId() == nodeId;
  }

  long countMovesTo(int nodeId) {
    return moves.values().stream().filter(move -> move.joiningNodeId() == nodeId).count();
  }

  SiteLayout buildVersion(long version) {
    return new SiteLayout(
        base.actor(),
        version,
        isOpen,
        syncState,
        isRolledBack,
        isDrained,
        isCatchingUp,
        List.copyOf(siteNodes),
        List.copyOf(retiredSites),
        endedActors,
        List.copyOf(drainedNodeIds),
        controlMembers,
        List.copyOf(replicas),
        List.copyOf(moves.values()),
        register,
        listFormatVersions(),
        List.copyOf(evacuations.values()));
  }
}
