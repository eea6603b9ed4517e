package io.curie.bench.site;

import com.google.common.net.HostAndPort;
import io.curie.bench.measure.Clock;
import io.curie.bench.measure.OperationClass;
import io.curie.bench.measure.Phase;
import io.curie.protocol.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Times TCP handshakes with random nodes of a site. A node's kernel answers them, so they show what
 * the machines and the network add to every round trip.
 */
final class EchoProbe implements AutoCloseable {
  private static final long INTERVAL_MICROS = 20_000;
  private static final int TIMEOUT_MILLIS = 3000;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** A slow handshake must not postpone the next ones, which would hide its cause. */
  private final ExecutorService connectors = Executors.newCachedThreadPool();

  /**
   * Starts to probe {@code nodes}, if there are any. All {@code processCount} together have a fixed
   * rate.
   */
  EchoProbe(List<Topology.Node> nodes, Phase phase, int processCount) {
    List<InetSocketAddress> addresses =
        nodes.stream()
            .map(node -> HostAndPort.fromString(node.clientEndpoint()))
            .map(endpoint -> new InetSocketAddress(endpoint.getHost(), endpoint.getPort()))
            .toList();
    if (addresses.isEmpty()) {
      return;
    }
    Runnable probe =
        () ->
            timeHandshake(
                addresses.get(ThreadLocalRandom.current().nextInt(addresses.size())), phase);
    var _ =
        timer.scheduleAtFixedRate(
            () -> connectors.execute(probe),
            0,
            INTERVAL_MICROS * processCount,
            TimeUnit.MICROSECONDS);
  }

  private static void timeHandshake(InetSocketAddress address, Phase phase) {
    try (var socket = new Socket()) {
      long startNanos = Clock.getNanos();
      socket.connect(address, TIMEOUT_MILLIS);
      phase.recordSuccess(OperationClass.ECHO, 0, Clock.getNanos() - startNanos);
    } catch (IOException _) {
      // The node is down.
    }
  }

  @Override
  public void close() {
    timer.close();
    connectors.shutdown();
  }
}
