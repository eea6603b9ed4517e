package io.curie.server.peer;

import static io.curie.server.TestSupport.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Message;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import io.curie.server.TestSupport;
import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.Sockets;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerTransportTest {
  private static final Address SENDER = new Address(0, 0, 0);
  private static final Address RECEIVER = new Address(1, 0, 1);

  private record TestMessage(byte[] content, boolean isBulk) implements Message {
    void encode(ByteWriter writer) {
      writer.writeBytes(content).writeBoolean(isBulk);
    }
  }

  private record Delivery(Address source, int shard, boolean isOnShardLoop, byte[] content) {}

  @TempDir private Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  private final class TestNode implements AutoCloseable {
    final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    final List<ShardLoop> loops =
        List.of(new ShardLoop(0, fatalErrors::add), new ShardLoop(1, fatalErrors::add));
    final PrometheusRegistry registry = new PrometheusRegistry();
    final PeerTransport transport;

    TestNode(NodeConfig config) throws IOException {
      resources.add(this);
      var codec =
          new PeerTransport.Codec(
              (message, writer) -> ((TestMessage) message).encode(writer),
              reader -> new TestMessage(reader.readBytes(), reader.readBoolean()));
      transport =
          new PeerTransport(
              config.cluster(),
              config.site(),
              config.node(),
              loops,
              codec,
              TestSupport.loadTls(config),
              registry);
      for (int shard : List.of(0, 1)) {
        ShardLoop loop = loops.get(shard);
        loop.execute(
            () ->
                transport
                    .getNetwork(shard)
                    .start(
                        (source, message) ->
                            deliveries.add(
                                new Delivery(
                                    source,
                                    shard,
                                    loop.inEventLoop(),
                                    ((TestMessage) message).content()))));
      }
      Sockets.listen(
          Endpoint.parse(config.node().peerEndpoint()),
          loops,
          (channel, shard) -> transport.accept(channel));
    }

    void send(Address destination, byte[] content, boolean isBulk) {
      loops
          .getFirst()
          .submit(() -> transport.getNetwork(0).send(destination, new TestMessage(content, isBulk)))
          .syncUninterruptibly();
    }

    Delivery takeDelivery() throws InterruptedException {
      Delivery delivery = deliveries.poll(60, SECONDS);
      assertThat(delivery).as("delivery").isNotNull();
      return delivery;
    }

    double getCounter(String name) {
      return registry.scrape().stream()
          .filter(snapshot -> snapshot.getMetadata().getName().startsWith(name))
          .flatMap(snapshot -> ((CounterSnapshot) snapshot).getDataPoints().stream())
          .mapToDouble(CounterSnapshot.CounterDataPointSnapshot::getValue)
          .sum();
    }

    @Override
    public void close() {
      loops.forEach(loop -> loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly());
    }
  }

  private List<NodeConfig> createConfigs(
      String name, List<ClusterConfig.Site> sites, boolean useTls) throws IOException {
    return ClusterInitializer.initialize(directory.resolve(name), sites, 4, 2, useTls)
        .nodes()
        .stream()
        .map(ClusterInitializer.NodeFile::config)
        .toList();
  }

  private List<NodeConfig> createConfigs(boolean useTls) throws IOException {
    return createConfigs("cluster", TestSupport.createSites(2, 1), useTls);
  }

  private List<NodeConfig> createSingleSiteConfigs() throws IOException {
    return createConfigs("cluster", TestSupport.createSites(1, 2), true);
  }

  private CuttableProxy insertProxy(TestNode sender, NodeConfig receiver) throws IOException {
    var proxy = new CuttableProxy(Endpoint.parse(receiver.node().peerEndpoint()));
    resources.add(proxy);
    sender.transport.overrideEndpoint(receiver.site(), receiver.node().id(), proxy.getEndpoint());
    return proxy;
  }

  private static void sendUntilDelivered(TestNode sender, TestNode receiver, String text)
      throws Exception {
    // Within a site, the destination is the shard that sends in the other direction.
    Address firstShard = receiver.transport.getNetwork(0).getAddress();
    Address destination = firstShard.site() == SENDER.site() ? firstShard : RECEIVER;
    waitUntil(
        text + " is delivered",
        () -> {
          sender.send(destination, text.getBytes(UTF_8), false);
          Delivery delivery = receiver.deliveries.poll(20, MILLISECONDS);
          return delivery != null && new String(delivery.content(), UTF_8).equals(text);
        });
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest(name = "useTls={0}")
  @ValueSource(booleans = {false, true})
  void deliversMessagesOfAnySizeOnTheDestinationLoop(boolean useTls) throws Exception {
    List<NodeConfig> configs = createConfigs(useTls);
    var sender = new TestNode(configs.get(0));
    var receiver = new TestNode(configs.get(1));
    var random = new Random(1);
    for (int length : List.of(0, 1, 600, 600, 128 << 10, 300_000, 20 << 20, 700)) {
      for (boolean isBulk : List.of(false, true)) {
        byte[] content = new byte[length];
        random.nextBytes(content);
        sender.send(RECEIVER, content, isBulk);

        Delivery delivery = receiver.takeDelivery();
        assertThat(delivery)
            .extracting(Delivery::source, Delivery::shard, Delivery::isOnShardLoop)
            .containsExactly(SENDER, 1, true);
        assertThat(Arrays.equals(delivery.content(), content)).as("length=%d", length).isTrue();
      }
    }
    assertThat(sender.getCounter("curie_peer_connections")).isEqualTo(2);
  }

  @Test
  void resolvesHostNamesAndVerifiesThemInCertificates() throws Exception {
    List<ClusterConfig.Site> sites =
        TestSupport.createSites(2, 1).stream().map(PeerTransportTest::useHostName).toList();
    List<NodeConfig> configs = createConfigs("cluster", sites, true);

    sendUntilDelivered(new TestNode(configs.get(0)), new TestNode(configs.get(1)), "by name");
  }

  private static ClusterConfig.Site useHostName(ClusterConfig.Site site) {
    ClusterConfig.Node node = site.nodes().getFirst();
    String endpoint = node.peerEndpoint().replace("127.0.0.1", "localhost");
    return new ClusterConfig.Site(
        site.name(),
        List.of(new ClusterConfig.Node(node.id(), node.zone(), endpoint, node.clientEndpoint())));
  }

  @Test
  void compressesAcrossFramesBetweenSites() throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    var sender = new TestNode(configs.get(0));
    var receiver = new TestNode(configs.get(1));
    byte[] content = new byte[10_000];
    new Random(2).nextBytes(content);
    for (int i = 0; i < 50; i++) {
      sender.send(RECEIVER, content, false);
      assertThat(receiver.takeDelivery().content()).isEqualTo(content);
    }
    assertThat(sender.getCounter("curie_peer_sent_bytes"))
        .isBetween(10_000.0, 20_000.0)
        .isEqualTo(receiver.getCounter("curie_peer_received_bytes"));
  }

  @Test
  void deliversWithinTheNodeWithoutSockets() throws Exception {
    var node = new TestNode(createConfigs(false).getFirst());
    for (int shard : List.of(0, 1)) {
      node.send(new Address(0, 0, shard), new byte[1], false);
      assertThat(node.takeDelivery())
          .extracting(Delivery::shard, Delivery::isOnShardLoop)
          .containsExactly(shard, true);
    }
    assertThat(node.getCounter("curie_peer_connections")).isZero();
  }

  @Test
  void reconnectsAfterTheReceiverRestarts() throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    var sender = new TestNode(configs.get(0));
    for (String run : List.of("first", "second")) {
      try (var receiver = new TestNode(configs.get(1))) {
        sendUntilDelivered(sender, receiver, run);
      }
    }
    assertThat(sender.getCounter("curie_peer_connections")).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void connectsIfOnlyOneSourceHasTheCurrentEndpoint(PeerNode.EndpointSource currentSource)
      throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    var sender = new TestNode(configs.get(0));
    for (PeerNode.EndpointSource source : PeerNode.EndpointSource.values()) {
      NodeConfig owner = configs.get(source == currentSource ? 1 : 0);
      sender.transport.setEndpoint(source, 1, 0, owner.node().peerEndpoint());
    }
    sendUntilDelivered(sender, new TestNode(configs.get(1)), "current");
  }

  @Test
  void refusesASecondProcessOfANodeUntilTheFirstStops() throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    NodeConfig config = configs.getFirst();
    var original = new TestNode(config);
    var receiver = new TestNode(configs.get(1));
    ClusterConfig.Node otherEndpoints = TestSupport.createSites(1, 1).getFirst().nodes().getFirst();
    var copy = new TestNode(config.withNode(0, otherEndpoints, config.dataDirectory()));
    CuttableProxy proxy = insertProxy(copy, configs.get(1));

    waitUntil(
        "the copy was refused twice",
        () -> {
          sendUntilDelivered(original, receiver, "original");
          copy.send(RECEIVER, new byte[1], false);
          return proxy.getConnectionCount() >= 3;
        });
    assertThat(copy.getCounter("curie_peer_connections")).isZero();
    assertThat(original.getCounter("curie_peer_connections")).isOne();

    original.close();
    sendUntilDelivered(copy, receiver, "copy");
  }

  @Test
  void refusesASecondProcessOfANodeThatNeverDialed() throws Exception {
    List<NodeConfig> configs = createSingleSiteConfigs();
    NodeConfig config = configs.get(1);
    var dialer = new TestNode(configs.get(0));
    var original = new TestNode(config);
    ClusterConfig.Node otherEndpoints = TestSupport.createSites(1, 2).getFirst().nodes().get(1);
    var copy = new TestNode(config.withNode(0, otherEndpoints, config.dataDirectory()));
    CuttableProxy proxy = insertProxy(copy, configs.get(0));

    waitUntil(
        "the copy was refused twice",
        () -> {
          sendUntilDelivered(dialer, original, "original");
          copy.send(SENDER, new byte[1], false);
          return proxy.getConnectionCount() >= 3;
        });

    assertThat(dialer.deliveries).isEmpty();
  }

  @ParameterizedTest(name = "dialerId={0}")
  @ValueSource(ints = {0, 1})
  void repliesOnTheSameConnectionWithinASite(int dialerId) throws Exception {
    List<NodeConfig> configs = createSingleSiteConfigs();
    var dialer = new TestNode(configs.get(dialerId));
    var acceptor = new TestNode(configs.get(1 - dialerId));

    sendUntilDelivered(dialer, acceptor, "request");
    sendUntilDelivered(acceptor, dialer, "reply");

    assertThat(dialer.getCounter("curie_peer_connections")).isOne();
    assertThat(acceptor.getCounter("curie_peer_connections")).isZero();
  }

  @Test
  void losesNoMessageWhenBothEndsDialAtOnce() throws Exception {
    List<NodeConfig> configs = createSingleSiteConfigs();
    var first = new TestNode(configs.get(0));
    var second = new TestNode(configs.get(1));
    for (byte number = 0; number < 100; number++) {
      first.send(SENDER.withNode(1), new byte[] {number}, false);
      second.send(SENDER, new byte[] {number}, false);

      assertThat(first.takeDelivery().content()).containsExactly(number);
      assertThat(second.takeDelivery().content()).containsExactly(number);
    }
  }

  @ParameterizedTest(name = "dialerId={0} isForwardCut={1} isReturnCut={2}")
  @CsvSource({"0, true, false", "0, false, true", "1, true, false", "1, true, true"})
  void replacesATwoWayConnectionThatLostBytes(
      int dialerId, boolean isForwardCut, boolean isReturnCut) throws Exception {
    List<NodeConfig> configs = createSingleSiteConfigs();
    var dialer = new TestNode(configs.get(dialerId));
    var acceptor = new TestNode(configs.get(1 - dialerId));
    CuttableProxy proxy = insertProxy(dialer, configs.get(1 - dialerId));
    sendUntilDelivered(dialer, acceptor, "before the cut");

    proxy.isForwardCut = isForwardCut;
    proxy.isReturnCut = isReturnCut;
    waitUntil(
        "the acceptor has dialed a replacement",
        () -> {
          acceptor.send(SENDER.withNode(dialerId), new byte[1], false);
          return acceptor.getCounter("curie_peer_connections") == 1;
        });

    sendUntilDelivered(dialer, acceptor, "request");
    sendUntilDelivered(acceptor, dialer, "reply");
  }

  @Test
  void returnsToTheReplacementAfterALateFrameOnTheCutConnection() throws Exception {
    List<NodeConfig> configs = createSingleSiteConfigs();
    var lower = new TestNode(configs.get(0));
    var higher = new TestNode(configs.get(1));
    CuttableProxy proxy = insertProxy(higher, configs.get(0));
    sendUntilDelivered(higher, lower, "before the cut");
    proxy.isForwardCut = true;
    proxy.returnDelay = new CompletableFuture<>();
    lower.send(SENDER.withNode(1), new byte[0], false);
    sendUntilDelivered(lower, higher, "on the replacement");

    proxy.returnDelay.complete(null);
    waitUntil("the late frame has arrived", () -> higher.takeDelivery().content().length == 0);

    sendUntilDelivered(higher, lower, "request");
  }

  @Test
  void reachesAllShardsOfANodeThroughOneConnection() throws Exception {
    List<NodeConfig> configs = createSingleSiteConfigs();
    var sender = new TestNode(configs.get(0));
    var receiver = new TestNode(configs.get(1));

    for (int shard : List.of(1, 0)) {
      sender.send(new Address(0, 1, shard), new byte[1], false);
      assertThat(receiver.takeDelivery())
          .extracting(Delivery::source, Delivery::shard, Delivery::isOnShardLoop)
          .containsExactly(SENDER, shard, true);
    }

    assertThat(sender.getCounter("curie_peer_connections")).isOne();
  }

  @ParameterizedTest(name = "shard={0}")
  @ValueSource(ints = {0, 1})
  void reportsAPeerThatRefusesConnections(int shard) throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    var sender = new TestNode(configs.get(0));
    BlockingQueue<Address> unreachablePeers = new LinkedBlockingQueue<>();
    sender
        .loops
        .getFirst()
        .execute(
            () -> sender.transport.getNetwork(0).setUnreachableListener(unreachablePeers::add));
    var peer = new Address(configs.get(1).site(), configs.get(1).node().id(), shard);
    sender.send(peer, new byte[1], false);
    assertThat(unreachablePeers.poll(10, SECONDS)).isEqualTo(peer);
  }

  @Test
  void replacesAConnectionThatWentSilent() throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    var sender = new TestNode(configs.get(0));
    var receiver = new TestNode(configs.get(1));
    CuttableProxy proxy = insertProxy(sender, configs.get(1));
    sendUntilDelivered(sender, receiver, "before the cut");

    proxy.isForwardCut = true;
    waitUntil(
        "two attempts are lost",
        () -> {
          sender.send(RECEIVER, new byte[1], false);
          return proxy.getConnectionCount() >= 3;
        });
    proxy.isForwardCut = false;

    sendUntilDelivered(sender, receiver, "after the heal");
    assertThat(sender.getCounter("curie_peer_connections")).isEqualTo(2);
  }

  @Test
  void keepsSendingWhenOnlyTheReturnPathIsCut() throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    var sender = new TestNode(configs.get(0));
    var receiver = new TestNode(configs.get(1));
    CuttableProxy proxy = insertProxy(sender, configs.get(1));
    sender.send(RECEIVER, new byte[1], false);
    receiver.takeDelivery();

    proxy.isReturnCut = true;
    waitUntil(
        "the sender has tried two replacements",
        () -> {
          sender.send(RECEIVER, new byte[1], false);
          receiver.takeDelivery();
          return proxy.getConnectionCount() >= 3;
        });

    assertThat(sender.getCounter("curie_peer_connections")).isEqualTo(1);
  }

  @Test
  void dropsMessagesWhenTheSendBufferIsFull() throws Exception {
    List<NodeConfig> configs = createConfigs(false);
    var sender = new TestNode(configs.get(0));
    var message = new TestMessage(new byte[1 << 20], false);
    sender
        .loops
        .getFirst()
        .submit(
            () -> {
              for (int i = 0; i < 40; i++) {
                sender.transport.getNetwork(0).send(RECEIVER, message);
              }
            })
        .sync();

    assertThat(sender.getCounter("curie_peer_dropped_messages")).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "authority", "host name", "partition count"})
  void refusesAPeerWithAnother(String difference) throws Exception {
    List<ClusterConfig.Site> sites = TestSupport.createSites(2, 1);
    List<NodeConfig> configs = createConfigs("cluster", sites, true);
    NodeConfig own = configs.getFirst();
    NodeConfig foreign = createConfigs("foreign", sites, true).getFirst();
    var sender =
        new TestNode(
            switch (difference) {
              case "secret" -> foreign.withTls(own.tls());
              case "host name" -> own;
              case "authority" ->
                  own.withTls(
                      new NodeConfig.Tls(
                          own.tls().caCertificate(),
                          foreign.tls().certificate(),
                          foreign.tls().privateKey()));
              default ->
                  new NodeConfig(
                      0,
                      own.node(),
                      own.dataDirectory(),
                      new ClusterConfig(sites, 8, 2, own.cluster().secrets()),
                      null,
                      null,
                      own.tls(),
                      null,
                      8,
                      0,
                      own.scrubPeriodMinutes(),
                      own.changeFeedHours(),
                      own.backlogTimeoutSeconds(),
                      own.startUnconfirmed(),
                      List.of());
            });
    var receiver = new TestNode(configs.get(1));
    CuttableProxy proxy = insertProxy(sender, configs.get(1));

    if (difference.equals("host name")) {
      // Only the proxy is dialed; the receiver's certificate lacks this advertised name.
      sender.transport.setEndpoint(PeerNode.EndpointSource.CONFIGURATION, 1, 0, "other.invalid:1");
    }

    waitUntil(
        "three attempts were made",
        () -> {
          sender.send(RECEIVER, new byte[1], false);
          return proxy.getConnectionCount() >= 3;
        });

    assertThat(receiver.deliveries).isEmpty();
    assertThat(sender.getCounter("curie_peer_connections")).isZero();
  }
}
