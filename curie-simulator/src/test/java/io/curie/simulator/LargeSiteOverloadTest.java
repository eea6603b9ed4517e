package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An open loop beyond the capacity of a site that is large enough to route its lookups. */
final class LargeSiteOverloadTest {
  private static final int KEY_COUNT = 1000;
  private static final int CAPACITY_PER_SECOND = 3000;
  private static final CostModel COSTS = new CostModel(60_000, 20_000, 2_400_000, 0);

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 9, 36, 1, Tuning.DEFAULT).withCosts(COSTS));
  private final RandomSource random = new RandomSource(1);
  private final int[] successCounts = new int[2];
  private final int[] failureCounts = new int[2];

  @BeforeEach
  void writeRecords() {
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.cluster.call(0, createWrite(index));
    }
    sites.awaitConvergence();
    measureThroughput(500, 4);
  }

  @Test
  void overloadedSiteKeepsServingAndSparesTheOther() {
    measureThroughput(3 * CAPACITY_PER_SECOND, 4);

    int served = measureThroughput(3 * CAPACITY_PER_SECOND, 6);
    assertThat(served).isGreaterThan(CAPACITY_PER_SECOND * 2 / 3);
    assertThat(failureCounts[1]).isZero();
  }

  /** Offers site 0 {@code ratePerSecond}, and site 1 a light load. Returns the rate served. */
  private int measureThroughput(int ratePerSecond, int seconds) {
    int startCount = successCounts[0];
    for (int step = 0; step < seconds * 100; step++) {
      for (int index = 0; index < ratePerSecond / 100; index++) {
        submitRequest(0);
      }
      submitRequest(1);
      sites.runSeconds(0.01);
    }
    return (successCounts[0] - startCount) / seconds;
  }

  private void submitRequest(int site) {
    int index = random.nextInt(KEY_COUNT);
    Request request =
        switch (random.nextInt(5)) {
          case 0 ->
              new Request.Query(
                  TABLE, INDEX, Where.equal("status", "s" + index), Order.ANY, 10, null, null);
          case 1 -> createWrite(index);
          default -> new Request.Get(TABLE, "k" + index, null);
        };
    sites.cluster.submit(
        site,
        request,
        response -> (response instanceof Response.Failure ? failureCounts : successCounts)[site]++);
  }

  private static Request createWrite(int index) {
    Update update = Update.builder().set("status", "s" + index).increment("count", 1).build();
    return new Request.UpdateRecord(TABLE, "k" + index, update, null);
  }
}
