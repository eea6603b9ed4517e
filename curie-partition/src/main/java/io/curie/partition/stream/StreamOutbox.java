package io.curie.partition.stream;

import com.google.common.collect.Lists;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** Combines the runs, seals and acknowledgments of a shard's leaders, by destination. */
public final class StreamOutbox {
  /** Leaders seal an epoch in different iterations, and more leaders take longer. */
  private static final long DELAY_NANOS_PER_LEADER = 200_000;

  private static final long MAX_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private final Environment environment;
  private final IntSupplier leaderCount;
  private final Runnable batchTrigger;
  private final Runnable acknowledgmentTrigger;
  private final Map<Address, List<BatchPart>> parts = new LinkedHashMap<>();
  private final Map<Address, List<TimedAcknowledgment>> acknowledgments = new LinkedHashMap<>();

  public StreamOutbox(Environment environment, IntSupplier leaderCount) {
    this.environment = environment;
    this.leaderCount = leaderCount;
    batchTrigger = environment.scheduler().createTrigger(this::sendBatches);
    acknowledgmentTrigger = environment.scheduler().createTrigger(this::sendAcknowledgments);
  }

  void addPart(Address destination, BatchPart part) {
    if (parts.isEmpty()) {
      long delayNanos = Math.min(MAX_DELAY_NANOS, DELAY_NANOS_PER_LEADER * leaderCount.getAsInt());
      environment.scheduler().schedule(Duration.ofNanos(delayNanos), batchTrigger);
    }
    parts.computeIfAbsent(destination, _ -> new ArrayList<>()).add(part);
  }

  void addAcknowledgment(Address destination, TimedAcknowledgment acknowledgment) {
    acknowledgments.computeIfAbsent(destination, _ -> new ArrayList<>()).add(acknowledgment);
    acknowledgmentTrigger.run();
  }

  /** Sends all waiting parts. */
  void sendBatches() {
    while (!parts.isEmpty()) {
      List<BatchPart> first = parts.values().iterator().next();
      Map<Address, List<BatchPart>> group = new LinkedHashMap<>();
      var sites = new BitSet();
      parts.forEach(
          (destination, other) -> {
            if (!sites.get(destination.site()) && listRuns(other).equals(listRuns(first))) {
              sites.set(destination.site());
              group.put(destination, other);
            }
          });
      parts.keySet().removeAll(group.keySet());
      sendInChunks(listRuns(first), group);
    }
  }

  /** A slow link would take seconds for a message with the backlog of all partitions. */
  private void sendInChunks(List<SealedRun> runs, Map<Address, List<BatchPart>> group) {
    int startIndex = 0;
    long byteCount = 0;
    for (int endIndex = 1; endIndex <= runs.size(); endIndex++) {
      byteCount += runs.get(endIndex - 1).run().getByteCount();
      if (endIndex == runs.size() || byteCount >= environment.tuning().chunkBytes()) {
        sendBatch(runs, group, startIndex, endIndex);
        startIndex = endIndex;
        byteCount = 0;
      }
    }
  }

  private void sendBatch(
      List<SealedRun> runs, Map<Address, List<BatchPart>> group, int startIndex, int endIndex) {
    Map<Integer, List<Long>> subscriptionIdsBySite = new TreeMap<>();
    group.forEach(
        (destination, siteParts) ->
            subscriptionIdsBySite.put(
                destination.site(),
                Lists.transform(
                    siteParts.subList(startIndex, endIndex), BatchPart::subscriptionId)));
    var batch = new StreamMessage.Batch(runs.subList(startIndex, endIndex), subscriptionIdsBySite);
    group.keySet().forEach(destination -> environment.network().send(destination, batch));
  }

  private static List<SealedRun> listRuns(List<BatchPart> siteParts) {
    return Lists.transform(siteParts, BatchPart::content);
  }

  private void sendAcknowledgments() {
    acknowledgments.forEach(
        (destination, items) -> {
          var timed = new StreamMessage.Acknowledgments(items);
          boolean mayHaveTimes = environment.canSend(destination, FormatVersion.V6);
          environment.network().send(destination, mayHaveTimes ? timed : timed.removeTimes());
        });
    acknowledgments.clear();
  }
}
