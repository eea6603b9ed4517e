package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.stream.StreamMessage.Batch;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Heals of large records in many partitions, which must not reach the receiver all at once. */
final class LargeRecordHealTest {
  private static final int NODE_COUNT = 3;
  private static final int KEY_COUNT = 24;

  /** Two such records reach a shard's limit. */
  private static final String NOTE = "x".repeat(1600 << 10);

  private static final long ROUND_TRIP_NANOS = Duration.ofMillis(80).toNanos();

  @ParameterizedTest(name = "isCatchUp={0}")
  @ValueSource(booleans = {false, true})
  void eachShardSendsAtMostItsLimitPerRoundTrip(boolean isCatchUp) {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, NODE_COUNT, 96, 1, Tuning.DEFAULT));
    sites.isolate(0);
    sites.runSeconds(isCatchUp ? 5 : 1);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(0, "k" + index, Update.builder().set("note", NOTE));
    }
    sites.runSeconds(isCatchUp ? 5 : 0);
    List<Long> sendNanos = new ArrayList<>();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (isCatchUp
                  ? message instanceof RowChunk chunk && chunk.rows().length > NOTE.length()
                  : message instanceof Batch batch
                      && batch.runs().stream()
                          .flatMap(each -> each.run().entries().stream())
                          .anyMatch(entry -> entry.length > NOTE.length())) {
                sendNanos.add(sites.cluster.getEvents().getNowNanos());
              }
            });
    sites.heal();
    sites.runSeconds(15);

    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(sites.get(1, "k" + index)).isNotNull();
    }
    assertThat(sendNanos).hasSizeGreaterThanOrEqualTo(KEY_COUNT);
    for (long startNanos : sendNanos) {
      assertThat(sendNanos)
          .filteredOn(nanos -> nanos >= startNanos && nanos < startNanos + ROUND_TRIP_NANOS)
          .hasSizeLessThanOrEqualTo(2 * NODE_COUNT);
    }
  }
}
