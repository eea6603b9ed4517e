package io.curie.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.ControlMessage;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.Environment;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Tuning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Runs parts of the control plane in 1 ms steps, over a network that loses and reorders. */
public final class TestNetwork implements Clock {
  private record Process(Scheduler scheduler, BiConsumer<Address, ControlMessage> receiver) {}

  private final ClusterConfig cluster;
  private final SplittableRandom random;
  private final Map<Address, Process> processes = new LinkedHashMap<>();
  private final TreeMap<Long, List<Runnable>> deliveries = new TreeMap<>();
  private double faultProbability;
  private long nowMillis;
  private int messageCount;

  public TestNetwork(ClusterConfig cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Returns one site whose node {@code id} is in zone {@code id % zoneCount}. */
  public static ClusterConfig createCluster(
      int nodeCount, int zoneCount, int partitionCount, int shardCount) {
    List<Node> nodes =
        IntStream.range(0, nodeCount).mapToObj(id -> createNode(id, zoneCount)).toList();
    return new ClusterConfig(
        List.of(new ClusterConfig.Site("site0", nodes)), partitionCount, shardCount, new byte[0]);
  }

  public static Node createNode(int id, int zoneCount) {
    return new Node(id, "zone" + id % zoneCount, "node" + id + ":1", "node" + id + ":2");
  }

  /** Sets the probability that a message is lost, that it is sent twice, and that it is late. */
  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  public int getMessageCount() {
    return messageCount;
  }

  /** Starts a process at {@code address}, replacing any earlier one and its timers. */
  public Environment startProcess(Address address, BiConsumer<Address, ControlMessage> receiver) {
    var scheduler = new Scheduler(this);
    processes.put(address, new Process(scheduler, receiver));
    var network =
        new Network() {
          @Override
          public void send(Address destination, Message message) {
            transmit(address, destination, message);
          }

          @Override
          public void setEndpoint(int site, int node, String endpoint) {}
        };
    return new Environment(
        address, cluster, Tuning.DEFAULT, this, scheduler, random.split(), network);
  }

  public void stopProcess(Address address) {
    processes.remove(address);
  }

  public void runMillis(int millis) {
    for (int step = 0; step < millis; step++) {
      List<Runnable> due = deliveries.remove(++nowMillis);
      if (due != null) {
        due.forEach(Runnable::run);
      }
      processes.values().forEach(process -> process.scheduler().runTasks());
    }
  }

  @Override
  public long getMonotonicNanos() {
    return nowMillis * 1_000_000;
  }

  @Override
  public long getWallMillis() {
    return nowMillis;
  }

  private void transmit(Address source, Address destination, Message message) {
    messageCount++;
    var writer = new ByteWriter();
    ControlMessageCodec.encode((ControlMessage) message, writer);
    ControlMessage decoded = ControlMessageCodec.decode(new ByteReader(writer.toByteArray()));
    assertThat(decoded).isEqualTo(message);
    for (int copyCount = drawFault() ? 2 : 1; copyCount > 0; copyCount--) {
      if (!drawFault()) {
        long dueMillis = nowMillis + 1 + (drawFault() ? random.nextInt(300) : 0);
        deliveries
            .computeIfAbsent(dueMillis, _ -> new ArrayList<>())
            .add(
                () -> {
                  Process process = processes.get(destination);
                  if (process != null) {
                    process.receiver().accept(source, decoded);
                  }
                });
      }
    }
  }

  private boolean drawFault() {
    return random.nextDouble() < faultProbability;
  }
}
