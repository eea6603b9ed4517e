package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Partition 0 is the home of all batches, and its messages to partition 1 are late. */
final class LockedMultiGetTest {
  private static final int PARTITION_COUNT = 3;

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(1, 3, PARTITION_COUNT, 1, Tuning.DEFAULT));
  private final Random random = new Random(1);

  /** While a multi-get waits for the lock of one key, a batch locks another that was free. */
  @Test
  void multiGetOfOnePartitionShowsNoEffectBeforeItsBatch() {
    String home = findKey("a", 0);
    String part = findKey("x", 1);
    String unrelatedPart = findKey("y", 1);
    String effect = findKey("z", 1);
    List<SimulatedNode> leaders =
        sites.listLeaders(0).stream().map(sites.cluster.getNodes(0)::get).toList();
    sites
        .cluster
        .getNetwork()
        .setExtraDelay(
            (from, to) -> leaders.get(0).hasAddress(from) && leaders.get(1).hasAddress(to),
            Duration.ofMillis(40));
    repeatRequest(
        leaders.get(0), BatchScript.createIncrements(null, List.of(home, part)), 100, _ -> {});
    repeatRequest(
        leaders.get(0),
        BatchScript.createIncrements(null, List.of(findKey("b", 0), unrelatedPart)),
        100,
        _ -> {});
    repeatRequest(
        leaders.get(0),
        new Request.Get(TABLE, home, null),
        2,
        response -> {
          if (response instanceof Response.Found found) {
            var count = found.record().decodeBody().fields().get("count");
            sites.cluster.submit(
                leaders.get(1),
                BatchScript.createUpdate(effect, Update.builder().set("count", count)),
                _ -> {});
          }
        });
    List<List<Long>> results = new ArrayList<>();
    var read = new Request.MultiGet(TABLE, List.of(part, effect, unrelatedPart), null);
    for (int reader = 0; reader < 8; reader++) {
      repeatRequest(
          leaders.get(1), read, 30, response -> results.add(BatchScript.listCounts(response)));
    }

    sites.runSeconds(20);

    assertThat(results.getLast().getFirst()).isGreaterThan(20);
    assertThat(results).filteredOn(counts -> counts.get(1) > counts.get(0)).isEmpty();
  }

  private void repeatRequest(
      SimulatedNode node, Request request, int maxPauseMillis, Consumer<Response> callback) {
    sites.cluster.submit(
        node,
        request,
        response -> {
          callback.accept(response);
          sites
              .cluster
              .getEvents()
              .schedule(
                  Duration.ofMillis(1 + random.nextInt(maxPauseMillis)),
                  () -> repeatRequest(node, request, maxPauseMillis, callback));
        });
  }

  private static String findKey(String prefix, int partition) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(key -> Partitioner.getPartition(TABLE, key, PARTITION_COUNT) == partition)
        .findFirst()
        .orElseThrow();
  }
}
