package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.CallClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Verifies three shards, each with ten replicas and two indexes that take one step each. */
final class VerificationTest {
  private static final Request VERIFY = new Request.Admin("verify", Value.from(Map.of()));
  private static final Request READ_PROGRESS =
      new Request.Admin("verify.progress", Value.from(Map.of()));

  private final FakeSite site = new FakeSite(3, 1, 10, 1);
  private final List<Response> responses = new ArrayList<>();

  @BeforeEach
  void writeRecords() {
    site.putIndex("by_a", "a");
    site.putIndex("by_b", "b");
    for (int index = 0; index < 100; index++) {
      site.update("k" + index, Update.builder().set("a", index).set("b", index % 7));
    }
    site.runFor(Duration.ofSeconds(5));
    site.storeTaskCount = 0;
  }

  @Test
  void scansEachReplicaOnceForAllIndexes() {
    assertThat(administer(VERIFY)).containsEntry("consistent", Value.from(true));
    assertThat(site.storeTaskCount).isEqualTo(3 * (10 + 2));
  }

  @Test
  void reportsTheRemainingWork() {
    site.storeTaskDuration = Duration.ofSeconds(1);
    site.getRouter(0).submit(VERIFY, LocalCaller.NODE, responses::add);
    site.runFor(Duration.ofMillis(4500));
    assertRemaining(3 * 6, 3 * 2);

    site.runFor(Duration.ofSeconds(7));
    assertRemaining(0, 3);

    site.runUntil(() -> !responses.isEmpty());
    assertRemaining(0, 0);
  }

  @Test
  void namesTheNodeThatItWaitsForAndKeepsTheResultsOfTheOthers() {
    site.damagedReplicas.add(List.of(1, 4));
    site.getRouter(0).submit(VERIFY, LocalCaller.NODE, responses::add);
    site.runFor(Duration.ofSeconds(10));

    Map<String, Value> progress = administer(READ_PROGRESS);

    assertThat(responses).isEmpty();
    assertThat(progress.get("unfinished_nodes").asList())
        .map(node -> node.asMap().get("node"))
        .containsExactly(Value.of(1));
    site.runUntil(() -> !responses.isEmpty());
    Map<String, Value> result = ((Response.Admin) responses.getFirst()).result().asMap();
    assertThat(progress.get("partial_result").asMap())
        .containsEntry("consistent", Value.from(true))
        .containsEntry("partition_digests", result.get("partition_digests"));
  }

  @Test
  void partialResultHasOnlyTheFinishedScansOfTheLatestVerification() {
    administer(VERIFY);
    site.runFor(Duration.ofSeconds(10));
    site.stoppedNodes.add(2);
    site.storeTaskDuration = Duration.ofSeconds(1);
    site.getRouter(0).submit(VERIFY, LocalCaller.NODE, responses::add);
    site.runFor(Duration.ofMillis(4500));
    assertThat(administer(READ_PROGRESS)).containsEntry("silent_nodes", Value.from(List.of(2)));

    site.stoppedNodes.clear();
    site.runFor(Duration.ofSeconds(2));
    Map<String, Value> progress = administer(READ_PROGRESS);

    assertThat(progress).containsEntry("silent_nodes", Value.from(List.of()));
    long remainingCount = progress.get("remaining_replica_count").asLong() / 2;
    assertThat(progress.get("partial_result").asMap().get("partition_digests").asList())
        .filteredOn(Value.NULL::equals)
        .isNotEmpty()
        .hasSize((int) remainingCount);
  }

  @Test
  void stopsWhenItsClientCloses() {
    site.storeTaskDuration = Duration.ofSeconds(1);
    site.getRouter(0).submit(VERIFY, LocalCaller.NODE.withClosedCheck(() -> true), responses::add);
    site.runFor(Duration.ofSeconds(5));

    assertThat(responses).containsExactly(CallClient.CANCELLED);
    assertRemaining(0, 0);
    site.storeTaskDuration = Duration.ofMillis(1);
    assertThat(administer(VERIFY)).containsEntry("consistent", Value.from(true));
  }

  @Test
  void waitsForAReplicaThatIsUnreadableAtFirst() {
    site.damagedReplicas.add(List.of(1, 4));
    site.scheduler.schedule(Duration.ofSeconds(10), site.damagedReplicas::clear);

    assertThat(administer(VERIFY)).containsEntry("unverified_partitions", Value.from(List.of()));
  }

  @Test
  void checksTheOtherReplicasOfAShardWithAnUnreadableOne() {
    site.damagedReplicas.add(List.of(1, 4));

    assertThat(administer(VERIFY))
        .containsEntry("consistent", Value.from(true))
        .containsEntry("unverified_partitions", Value.from(List.of(4)));
  }

  private void assertRemaining(int replicaCount, int indexCount) {
    assertThat(administer(READ_PROGRESS))
        .containsEntry("remaining_replica_count", Value.of(replicaCount))
        .containsEntry("remaining_index_count", Value.of(indexCount));
  }

  private Map<String, Value> administer(Request request) {
    return site.execute(request, Response.Admin.class).result().asMap();
  }
}
