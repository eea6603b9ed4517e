package io.curie.simulator;

import static io.curie.simulator.Schema.INDEX;
import static io.curie.simulator.Schema.TABLE;

import io.curie.client.LoadPacer;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The open-loop clients of a {@link LagRun}. They follow the leaders, as the Java client does. */
final class LagLoad {
  private static final String NOTES = "n".repeat(1900);
  private static final String TEXT = "t".repeat(100);
  private static final int BULK_SIZE = 100;
  private static final int HOT_PARTITION = 1;
  private static final Duration PAUSE_INTERVAL = Duration.ofMillis(50);

  private final LagOptions options;
  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private final List<int[]> leadersBySite = new ArrayList<>();
  private final Map<String, List<Long>> latencyNanos = new TreeMap<>();
  private final Map<String, Integer> failureCounts = new TreeMap<>();
  private final GrantObserver grants;
  private final LoadPacer pacer;
  private final String hotKey;
  private long grantedWriteCount;
  private long ungrantedWriteCount;
  private long createdCount;
  private long bulkWriteCount;
  private boolean isLoading;

  LagLoad(LagOptions options, SimulatedCluster cluster) {
    this.options = options;
    this.cluster = cluster;
    events = cluster.getEvents();
    random = new RandomSource(options.getInt("seed"));
    grants = new GrantObserver(events);
    cluster.getNetwork().addObserver(grants);
    pacer = new LoadPacer(this::fetchLoadedSiteStatus, events::getNowNanos);
    int partitionCount = options.getInt("partitions");
    hotKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "hot-" + index)
            .filter(key -> Partitioner.getPartition(TABLE, key, partitionCount) == HOT_PARTITION)
            .findFirst()
            .orElseThrow();
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      leadersBySite.add(((Topology) cluster.call(site, new Request.GetTopology())).leaderNodeIds());
    }
    refreshLeaders();
  }

  void resetStatistics() {
    latencyNanos.clear();
    failureCounts.clear();
    grantedWriteCount = 0;
    ungrantedWriteCount = 0;
  }

  /** Returns the part of the writes that have found their leader without a grant. */
  double getUngrantedFraction() {
    return (double) ungrantedWriteCount / (grantedWriteCount + ungrantedWriteCount);
  }

  /** Returns the number of failures by {@code OPERATION:CODE}. */
  Map<String, Integer> getFailureCounts() {
    return new TreeMap<>(failureCounts);
  }

  int countSuccesses(String operation) {
    return latencyNanos.getOrDefault(operation, List.of()).size();
  }

  long getBulkWriteCount() {
    return bulkWriteCount;
  }

  /** Returns each operation's median and p99 in milliseconds. */
  String describeLatencies() {
    return latencyNanos.entrySet().stream()
        .map(
            entry -> {
              List<Long> sorted = entry.getValue().stream().sorted().toList();
              return "%s=%.0f/%.0f"
                  .formatted(
                      entry.getKey(),
                      sorted.get(sorted.size() / 2) / 1e6,
                      sorted.get((int) (0.99 * (sorted.size() - 1))) / 1e6);
            })
        .collect(Collectors.joining(" "));
  }

  /** Loads the last site in closed loops, until {@link #stopBulks}. */
  void startBulks() {
    isLoading = true;
    IntStream.range(0, options.getInt("bulks")).forEach(_ -> sendBulks());
  }

  void stopBulks() {
    isLoading = false;
  }

  /** Runs the cluster for {@code secondCount} seconds of requests. */
  void sendRequests(int secondCount) {
    int hotEnd = options.getInt("hotWrites");
    int writeEnd = hotEnd + options.getInt("writes");
    int getEnd = writeEnd + options.getInt("gets");
    int rate = getEnd + options.getInt("pages");
    int siteCount = cluster.getSiteCount();
    int keyCount = options.getInt("keys");
    long endNanos = events.getNowNanos() + secondCount * 1_000_000_000L;
    while (events.getNowNanos() < endNanos) {
      int site = random.nextInt(siteCount);
      int draw = random.nextInt(rate);
      String key = "case-" + random.nextInt(keyCount);
      if (draw < hotEnd) {
        sendUpdate(site, hotKey, Update.builder().set("text", TEXT));
      } else if (draw < writeEnd) {
        sendWrite(site, key);
      } else if (draw < getEnd) {
        submit("get", findLeader(site, key), new Request.Get(TABLE, key, null));
      } else {
        Where where = Where.equal("status", random.nextInt(100));
        var query = new Request.Query(TABLE, INDEX, where, Order.ANY, 100, null, null);
        submit("page", findLeader(site, key), query);
      }
      events.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / rate / siteCount)));
    }
  }

  private void sendBulks() {
    if (!isLoading) {
      return;
    }
    if (options.getInt("paced") != 0 && pacer.shouldPause()) {
      events.schedule(PAUSE_INTERVAL, this::sendBulks);
      return;
    }
    List<Request.RecordWrite> writes = new ArrayList<>();
    for (int index = 0; index < BULK_SIZE; index++) {
      Update update = Update.builder().set("text", TEXT).build();
      writes.add(new Request.UpdateRecord(TABLE, "bulk-" + bulkWriteCount++, update, null));
    }
    int site = cluster.getSiteCount() - 1;
    cluster.submit(site, new Request.Bulk(TABLE, writes, null), _ -> sendBulks());
  }

  private CompletableFuture<Value> fetchLoadedSiteStatus() {
    var status = new CompletableFuture<Value>();
    cluster.submit(
        cluster.getSiteCount() - 1,
        new Request.Admin("status", Value.from(Map.of())),
        response ->
            status.complete(response instanceof Response.Admin admin ? admin.result() : null));
    return status;
  }

  private void refreshLeaders() {
    for (int site = 0; site < leadersBySite.size(); site++) {
      int siteIndex = site;
      cluster.submit(
          site,
          new Request.GetTopology(),
          response -> {
            if (response instanceof Topology topology) {
              leadersBySite.set(siteIndex, topology.leaderNodeIds());
            }
          });
    }
    events.schedule(Duration.ofMillis(250), this::refreshLeaders);
  }

  /** A tenth of the writes have the size of a new record. They reuse keys to bound the heap. */
  private void sendWrite(int site, String key) {
    int percentile = random.nextInt(100);
    if (percentile < 10) {
      sendUpdate(site, "new-" + createdCount++ % 200, Update.builder().set("notes", NOTES));
    } else if (percentile < 40) {
      sendUpdate(site, key, Update.builder().set("status", random.nextInt(100)));
    } else {
      sendUpdate(site, key, Update.builder().set("text", TEXT));
    }
  }

  private void sendUpdate(int site, String key, Update.Builder update) {
    var request = new Request.UpdateRecord(TABLE, key, update.build(), null);
    SimulatedNode leader = findLeader(site, key);
    int partition = Partitioner.getPartition(TABLE, key, cluster.getConfig().partitionCount());
    var shard = new Address(site, leader.getId(), cluster.getConfig().getShardIndex(partition));
    if (grants.holdsGrant(shard)) {
      grantedWriteCount++;
    } else if (grants.isKnown(shard)) {
      ungrantedWriteCount++;
    }
    submit("write", leader, request);
  }

  private SimulatedNode findLeader(int site, String key) {
    int[] leaders = leadersBySite.get(site);
    int nodeId = leaders[Partitioner.getPartition(TABLE, key, leaders.length)];
    return cluster.getNodes(site).get(Math.max(0, nodeId));
  }

  private void submit(String operation, SimulatedNode node, Request request) {
    long startNanos = events.getNowNanos();
    node.submit(
        request,
        response -> {
          if (response instanceof Response.Failure failure
              && failure.code() != ErrorCode.NOT_FOUND) {
            failureCounts.merge(operation + ":" + failure.code(), 1, Integer::sum);
          } else {
            latencyNanos
                .computeIfAbsent(operation, _ -> new ArrayList<>())
                .add(events.getNowNanos() - startNanos);
          }
        });
  }
}
