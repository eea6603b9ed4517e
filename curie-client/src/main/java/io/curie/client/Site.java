package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes of one site, and the choice of a node and shard for each call. */
final class Site {
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_AVAILABILITY_AGE_NANOS = 2 * REFRESH_INTERVAL_NANOS;

  private final EventLoop loop;
  private final ClientOptions options;
  private final Map<InetSocketAddress, Node> nodesByAddress = new HashMap<>();

  /** The configured nodes. They remain a fallback, since the advertised ones may be unreachable. */
  private final List<Node> seeds = new ArrayList<>();

  /** The site of the first seed that answered. */
  private @Nullable String name;

  private List<Node> members = List.of();

  /** The members that lead a partition. A slow or cold node leads none. */
  private List<Node> leaders = List.of();

  private @Nullable Node[] leadersByPartition = new Node[1];

  /**
   * The partitions whose leaders take the calls without a key. No node has more than an even share
   * of them, so the site steers such calls away from a node by taking its leaderships.
   */
  private int[] unkeyedPartitions = {0};

  private final HotKeyRouter hotKeys = new HotKeyRouter();
  private final QueryTurns queryTurns;
  private volatile int[] leaderNodeIds = {-1};
  private int shardCount = 1;
  private int rotation = ThreadLocalRandom.current().nextInt();
  private boolean isRefreshing;
  private boolean isTopologyStale = true;
  private long refreshedAtNanos = System.nanoTime() - REFRESH_INTERVAL_NANOS;

  /** When the topology in use was requested. */
  private long topologyNanos = refreshedAtNanos;

  private @Nullable SiteAvailability availability;
  private long availabilityNanos;

  /** Probes stay with one node, so that a standby site costs one connection. */
  private @Nullable Node probedNode;

  /** The nodes that have reported no coordinator since any node last had one. */
  private final Set<Node> nodesWithoutCoordinator = new HashSet<>();

  Site(EventLoop loop, ClientOptions options, List<InetSocketAddress> seedAddresses) {
    this.loop = loop;
    this.options = options;
    queryTurns = new QueryTurns(options.requestTimeoutNanos(), call -> send(call, null));
    seedAddresses.forEach(address -> seeds.add(getNode(address)));
  }

  /**
   * Sends {@code call} to the leader of its partition if there is one, and otherwise to the next
   * node in turn. The first attempt of a hot key's get goes to a follower. It uses {@code
   * avoidedNode} only if no other node is up.
   *
   * @return the chosen node, or null if none is up, in which case the call is not sent
   */
  @Nullable Node send(Call call, @Nullable Node avoidedNode) {
    Request routed =
        call.getRequest() instanceof Request.Bulk bulk && !bulk.operations().isEmpty()
            ? bulk.getHomeOperation()
            : call.getRequest();
    int partition =
        routed instanceof Request.RecordRequest request
            ? Partitioner.getPartition(request.table(), request.key(), leadersByPartition.length)
            : selectUnkeyedPartition(routed, /* isRetry= */ avoidedNode != null);
    Node follower =
        routed instanceof Request.Get get && avoidedNode == null
            ? hotKeys.selectNode(get, partition)
            : null;
    Node node = follower != null ? follower : leadersByPartition[partition];
    if (node == null || !node.isUp() || node.equals(avoidedNode)) {
      node = chooseNode(avoidedNode);
    }
    if (node != null) {
      node.getConnection(partition % shardCount).send(call);
    }
    return node;
  }

  private int selectUnkeyedPartition(Request request, boolean isRetry) {
    if (members.size() >= QueryTurns.MIN_NODE_COUNT
        && !isRetry
        && (request instanceof Request.Query || request instanceof Request.Count)) {
      int partition = queryTurns.selectPartition();
      if (partition >= 0 && partition < leadersByPartition.length) {
        return partition;
      }
    }
    return unkeyedPartitions[ThreadLocalRandom.current().nextInt(unkeyedPartitions.length)];
  }

