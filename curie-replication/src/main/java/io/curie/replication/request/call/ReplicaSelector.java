package io.curie.replication.request.call;

import io.curie.protocol.Topology;
import io.curie.replication.control.SiteDirectory;
import io.curie.replication.control.SiteLayout;
import io.curie.replication.group.GroupHost;
import io.curie.replication.partition.Partition;
import io.curie.replication.partition.Partitions;
import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the shards to call. Every method needs the directory to have a layout. */
public final class ReplicaSelector {
  /** The partitions that one call asks {@code shard} about. */
  public record Assignment(Address shard, BitSet partitions) {}

  private static final int UNKNOWN_NODE = -1;

  private final Environment environment;
  private final SiteDirectory directory;
  private final Partitions partitions;
  private final CallClient calls;
  private final int[] leaderHints;
  private final Map<Address, BitSet> partitionsByShard = new HashMap<>();
  private BitSet localPartitions = new BitSet();
  private @Nullable SiteLayout indexedLayout;

  public ReplicaSelector(
      Environment environment, SiteDirectory directory, Partitions partitions, CallClient calls) {
    this.environment = environment;
    this.directory = directory;
    this.partitions = partitions;
    this.calls = calls;
    leaderHints = new int[environment.cluster().partitionCount()];
    Arrays.fill(leaderHints, UNKNOWN_NODE);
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
    leaderHints[partition] =
        reply instanceof ReplicaReply.NotLeader(int leaderNode) && leaderNode != UNKNOWN_NODE
            ? leaderNode
            : getNextReplicaNode(partition, shard.node());
  }

  /**
   * Covers {@code requested} with few shards, this shard first. The result leaves partitions out if
   * it has {@code maxShardCount} elements, or if all of their replicas are excluded.
   *
   * @param excluded the partitions that each shard must not be asked about
   */
  public List<Assignment> selectReplicas(
      BitSet requested, Map<Address, BitSet> excluded, int maxShardCount) {
    indexLayout();
    List<Assignment> assignments = new ArrayList<>();
    BitSet uncovered = (BitSet) requested.clone();
    Assignment local = assign(environment.address(), uncovered, excluded);
    if (!local.partitions().isEmpty()) {
      assignments.add(local);
      uncovered.andNot(local.partitions());
    }
    while (!uncovered.isEmpty() && assignments.size() < maxShardCount) {
      // A random start spreads the load over the covers of equal size.
      int partition = uncovered.nextSetBit(environment.random().nextInt(uncovered.length()));
      Assignment best = assignBestReplica(partition, uncovered, excluded);
      uncovered.clear(partition);
      if (best != null) {
        assignments.add(best);
        uncovered.andNot(best.partitions());
      }
    }
    return assignments;
  }

  /** Returns this shard's view of the site, for clients that route by themselves. */
  public Topology getTopology() {
    int[] leaderNodes = new int[leaderHints.length];
    for (int partition = 0; partition < leaderNodes.length; partition++) {
      Partition replica = partitions.get(partition);
      int node = replica == null ? UNKNOWN_NODE : replica.getLeaderNode();
      leaderNodes[partition] = node == UNKNOWN_NODE ? directory.getLeaderNode(partition) : node;
    }
    return new Topology(
        environment.cluster().sites().get(environment.address().site()).name(),
        environment.cluster().shardCount(),
        directory.getLayout().nodes().stream()
            .map(node -> new Topology.Node(node.id(), node.clientEndpoint()))
            .toList(),
        leaderNodes);
  }

  /** Returns whether this shard has a replica of {@code partition} that is not moving away. */
  public boolean isLocal(int partition) {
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

  /** Returns about how many shards a read of all partitions asks. */
  public int estimateCoverSize() {
    int nodeCount = directory.getLayout().nodes().size();
    return Math.ceilDiv(nodeCount, countReplicas(0)) * environment.cluster().shardCount();
  }

  public int countReplicas(int partition) {
    return getReplicaNodes(partition).size();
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
      int partition, BitSet uncovered, Map<Address, BitSet> excluded) {
    Assignment best = null;
    int bestScore = Integer.MIN_VALUE;
    int leaderNode = getPresumedLeaderNode(partition);
    for (int node : getReplicaNodes(partition)) {
      Assignment candidate = assign(getShard(node, partition), uncovered, excluded);
      // Coverage decides. Ties go to this node, then to the leader, whose barrier is shorter.
      int preference = node == environment.address().node() ? 2 : node == leaderNode ? 1 : 0;
      int score =
          calls.isSuspected(candidate.shard())
              ? -1
              : 3 * candidate.partitions().cardinality() + preference;
      if (candidate.partitions().get(partition) && score > bestScore) {
        best = candidate;
        bestScore = score;
      }
    }
    return best;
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
    int hint = leaderHints[partition];
    return hint == UNKNOWN_NODE ? directory.getLeaderNode(partition) : hint;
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
