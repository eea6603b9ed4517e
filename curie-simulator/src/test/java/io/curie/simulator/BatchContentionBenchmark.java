package io.curie.simulator;

import com.google.common.base.Splitter;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Prints how batches, multi-gets and single writes fare on six hot keys in a simulated site. */
final class BatchContentionBenchmark {
  private static final int KEY_COUNT = 6;
  private static final int WINDOW_SECONDS = 10;

  /** The failure count and the longest latency of one kind of request. */
  static final class Outcomes {
    int failureCount;
    long maxNanos;

    @Override
    public String toString() {
      return "failures=%d max=%d ms".formatted(failureCount, maxNanos / 1_000_000);
    }
  }

  final Outcomes batches = new Outcomes();
  final Outcomes reads = new Outcomes();
  final Outcomes writes = new Outcomes();

  /** The longest time for which a write of another key was invisible in the other site. */
  long maxLagNanos;

  private final ScriptedCluster sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);
  private final EventQueue events = sites.cluster.getEvents();
  private final Random random = new Random(1);

  /** Each batch of three keys comes with three multi-gets of them, and with a single write. */
  BatchContentionBenchmark(int syncMillis, int batchesPerSecond) {
    this(syncMillis, batchesPerSecond, Duration.ZERO);
  }

  /** The wall clock of one node is ahead by {@code clockOffset}. */
  BatchContentionBenchmark(int syncMillis, int batchesPerSecond, Duration clockOffset) {
    sites.cluster.getNodes(0).getLast().setClockOffset(clockOffset);
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(syncMillis * 1_000_000L));
    for (int index = 0; index < batchesPerSecond * WINDOW_SECONDS; index++) {
      List<String> keys =
          random.ints(0, KEY_COUNT).distinct().limit(3).mapToObj(id -> "k" + id).toList();
      long delayMillis = random.nextInt(1000 * WINDOW_SECONDS);
      schedule(delayMillis, BatchScript.createIncrements(null, keys), batches);
      Update.Builder update = Update.builder().increment("other", 1);
      schedule(delayMillis + 5, BatchScript.createUpdate(keys.getFirst(), update), writes);
      for (int count = 0; count < 3; count++) {
        var read = new Request.MultiGet(ScriptedCluster.TABLE, keys, null);
        schedule(delayMillis + random.nextInt(100), read, reads);
      }
    }
    long endNanos = events.getNowNanos() + Duration.ofSeconds(WINDOW_SECONDS).toNanos();
    for (int index = 0; events.getNowNanos() < endNanos; index++) {
      long startNanos = events.getNowNanos();
      sites.update(0, "probe" + index, Update.builder().set("n", 1));
      while (sites.get(1, "probe" + index) == null) {
        sites.runSeconds(0.01);
      }
      maxLagNanos = Math.max(maxLagNanos, events.getNowNanos() - startNanos);
    }
    sites.runSeconds(1);
    sites.cluster.awaitResponses();
  }

  /** Each argument is SYNC_MILLIS:BATCHES_PER_SECOND. */
  static void main(String[] arguments) {
    for (String argument : arguments) {
      List<Integer> values =
          Splitter.on(':').splitToStream(argument).map(Integer::valueOf).toList();
      var run = new BatchContentionBenchmark(values.getFirst(), values.getLast());
      System.out.printf(
          "%s batches %s; multi-gets %s; writes %s; lag max=%d ms%n",
          argument, run.batches, run.reads, run.writes, run.maxLagNanos / 1_000_000);
    }
  }

  private void schedule(long delayMillis, Request request, Outcomes outcomes) {
    Duration delay = Duration.ofMillis(delayMillis);
    long startNanos = events.getNowNanos() + delay.toNanos();
    events.schedule(
        delay,
        () ->
            sites.cluster.submit(
                0,
                request,
                response -> {
                  outcomes.failureCount += response instanceof Response.Failure ? 1 : 0;
                  outcomes.maxNanos =
                      Math.max(outcomes.maxNanos, events.getNowNanos() - startNanos);
                }));
  }
}
