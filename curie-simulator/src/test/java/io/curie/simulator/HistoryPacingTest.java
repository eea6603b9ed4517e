package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HistoryPacingTest {
  private static final int KEY_COUNT = 96;
  private static final int REWRITE_COUNT = 30;

  private final ScriptedCluster sites =
      new ScriptedCluster(
          1,
          ClusterSettings.of(
              2,
              3,
              24,
              1,
              new Tuning(
                  32 << 20,
                  32 << 20,
                  4 << 10,
                  1 << 20,
                  64 << 10,
                  64 << 10,
                  100_000,
                  128 << 20,
                  Duration.ofDays(1))));

  /** The history has about 12 MB, and each of the three connections carries 250 KB a second. */
  @Test
  void historyOfACatchUpDoesNotStopTheStream() {
    sites.call(0, new Request.PutTable(TABLE, null, null, 1));
    sites.runSeconds(2);
    sites.isolate(0);
    for (int index = 0; index < KEY_COUNT * REWRITE_COUNT; index++) {
      sites.update(
          0, "case-" + index % KEY_COUNT, Update.builder().set("note", index + "x".repeat(2000)));
    }
    sites.runSeconds(5);
    sites.cluster.getNetwork().limitBandwidth(2);
    sites.heal();
    new RowObserver(sites, 1).awaitAdmission();

    EventQueue events = sites.cluster.getEvents();
    long endNanos = events.getNowNanos() + Duration.ofSeconds(40).toNanos();
    for (int probe = 0; events.getNowNanos() < endNanos; probe++) {
      sites.update(0, "probe-" + probe, Update.builder().set("status", "open"));
      sites.runSeconds(3);
      assertThat(sites.get(1, "probe-" + probe)).as("probe=%d", probe).isNotNull();
    }

    assertThat(IntStream.range(0, KEY_COUNT).mapToObj(this::readHistory))
        .allMatch(page -> page.isComplete() && page.entries().size() == REWRITE_COUNT);
  }

  private HistoryPage readHistory(int index) {
    return (HistoryPage) sites.call(1, new ReadHistory(TABLE, "case-" + index, 1000, null));
  }
}
