package io.curie.bench.site;

import static io.curie.bench.site.SiteTraffic.MEASURED_SITE;

import io.curie.bench.run.ProcessSlot;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.bench.workload.Registry;
import io.curie.bench.workload.Steps;
import io.curie.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * The registry's mix in the first site, while the other sites make the writes that four equal ones
 * would. It shows the limits of five full sites with fewer machines; see journal/site-run.md.
 */
public final class SiteWorkload implements Workload {
  /** The peak of 750,000 operations a second, on five sites of 40 nodes. */
  private static final double PEAK_RATE_PER_NODE = 3750;

  private static final int WARMUP_STEP_COUNT = 10;

  private final WorkloadOptions options;
  private final RatePlan plan;

  /** Throws {@link IllegalArgumentException} if the plan is invalid. */
  public SiteWorkload(WorkloadOptions options) {
    this.options = options;
    plan = RatePlan.parse(options.getPlan());
  }

  @Override
  public void checkPreconditions(Run run) {
    ProcessSlot process = run.getProcess();
    int writingSiteCount = run.getSiteCount() - 1;
    if (process.remoteCount() > 0
        && (writingSiteCount == 0 || process.remoteCount() % writingSiteCount != 0)) {
      throw new IllegalArgumentException(
          "--remote-process-count is %d, but must be a multiple of the %d writing sites"
              .formatted(process.remoteCount(), writingSiteCount));
    }
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    run.measureVisibilityOnlyIn(MEASURED_SITE);
    var execution = new Execution(run, Steps.loadRegistry(run, options));
    execution.runWarmup();
    int highestPercent = plan.runSteps(execution::runStep);
    run.beginPhase("summary", false).addFigure("highest_held_percent", highestPercent);
    Steps.runVerification(run, options);
  }

  private final class Execution {
    private final Run run;
    private final Registry registry;
    private final SplittableRandom random;
    private final double fullRate;

    Execution(Run run, Registry registry) {
      this.run = run;
      this.registry = registry;
      random = run.splitRandom();
      fullRate =
          options.getRate() > 0
              ? options.getRate()
              : PEAK_RATE_PER_NODE * run.readTopology(MEASURED_SITE).nodes().size();
    }

    /** Cold JVMs would fall so far behind the first step's rate that they could not recover. */
    void runWarmup() throws IOException, InterruptedException {
      if (options.getWarmupSeconds() == 0) {
        return;
      }
      run.beginPhase("warmup", false);
      double firstPercent = plan.steps().getFirst().percent();
      for (int number = 1; number <= WARMUP_STEP_COUNT; number++) {
        try (SiteTraffic _ = startTraffic(firstPercent * number / WARMUP_STEP_COUNT)) {
          Thread.sleep(Duration.ofSeconds(options.getWarmupSeconds()).dividedBy(WARMUP_STEP_COUNT));
        }
      }
      run.endPhase();
      awaitRecovery();
    }

    boolean runStep(RatePlan.Step step) throws IOException, InterruptedException {
      boolean isHeld = new SiteStep(run, step).execute(() -> startTraffic(step.percent()));
      if (!isHeld) {
        awaitRecovery();
      }
      return isHeld;
    }

    /** A backlog, or the catch-up that closes it, would spoil the next step. */
    private void awaitRecovery() throws IOException, InterruptedException {
      if (run.getProcess().isFirst()) {
        run.getConvergence().awaitAllSites();
        run.getConvergence().awaitWriteBack();
      }
      run.awaitProcesses();
    }

    private SiteTraffic startTraffic(double percent) {
      return new SiteTraffic(run, registry, fullRate * percent / 100, random);
    }
  }
}
