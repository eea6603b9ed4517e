package io.curie.bench.workload;

import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import java.io.IOException;

/** A case registry's traffic in all sites, through a split and its heal. */
public final class RegistryWorkload implements Workload {
  private static final int MAX_TRIAL_SECONDS = 15;

  private final WorkloadOptions options;

  public RegistryWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Load.Source source = Steps.loadRegistry(run, options)::createRequest;
    Steps.runWarmup(run, source, options);
    Pacing pacing = options.findsRate ? findPacing(run, source) : options.getPacing();
    PhaseResult steady = Steps.runSteadyPhases(run, source, pacing, options);
    if (options.splitSeconds > 0 && Steps.canSplit(run)) {
      // A closed loop would leave the heal no capacity, and would hide its effect on latency.
      double halfRate = Math.max(1, steady.operationsPerSecond() / 2);
      runSplit(run, source, pacing.isOpenLoop() ? pacing : Pacing.createOpenLoop(halfRate));
    }
    Steps.runVerification(run, options);
  }

  private Pacing findPacing(Run run, Load.Source source) throws IOException, InterruptedException {
    int seconds = Math.min(options.durationSeconds, MAX_TRIAL_SECONDS);
    double maxRate =
        options.rate > 0
            ? options.rate
            : Steps.runTimedPhase(run, "saturation", source, options.getPacing(), seconds)
                .operationsPerSecond();
    double rate =
        RateSearch.findRate(
            maxRate,
            options.p99LimitMillis,
            trialRate ->
                Steps.runTimedPhase(
                    run,
                    "trial-" + (long) trialRate,
                    source,
                    Pacing.createOpenLoop(trialRate),
                    seconds));
    run.beginPhase("search", false).addFigure("highest_passing_rate", rate);
    run.endPhase();
    return rate > 0 ? Pacing.createOpenLoop(rate) : options.getPacing();
  }

  private void runSplit(Run run, Load.Source source, Pacing pacing)
      throws IOException, InterruptedException {
    run.cutLinks(Steps.listSplitLinks(run));
    run.beginPhase("split", true);
    Steps.applyLoad(run, source, pacing, options.splitSeconds);
    run.beginPhase("heal", true);
    try (Load _ = run.startLoad(source, pacing)) {
      Steps.measureHealOnce(run, () -> Steps.healSplit(run));
    }
    run.endPhase();
  }
}
