package io.curie.bench.site;

import static io.curie.bench.site.SiteTraffic.MEASURED_SITE;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.Run;
import io.curie.bench.run.Testbed.NodeSample;
import io.curie.bench.workload.Registry;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One measured step of a site run, in one process. The first process also observes the nodes. */
final class SiteStep {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  /** A step ends early at this lag, or if its failed and unanswered requests equal this time. */
  private static final double OVERLOAD_LAG_SECONDS = 10;

  private static final double OVERLOAD_BACKLOG_SECONDS = 5;

  private final Run run;
  private final RatePlan.Step step;
  private final Topology topology;
  private final LagSeries incomingLag = new LagSeries();
  private final LagSeries outgoingLag = new LagSeries();

  SiteStep(Run run, RatePlan.Step step) {
    this.run = run;
    this.step = step;
    topology = run.readTopology(MEASURED_SITE);
  }

  /** Runs the step as a phase, and returns whether the site has held it. */
  boolean execute(Supplier<SiteTraffic> trafficStarter) throws InterruptedException {
    Phase phase = run.beginPhase("site-" + step.percent(), true);
    // The first process has read the nodes' counters meanwhile.
    run.awaitProcesses();
    long startWrongCount = run.getWrongResultCount();
    Duration startCpu = readProcessCpu();
    CompletableFuture<List<NodeSample>> startSamples = sampleNodes();
    CompletableFuture<List<NodeSample>> endSamples;
    boolean hasEndedEarly;
    SiteTraffic traffic = trafficStarter.get();
    try (traffic;
        EchoProbe _ = startEchoProbe(phase)) {
      hasEndedEarly = !observeTraffic(traffic);
      endSamples = sampleNodes();
    }
    double cpuSeconds = readProcessCpu().minus(startCpu).toNanos() / 1e9;
    var ownOutcome =
        new StepOutcome(
            traffic.getLocalCounts(),
            traffic.getRemoteCounts(),
            run.getWrongResultCount() - startWrongCount,
            listLagFaults(),
            hasEndedEarly,
            cpuSeconds / traffic.getSeconds() / Runtime.getRuntime().availableProcessors());
    StepOutcome outcome =
        run.exchangeMessages(ownOutcome.toJson()).stream()
            .map(StepOutcome::fromJson)
            .reduce(StepOutcome::add)
            .orElseThrow();
    addOutcomeFigures(phase, outcome, traffic.getSeconds());
    if (run.getProcess().isFirst()) {
      double rate = outcome.local().successCount() / traffic.getSeconds();
      addNodeFigures(phase, startSamples.join(), endSamples.join(), rate);
    }
    phase.excludeWork(Clock.getSecondsSince(phase.getStartNanos()) - traffic.getSeconds(), 0);
    run.endPhase();
    return outcome.listFaults().isEmpty();
  }

  private EchoProbe startEchoProbe(Phase phase) {
    int localProcessCount = run.getProcess().count() - run.getProcess().remoteCount();
    return new EchoProbe(
        run.getProcess().isRemote() ? List.of() : topology.nodes(), phase, localProcessCount);
  }

  /** Returns at the end of the step, and with false if this process has seen an overload. */
  private boolean observeTraffic(SiteTraffic traffic) throws InterruptedException {
    for (double remainingSeconds = step.seconds();
        remainingSeconds > 0;
        remainingSeconds = step.seconds() - traffic.getSeconds()) {
      Thread.sleep(
          Duration.ofNanos(Math.min(SAMPLE_INTERVAL.toNanos(), (long) (remainingSeconds * 1e9))));
      boolean isOverloaded =
          sampleLags() > OVERLOAD_LAG_SECONDS
              || hasBacklog(traffic.getLocalCounts(), traffic.getSeconds())
              || hasBacklog(traffic.getRemoteCounts(), traffic.getSeconds());
      // Another process has then seen an overload, or has started a moment earlier.
      if (isOverloaded || run.pollOtherProcessArrival()) {
        return !isOverloaded;
      }
    }
    return true;
  }

