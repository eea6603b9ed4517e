package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class UnevenLoadTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);

  @Test
  void busyPartitionsOfOneLeaderAreSeparatedOnce() {
    List<Integer> initialLeaders = sites.listLeaders(0);
    List<String> hotKeys =
        IntStream.range(0, initialLeaders.size())
            .filter(
                partition ->
                    initialLeaders.stream().filter(initialLeaders.get(partition)::equals).count()
                        > 1)
            .mapToObj(sites::findKey)
            .toList();
    assertThat(hotKeys).hasSize(2);
    Update increment = Update.builder().increment("count", 1).build();
    var clients =
        new ConcurrentClients(
            sites.cluster,
            0,
            16,
            index ->
                new Request.UpdateRecord(
                    ScriptedCluster.TABLE,
                    hotKeys.get(index % 2),
                    increment,
                    IdempotencyKey.of("write-" + index)));

    sites.runSeconds(45);
    assertThat(sites.listLeaders(0)).isEqualTo(initialLeaders);
    sites.runSeconds(25);
    List<Integer> leaders = sites.listLeaders(0);
    assertThat(leaders).containsExactlyInAnyOrderElementsOf(initialLeaders);
    assertThat(hotKeys.stream().map(key -> leaders.get(getPartition(key, leaders.size()))))
        .doesNotHaveDuplicates();
    for (int window = 0; window < 4; window++) {
      sites.runSeconds(20);
      assertThat(sites.listLeaders(0)).isEqualTo(leaders);
    }

    int writeCount = clients.stopClients();
    assertThat(
            hotKeys.stream()
                .mapToLong(key -> sites.get(0, key).fields().get("count").asLong())
                .sum())
        .isEqualTo(writeCount);
  }

  private static int getPartition(String key, int partitionCount) {
    return Partitioner.getPartition(ScriptedCluster.TABLE, key, partitionCount);
  }
}
