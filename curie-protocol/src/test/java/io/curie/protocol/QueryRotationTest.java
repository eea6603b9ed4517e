package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rotations over 10 nodes of 2 shards, each of which leads 5 partitions. */
final class QueryRotationTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;

  private final int[] leaderNodeIds = IntStream.range(0, 100).map(id -> id / 2 % 10).toArray();

  @Test
  void clientsChooseOneShardAtATimeAndAllShardsEqually() {
    QueryRotation first = createRotation(1);
    QueryRotation second = createRotation(2);
    Map<Integer, Integer> queryCountsByShard = new HashMap<>();
    int turnCount = 0;
    int previousShard = -1;
    for (long micros = START_MICROS; micros < START_MICROS + 100_000; micros += 100) {
      int shard = getShard(first.selectPartition(micros));
      assertThat(getShard(second.selectPartition(micros))).isEqualTo(shard);
      queryCountsByShard.merge(shard, 1, Integer::sum);
      turnCount += shard == previousShard ? 0 : 1;
      previousShard = shard;
    }

    assertThat(queryCountsByShard.values()).hasSize(20).containsOnly(50);
    assertThat(turnCount).isEqualTo(40);
  }

  @Test
  void burstOrStoppedClockSpreadsQueriesOverAllShards() {
    QueryRotation rotation = createRotation(1);
    Map<Integer, Integer> queryCountsByShard = new HashMap<>();
    for (int count = 0; count < 20_000; count++) {
      queryCountsByShard.merge(getShard(rotation.selectPartition(START_MICROS)), 1, Integer::sum);
    }

    assertThat(queryCountsByShard.values()).hasSize(20).allMatch(count -> count < 2000);
  }

  private QueryRotation createRotation(long seed) {
    var topology = new Topology("north", 2, List.of(), leaderNodeIds, SiteAvailability.READY);
    return new QueryRotation(
        topology, IntStream.range(0, 100).toArray(), new Random(seed)::nextInt);
  }

  private int getShard(int partition) {
    return 2 * leaderNodeIds[partition] + partition % 2;
  }
}