  private static boolean hasBacklog(StepOutcome.Counts counts, double seconds) {
    double missingCount = counts.intendedCount() - counts.successCount();
    return missingCount > OVERLOAD_BACKLOG_SECONDS * counts.intendedCount() / seconds;
  }

  /** Returns the higher lag. The probes of the other processes are too rare to measure one. */
  private double sampleLags() {
    if (!run.getProcess().isFirst() || run.getSiteCount() == 1) {
      return 0;
    }
    double incomingSeconds = 0;
    double outgoingSeconds = 0;
    for (int site = 1; site < run.getSiteCount(); site++) {
      incomingSeconds = Math.max(incomingSeconds, run.getLagSeconds(site, MEASURED_SITE));
      outgoingSeconds = Math.max(outgoingSeconds, run.getLagSeconds(MEASURED_SITE, site));
    }
    incomingLag.addSample(incomingSeconds);
    outgoingLag.addSample(outgoingSeconds);
    return Math.max(incomingSeconds, outgoingSeconds);
  }

  private List<String> listLagFaults() {
    List<String> faults = new ArrayList<>();
    if (!incomingLag.isSteady()) {
      faults.add("the measured site's lag was not steady");
    }
    if (!outgoingLag.isSteady()) {
      faults.add("a writing site's lag was not steady");
    }
    return faults;
  }

  private CompletableFuture<List<NodeSample>> sampleNodes() {
    return run.getProcess().isFirst()
        ? CompletableFuture.supplyAsync(run.getTestbed().nodeSampler()::sampleNodes)
        : CompletableFuture.completedFuture(List.of());
  }

  private void addOutcomeFigures(Phase phase, StepOutcome outcome, double seconds) {
    List<String> faults = outcome.listFaults();
    phase.addFigure("percent", step.percent());
    phase.addFigure(
        "verdict", faults.isEmpty() ? "held" : "not held: " + String.join("; ", faults));
    phase.addFigure(
        "remote_writes_per_second", Math.round(outcome.remote().successCount() / seconds));
    phase.addFigure("busiest_client_cpu_ratio", outcome.clientCpuRatio());
  }

  private void addNodeFigures(
      Phase phase, List<NodeSample> starts, List<NodeSample> ends, double rate) {
    List<NodeUsage> usages = NodeUsage.computeAll(starts, ends);
    List<NodeUsage> measured = selectSite(usages, MEASURED_SITE);
    int hottestPartition =
        Partitioner.getPartition(
            run.getTable(), Registry.HOTTEST_KEY, topology.getPartitionCount());
    phase.addFigure("lag_seconds", incomingLag.listMedians());
    phase.addFigure("writing_sites_lag_seconds", outgoingLag.listMedians());
    phase.addFigure(
        "site_cpu_micros_per_operation",
        1e6 * measured.stream().mapToDouble(NodeUsage::processCores).sum() / Math.max(1, rate));
    phase.addFigure(
        "site_messages_per_second",
        measured.stream().mapToLong(NodeUsage::messagesPerSecond).sum());
    phase.addFigure(
        "site_frames_per_second", measured.stream().mapToLong(NodeUsage::framesPerSecond).sum());
    phase.addFigure("site_nodes_up", measured.size() + " of " + topology.nodes().size());
    if (!run.getProcess().isAlone()) {
      int leaderNode = run.readTopology(MEASURED_SITE).leaderNodeIds()[hottestPartition];
      phase.addFigure("hottest_key_leader", MEASURED_SITE + ":" + leaderNode);
    }
    IntStream.range(0, run.getSiteCount())
        .forEach(
            site ->
                phase.addFigure(
                    "site" + site + "_cpu", NodeUsage.summarize(selectSite(usages, site))));
    phase.addFigure("nodes", new PhaseResult.Details(usages));
  }

  private static List<NodeUsage> selectSite(List<NodeUsage> usages, int site) {
    return usages.stream().filter(usage -> usage.site() == site).toList();
  }

  private static Duration readProcessCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
