package io.curie.simulator;

import static io.curie.simulator.Schema.INDEX;
import static io.curie.simulator.Schema.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * An open loop far beyond the capacity of a site that routes its lookups. Its machines are so slow
 * that a few hundred requests in flight delay messages by as much as the protocols' timeouts.
 */
final class OverloadCollapseTest {
  private static final int NODE_COUNT = 9;
  private static final int KEY_COUNT = 500;
  private static final int CPU_SLOWDOWN = 150;
  private static final int OVERLOAD_RATE_PER_SECOND = 3000;
  private static final int HOT_KEY_PERCENT = 15;
  private static final int LIGHT_RATE_PER_SECOND = 200;
  private static final int STEPS_PER_SECOND = 200;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          ClusterSettings.of(2, NODE_COUNT, 2 * NODE_COUNT, 1, Tuning.DEFAULT)
              .withCosts(CostModel.of(1).withFrameNanos(10_000))
              .withCachedData());
  private final RandomSource random = new RandomSource(1);
  private final List<Multiset<ErrorCode>> errorsBySite =
      List.of(HashMultiset.create(), HashMultiset.create());
  private final int[] successCounts = new int[2];

  @Test
  void siteKeepsServingAndRecovers() {
    startCluster();
    measureThroughput(OVERLOAD_RATE_PER_SECOND, 8);
    errorsBySite.getFirst().clear();

    int servedPerSecond = measureThroughput(OVERLOAD_RATE_PER_SECOND, 4);

    // A collapsed site serves about 100 a second, and this one over 800.
    assertThat(servedPerSecond).isGreaterThan(600);
    Multiset<ErrorCode> errors = errorsBySite.getFirst();
    assertThat(errors.count(ErrorCode.OVERLOADED)).isGreaterThan(errors.size() * 99 / 100);

    measureThroughput(LIGHT_RATE_PER_SECOND, 6);
    errors.clear();
    measureThroughput(LIGHT_RATE_PER_SECOND, 1);
    assertThat(errorsBySite).allMatch(Multiset::isEmpty);

    Response report = cluster.call(0, new Request.Admin("verify", Value.from(Map.of())));
    assertThat(((Response.Admin) report).result().asMap())
        .containsEntry("consistent", Value.of(true));
  }

  private void startCluster() {
    cluster.setRecordCacheBytes(8 << 20);
    Schema.createTable(cluster, /* hasSafeWrites= */ false);
    for (int index = 0; index < KEY_COUNT; index++) {
      cluster.submit(0, createWrite(index), _ -> {});
    }
    cluster.awaitResponses();
    measureThroughput(LIGHT_RATE_PER_SECOND, 2);
    for (int site = 0; site < 2; site++) {
      cluster.getNodes(site).forEach(node -> node.setCpuSlowdown(CPU_SLOWDOWN));
    }
  }

  /** Offers site 0 {@code ratePerSecond}, and site 1 a light load. Returns the rate served. */
  private int measureThroughput(int ratePerSecond, int seconds) {
    int startCount = successCounts[0];
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int index = 0; index < ratePerSecond / STEPS_PER_SECOND; index++) {
        submitRequest(0);
      }
      submitRequest(1);
      cluster.getEvents().runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
    }
    return (successCounts[0] - startCount) / seconds;
  }

  private void submitRequest(int site) {
    int index = random.nextInt(KEY_COUNT);
    int keyIndex = random.nextInt(100) < HOT_KEY_PERCENT ? 0 : index;
    Request request =
        switch (random.nextInt(5)) {
          case 0 ->
              new Request.Query(
                  TABLE, INDEX, Where.equal("status", "s" + index), Order.ANY, 10, null, null);
          case 1, 2 -> createWrite(keyIndex);
          default -> new Request.Get(TABLE, "k" + keyIndex, null);
        };
    cluster.submit(
        site,
        request,
        response -> {
          if (!(response instanceof Response.Failure failure)) {
            successCounts[site]++;
          } else if (failure.code() != ErrorCode.NOT_FOUND) {
            errorsBySite.get(site).add(failure.code());
          }
        });
  }

  private static Request createWrite(int index) {
    Update update = Update.builder().set("status", "s" + index).increment("count", 1).build();
    return new Request.UpdateRecord(TABLE, "k" + index, update, null);
  }
}