  /** Returns {@link Topology#leaderNodeIds} of the last topology. Thread-safe. */
  int[] getLeaderNodeIds() {
    return leaderNodeIds;
  }

  /** Explains why {@link #send} found no node. */
  String getFailureReason() {
    return "no node of the site is reachable; " + seeds.get(0).getFailureReason();
  }

  /**
   * Throws if {@code topology} is from another site than the first one. That site does not know the
   * idempotency keys of this one, and would apply a retried write again.
   */
  void checkTopology(Topology topology) {
    if (name == null) {
      handleTopology(topology, topologyNanos);
    } else if (!name.equals(topology.site())) {
      throw CurieException.invalidRequest(
          "the node is in site "
              + topology.site()
              + ", but the client uses site "
              + name
              + "; list the URLs of other sites in addFailoverSite");
    }
  }

  void markTopologyStale() {
    isTopologyStale = true;
  }

  /** Returns what the site has recently reported, or null. */
  @Nullable SiteAvailability findAvailability(long nowNanos) {
    return nowNanos - availabilityNanos <= MAX_AVAILABILITY_AGE_NANOS ? availability : null;
  }

  /** Like {@link #send}, for a call that is no request of the application. */
  @Nullable Node sendProbe(Call call) {
    if (probedNode == null || !mayHaveCoordinator(probedNode)) {
      List<Node> candidates = members.stream().filter(this::mayHaveCoordinator).toList();
      probedNode = candidates.isEmpty() ? chooseNode(probedNode) : findNextNode(candidates, null);
    }
    if (probedNode != null) {
      probedNode.getConnection(0).send(call);
    }
    return probedNode;
  }

  private boolean mayHaveCoordinator(Node node) {
    return node.isUp() && !nodesWithoutCoordinator.contains(node);
  }

  /** One node may be cut off or starting, so the lack of a coordinator needs the word of all. */
  private void recordAvailability(@Nullable Node node, Response response) {
    if (response instanceof Topology topology
        && topology.availability() != SiteAvailability.NO_COORDINATOR) {
      nodesWithoutCoordinator.clear();
      availability = topology.availability();
      availabilityNanos = System.nanoTime();
    } else if (response instanceof Topology && node != null) {
      nodesWithoutCoordinator.add(node);
      if (members.stream().anyMatch(this::mayHaveCoordinator)) {
        isTopologyStale = true;
      } else {
        availability = SiteAvailability.NO_COORDINATOR;
        availabilityNanos = System.nanoTime();
      }
    } else {
      probedNode = null;
    }
  }

  void refreshTopologyIfDue(long nowNanos, boolean isStandby) {
    long intervalNanos = isTopologyStale ? MIN_REFRESH_INTERVAL_NANOS : REFRESH_INTERVAL_NANOS;
    // The running refresh may be waiting for the node that made the topology stale.
    if ((!isRefreshing || isTopologyStale) && nowNanos - refreshedAtNanos >= intervalNanos) {
      refreshedAtNanos = nowNanos;
      isTopologyStale = false;
      var node = new AtomicReference<@Nullable Node>();
      Request.GetTopology request = hotKeys.createTopologyRequest(nowNanos);
      var call =
          new Call(
              request,
              nowNanos + options.requestTimeoutNanos(),
              response -> {
                hotKeys.recordResponse(request, response);
                handleTopology(response, nowNanos);
                recordAvailability(node.get(), response);
              });
      node.set(
          isStandby || !nodesWithoutCoordinator.isEmpty() ? sendProbe(call) : send(call, null));
      isRefreshing = node.get() != null;
    }
  }

  void checkTimeouts(long nowNanos) {
    for (Node node : nodesByAddress.values()) {
      node.checkTimeouts(nowNanos);
      isTopologyStale |= node.hasLateCall();
    }
  }

  void close(String reason) {
    nodesByAddress.values().forEach(node -> node.close(reason));
  }

