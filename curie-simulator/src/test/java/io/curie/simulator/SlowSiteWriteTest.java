package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Writes in a site with a delay between its nodes, while another site writes too. */
final class SlowSiteWriteTest {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(150);
  private static final int NODE_COUNT = 6;
  private static final int SEED_COUNT = 3;
  private static final int WRITE_COUNT = 200;

  @Test
  void noWriteFails() {
    long failureCount =
        LongStream.rangeClosed(1, SEED_COUNT).map(SlowSiteWriteTest::countFailedWrites).sum();

    assertThat(failureCount).isZero();
  }

  private static long countFailedWrites(long seed) {
    var script =
        new ScriptedCluster(
            seed, ClusterSettings.of(2, NODE_COUNT, 12, 1, ScriptedCluster.SMALL_BOUNDS));
    script
        .cluster
        .getNetwork()
        .setExtraDelay(
            (from, to) -> from.site() == 0 && to.site() == 0 && from.node() != to.node(),
            ONE_WAY_DELAY);

    List<Response> responses = new ArrayList<>();
    Update update = Update.builder().increment("count", 1).build();
    for (int index = 0; index < WRITE_COUNT; index++) {
      var write =
          new Request.UpdateRecord(ScriptedCluster.TABLE, "case-" + index % 50, update, null);
      script.cluster.submit(1, write, _ -> {});
      script.cluster.getNodes(0).get(index % NODE_COUNT).submit(write, responses::add);
      script.runSeconds(0.1);
    }
    script
        .cluster
        .getEvents()
        .runUntil(() -> responses.size() == WRITE_COUNT, Duration.ofSeconds(30));
    return WRITE_COUNT - responses.stream().filter(Response.Written.class::isInstance).count();
  }
}
