package io.curie.client;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;

/** Nodes on loopback that speak the binary protocol and answer through a shared handler. */
final class MockSite implements AutoCloseable {
  static final String TOKEN = "test-token";
  static final int SHARD_COUNT = 2;
  static final int PARTITION_COUNT = 12;

  /** A request other than {@link Request.GetTopology}, which the test may answer at any time. */
  record Exchange(
      MockNode node,
      int shardIndex,
      long requestId,
      Request request,
      Consumer<Response> responder) {
    void respond(Response response) {
      responder.accept(response);
    }

    void fail(ErrorCode code) {
      respond(new Response.Failure(code, "injected"));
    }
  }

  final List<MockNode> nodes = new CopyOnWriteArrayList<>();
  final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
  final AtomicInteger topologyRequestCount = new AtomicInteger();
  volatile Consumer<Exchange> handler = exchange -> exchange.respond(createWritten(1));
  final AtomicInteger readNodeRequestCount = new AtomicInteger();
  volatile int leaderOffset;

  /** Whether the nodes act like those of release 0.3. */
  volatile boolean refusesReadNodes;

  volatile MockNode isolatedNode;
  volatile boolean lacksVersions;
  volatile boolean refusesVersions;
  volatile String name = "mock";
  volatile SiteAvailability availability = SiteAvailability.READY;

  /** A node whose partitions the next one leads. */
  volatile MockNode unloadedNode;

  MockSite(int nodeCount) throws IOException {
    this(nodeCount, ServerSocketFactory.getDefault());
  }

  MockSite(int nodeCount, ServerSocketFactory socketFactory) throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new MockNode(socketFactory, this::handleExchange));
    }
  }

  static Response.Written createWritten(int version) {
    return new Response.Written(new byte[] {(byte) version});
  }

  List<String> getUrls() {
    return nodes.stream().map(node -> "http://" + node.getEndpoint()).toList();
  }

  CurieClientBuilder createClientBuilder() {
    return CurieClient.builder(getUrls()).token(TOKEN);
  }

  MockNode getLeader(String table, String key) {
    return nodes.get(getLeaderIndex(Partitioner.getPartition(table, key, PARTITION_COUNT)));
  }

  List<MockNode> listFollowers(String table, String key) {
    int partition = Partitioner.getPartition(table, key, PARTITION_COUNT);
    return IntStream.of(getFollowerIndexes(partition)).mapToObj(nodes::get).toList();
  }

  List<Request> getRequests() {
    return exchanges.stream().map(Exchange::request).toList();
  }

  /** A client asks for the topology again only after it has applied the previous answer. */
  void waitUntilTopologyIsApplied() throws InterruptedException {
    int expectedCount = topologyRequestCount.get() + 2;
    waitUntil(() -> topologyRequestCount.get() >= expectedCount);
  }

  /** Relies on the test's {@code @Timeout} to end the wait. */
  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  @Override
  public void close() throws IOException {
    for (MockNode node : nodes) {
      node.close();
    }
  }

  private int getLeaderIndex(int partition) {
    int index = (partition + leaderOffset) % nodes.size();
    return nodes.get(index) == unloadedNode ? (index + 1) % nodes.size() : index;
  }

  private int[] getFollowerIndexes(int partition) {
    return IntStream.of(1, 2)
        .map(step -> (getLeaderIndex(partition) + step) % nodes.size())
        .toArray();
  }

  private void handleExchange(Exchange exchange) {
    if (exchange.request().unwrap() instanceof Request.GetTopology request) {
      if (request.includesReadNodes()) {
        readNodeRequestCount.incrementAndGet();
        if (refusesReadNodes) {
          exchange.fail(ErrorCode.INVALID_REQUEST);
          return;
        }
      }
      if (refusesVersions && exchange.request() instanceof Request.After) {
        exchange.fail(ErrorCode.INVALID_REQUEST);
        return;
      }
      if (lacksVersions && exchange.request() instanceof Request.After) {
        CompletableFuture.delayedExecutor(700, TimeUnit.MILLISECONDS)
            .execute(() -> exchange.fail(ErrorCode.SITE_BEHIND));
        return;
      }
      List<Topology.Node> members =
          IntStream.range(0, nodes.size())
              .mapToObj(id -> new Topology.Node(id, nodes.get(id).getEndpoint()))
              .toList();
      exchange.respond(
          new Topology(
              name,
              SHARD_COUNT,
              members,
              IntStream.range(0, PARTITION_COUNT).map(this::getLeaderIndex).toArray(),
              exchange.node() == isolatedNode ? SiteAvailability.NO_COORDINATOR : availability,
              IntStream.range(0, request.includesReadNodes() ? PARTITION_COUNT : 0)
                  .mapToObj(this::getFollowerIndexes)
                  .toArray(int[][]::new)));
      // Probes and the site checks of new connections have negative ids.
      if (exchange.requestId() > 0) {
        topologyRequestCount.incrementAndGet();
      }
    } else {
      exchanges.add(exchange);
      handler.accept(exchange);
    }
  }
}