  private void handleTopology(Response response, long requestedAtNanos) {
    isRefreshing = false;
    if (requestedAtNanos - topologyNanos < 0) {
      return;
    }
    if (!(response instanceof Topology topology)) {
      // Asking again sooner cannot fix a rejected token.
      isTopologyStale |=
          response instanceof Response.Failure failure
              && failure.code() != ErrorCode.UNAUTHENTICATED;
      return;
    }
    name = name == null ? topology.site() : name;
    topologyNanos = requestedAtNanos;
    Map<Integer, Node> nodesById = new TreeMap<>();
    for (Topology.Node member : topology.nodes()) {
      InetSocketAddress address = parseEndpoint(member.clientEndpoint());
      if (address != null) {
        nodesById.put(member.id(), getNode(address));
      }
    }
    members = List.copyOf(nodesById.values());
    shardCount = topology.shardCount();
    leaderNodeIds = topology.leaderNodeIds();
    leadersByPartition = new Node[topology.getPartitionCount()];
    for (int partition = 0; partition < leadersByPartition.length; partition++) {
      leadersByPartition[partition] = nodesById.get(topology.leaderNodeIds()[partition]);
    }
    hotKeys.setTopology(topology, nodesById);
    updateLeaders();
    updateUnkeyedPartitions();
    // A removed node finishes its calls; it is forgotten once its connections fail.
    for (Node node : List.copyOf(nodesByAddress.values())) {
      if (!node.isUp() && !members.contains(node) && !seeds.contains(node)) {
        nodesByAddress.remove(node.getAddress());
        node.close("node " + node + " left the site");
      }
    }
  }

  /** Also moves the calls that wait for a node whose leaderships the site has taken away. */
  private void updateLeaders() {
    List<Node> previousLeaders = leaders;
    leaders = Arrays.stream(leadersByPartition).filter(Objects::nonNull).distinct().toList();
    for (Node node : previousLeaders) {
      if (node.hasLateCall() && !leaders.contains(node)) {
        node.retireConnections("node " + node + " is slow and has lost its leaderships");
      }
    }
  }

  private void updateUnkeyedPartitions() {
    int maxCount = Math.max(1, leadersByPartition.length / Math.max(1, members.size()));
    Map<@Nullable Node, Integer> counts = new HashMap<>();
    unkeyedPartitions =
        IntStream.range(0, leadersByPartition.length)
            .filter(
                partition ->
                    counts.merge(leadersByPartition[partition], 1, Integer::sum) <= maxCount)
            .toArray();
  }

  private @Nullable Node chooseNode(@Nullable Node avoidedNode) {
    Node node = findNextNode(leaders, avoidedNode);
    node = node != null ? node : findNextNode(members, avoidedNode);
    node = node != null ? node : findNextNode(seeds, avoidedNode);
    return node == null && avoidedNode != null && avoidedNode.isUp() ? avoidedNode : node;
  }

  private @Nullable Node findNextNode(List<Node> candidates, @Nullable Node avoidedNode) {
    for (int remaining = candidates.size(); remaining > 0; remaining--) {
      Node node = candidates.get(Math.floorMod(rotation++, candidates.size()));
      if (node.isUp() && !node.equals(avoidedNode)) {
        return node;
      }
    }
    return null;
  }

  private Node getNode(InetSocketAddress address) {
    return nodesByAddress.computeIfAbsent(address, key -> new Node(loop, options, this, key));
  }

  /** Returns the unresolved address of {@code host:port}, or null if the syntax is invalid. */
  private static @Nullable InetSocketAddress parseEndpoint(String endpoint) {
    int separatorIndex = endpoint.lastIndexOf(':');
    try {
      return InetSocketAddress.createUnresolved(
          endpoint.substring(0, Math.max(separatorIndex, 0)),
          Integer.parseInt(endpoint.substring(separatorIndex + 1)));
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
