package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.cli.dev.RunOptions;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends requests whose sizes are each legal but multiply, to two sites with 256 MiB of heap per
 * node. Meanwhile another client writes and reads through every node of both sites, and must not
 * fail. {@code -Dseed=N} draws other sizes.
 */
@Timeout(300)
final class ExtremeSizesTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int SITE_COUNT = 2;
  private static final int PARTITION_COUNT = 48;
  private static final int MIB = 1 << 20;
  private static final String PROBE_TABLE = "probes";
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** An update at the limits still delays the probes of its own partition. */
  private static final Duration LARGEST_UPDATE_PROBE_TIMEOUT = Duration.ofSeconds(5);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;
  private static ApiClient local;
  private static ApiClient remote;

  private String table;
  private Random random;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        DevCluster.create(
            directory,
            new ClusterShape(SITE_COUNT, 3, PARTITION_COUNT, 1, false, ClusterShape.ANY_PORT));
    cluster.start(RunOptions.SMALL);
    local = cluster.connectToSite(0);
    remote = cluster.connectToSite(1);
    local.send(ApiRequest.createTable(PROBE_TABLE, false));
    remote.send(ApiRequest.createTable(PROBE_TABLE, false));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTable(TestInfo test) throws IOException {
    table = test.getTestMethod().orElseThrow().getName();
    random = new Random(SEED * table.hashCode());
    local.send(ApiRequest.createTable(table, false));
    defineIndex("ab", List.of("a", "b"));
  }

  @Test
  void longPathsTimesManyEntries() throws IOException {
    int nameLength = drawSize(400, 40_000);
    String name = "x".repeat(nameLength);
    List<Integer> elements = createList(3 * MIB / nameLength, index -> index);
    Map<String, Integer> members = createMembers(elements.size(), index -> 1);
    IntFunction<Map<String, ?>> update =
        index ->
            index % 2 == 0
                ? Map.of("key", "k" + index, "add", Map.of(name, elements))
                : Map.of("key", "k" + index, "set", Map.of(name, members));

    runWithProbes(
        () -> {
          assertThatThrownBy(() -> writeBulk(90, update)).hasMessageStartingWith("too_large");
          writeBulk(40, update);
          awaitReplication();
          assertThat(getRemoteRecord("k39").path("fields").path(name).size())
              .isEqualTo(elements.size());
          writeBulk(40, index -> Map.of("key", "k" + index, "delete", true));
        });
  }

  @Test
  void largeRecordsTimesPartitionsInAHeal() throws IOException {
    String name = "x".repeat(drawSize(2000, 4000));
    Map<String, ?> set = Map.of(name, createList(900, index -> index));
    cluster.cutGroups(List.of(List.of(0)));
    try {
      writeBulk(70, index -> Map.of("key", "k" + index, "add", set));
    } finally {
      cluster.heal();
    }

    runWithProbes(this::awaitReplication);
    assertThat(getRemoteRecord("k69").path("fields").path(name).size()).isEqualTo(900);
  }

  @Test
  void termsTimesTermsTimesIndexes() throws IOException {
    defineIndex("ba", List.of("b", "a"));
    String keyPrefix = "k".repeat(drawSize(1, 1000));
    int termCount = drawSize(1, 1024);
    int recordCount = 64 * MIB / 2048 / (250 + keyPrefix.length());

    runWithProbes(
        () -> {
          writeBulk(
              recordCount,
              index ->
                  Map.of(
                      "key",
                      keyPrefix + index,
                      "set",
                      Map.of(
                          "a",
                          createList(termCount, _ -> drawText(120)),
                          "b",
                          createList(1024 / termCount, _ -> drawText(120)))));
          awaitReplication();
          assertThat(remote.send(createCount(Map.of("a", Map.of("gte", "")))).path("count").asInt())
              .isEqualTo(recordCount);
        });
  }

  @Test
  void longPrefixTimesLongList() throws IOException {
    Map<String, ?> list = Map.of("in", createList(10_000, index -> index));

    runWithProbes(
        () -> {
          for (int length : List.of(drawSize(4000, 8000), drawSize(50_000, MIB))) {
            String prefix = drawText(length);
            writeBulk(
                3,
                index -> Map.of("key", "k" + index, "set", Map.of("a", prefix, "b", index * 5000)));
            assertThat(
                    local.send(createCount(Map.of("a", prefix, "b", list))).path("count").asInt())
                .isEqualTo(2);
          }
          assertTooLarge(createCount(Map.of("a", drawText(3 * MIB), "b", list)));
        });
  }

  @Test
  void longTermsTimesManyGroups() throws IOException {
    int termLength = drawSize(1000, 100_000);
    int bulkSize = 2 * MIB / termLength;

    runWithProbes(
        () -> {
          for (int bulk = 0; bulk < 20; bulk++) {
            writeBulk(
                bulkSize,
                _ -> Map.of("key", drawText(16), "set", Map.of("a", drawText(termLength))));
          }
          assertThat(local.send(createCount(Map.of())).path("count").asInt())
              .isEqualTo(20 * bulkSize);
          Parallel.runForRange(
              16, 16, _ -> assertTooLarge(createCount(Map.of()).withParameter("group_by", "a")));
        });
  }

  @Test
  void conflictingObjectsTimesSharedValue() throws IOException {
    int objectCount = drawSize(300, 1000);
    String note = drawText(drawSize(MIB, 3 * MIB));
    updateRecord("k", Map.of("status", "open"));
    String context = local.send(ApiRequest.getRecord(table, "k")).path("context").asText();

    runWithProbes(
        () -> {
          writeBulk(
              objectCount,
              index ->
                  Map.of(
                      "key", "k", "context", context, "set", Map.of("visit", Map.of("id", index))));
          updateRecord("k", Map.of("visit.note", note));
          awaitReplication();
          JsonNode record = getRemoteRecord("k");
          assertThat(record.at("/fields/visit/note").asText().equals(note)).isTrue();
          assertThat(record.at("/conflicts/visit").size()).isEqualTo(objectCount);
        });
  }

  @Test
  void manyFieldsTimesManyRecords() throws IOException {
    String prefix = "f".repeat(drawSize(1, 100));
    ApiRequest query =
        ApiRequest.queryIndex(table, "ab", Json.createObject())
            .withParameter("limit", 10_000)
            .withParameter("fields", createList(10_000, index -> prefix + index));

    runWithProbes(
        () -> {
          writeBulk(
              10_000,
              index -> Map.of("key", "k" + index, "set", Map.of("a", 1, prefix + index, 1)));
          assertThat(local.send(query).path("records"))
              .hasSize(10_000)
              .allMatch(record -> record.path("fields").size() == 1);
        });
  }

  @Test
  void manyValuesInOneUpdate() throws IOException {
    runWithProbes(
        LARGEST_UPDATE_PROBE_TIMEOUT,
        () -> {
          updateRecord("members", Map.of("m", createMembers(199_000, index -> index)));
          updateRecord("array", Map.of("a", Collections.nCopies(drawSize(400_000, 600_000), 7)));
          assertThatThrownBy(
                  () ->
                      updateRecord("array", Map.of("a", Collections.nCopies(1_990_000, 1_234_567))))
              .hasMessageStartingWith("too_large");
        });
  }

  /** JSON needs six bytes for a control character. */
  @Test
  void escapedTextTimesFullPage() throws IOException {
    int length = drawSize(MIB / 2, 2 * MIB);

    runWithProbes(
        () -> {
          for (int index = 0; index < 14 * MIB / length; index++) {
            updateRecord("k" + index, Map.of("text", "\1".repeat(length)));
          }
          assertThat(local.send(ApiRequest.scanRecords(table)).path("records").size())
              .isGreaterThan(8 * MIB / length);
        });
  }

  private void runWithProbes(Parallel.Action scenario) throws IOException {
    runWithProbes(PROBE_TIMEOUT, scenario);
  }

  /** Runs {@code scenario} and waits for its replication, while each node is probed. */
  private void runWithProbes(Duration probeTimeout, Parallel.Action scenario) throws IOException {
    var isDone = new AtomicBoolean();
    List<Parallel.Action> actions = new ArrayList<>();
    for (int site = 0; site < SITE_COUNT; site++) {
      for (NodeId node : cluster.listNodes(site)) {
        actions.add(() -> probeNode(node, probeTimeout, isDone));
      }
    }
    actions.add(
        () -> {
          scenario.run();
          awaitReplication();
          isDone.set(true);
        });
    Parallel.runAll(actions);
  }

  private static void probeNode(NodeId node, Duration timeout, AtomicBoolean isDone)
      throws IOException {
    ApiClient client = cluster.connectToNode(node, timeout);
    for (int index = 0; !isDone.get(); index++) {
      String key = node + "-" + index;
      client.send(
          ApiRequest.updateRecord(
              PROBE_TABLE, key, Json.toTree(Map.of("set", Map.of("n", index)))));
      assertThat(client.send(ApiRequest.getRecord(PROBE_TABLE, key)).at("/fields/n").asInt())
          .isEqualTo(index);
      Polling.sleep(Duration.ofMillis(20));
    }
  }

  private void awaitReplication() throws IOException {
    ApiRequest marker =
        ApiRequest.updateRecord(
            PROBE_TABLE, "marker", Json.toTree(Map.of("increment", Map.of("n", 1))));
    String version = local.send(marker).path("version").asText();
    cluster
        .connectToNode(new NodeId(1, 0), Duration.ofMinutes(2))
        .send(ApiRequest.getRecord(PROBE_TABLE, "marker").withAfter(version));
  }

  private void defineIndex(String name, List<String> fields) throws IOException {
    local.send(ApiRequest.createIndex(table, name, fields));
    awaitReplication();
    Polling.waitUntil(
        "the index is ready",
        Duration.ofMinutes(1),
        () -> local.isIndexReady(table, name) && remote.isIndexReady(table, name));
  }

  private void writeBulk(int operationCount, IntFunction<Map<String, ?>> operation)
      throws IOException {
    local.writeAll(table, createList(operationCount, index -> Json.toTree(operation.apply(index))));
  }

  private void updateRecord(String key, Map<String, ?> fields) throws IOException {
    local.send(ApiRequest.updateRecord(table, key, Json.toTree(Map.of("set", fields))));
  }

  private JsonNode getRemoteRecord(String key) throws IOException {
    return remote.send(ApiRequest.getRecord(table, key));
  }

  private ApiRequest createCount(Map<String, ?> where) {
    return ApiRequest.countIndex(table, "ab", Json.toTree(where));
  }

  private static void assertTooLarge(ApiRequest request) {
    assertThatThrownBy(() -> local.send(request)).hasMessageStartingWith("too_large");
  }

  /** Draws each order of magnitude equally often. */
  private int drawSize(int min, int max) {
    return (int) (min * Math.pow((double) max / min, random.nextDouble()));
  }

  private String drawText(int length) {
    byte[] bytes = new byte[length / 2];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static <T> List<T> createList(int size, IntFunction<T> element) {
    return IntStream.range(0, size).mapToObj(element).toList();
  }

  private static Map<String, Integer> createMembers(int size, IntFunction<Integer> value) {
    return IntStream.range(0, size)
        .boxed()
        .collect(Collectors.toMap(String::valueOf, value::apply));
  }
}
