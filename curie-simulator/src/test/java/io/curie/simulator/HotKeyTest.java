package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class HotKeyTest {
  private static final int PARTITION_COUNT = 192;
  private static final int WRITES_PER_SECOND = 8000;
  private static final int WRITE_COUNT = 6 * WRITES_PER_SECOND;

  @Test
  void onePartitionMayUseMoreThanItsShareOfTheLink() {
    var sites =
        new ScriptedCluster(1, ClusterSettings.of(2, 3, PARTITION_COUNT, 1, Tuning.DEFAULT));
    EventQueue events = sites.cluster.getEvents();
    Update update = Update.builder().set("text", "x".repeat(200)).increment("count", 1).build();
    for (int index = 0; index < WRITE_COUNT; index++) {
      sites.cluster.submit(0, new Request.UpdateRecord(Schema.TABLE, "hot", update, null), _ -> {});
      events.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
    }
    sites.runSeconds(0.5);

    assertThat(sites.get(1, "hot").fields().get("count").asLong()).isEqualTo(WRITE_COUNT);
  }
}
