package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;

import io.curie.partition.catchup.CatchUpMessage;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Prints how long the writes of site 1 stay invisible in site 0 around faults, in simulated time.
 * The arguments are the seed, the partition count, the writes per second, site 0's CPU slowdown,
 * and then the seconds for which the link is alternately up and cut.
 */
final class RecoveryBenchmark {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  private final ScriptedCluster sites;
  private final EventQueue events;
  private final Duration writeInterval;
  private final List<Long> writeNanos = new ArrayList<>();
  private final Set<Long> catchUpIds = new HashSet<>();
  private int visibleCount;
  private long maxLagNanos;
  private long totalLagNanos;
  private long maxQueryNanos;
  private int failureCount;

  private RecoveryBenchmark(String[] arguments) {
    var settings = ClusterSettings.of(2, 3, Integer.parseInt(arguments[1]), 1, Tuning.DEFAULT);
    sites =
        new ScriptedCluster(
            Long.parseLong(arguments[0]), settings.withCosts(CostModel.of(4)).withCachedData());
    events = sites.cluster.getEvents();
    writeInterval = Duration.ofSeconds(1).dividedBy(Integer.parseInt(arguments[2]));
    sites.cluster.getNodes(0).forEach(node -> node.setCpuSlowdown(Integer.parseInt(arguments[3])));
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof CatchUpMessage.RowChunk chunk) {
                catchUpIds.add(chunk.catchUpId());
              }
            });
  }

  public static void main(String[] arguments) {
    new RecoveryBenchmark(arguments).measureLag(List.of(arguments).subList(4, arguments.length));
  }

  private void measureLag(List<String> phaseSeconds) {
    sendProbe();
    for (int phase = 0; phase < phaseSeconds.size(); phase++) {
      if (phase % 2 == 1) {
        sites.isolate(1);
      }
      sendWrites(Double.parseDouble(phaseSeconds.get(phase)));
      sites.heal();
    }
    events.runUntil(() -> visibleCount == writeNanos.size(), Duration.ofMinutes(2));
    System.out.printf(
        "lag mean %.2f s, max %.2f s; slowest query %d ms; %d catch-ups, %d failures, %d invisible%n",
        totalLagNanos / 1e9 / visibleCount,
        maxLagNanos / 1e9,
        maxQueryNanos / 1_000_000,
        catchUpIds.size(),
        failureCount,
        writeNanos.size() - visibleCount);
  }

  private void sendWrites(double seconds) {
    Update update = Update.builder().set("status", "open").build();
    long endNanos = events.getNowNanos() + (long) (seconds * 1e9);
    while (events.getNowNanos() < endNanos) {
      sites.cluster.submit(
          1,
          new Request.UpdateRecord(TABLE, "case-" + writeNanos.size(), update, null),
          response -> failureCount += response instanceof Response.Failure ? 1 : 0);
      writeNanos.add(events.getNowNanos());
      events.runFor(writeInterval);
    }
  }

  private void sendProbe() {
    long startNanos = events.getNowNanos();
    sites.cluster.submit(
        0,
        new Request.Count(TABLE, INDEX, Where.equal("status", "open"), null),
        response -> recordProbe(response, startNanos));
    events.schedule(PROBE_INTERVAL.toNanos(), this::sendProbe);
  }

  private void recordProbe(Response response, long startNanos) {
    maxQueryNanos = Math.max(maxQueryNanos, events.getNowNanos() - startNanos);
    if (!(response instanceof Response.Counts counts)) {
      failureCount++;
      return;
    }
    for (; visibleCount < counts.count(); visibleCount++) {
      long lagNanos = events.getNowNanos() - writeNanos.get(visibleCount);
      totalLagNanos += lagNanos;
      maxLagNanos = Math.max(maxLagNanos, lagNanos);
    }
  }
}
