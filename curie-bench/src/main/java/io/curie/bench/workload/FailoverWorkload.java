package io.curie.bench.workload;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.run.FaultInjector.NodeFault;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Topology;
import io.curie.protocol.Value;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.HdrHistogram.Histogram;

/** Kills and pauses each node of site 0 in turn, under the registry's mix in an open loop. */
public final class FailoverWorkload implements Workload {
  private static final int SITE = 0;

  /** The fault takes effect shortly before its injection returns. */
  private static final Duration WINDOW_BEFORE_INJECTION = Duration.ofMillis(500);

  private static final Duration WINDOW_AFTER_INJECTION = Duration.ofMillis(2500);

  /** What a request needs from the failed node. */
  private enum Scope {
    /** Its key is in a partition that the node leads. */
    AFFECTED,
    /** Its key is in another partition. */
    OTHER,
    /** It has no key, so it may need any partition. */
    QUERY
  }

  private record Sample(Scope scope, long intendedNanos, long latencyNanos) {}

  /** Records the latency of each request to {@link #SITE}, by its scope. */
  private record SamplingSender(
      Load.Sender sender, Topology topology, int nodeId, Queue<Sample> samples)
      implements Load.Sender {
    @Override
    public int getSite() {
      return sender.getSite();
    }

    @Override
    public CompletableFuture<?> execute(Request request, long intendedNanos) {
      return sender
          .execute(request, intendedNanos)
          .thenRun(
              () ->
                  samples.add(
                      new Sample(
                          getScope(request), intendedNanos, Clock.getNanos() - intendedNanos)));
    }

    private Scope getScope(Request request) {
      if (!(request instanceof Request.RecordRequest keyed)) {
        return Scope.QUERY;
      }
      int partition =
          Partitioner.getPartition(keyed.table(), keyed.key(), topology.getPartitionCount());
      return topology.leaderNodeIds()[partition] == nodeId ? Scope.AFFECTED : Scope.OTHER;
    }
  }

  private final WorkloadOptions options;

  public FailoverWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void checkPreconditions(Run run) {
    var _ = run.getFaultInjector();
    if (options.rate == 0) {
      throw new IllegalArgumentException("this workload needs --rate");
    }
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Load.Source source = Steps.loadRegistry(run, options)::createRequest;
    Steps.runWarmup(run, source, options);
    Pacing pacing = options.getPacing();
    for (Topology.Node node : run.readTopology(SITE).nodes()) {
      runTrial(run, source, pacing, NodeFault.PAUSE, node.id());
      recoverNode(run, source, pacing, NodeFault.RESUME, node.id());
      runTrial(run, source, pacing, NodeFault.KILL, node.id());
      recoverNode(run, source, pacing, NodeFault.RESTART, node.id());
    }
    // A pause moves the coordinator, so the loop above never kills it.
    int coordinatorId = readCoordinatorId(run);
    runTrial(run, source, pacing, NodeFault.KILL, coordinatorId);
    recoverNode(run, source, pacing, NodeFault.RESTART, coordinatorId);
    Steps.runVerification(run);
  }

  private void runTrial(Run run, Load.Source source, Pacing pacing, NodeFault fault, int nodeId)
      throws IOException, InterruptedException {
    Topology topology = run.readTopology(SITE);
    boolean isCoordinator = readCoordinatorId(run) == nodeId;
    Phase phase = run.beginPhase(formatPhaseName(fault, nodeId), true);
    phase.addFigure("is_coordinator", isCoordinator);
    Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    long injectionNanos;
    try (Load _ =
        run.startLoad(
            source,
            pacing,
            sender ->
                sender.getSite() == SITE
                    ? new SamplingSender(sender, topology, nodeId, samples)
                    : sender)) {
      Thread.sleep(Duration.ofSeconds(options.durationSeconds));
      run.injectFault(fault, SITE, nodeId);
      injectionNanos = Clock.getNanos();
      Thread.sleep(WINDOW_AFTER_INJECTION.plusSeconds(options.durationSeconds));
    }
    long startNanos = injectionNanos - WINDOW_BEFORE_INJECTION.toNanos();
    long endNanos = injectionNanos + WINDOW_AFTER_INJECTION.toNanos();
    phase.addFigure(
        "other_p99_ms_before",
        computePercentileMillis(samples, Scope.OTHER, Long.MIN_VALUE, startNanos, 99));
    phase.addFigure(
        "other_p99_ms_during",
        computePercentileMillis(samples, Scope.OTHER, startNanos, endNanos, 99));
    phase.addFigure(
        "other_p99_ms_after",
        computePercentileMillis(samples, Scope.OTHER, endNanos, Long.MAX_VALUE, 99));
    phase.addFigure(
        "affected_max_ms",
        computePercentileMillis(samples, Scope.AFFECTED, Long.MIN_VALUE, endNanos, 100));
    phase.addFigure(
        "query_max_ms",
        computePercentileMillis(samples, Scope.QUERY, Long.MIN_VALUE, endNanos, 100));
    run.endPhase();
  }

  /** The load goes on meanwhile, so that the node regains its leaderships with a warm JVM. */
  private void recoverNode(Run run, Load.Source source, Pacing pacing, NodeFault repair, int nodeId)
      throws IOException, InterruptedException {
    run.beginPhase(formatPhaseName(repair, nodeId), false);
    try (Load _ = run.startLoad(source, pacing)) {
      run.injectFault(repair, SITE, nodeId);
      Thread.sleep(
          Duration.ofSeconds(
              repair == NodeFault.RESTART ? options.warmupSeconds : options.durationSeconds));
    }
    run.getConvergence().awaitAllSites();
    run.endPhase();
  }

  /** Returns -1 if the site has no coordinator. */
  private static int readCoordinatorId(Run run) {
    return run.administer(SITE, "status", Map.of()).asMap().get("coordinator")
            instanceof Value.NumberValue id
        ? (int) id.asLong()
        : -1;
  }

  private static String formatPhaseName(NodeFault fault, int nodeId) {
    return fault.name().toLowerCase(Locale.ROOT) + "-" + nodeId;
  }

  /** Returns a percentile of the latency of the requests that were due in the given interval. */
  private static double computePercentileMillis(
      Collection<Sample> samples, Scope scope, long startNanos, long endNanos, double percentile) {
    var micros = new Histogram(3);
    for (Sample sample : samples) {
      if (sample.scope() == scope
          && sample.intendedNanos() >= startNanos
          && sample.intendedNanos() < endNanos) {
        micros.recordValue(sample.latencyNanos() / 1000);
      }
    }
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
