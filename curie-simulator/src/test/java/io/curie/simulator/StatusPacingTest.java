package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each shard leads so many partitions that each sends a periodic status only every 2 s. */
final class StatusPacingTest {
  private static final int PARTITION_COUNT = 30;
  private static final int LINK_COUNT = 6;

  private final ScriptedCluster sites =
      new ScriptedCluster(
          1, ClusterSettings.of(3, 3, PARTITION_COUNT, 1, Tuning.DEFAULT.withStatusesPerRound(1)));

  @Test
  void keepAlivesReplaceTheStatusesOfIdleLeaders() {
    List<StreamMessage.Status> statuses = new ArrayList<>();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof StreamMessage.Status status) {
                statuses.add(status);
              }
            });
    sites.runSeconds(4);

    assertThat(statuses.size()).isEqualTo(2 * PARTITION_COUNT * LINK_COUNT);
    assertThat(statuses).allMatch(StreamMessage.Status::isInboundLinkUp);
  }

  @ParameterizedTest(name = "isRelayed={0}")
  @ValueSource(booleans = {false, true})
  void writesWaitForNoPeriodicStatus(boolean isRelayed) {
    if (isRelayed) {
      sites.cluster.getNetwork().cut((from, to) -> from.site() * to.site() == 2);
      sites.runSeconds(3);
    }
    for (int partition = 0; partition < 5; partition++) {
      String key = sites.findKey(partition);
      sites.update(2, key, Update.builder().set("status", "open"));
      sites.runSeconds(1);
      assertThat(sites.get(1, key)).as(key).isNotNull();
    }
  }

  @Test
  void acknowledgmentsWaitForNoPeriodicStatus() {
    for (int index = 0; index < 40; index++) {
      sites.update(
          2, "case-1", Update.builder().set("note", "x".repeat(20_000)).set("index", index));
    }
    sites.runSeconds(2);

    assertThat(sites.get(1, "case-1").fields().get("index")).isEqualTo(Value.from(39));
  }

  @Test
  void busyPartitionsShareTheirMessagesAndLengthenTheEpochs() {
    var load = new OpenLoopLoad(sites.cluster).sendRequests(3000, Duration.ofSeconds(1));
    Multiset<Class<?>> types = HashMultiset.create();
    Set<Long> epochs = new HashSet<>();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              types.add(message.getClass());
              if (source.site() == 0 && message instanceof Announcement announcement) {
                epochs.add(announcement.epoch().number());
              }
            });

    load.sendRequests(3000, Duration.ofSeconds(2));

    assertThat(epochs).hasSizeBetween(5, 12);
    int shardPairCount = 3 * LINK_COUNT;
    for (Class<?> type : List.of(StreamMessage.Batch.class, StreamMessage.Acknowledgments.class)) {
      assertThat(types.count(type)).isBetween(1, 2 * shardPairCount * epochs.size());
    }
    assertThat(load.getFailureCount()).isZero();
    assertThat(load.getQuantileMillis(OpenLoopLoad.Measure.VISIBILITY, 1)).isLessThan(800);
  }
}
