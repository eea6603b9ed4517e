package io.curie.simulator;

import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.shard.rpc.RequestMessage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The messages and frames that site 0 sends. A frame has one link's messages of one instant. */
final class SiteMessageCounts {
  private final EventQueue events;
  private final Map<String, Integer> sentCountsByType = new TreeMap<>();
  private final Map<Integer, Integer> receivedCountsByNode = new HashMap<>();
  private final Map<List<Address>, Long> flushNanosByLink = new HashMap<>();
  private int frameCount;

  private SiteMessageCounts(EventQueue events) {
    this.events = events;
  }

  static SiteMessageCounts countDuring(SimulatedCluster cluster, Runnable action) {
    var counts = new SiteMessageCounts(cluster.getEvents());
    Runnable observerRemover = cluster.getNetwork().addObserver(counts::addMessage);
    action.run();
    observerRemover.run();
    return counts;
  }

  private void addMessage(Address source, Address destination, Message message) {
    if (destination.site() == 0) {
      receivedCountsByNode.merge(destination.node(), 1, Integer::sum);
    }
    if (source.site() == 0) {
      Object content = message instanceof RequestMessage.Call call ? call.request() : message;
      sentCountsByType.merge(content.getClass().getSimpleName(), 1, Integer::sum);
      Long lastNanos = flushNanosByLink.put(List.of(source, destination), events.getNowNanos());
      if (lastNanos == null || lastNanos != events.getNowNanos()) {
        frameCount++;
      }
    }
  }

  int getMessageCount() {
    return sentCountsByType.values().stream().mapToInt(count -> count).sum();
  }

  int getFrameCount() {
    return frameCount;
  }

  /** Returns the messages that the busiest node has received, divided by the nodes' mean. */
  double getBusiestReceiverRatio() {
    return Collections.max(receivedCountsByNode.values())
        / receivedCountsByNode.values().stream().mapToInt(count -> count).average().orElseThrow();
  }

  /** Lists the counts per request, without the types that have under 1% of the messages. */
  String describe(double requestCount) {
    return "frames=%.2f total=%.2f busiest_receiver_ratio=%.2f"
            .formatted(
                frameCount / requestCount,
                getMessageCount() / requestCount,
                getBusiestReceiverRatio())
        + sentCountsByType.entrySet().stream()
            .filter(type -> type.getValue() >= getMessageCount() / 100)
            .map(type -> " %s=%.2f".formatted(type.getKey(), type.getValue() / requestCount))
            .collect(Collectors.joining());
  }
}
