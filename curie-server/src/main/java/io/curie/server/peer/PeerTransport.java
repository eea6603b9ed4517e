package io.curie.server.peer;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Message;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.server.net.ConnectionQuota;
import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.TlsContexts;
import io.curie.server.peer.PeerNode.EndpointSource;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of the transport that all shards of a node share. Thread-safe. */
public final class PeerTransport {
  /** A connection that has not completed its handshake by then is closed. */
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_HANDSHAKE_COUNT = 4096;
  private static final double HANDSHAKE_DESCRIPTOR_SHARE = 0.125;

  /** Converts messages to and from a self-delimiting encoding. */
  public record Codec(
      BiConsumer<Message, ByteWriter> encoder, Function<ByteReader, Message> decoder) {}

  private record NodeKey(int site, int node) {}

  private final int site;
  private final ClusterConfig.Node node;
  private final Handshake handshake;
  private final Codec codec;
  private final @Nullable TlsContexts tls;
  private final List<PeerMetrics> metricsBySite;
  private final List<ShardNetwork> networks;
  private final long processId = new SecureRandom().nextLong();
  private final Map<NodeKey, PeerNode> peers = new ConcurrentHashMap<>();
  private final ConnectionQuota handshakeQuota =
      new ConnectionQuota(MAX_HANDSHAKE_COUNT, HANDSHAKE_DESCRIPTOR_SHARE);
  private final AtomicLong lastWarningNanos =
      new AtomicLong(System.nanoTime() - WARNING_INTERVAL_NANOS);

  public PeerTransport(
      ClusterConfig cluster,
      int site,
      ClusterConfig.Node node,
      List<ShardLoop> loops,
      Codec codec,
      @Nullable TlsContexts tls,
      PrometheusRegistry registry) {
    this.site = site;
    this.node = node;
    this.codec = codec;
    this.tls = tls;
    handshake = new Handshake(cluster);
    metricsBySite = PeerMetrics.register(cluster, registry);
    for (int index = 0; index < cluster.sites().size(); index++) {
      for (ClusterConfig.Node peer : cluster.sites().get(index).nodes()) {
        setEndpoint(EndpointSource.CONFIGURATION, index, peer.id(), peer.peerEndpoint());
      }
    }
    var memory = MemoryBudget.forShard(loops.size());
    networks =
        IntStream.range(0, loops.size())
            .mapToObj(
                shard ->
                    new ShardNetwork(
                        this, new Address(site, node.id(), shard), loops.get(shard), memory))
            .toList();
  }

  public ShardNetwork getNetwork(int shard) {
    return networks.get(shard);
  }

  /** Makes connections to the given node go to {@code endpoint}, whatever the node advertises. */
  public void overrideEndpoint(int peerSite, int peerNode, Endpoint endpoint) {
    getPeer(peerSite, peerNode).setDialOverride(endpoint);
  }

  /** Serves a connection that the peer listener accepted. */
  public void accept(Channel channel) {
    if (!handshakeQuota.admit(channel)) {
      return;
    }
    if (tls != null) {
      tls.secureInboundPeer(channel);
    }
    channel.pipeline().addLast(new InboundConnection(this, channel));
  }

  /** Records that the dialer of {@code channel} has proved {@code hello}. */
  void recordAccepted(Handshake.Hello hello, Channel channel) {
    handshakeQuota.release(channel);
    Address source = hello.source();
    // A node that is joining needs replies before any configuration lists it.
    setEndpoint(EndpointSource.HANDSHAKE, source.site(), source.node(), hello.endpoint());
  }

  void setEndpoint(EndpointSource source, int peerSite, int peerNode, String endpoint) {
    try {
      getPeer(peerSite, peerNode).setEndpoint(source, Endpoint.parse(endpoint));
    } catch (IllegalArgumentException e) {
      // The endpoint comes from an operator through a replicated log, so it must not stop nodes.
      LOG.warn("the peer endpoint of node {} of site {} {}", peerNode, peerSite, e.getMessage());
    }
  }

  int getHandshakeVersion(Address peer) {
    return peer.site() == site && peer.node() == node.id()
        ? FormatVersion.CURRENT
        : getPeer(peer).getVersion();
  }

  /** Disconnects and refuses the nodes of {@code peerSite} that lack {@code version}. */
  void raiseMinVersion(int peerSite, int version) {
    handshake.raiseMinVersion(peerSite, version);
    peers.forEach(
        (key, peer) -> {
          if (key.site() == peerSite) {
            peer.closeIfOlderThan(version);
          }
        });
  }

  PeerNode getPeer(Address address) {
    return getPeer(address.site(), address.node());
  }

  private PeerNode getPeer(int peerSite, int peerNode) {
    return peers.computeIfAbsent(new NodeKey(peerSite, peerNode), _ -> new PeerNode());
  }

  /** Adds TLS. The certificate must name the advertised host, even if a proxy was dialed. */
  void secureOutbound(Channel channel, Endpoint advertised) {
    if (tls != null) {
      tls.secureOutboundPeer(channel, advertised);
    }
  }

  byte[] createHello(Route route) {
    return handshake.createHello(
        new Handshake.Hello(
            route.local(), route.remote(), route.isBulk(), node.peerEndpoint(), processId));
  }

  Handshake.Acceptance acceptHello(byte[] hello) throws Handshake.RefusedException {
    Handshake.Acceptance acceptance = handshake.acceptHello(hello, site, node.id(), processId);
    getPeer(acceptance.hello().source()).checkProcess(acceptance.hello());
    return acceptance;
  }

  int getShardCount() {
    return networks.size();
  }

  Handshake getHandshake() {
    return handshake;
  }

  Codec getCodec() {
    return codec;
  }

  PeerMetrics getMetrics(int peerSite) {
    return metricsBySite.get(peerSite);
  }

  /** Logs why a connection closes, at a bounded rate, because dialers retry. */
  void logConnectionError(Channel channel, Throwable cause) {
    Throwable reason =
        cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
    boolean isDisconnection = reason instanceof IOException && !(reason instanceof SSLException);
    long nowNanos = System.nanoTime();
    long lastNanos = lastWarningNanos.get();
    if (!isDisconnection
        && nowNanos - lastNanos >= WARNING_INTERVAL_NANOS
        && lastWarningNanos.compareAndSet(lastNanos, nowNanos)) {
      LOG.warn(
          "closing the peer connection with {}: {}",
          channel.remoteAddress(),
          describeError(reason));
    }
  }

  /**
   * BoringSSL reports a rejected certificate as a general problem, with the reason as its cause.
   */
  private static String describeError(Throwable error) {
    return error instanceof SSLException && error.getCause() != null
        ? error + ": " + error.getCause()
        : error.toString();
  }
}
