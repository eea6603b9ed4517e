package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/**
 * Counts the messages that one of two sites sends, by site size, and prints them. Each node has one
 * shard and leads four partitions. {@code -DnodeCounts=3,40,100} chooses the sizes.
 */
final class MessageCountTest {
  private static final int PARTITIONS_PER_NODE = 4;
  private static final int REQUESTS_PER_NODE = 200;
  private static final int RARE_TERM_SPAN = 60;
  private static final Duration WINDOW = Duration.ofSeconds(1);

  /** Messages within one window. */
  private static final class Counts {
    final Map<String, Integer> sentByType = new TreeMap<>();
    final Map<Integer, Integer> handledByNode = new HashMap<>();
    int sentCount;

    void addMessage(Address source, Address destination, Message message) {
      if (source.site() == 0) {
        sentCount++;
        String type = message.getClass().getName();
        sentByType.merge(
            type.substring(type.lastIndexOf('.') + 1).replace("Message$", "."), 1, Integer::sum);
        handledByNode.merge(source.node(), 1, Integer::sum);
      }
      if (destination.site() == 0) {
        handledByNode.merge(destination.node(), 1, Integer::sum);
      }
    }
  }

  @Test
  void messagesPerIdleNodeAndPerRequestDoNotGrowWithTheSite() {
    List<Map<String, Double>> results =
        Arrays.stream(System.getProperty("nodeCounts", "12,24").split(","))
            .map(nodeCount -> measureSite(Integer.parseInt(nodeCount)))
            .toList();
    // A site of 3 is no reference: a request often arrives at a replica, which saves its
    // forwarding.
    for (String name : List.of("idle", "get", "update", "lookup", "page")) {
      assertThat(results.getLast().get(name))
          .as(name)
          .isLessThan(1.2 * results.get(results.size() - 2).get(name));
    }
  }

  /**
   * The limits are about 15% above the counts. A change that lowers those should lower them too.
   */
  @Test
  void registryMixWithRemoteWritesStaysWithinItsFramesAndMessagesAt40Nodes() {
    int requestsPerSecond = 40 * 1000;
    var window = Duration.ofMillis(300);
    SimulatedCluster cluster = RegistryMixBenchmark.createCluster(40, PARTITIONS_PER_NODE);
    var load = new RegistryLoad(cluster, /* caseCount= */ 4000);
    load.setVariant(RegistryLoad.Variant.JAVA);
    load.sendRequests(requestsPerSecond, Duration.ofMillis(1200));

    var counts =
        SiteMessageCounts.countDuring(cluster, () -> load.sendRequests(requestsPerSecond, window));

    double requestCount = requestsPerSecond * window.toMillis() / 1e3;
    String description = counts.describe(requestCount);
    System.out.println("nodes=40 mix " + description);
    assertThat(counts.getFrameCount() / requestCount).as(description).isLessThan(2.6);
    assertThat(counts.getMessageCount() / requestCount).as(description).isLessThan(2.7);
  }

  private static Map<String, Double> measureSite(int nodeCount) {
    var settings =
        ClusterSettings.of(2, nodeCount, PARTITIONS_PER_NODE * nodeCount, 1, Tuning.DEFAULT);
    var cluster = new SimulatedCluster(1, settings);
    Schema.createTable(cluster, /* hasSafeWrites= */ false);
    cluster.getEvents().runFor(WINDOW);
    int requestCount = REQUESTS_PER_NODE * nodeCount;
    Where where = Where.equal("status", "open");
    Map<String, IntFunction<Request>> workloads = new LinkedHashMap<>();
    workloads.put(
        "update",
        index -> new Request.UpdateRecord(Schema.TABLE, "k" + index, createUpdate(index), null));
    workloads.put("get", index -> new Request.Get(Schema.TABLE, "k" + index, null));
    workloads.put("page", _ -> createQuery("open"));
    workloads.put("count", _ -> new Request.Count(Schema.TABLE, Schema.INDEX, where, null));
    workloads.put("lookup", index -> createQuery("unique" + (index / 4 * 4 + 1)));
    workloads.put("rare_page", index -> createQuery("rare" + index / RARE_TERM_SPAN));

    Map<String, Double> results = new HashMap<>();
    Counts idle = countMessages(cluster);
    results.put("idle", printCounts(nodeCount, "idle", idle, Map.of(), nodeCount));
    workloads.forEach(
        (name, factory) -> {
          // The first window lets the gateways learn, and fills the term directories.
          for (int index = 0; index < 2 * requestCount; index++) {
            Request request = factory.apply(index % requestCount);
            cluster
                .getEvents()
                .schedule(
                    WINDOW.toNanos() * index / requestCount,
                    () ->
                        cluster.submit(
                            0,
                            request,
                            response ->
                                assertThat(response).isNotInstanceOf(Response.Failure.class)));
          }
          cluster.getEvents().runFor(WINDOW);
          results.put(
              name,
              printCounts(nodeCount, name, countMessages(cluster), idle.sentByType, requestCount));
          cluster.getEvents().runFor(WINDOW.multipliedBy(2));
        });
    return results;
  }

  /** Half of the records share a term, a quarter has one each, and the rest have terms of 15. */
  private static Update createUpdate(int index) {
    String status =
        switch (index % 4) {
          case 1 -> "unique" + index;
          case 3 -> "rare" + index / RARE_TERM_SPAN;
          default -> "open";
        };
    return Update.builder().set("status", status).build();
  }

  private static Request createQuery(String status) {
    return new Request.Query(
        Schema.TABLE, Schema.INDEX, Where.equal("status", status), Order.ANY, 20, null, null);
  }

  private static Counts countMessages(SimulatedCluster cluster) {
    var counts = new Counts();
    Runnable removeObserver = cluster.getNetwork().addObserver(counts::addMessage);
    cluster.getEvents().runFor(WINDOW);
    removeObserver.run();
    return counts;
  }

  /** Prints and returns the messages beyond {@code reference}, divided by {@code divisor}. */
  private static double printCounts(
      int nodeCount, String name, Counts counts, Map<String, Integer> reference, double divisor) {
    double total =
        (counts.sentCount - reference.values().stream().mapToInt(count -> count).sum()) / divisor;
    var line = new StringBuilder();
    counts.sentByType.forEach(
        (type, count) -> {
          double share = (count - reference.getOrDefault(type, 0)) / divisor;
          if (share >= total / 100) {
            line.append(" %s=%.2f".formatted(type, share));
          }
        });
    System.out.printf(
        "nodes=%d %s total=%.2f busiest_node=%d/s%s%n",
        nodeCount, name, total, Collections.max(counts.handledByNode.values()), line);
    return total;
  }
}
