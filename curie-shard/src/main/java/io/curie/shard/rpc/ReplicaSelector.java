package io.curie.shard.rpc;

import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.control.layout.Placement;
import io.curie.multiraft.GroupHost;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.protocol.Topology;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the shards to call. Every other method needs {@link #hasLayout} to be true. */
public final class ReplicaSelector {
  /** The partitions that one call asks {@code shard} about. */
  public record Assignment(Address shard, BitSet partitions) {}

  private static final int UNKNOWN_NODE = -1;
  private static final double MAX_ROW_COVER_RATIO = 1.25;

  private final Environment environment;
  private final SiteDirectory directory;
  private final Partitions partitions;
  private final CallClient calls;
  private final int[] leaderHints;

  /** Per partition, the directory's leader when the hint was set. A newer one replaces the hint. */
  private final int[] supersededLeaders;

  private final Map<Address, BitSet> partitionsByShard = new HashMap<>();
  private BitSet localPartitions = new BitSet();

  /** The shards that this one reads from while none of them fails. */
  private List<Assignment> cover = List.of();

  private @Nullable SiteLayout indexedLayout;

  public ReplicaSelector(
      Environment environment, SiteDirectory directory, Partitions partitions, CallClient calls) {
    this.environment = environment;
    this.directory = directory;
    this.partitions = partitions;
    this.calls = calls;
    leaderHints = new int[environment.cluster().partitionCount()];
    supersededLeaders = new int[leaderHints.length];
    Arrays.fill(leaderHints, UNKNOWN_NODE);
  }

  public boolean hasLayout() {
    return directory.hasLayout();
  }

  /** Returns the likeliest leader of {@code partition}, or else a replica that may know it. */
  public Address selectLeader(int partition) {
    Partition replica = partitions.get(partition);
    int node = replica == null ? UNKNOWN_NODE : replica.getLeaderNode();
    if (node == environment.address().node()
        || (replica != null && node == UNKNOWN_NODE && isLocal(partition))) {
      // The local replica learns of a new leader first, and its refusal is certain.
      return environment.address();
    }
    if (node == UNKNOWN_NODE || calls.isSuspected(getShard(node, partition))) {
      node = getPresumedLeaderNode(partition);
    }
    for (int attempt = countReplicas(partition);
        attempt > 0 && calls.isSuspected(getShard(node, partition));
        attempt--) {
      node = getNextReplicaNode(partition, node);
    }
    return getShard(node, partition);
  }

  /** Records that {@code shard} did not act as the leader, and gave {@code reply} instead. */
  public void reportLeaderMiss(int partition, Address shard, ReplicaReply reply) {
    supersededLeaders[partition] = directory.getLeaderNode(partition);
    leaderHints[partition] =
        reply instanceof ReplicaReply.NotLeader(int leaderNode) && leaderNode != UNKNOWN_NODE
            ? leaderNode
            : getNextReplicaNode(partition, shard.node());
  }

  /**
   * Covers {@code requested} with few shards, this shard first. The result leaves partitions out if
   * it has {@code maxShardCount} elements, or if all of their replicas are excluded. A shard with a
   * reduced weight is only the last resort of a corresponding part of the selections.
   *
   * @param excluded the partitions that each shard must not be asked about
   */
  public List<Assignment> selectReplicas(
      BitSet requested, Map<Address, BitSet> excluded, int maxShardCount) {
    indexLayout();
    int minWeightPercent =
        directory.listReducedWeights().isEmpty()
            ? 0
            : 1 + environment.random().nextInt(ShardWeight.FULL);
    return selectReplicas(requested, excluded, maxShardCount, minWeightPercent);
  }

  private List<Assignment> selectReplicas(
      BitSet requested, Map<Address, BitSet> excluded, int maxShardCount, int minWeightPercent) {
    List<Assignment> assignments = new ArrayList<>();
    BitSet uncovered = (BitSet) requested.clone();
    // Clients have already applied this shard's weight.
    if (!isAvoided(environment.address(), Math.min(minWeightPercent, 1))) {
      addAssignment(assign(environment.address(), uncovered, excluded), assignments, uncovered);
    }
    // A random start spreads the reads that need only a part of the cover.
    int start =
        uncovered.isEmpty() || cover.isEmpty() ? 0 : environment.random().nextInt(cover.size());
    for (int offset = 0;
        offset < cover.size() && !uncovered.isEmpty() && assignments.size() < maxShardCount;
        offset++) {
      Assignment member = cover.get((start + offset) % cover.size());
      if (member.partitions().intersects(uncovered)
          && !isAvoided(member.shard(), minWeightPercent)) {
        var subset = (BitSet) member.partitions().clone();
        subset.and(uncovered);
        addAssignment(assign(member.shard(), subset, excluded), assignments, uncovered);
      }
    }
    while (!uncovered.isEmpty() && assignments.size() < maxShardCount) {
      int partition = uncovered.nextSetBit(environment.random().nextInt(uncovered.length()));
      Assignment best = assignBestReplica(partition, uncovered, excluded, minWeightPercent);
      uncovered.clear(partition);
      if (best != null) {
        addAssignment(best, assignments, uncovered);
      }
    }
    return assignments;
  }

  public boolean hasFullWeight(Address shard) {
    return directory.getWeightPercent(shard) == ShardWeight.FULL;
  }

  private boolean isAvoided(Address shard, int minWeightPercent) {
    return getWeightPercent(shard) < minWeightPercent;
  }

  /** Returns -1 for a shard that does not answer. */
  private int getWeightPercent(Address shard) {
    return calls.isSuspected(shard) ? -1 : directory.getWeightPercent(shard);
  }

  private static void addAssignment(
      Assignment assignment, List<Assignment> assignments, BitSet uncovered) {
    if (!assignment.partitions().isEmpty()) {
      assignments.add(assignment);
      uncovered.andNot(assignment.partitions());
    }
  }

  /** Returns this shard's view of the site, for clients that route by themselves. */
  public Topology getTopology() {
    int[] leaderNodes = new int[leaderHints.length];
    for (int partition = 0; partition < leaderNodes.length; partition++) {
      Partition replica = partitions.get(partition);
      int node = replica == null ? UNKNOWN_NODE : replica.getLeaderNode();
      leaderNodes[partition] =
          selectEntryNode(
              partition, node == UNKNOWN_NODE ? directory.getLeaderNode(partition) : node);
    }
    return new Topology(
        environment.cluster().sites().get(environment.address().site()).name(),
        environment.cluster().shardCount(),
        directory.getLayout().nodes().stream()
            .map(node -> new Topology.Node(node.id(), node.clientEndpoint()))
            .toList(),
        leaderNodes,
        directory.getAvailability());
  }

  /** Returns {@link #getTopology} with the {@link #listReadNodes} of each partition. */
  public Topology getTopologyWithReadNodes() {
    int[][] nodeIds = new int[leaderHints.length][];
    Arrays.setAll(nodeIds, this::listReadNodes);
    return getTopology().withReadNodeIds(nodeIds);
  }

  /** Returns one of the {@link #listReadNodes} at random, or null if there is none. */
  public @Nullable Address selectReadShard(int partition) {
    int[] nodes = listReadNodes(partition);
    return nodes.length == 0
        ? null
        : getShard(nodes[environment.random().nextInt(nodes.length)], partition);
  }

  /**
   * Returns the healthy replicas that should share the gets of a hot key. The leader has that key's
   * writes, so it is among them only if two others are not.
   */
  private int[] listReadNodes(int partition) {
    SiteLayout.Move move = directory.getLayout().findMove(partition);
    int[] healthyNodes =
        getReplicaNodes(partition).stream()
            .filter(node -> move == null || !move.leavingNodeIds().contains(node))
            .filter(node -> getWeightPercent(getShard(node, partition)) == ShardWeight.FULL)
            .mapToInt(node -> node)
            .toArray();
    int leaderNode = selectLeader(partition).node();
    int[] followers = Arrays.stream(healthyNodes).filter(node -> node != leaderNode).toArray();
    return followers.length >= 2 ? followers : healthyNodes;
  }

  /** Keeps clients from a stalling leader, which would spend its time on their retries. */
  private int selectEntryNode(int partition, int leaderNode) {
    int substitute =
        leaderNode == UNKNOWN_NODE ? UNKNOWN_NODE : findSubstitute(leaderNode, partition);
    return substitute == UNKNOWN_NODE ? leaderNode : substitute;
  }

  /** Returns the first of {@code requested} that is known to lack a majority, or -1. */
  public int findUnavailablePartition(BitSet requested) {
    BitSet unavailable = directory.getUnavailablePartitions();
    return unavailable.intersects(requested)
        ? requested.stream().filter(unavailable::get).findFirst().orElseThrow()
        : -1;
  }

  /** Returns whether a write to {@code partition} is known to lack a majority that it needs. */
  boolean lacksWriteMajority(int partition) {
    return directory.getUnavailablePartitions().get(partition) || directory.lacksControlMajority();
  }

  /** Returns whether some group is known to lack a majority, which stops the site's epochs. */
  public boolean lacksAnyMajority() {
    return !directory.getUnavailablePartitions().isEmpty() || directory.lacksControlMajority();
  }

  /** Returns whether a read of {@code partition} should try this shard first. */
  public boolean prefersLocalRead(int partition) {
    return isLocal(partition) && directory.getWeightPercent(environment.address()) > 0;
  }

  /** Returns whether this shard has a replica of {@code partition} that is not moving away. */
  private boolean isLocal(int partition) {
    indexLayout();
    return localPartitions.get(partition);
  }

  /**
   * Returns the partitions that are moving away from each shard. Such a replica leaves its Raft
   * group before the layout says so, and from then on its read barriers only time out.
   */
  Map<Address, BitSet> listLeavingPartitions() {
    Map<Address, BitSet> leaving = new HashMap<>();
    for (SiteLayout.Move move : directory.getLayout().moves()) {
      if (move.group() != GroupHost.CONTROL_GROUP) {
        for (int node : move.leavingNodeIds()) {
          leaving
              .computeIfAbsent(getShard(node, move.group()), _ -> new BitSet())
              .set(move.group());
        }
      }
    }
    return leaving;
  }

  /** Returns the partitions that the layout gives {@code shard}, which must not be modified. */
  public BitSet getPartitions(Address shard) {
    indexLayout();
    return partitionsByShard.getOrDefault(shard, new BitSet());
  }

  /** Returns how many shards a read of all partitions asks. */
  public int getCoverSize() {
    indexLayout();
    return cover.size();
  }

  /** In a smaller site, two nodes cover all partitions, so reads have little to share. */
  public boolean isLargeSite() {
    return hasLayout() && getNodeCount() >= environment.tuning().largeSiteNodeCount();
  }

  public int getNodeCount() {
    return directory.getLayout().nodes().size();
  }

  public int countReplicas(int partition) {
    return getReplicaNodes(partition).size();
  }

  BitSet getAllPartitions() {
    var all = new BitSet();
    all.set(0, leaderHints.length);
    return all;
  }

  /** Returns every shard of the site. */
  List<Address> listShards() {
    List<Address> shards = new ArrayList<>();
    for (var node : directory.getLayout().nodes()) {
      for (int shard = 0; shard < environment.cluster().shardCount(); shard++) {
        shards.add(new Address(environment.address().site(), node.id(), shard));
      }
    }

    return shards;
  }

  private @Nullable Assignment assignBestReplica(
      int partition, BitSet uncovered, Map<Address, BitSet> excluded, int minWeightPercent) {
    Assignment best = null;
    int bestScore = Integer.MIN_VALUE;
    int leaderNode = getPresumedLeaderNode(partition);
    for (int node : getReplicaNodes(partition)) {
      if (minWeightPercent > 0
          && node != environment.address().node()
          && findSubstitute(node, partition) != UNKNOWN_NODE) {
        continue;
      }
      Assignment candidate = assign(getShard(node, partition), uncovered, excluded);
      // Coverage decides. Ties go to this node, then to the leader, whose barrier is shorter.
      int preference = node == environment.address().node() ? 2 : node == leaderNode ? 1 : 0;
      int score =
          isAvoided(candidate.shard(), minWeightPercent)
              ? getWeightPercent(candidate.shard()) - ShardWeight.FULL
              : 3 * candidate.partitions().cardinality() + preference;
      if (candidate.partitions().get(partition) && score > bestScore) {
        best = candidate;
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * Returns a replica that takes the requests of {@code node} if that one stalls, or else {@link
   * #UNKNOWN_NODE}. The retries of reads would otherwise delay the votes and acknowledgments that
   * those reads wait for.
   */
  private int findSubstitute(int node, int partition) {
    Address shard = getShard(node, partition);
    if (directory.getWeightPercent(shard) > 0
        || !(shard.equals(environment.address()) || calls.hasStalledRecently(shard))) {
      return UNKNOWN_NODE;
    }
    return getReplicaNodes(partition).stream()
        .filter(other -> getWeightPercent(getShard(other, partition)) > 0)
        .findFirst()
        .orElse(UNKNOWN_NODE);
  }

  private Assignment assign(Address shard, BitSet uncovered, Map<Address, BitSet> excluded) {
    var assigned = new BitSet();
    BitSet held = partitionsByShard.get(shard);
    if (held != null) {
      assigned.or(held);
      assigned.and(uncovered);
      BitSet refused = excluded.get(shard);
      if (refused != null) {
        assigned.andNot(refused);
      }
    }
    return new Assignment(shard, assigned);
  }

  @SuppressWarnings("ReferenceEquality") // The directory returns one instance per layout.
  private void indexLayout() {
    SiteLayout layout = directory.getLayout();
    if (layout == indexedLayout) {
      return;
    }
    indexedLayout = layout;
    partitionsByShard.clear();
    for (int partition = 0; partition < leaderHints.length; partition++) {
      for (int node : getReplicaNodes(partition)) {
        partitionsByShard
            .computeIfAbsent(getShard(node, partition), _ -> new BitSet())
            .set(partition);
      }
    }
    localPartitions = (BitSet) getPartitions(environment.address()).clone();
    localPartitions.andNot(
        listLeavingPartitions().getOrDefault(environment.address(), new BitSet()));
    cover = List.of();
    List<Assignment> greedyCover =
        selectReplicas(getAllPartitions(), Map.of(), Integer.MAX_VALUE, /* minWeightPercent= */ 0);
    List<Assignment> rowCover = createRowCover(layout);
    // Many moves can scatter a row over most of the nodes.
    cover = rowCover.size() <= MAX_ROW_COVER_RATIO * greedyCover.size() ? rowCover : greedyCover;
  }

  /**
   * Covers the partitions with this node's row of the placement, which is its zone if there are
   * three. The nodes of a row then read only from each other, so their messages share packets.
   */
  private List<Assignment> createRowCover(SiteLayout layout) {
    int ownNode = environment.address().node();
    List<Integer> nodeIds =
        Placement.sortByZone(layout.nodes()).stream().map(ClusterConfig.Node::id).toList();
    int row = Math.max(0, nodeIds.indexOf(ownNode)) * Placement.REPLICA_COUNT / nodeIds.size();
    Map<Address, BitSet> partitionsByMember = new LinkedHashMap<>();
    for (int partition = 0; partition < leaderHints.length; partition++) {
      List<Integer> replicas =
          getReplicaNodes(partition).stream()
              .sorted(Comparator.comparingInt(nodeIds::indexOf))
              .toList();
      int node = replicas.contains(ownNode) ? ownNode : replicas.get(row % replicas.size());
      partitionsByMember
          .computeIfAbsent(getShard(node, partition), _ -> new BitSet())
          .set(partition);
    }
    return partitionsByMember.entrySet().stream()
        .map(entry -> new Assignment(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the nodes that hold the partition's data, which a joining replica may not do yet. */
  private List<Integer> getReplicaNodes(int partition) {
    SiteLayout layout = directory.getLayout();
    SiteLayout.Move move = layout.findMove(partition);
    if (move == null) {
      return layout.getReplicas(partition);
    }
    List<Integer> nodes = new ArrayList<>(layout.getReplicas(partition));
    nodes.remove(Integer.valueOf(move.joiningNodeId()));
    nodes.addAll(move.leavingNodeIds());
    return nodes;
  }

  private int getPresumedLeaderNode(int partition) {
    int announcedNode = directory.getLeaderNode(partition);
    if (announcedNode != supersededLeaders[partition]) {
      leaderHints[partition] = UNKNOWN_NODE;
    }
    return leaderHints[partition] == UNKNOWN_NODE ? announcedNode : leaderHints[partition];
  }

  private int getNextReplicaNode(int partition, int node) {
    List<Integer> replicas = getReplicaNodes(partition);
    return replicas.get((replicas.indexOf(node) + 1) % replicas.size());
  }

  private Address getShard(int node, int partition) {
    return new Address(
        environment.address().site(), node, environment.cluster().getShardIndex(partition));
  }
}
