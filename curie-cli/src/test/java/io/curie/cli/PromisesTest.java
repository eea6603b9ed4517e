package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.cli.dev.RunOptions;
import io.curie.cli.proxy.LinkId;
import io.curie.cli.verify.Verifier;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
 * Checks each guarantee on five sites of three processes with an 80 ms round trip. The tests share
 * the cluster, and each has its own table.
 */
@Timeout(600)
final class PromisesTest {
  private static final int SITE_COUNT = 5;
  private static final String INDEX = "by_status";
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(5);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;

  private final List<ApiClient> sites = new ArrayList<>();
  private String table;

  @BeforeAll
  static void createCluster() throws IOException {
    cluster = DevCluster.create(directory, ClusterShape.of(SITE_COUNT, 3));
    cluster.start(RunOptions.SMALL);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTable(TestInfo test) throws IOException {
    cluster.start(RunOptions.SMALL);
    cluster.heal();
    for (int site = 0; site < SITE_COUNT; site++) {
      sites.add(cluster.connectToSite(site));
    }
    table = test.getTestMethod().orElseThrow().getName();
    sites.getFirst().send(ApiRequest.createTable(table, false));
    sites.getFirst().send(ApiRequest.createIndex(table, INDEX, List.of("status")));
    assertConvergence();
  }

  @Test
  void savedWritesSurviveTheCrashOfACutOffSite() throws IOException {
    cluster.cutGroups(List.of(List.of(0)));
    Set<String> savedKeys = ConcurrentHashMap.newKeySet();
    int writerCount = 4;
    Parallel.runForRange(
        writerCount + 1,
        writerCount + 1,
        worker -> {
          if (worker < writerCount) {
            writeUntilUnavailable("writer" + worker + "-", savedKeys);
          } else {
            Polling.waitUntil(
                "writes succeed", Duration.ofMinutes(1), () -> savedKeys.size() > 300);
            cluster.kill(cluster.listNodes(0));
          }
        });

    cluster.restart(cluster.listNodes(0));
    assertThat(queryKeys(0, "open")).containsAll(savedKeys);
    assertThat(queryKeys(1, "open")).isEmpty();
    cluster.heal();
    assertConvergence();
    assertThat(queryKeys(4, "open")).containsAll(savedKeys);
  }

  @Test
  void siteWritesWithTwoReplicasAndRefusesWithOne() throws IOException {
    cluster.kill(List.of(new NodeId(1, 1)));
    update(1, "saved", "{'set': {'status': 'open'}}");
    cluster.kill(List.of(new NodeId(1, 2)));

    // A write that reaches a leader before it steps down has an unknown outcome; later ones are
    // refused. Neither kind may be acknowledged.
    ApiClient survivor = cluster.connectToNode(new NodeId(1, 0), Duration.ZERO);
    List<String> attemptedKeys = new ArrayList<>();
    Polling.waitUntil(
        "a write is refused",
        Duration.ofMinutes(1),
        () -> {
          attemptedKeys.add("attempt" + attemptedKeys.size());
          ApiRequest write = createUpdate(attemptedKeys.getLast(), "{'set': {'status': 'open'}}");
          var failure = assertThatThrownBy(() -> survivor.send(write)).actual();
          assertThat(failure).hasMessageMatching("(no_quorum|outcome_unknown): .*");
          return failure.getMessage().startsWith("no_quorum");
        });
    Polling.waitUntil("the node is not ready", Duration.ofMinutes(1), () -> !survivor.isReady());
    CommandResult.execute("status -s 1 -d " + cluster.getDirectory()).assertFailure(4, "no_quorum");
    var verification =
        CompletableFuture.supplyAsync(
            () ->
                CommandResult.execute(
                    "verify --timeout 1 --wait 300 -d " + cluster.getDirectory()));
    CommandResult.execute("verify --timeout 1 -d " + cluster.getDirectory()).assertFailure(4, "");

    cluster.restart(List.of(new NodeId(1, 1), new NodeId(1, 2)));
    verification.join().assertSuccess();
    assertConvergence();
    assertThat(queryKeys(1, "open")).contains("saved").doesNotContain(attemptedKeys.getLast());
  }

  @Test
  void clientReadsItsOwnWritesOnEveryNodeThroughAPause() throws IOException {
    List<NodeId> nodes = cluster.listNodes(2);
    for (int value = 1; value <= 30; value++) {
      if (value == 10) {
        cluster.pause(nodes.subList(0, 1));
      }
      update(2, "counter", "{'increment': {'value': 1}}");
      if (value == 20) {
        cluster.resume(nodes.subList(0, 1));
      }
      for (NodeId node : value >= 10 && value < 20 ? nodes.subList(1, 3) : nodes) {
        ApiClient client = cluster.connectToNode(node, ApiClient.DEFAULT_TIMEOUT);
        assertThat(readValue(client, "counter")).as("value on %s", node).isEqualTo(value);
      }
    }
  }

  @Test
  void effectsAreNeverVisibleBeforeTheirCauses() throws IOException {
    // Site 2 hears of site 0's causes only through other sites, but of site 1's effects directly.
    cluster.cutLinks(List.of(new LinkId(0, 2), new LinkId(2, 0)));
    int roundCount = 20;
    List<Parallel.Task> workers =
        List.of(
            _ -> {
              for (int round = 1; round <= roundCount; round++) {
                int value = round;
                update(0, "cause" + round, "{'set': {'value': " + value + "}}");
                Polling.waitUntil(
                    "site 1 sees the cause",
                    CONVERGENCE_TIMEOUT,
                    () -> readValue(sites.get(1), "cause" + value) == value);
                update(1, "effect", "{'set': {'value': " + value + "}}");
              }
            },
            _ -> {
              for (int value = 0; value < roundCount; ) {
                value = readValue(sites.get(2), "effect");
                assertThat(readValue(sites.get(2), "cause" + value)).isEqualTo(value);
              }
            });
    Parallel.runForEachIndex(workers, index -> workers.get(index).run(index));
  }

  @Test
  void fiveWaySplitKeepsEveryEditAndEveryRemoval() throws IOException {
    update(0, "edited", "{'set': {'status': 'open', 'phone': '1'}, 'add': {'tags': ['old']}}");
    update(0, "deleted", "{'set': {'status': 'open'}}");
    update(0, "contested", "{'set': {'status': 'open'}}");
    assertConvergence();

    cluster.cutGroups(IntStream.range(0, SITE_COUNT).mapToObj(List::of).toList());
    for (int site = 0; site < SITE_COUNT; site++) {
      update(
          site,
          "edited",
          "{'set': {'status': 's%d'}, 'add': {'tags': [%1$d]}, 'increment': {'value': 1}}"
              .formatted(site));
    }
    update(1, "edited", "{'unset': ['phone'], 'remove': {'tags': ['old']}}");
    sites.get(2).send(ApiRequest.deleteRecord(table, "deleted"));
    sites.get(3).send(ApiRequest.deleteRecord(table, "contested"));
    update(4, "contested", "{'set': {'note': 'new'}}");
    cluster.heal();
    assertConvergence();

    JsonNode edited = sites.get(3).send(ApiRequest.getRecord(table, "edited"));
    assertThat(edited.at("/conflicts/status").findValuesAsText("value"))
        .containsExactlyInAnyOrder("s0", "s1", "s2", "s3", "s4");
    assertThat(edited.at("/fields/tags")).hasToString("[0,1,2,3,4]");
    assertThat(edited.at("/fields/value").asInt()).isEqualTo(SITE_COUNT);
    assertThat(edited.path("fields").has("phone")).isFalse();
    JsonNode contested = sites.get(3).send(ApiRequest.getRecord(table, "contested"));
    assertThat(contested.path("fields")).hasToString("{\"note\":\"new\"}");
    assertThat(contested.path("deleted_concurrently").asBoolean()).isTrue();
    assertThatThrownBy(() -> sites.get(0).send(ApiRequest.getRecord(table, "deleted")))
        .hasMessageStartingWith("not_found");
    assertThat(queryKeys(0, "open")).isEmpty();
  }

  @Test
  void indexHitsMatchDuringAMergeAndEqualAFullScanAfterIt() throws IOException {
    int keyCount = 3000;
    setStatus(0, 0, keyCount, "open");
    assertConvergence();
    cluster.cutGroups(List.of(List.of(0, 1), List.of(2, 3, 4)));
    setStatus(0, 0, 2000, "closed");
    setStatus(3, 1000, 2500, "confirmed");
    cluster.kill(List.of(new NodeId(4, 0)));
    cluster.heal();

    // No key ever reopens, so a hit is stale if a read before the query saw the key leave the term.
    Polling.waitUntil(
        "site 4 has merged",
        CONVERGENCE_TIMEOUT,
        () -> {
          Set<String> leftKeys = ConcurrentHashMap.newKeySet();
          for (int number = 0; number < keyCount; number += 100) {
            JsonNode record = sites.get(4).send(ApiRequest.getRecord(table, "key" + number));
            if (!record.at("/fields/status").asText().equals("open")) {
              leftKeys.add("key" + number);
            }
          }
          List<String> hits = queryKeys(4, "open");
          assertThat(hits).doesNotHaveDuplicates().noneMatch(leftKeys::contains);
          return leftKeys.size() == 25;
        });

    cluster.restart(List.of(new NodeId(4, 0)));
    assertConvergence();
    assertThat(queryKeys(4, "open")).hasSize(500);
    assertThat(queryKeys(4, "closed").size() + queryKeys(4, "confirmed").size()).isEqualTo(2500);
  }

  @Test
  void queriesIncludeACatchUpAsSoonAsAGetShowsIt() throws IOException {
    int keyCount = 2000;
    int noteBytes = 400_000;
    cluster.cutGroups(List.of(List.of(0)));
    for (int count = 0; count < 4; count++) {
      update(0, "large", "{'set': {'note': '" + "x".repeat(noteBytes) + "'}}");
    }
    // Each later write depends on a dropped delta, so only a catch-up can bring it.
    Polling.waitUntil(
        "site 0 drops a part of its backlog",
        CONVERGENCE_TIMEOUT,
        () -> {
          JsonNode partitions = sites.getFirst().send(ApiRequest.getStatus()).path("partitions");
          long backlogBytes = partitions.path("backlog_bytes").asLong();
          return partitions.path("available_count").equals(partitions.path("count"))
              && backlogBytes < 2 * noteBytes
              && sites
                  .getFirst()
                  .send(ApiRequest.getStatus())
                  .at("/peers/0/link")
                  .asText()
                  .equals("down");
        });
    setStatus(0, 0, keyCount, "open");
    update(0, "marker", "{'set': {'value': 1}}");
    cluster.heal();

    Parallel.runForRange(
        SITE_COUNT - 1,
        SITE_COUNT - 1,
        index -> {
          int site = index + 1;
          while (readValue(sites.get(site), "marker") == 0) {
            // No pause, so that the query follows the admission as closely as possible.
          }
          assertThat(queryKeys(site, "open")).as("site=%d", site).hasSize(keyCount);
        });
  }

  @Test
  void droppedTableReturnsWithAWriteThatTheDropDidNotSee() throws IOException {
    String target = " -d " + cluster.getDirectory();
    String drop = "table drop --delete-all-records " + table + target;
    setStatus(0, 0, 250, "open");
    assertConvergence();
    CommandResult.execute("table drop " + table + target).assertFailure(1, "has records");
    cluster.cutGroups(List.of(List.of(0)));
    CommandResult.execute(drop).assertSuccess();
    assertThatThrownBy(() -> queryKeys(0, "open")).hasMessageStartingWith("unknown_table");
    update(1, "concurrent", "{'set': {'status': 'open'}}");
    cluster.heal();

    assertConvergence();
    assertThat(queryKeys(0, "open")).containsExactly("concurrent");

    CommandResult.execute(drop).assertSuccess();
    Polling.waitUntil(
        "the drop reaches another site",
        CONVERGENCE_TIMEOUT,
        () -> !sites.get(1).send(ApiRequest.listTables()).findValuesAsText("name").contains(table));
    sites.get(1).send(ApiRequest.createTable(table, null));
    assertThat(sites.get(1).send(ApiRequest.listIndexes(table)).path("indexes")).isEmpty();
  }

  private void assertConvergence() throws IOException {
    var verifier =
        new Verifier(
            Verifier.listSites(cluster.describe(), ApiClient.DEFAULT_TIMEOUT),
            List.of(),
            Verifier.Method.CLIENT_SCAN);
    assertThat(verifier.verifyUntilConsistent(CONVERGENCE_TIMEOUT).differences()).isEmpty();
  }

  private void writeUntilUnavailable(String keyPrefix, Set<String> savedKeys) throws IOException {
    try {
      for (int number = 0; ; number++) {
        update(0, keyPrefix + number, "{'set': {'status': 'open'}}");
        savedKeys.add(keyPrefix + number);
      }
    } catch (ApiException e) {
      assertThat(e.isTransient()).as(e.getMessage()).isTrue();
    }
  }

  /** Creates an update from JSON that is written with single quotes. */
  private ApiRequest createUpdate(String key, String json) {
    return ApiRequest.updateRecord(table, key, Json.parse(json.replace('\'', '"')));
  }

  private void update(int site, String key, String json) throws IOException {
    sites.get(site).send(createUpdate(key, json));
  }

  private void setStatus(int site, int firstNumber, int endNumber, String status)
      throws IOException {
    String template = "{\"key\": \"key%d\", \"set\": {\"status\": \"%s\"}}";
    List<JsonNode> operations =
        IntStream.range(firstNumber, endNumber)
            .mapToObj(number -> Json.parse(template.formatted(number, status)))
            .toList();
    sites.get(site).writeAll(table, operations);
  }

  /** Returns the field {@code value} of a record, or 0 if the record is absent. */
  private int readValue(ApiClient client, String key) throws IOException {
    try {
      return client.send(ApiRequest.getRecord(table, key)).at("/fields/value").asInt();
    } catch (ApiException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo("not_found");
      return 0;
    }
  }

  private List<String> queryKeys(int site, String status) throws IOException {
    List<String> keys = new ArrayList<>();
    sites
        .get(site)
        .forEachPage(
            ApiRequest.queryIndex(table, INDEX, Json.createObject().put("status", status)),
            page -> page.path("keys").forEach(key -> keys.add(key.asText())));
    return keys;
  }
}
