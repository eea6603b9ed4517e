package io.curie.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Blocking requests to a simulated cluster that has one table and one index, for scenarios. */
final class ScriptedCluster {
  static final String TABLE = Schema.TABLE;
  static final String INDEX = Schema.INDEX;

  /** Bounds so low that a few dozen writes overflow the backlog and span several chunks. */
  static final Tuning SMALL_BOUNDS =
      new Tuning(
          32 << 10, 16 << 10, 512, 1 << 20, 64 << 10, 256, 2000, 128 << 20, Duration.ofDays(1));

  final SimulatedCluster cluster;

  ScriptedCluster(long seed, int siteCount, Tuning tuning) {
    this(seed, ClusterSettings.of(siteCount, 3, 4, 1, tuning));
  }

  ScriptedCluster(long seed, ClusterSettings settings) {
    this(new SimulatedCluster(seed, settings));
  }

  /** Starts {@code cluster}, whose nodes may have been given other format versions. */
  ScriptedCluster(SimulatedCluster cluster) {
    this.cluster = cluster;
    assertThat(cluster.startNodes()).isTrue();
    assertThat(call(0, new Request.PutTable(TABLE, false))).isNotInstanceOf(Response.Failure.class);
    assertThat(call(0, new Request.PutIndex(TABLE, INDEX, List.of(FieldPath.parse("status")))))
        .isNotInstanceOf(Response.Failure.class);
    runSeconds(3);
  }

  void runSeconds(double seconds) {
    cluster.getEvents().runFor(Duration.ofMillis((long) (seconds * 1000)));
  }

  /** Cuts the links between the given sites and all others. */
  void isolate(Integer... sites) {
    List<Integer> side = List.of(sites);
    cluster.getNetwork().cut((from, to) -> side.contains(from.site()) != side.contains(to.site()));
  }

  /** Loses, duplicates and delays each message with {@code probability}, until {@link #heal}. */
  void addPacketFaults(double probability) {
    cluster
        .getNetwork()
        .addFault(
            new SimulatedNetwork.LinkFault(
                (_, _) -> true, Traffic.ALL, probability, probability, probability, 160_000_000));
  }

  void heal() {
    cluster.getNetwork().heal();
  }

  Response call(int site, Request request) {
    return call(
        cluster.getNodes(site).stream().filter(SimulatedNode::isRunning).findFirst().orElseThrow(),
        request);
  }

  Response call(SimulatedNode node, Request request) {
    List<Response> responses = new ArrayList<>();
    node.submit(request, responses::add);
    assertThat(cluster.getEvents().runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30)))
        .isTrue();
    return responses.getFirst();
  }

  void update(int site, String key, Update.Builder update) {
    assertThat(call(site, new Request.UpdateRecord(TABLE, key, update.build(), null)))
        .isInstanceOf(Response.Written.class);
  }

  /** Returns the node id of each partition's leader. */
  List<Integer> listLeaders(int site) {
    var topology = (Topology) call(site, new Request.GetTopology());
    return IntStream.of(topology.leaderNodeIds()).boxed().toList();
  }

  /** Returns the keys and values that the nodes of {@code site} hold in {@code table}. */
  List<String> listRows(int site, StoreTable table) {
    List<String> rows = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes(site)) {
      for (Store store : node.getStores()) {
        try (StoreCursor cursor = store.openCursor(table, new byte[0], null, false)) {
          while (cursor.next()) {
            rows.add(
                new String(cursor.getKey(), ISO_8859_1)
                    + new String(cursor.getValue(), ISO_8859_1));
          }
        }
      }
    }
    return rows;
  }

  String findKey(int partition) {
    int partitionCount = cluster.getConfig().partitionCount();
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "case-" + index)
        .filter(key -> Partitioner.getPartition(TABLE, key, partitionCount) == partition)
        .findFirst()
        .orElseThrow();
  }

  void delete(int site, String key) {
    assertThat(call(site, new Request.DeleteRecord(TABLE, key, null, null)))
        .isInstanceOf(Response.Written.class);
  }

  /** Returns the record, or null if it is absent. */
  RecordBody get(int site, String key) {
    Response response = call(site, new Request.Get(TABLE, key, null));
    if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_FOUND) {
      return null;
    }
    assertThat(response).isInstanceOf(Response.Found.class);
    return ((Response.Found) response).record().decodeBody();
  }

  /** Returns all records of a site, or null if it cannot scan them now. */
  Map<String, RecordBody> scan(int site) {
    Map<String, RecordBody> records = new TreeMap<>();
    byte[] cursor = null;
    do {
      if (!(call(site, new Request.Scan(TABLE, 10_000, cursor, null))
          instanceof Response.RecordPage page)) {
        return null;
      }
      page.records().forEach(record -> records.put(record.key(), record.decodeBody()));
      cursor = page.cursor();
    } while (cursor != null);
    return records;
  }

  /** Waits until all nodes and replicas are healthy, equal and pruned; returns the records. */
  Map<String, RecordBody> awaitQuiescence() {
    return new ConvergenceChecker(cluster).awaitConvergence(_ -> null);
  }

  /** Waits until all sites hold the same records, checks their indexes, and returns the records. */
  Map<String, RecordBody> awaitConvergence() {
    int siteCount = cluster.getConfig().sites().size();
    for (int attempt = 0; attempt < 120; attempt++) {
      runSeconds(0.5);
      Map<String, RecordBody> expected = scan(0);
      boolean isConverged = expected != null;
      for (int site = 0; isConverged && site < siteCount; site++) {
        isConverged = expected.equals(scan(site)) && isIndexComplete(site, expected);
      }
      if (isConverged) {
        return expected;
      }
    }
    throw new AssertionError(
        "sites did not converge: " + call(0, new Request.Admin("status", Value.from(Map.of()))));
  }

  /** Waits for convergence, and returns the sum of all records' field {@code count}. */
  long awaitTotalCount() {
    return awaitConvergence().values().stream()
        .mapToLong(record -> record.fields().get("count").asLong())
        .sum();
  }

  private boolean isIndexComplete(int site, Map<String, RecordBody> records) {
    var query =
        new Request.Query(
            TABLE, INDEX, Where.equal("status", "open"), Order.ANY, 10_000, null, null);
    if (!(call(site, query) instanceof Response.QueryPage page)) {
      return false;
    }
    List<String> expected = new ArrayList<>(records.keySet());
    expected.removeIf(key -> !Value.from("open").equals(records.get(key).fields().get("status")));
    assertThat(page.keys()).containsExactlyInAnyOrderElementsOf(expected);
    return true;
  }
}
