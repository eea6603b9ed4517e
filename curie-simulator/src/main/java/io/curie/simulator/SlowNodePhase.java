package io.curie.simulator;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Keeps one node slow until its site evacuates it, so that the next faults meet the moves. */
final class SlowNodePhase {
  private static final String TABLE = "load";
  private static final int MAX_SECOND_COUNT = 80;
  private static final int WRITES_PER_SECOND = 10;

  private final SimulatedCluster cluster;
  private final MembershipChanges membership;
  private final RandomSource random;
  private final int site;

  SlowNodePhase(SimulatedCluster cluster, MembershipChanges membership) {
    this.membership = membership;
    this.cluster = cluster;
    random = cluster.splitRandom();
    site = random.nextInt(cluster.getSiteCount());
  }

  void runUntilEvacuation() {
    // The first zone has two nodes in every site of four or more.
    SimulatedNode node = cluster.getNodes(site).get(random.chooseElement(List.of(0, 3)));
    var _ = cluster.call(site, new Request.PutTable(TABLE, /* requireContext= */ false));
    node.setLogDelayNanos(random.nextMillis(150, 500).toNanos());
    Update update = Update.builder().increment("count", 1).build();
    for (int second = 0; second < MAX_SECOND_COUNT && !isEvacuating(); second++) {
      // An idle log has no delay.
      for (int index = 0; index < WRITES_PER_SECOND; index++) {
        cluster.submit(site, new Request.UpdateRecord(TABLE, "k" + index, update, null), _ -> {});
        cluster.getEvents().runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
      }
    }
    boolean isEvacuating = isEvacuating();
    cluster.log(() -> node + " has been slow; isEvacuating=" + isEvacuating);
    cluster.getEvents().schedule(random.nextMillis(100, 4000), () -> node.setLogDelayNanos(0));
    // A site of four nodes can drain no other node until the evacuation is canceled.
    int wipeCount = cluster.getWipeCount(site);
    cluster
        .getEvents()
        .schedule(
            random.nextMillis(2000, 30_000),
            () -> {
              if (cluster.getWipeCount(site) == wipeCount) {
                membership.cancelEvacuation(node);
              }
            });
  }

  private boolean isEvacuating() {
    Response response = cluster.call(site, new Request.Admin("status", Value.from(Map.of())));
    return response instanceof Response.Admin(Value status)
        && status.asMap().getOrDefault("nodes", Value.from(List.of())).asList().stream()
            .anyMatch(node -> Value.TRUE.equals(node.asMap().get("evacuated")));
  }
}
