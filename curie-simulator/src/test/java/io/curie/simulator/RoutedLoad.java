package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** An open loop on site 0 that chooses its nodes by the topology, as the Java client does. */
final class RoutedLoad {
  private static final int KEY_COUNT = 1000;
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);

  private record Sample(long startNanos, long latencyNanos) {}

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private final List<Sample> samples = new ArrayList<>();
  private final Set<ErrorCode> errors = EnumSet.noneOf(ErrorCode.class);
  private Topology topology;
  private long topologyNanos;
  private double requestsPerSecond;

  RoutedLoad(SimulatedCluster cluster, double requestsPerSecond) {
    this.cluster = cluster;
    this.requestsPerSecond = requestsPerSecond;
    events = cluster.getEvents();
    random = cluster.splitRandom();
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(cluster.call(0, createWrite("k" + index))).isInstanceOf(Response.Written.class);
    }
    topology = (Topology) cluster.call(0, new Request.GetTopology());
    refreshTopology();
    sendRequest();
  }

  /** Stops sending, waits for the responses, and returns their error codes. */
  Set<ErrorCode> stopLoad() {
    requestsPerSecond = 0;
    cluster.awaitResponses();
    return errors;
  }

  /**
   * Returns the p99 of the requests that started in the {@code seconds} after {@code startNanos}. A
   * failed request counts as endless.
   */
  double computeP99Millis(long startNanos, double seconds) {
    long[] latencies =
        samples.stream()
            .filter(
                sample ->
                    sample.startNanos >= startNanos
                        && sample.startNanos < startNanos + seconds * 1e9)
            .mapToLong(Sample::latencyNanos)
            .sorted()
            .toArray();
    return latencies[latencies.length * 99 / 100] / 1e6;
  }

  private void refreshTopology() {
    if (requestsPerSecond == 0) {
      return;
    }
    long startNanos = events.getNowNanos();
    cluster.submit(
        0,
        new Request.GetTopology(),
        response -> {
          if (response instanceof Topology received && startNanos > topologyNanos) {
            topology = received;
            topologyNanos = startNanos;
          }
        });
    events.schedule(REFRESH_INTERVAL, this::refreshTopology);
  }

  private void sendRequest() {
    if (requestsPerSecond == 0) {
      return;
    }
    String key = "k" + random.nextInt(KEY_COUNT);
    int partition = Partitioner.getPartition(TABLE, key, topology.getPartitionCount());
    SimulatedNode node = cluster.getNodes(0).get(topology.leaderNodeIds()[partition]);
    while (!node.isRunning()) {
      node = random.chooseElement(cluster.getNodes(0));
    }
    long startNanos = events.getNowNanos();
    cluster.submit(
        node,
        createRequest(key),
        response -> {
          long latencyNanos = events.getNowNanos() - startNanos;
          if (response instanceof Response.Failure failure) {
            errors.add(failure.code());
            latencyNanos = Long.MAX_VALUE;
          }
          samples.add(new Sample(startNanos, latencyNanos));
        });
    events.schedule((long) (random.nextExponential() * 1e9 / requestsPerSecond), this::sendRequest);
  }

  private String drawStatus() {
    return "status" + random.nextInt(500);
  }

  private Request createWrite(String key) {
    return new Request.UpdateRecord(
        TABLE, key, Update.builder().set("status", drawStatus()).build(), null);
  }

  private Request createRequest(String key) {
    return switch (random.nextInt(5)) {
      case 0 ->
          new Request.Query(
              TABLE, INDEX, Where.equal("status", drawStatus()), Order.ANY, 10, null, null);
      case 1 -> createWrite(key);
      default -> new Request.Get(TABLE, key, null);
    };
  }
}
