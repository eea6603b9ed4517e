package io.curie.server.peer;

import io.curie.protocol.FormatVersion;
import io.curie.server.net.Endpoint;
import io.curie.server.peer.Handshake.Hello;
import io.curie.server.peer.Handshake.RefusedException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The known endpoints of another node, and the one process that may act as it. Thread-safe. */
final class PeerNode {
  /** Where an endpoint comes from, in the order in which they are tried. Each may be outdated. */
  enum EndpointSource {
    HANDSHAKE,
    LAYOUT,
    CONFIGURATION
  }

  /** A process that has sent nothing for this long may have lost power, and can be replaced. */
  private static final long PROCESS_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Map<EndpointSource, Endpoint> endpoints = new EnumMap<>(EndpointSource.class);
  private final Set<PeerConnection> connections = new HashSet<>();
  private volatile @Nullable Endpoint dialOverride;
  private @Nullable Hello process;
  private volatile int version = FormatVersion.OLDEST_PEER;
  private long lastReceiveNanos;

  synchronized void setEndpoint(EndpointSource source, Endpoint endpoint) {
    endpoints.put(source, endpoint);
  }

  /** Returns the endpoint to try after {@code failureCount} failed attempts, if any is known. */
  synchronized @Nullable Endpoint chooseEndpoint(int failureCount) {
    List<Endpoint> candidates = endpoints.values().stream().distinct().toList();
    return candidates.isEmpty()
        ? null
        : candidates.get(Math.floorMod(failureCount, candidates.size()));
  }

  void setDialOverride(Endpoint endpoint) {
    dialOverride = endpoint;
  }

  @Nullable Endpoint getDialOverride() {
    return dialOverride;
  }

  /** Refuses {@code hello} while another process of this node is connected and sending. */
  synchronized void checkProcess(Hello hello) throws RefusedException {
    if (process != null
        && process.processId() != hello.processId()
        && !connections.isEmpty()
        && System.nanoTime() - lastReceiveNanos < PROCESS_TIMEOUT_NANOS) {
      throw new RefusedException(
          "node %d of site %d already runs at %s; stop its second process at %s"
              .formatted(
                  hello.source().node(),
                  hello.source().site(),
                  process.endpoint(),
                  hello.endpoint()));
    }
  }

  /** Registers an authenticated connection, and closes those of the process that it replaces. */
  synchronized void addConnection(Hello hello, int handshakeVersion, PeerConnection connection)
      throws RefusedException {
    checkProcess(hello);
    if (process != null && process.processId() != hello.processId()) {
      List.copyOf(connections).forEach(PeerConnection::close);
    }
    process = hello;
    version = handshakeVersion;
    connections.add(connection);
    connection.channel.closeFuture().addListener(_ -> removeConnection(connection));
    recordReceive();
  }

  /** Returns the wire version of the last handshake. */
  int getVersion() {
    return version;
  }

  synchronized void closeIfOlderThan(int minVersion) {
    if (version < minVersion) {
      List.copyOf(connections).forEach(PeerConnection::close);
    }
  }

  synchronized void recordReceive() {
    lastReceiveNanos = System.nanoTime();
  }

  private synchronized void removeConnection(PeerConnection connection) {
    connections.remove(connection);
  }
}
