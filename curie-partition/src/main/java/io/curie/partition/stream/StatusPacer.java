package io.curie.partition.stream;

import io.curie.partition.stream.StreamMessage.KeepAlive;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the periodic statuses of a shard's leaders, which would otherwise take a third of the time
 * of a shard with hundreds of them. The leaders take turns, and the others share one {@link
 * KeepAlive} per destination.
 */
public final class StatusPacer {
  /** Bounds the time in which a lost status is repeated. */
  private static final int MAX_ROUNDS_PER_STATUS = 10;

  private final Environment environment;
  private final Runnable sendTrigger;
  private final Map<Integer, StreamExchange> exchangesByPartition = new LinkedHashMap<>();
  private final Map<Address, BitSet> partitionsByDestination = new LinkedHashMap<>();

  public StatusPacer(Environment environment) {
    this.environment = environment;
    sendTrigger = environment.scheduler().createTrigger(this::sendKeepAlives);
  }

  public int getLeaderCount() {
    return exchangesByPartition.size();
  }

  public void addLeader(int partition, StreamExchange exchange) {
    exchangesByPartition.put(partition, exchange);
  }

  public void removeLeader(int partition, StreamExchange exchange) {
    exchangesByPartition.remove(partition, exchange);
  }

  public void receive(Address sender, KeepAlive message) {
    exchangesByPartition.forEach(
        (partition, exchange) -> {
          if (message.partitions().get(partition)) {
            exchange.getLink(sender.site()).recordKeepAlive(sender);
          }
        });
  }

  /** Turns are ranges of partitions, because shards and leaders are assigned by remainders. */
  boolean isStatusDue(int partition, long round) {
    int roundsPerStatus =
        Math.clamp(
            Math.ceilDiv(exchangesByPartition.size(), environment.tuning().statusesPerRound()),
            1,
            MAX_ROUNDS_PER_STATUS);
    return round % roundsPerStatus
        == (long) partition * roundsPerStatus / environment.cluster().partitionCount();
  }

  void addKeepAlive(Address destination, int partition) {
    partitionsByDestination.computeIfAbsent(destination, _ -> new BitSet()).set(partition);
    sendTrigger.run();
  }

  private void sendKeepAlives() {
    partitionsByDestination.forEach(
        (destination, partitions) ->
            environment.network().send(destination, new KeepAlive(partitions)));
    partitionsByDestination.clear();
  }
}
