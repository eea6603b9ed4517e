package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SlowStoreTest {
  @Test
  void writeBacklogDelaysNeitherReadsNorEpochs() {
    verifyBacklog(1400, 2.8);
  }

  @Test
  @ExpectedToFail("after almost 4 s of backlog, the gateway refuses requests as overloaded")
  void longerWriteBacklogFailsNoRequest() {
    verifyBacklog(2000, 3.5);
  }

  /** The log commits a write every 2 ms, which is faster than checkpoints can store them. */
  private static void verifyBacklog(int writeCount, double secondsBeforeRead) {
    var sites =
        new ScriptedCluster(1, ClusterSettings.of(1, 3, 1, 1, ScriptedCluster.SMALL_BOUNDS));
    var operator = new SiteOperator(sites, 0);
    EventQueue events = sites.cluster.getEvents();
    sites.update(0, "read", Update.builder().set("status", "open"));
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(60_000_000));
    Update update = Update.builder().set("note", "x".repeat(1500)).build();
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      var request = new Request.UpdateRecord(TABLE, "case-" + index, update, null);
      events.schedule(
          Duration.ofMillis(2L * index), () -> sites.cluster.submit(0, request, responses::add));
    }
    sites.runSeconds(secondsBeforeRead);
    long epoch = operator.getStatus("epoch").asLong();
    long startNanos = events.getNowNanos();
    assertThat(sites.get(0, "read")).isNotNull();

    assertThat(Duration.ofNanos(events.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(500));
    sites.runSeconds(1.5);
    assertThat(operator.getStatus("epoch").asLong()).isGreaterThan(epoch + 1);
    assertThat(responses).hasSizeLessThan(writeCount);
    sites.cluster.awaitResponses();
    assertThat(responses).hasSize(writeCount).hasOnlyElementsOfType(Response.Written.class);
  }
}
