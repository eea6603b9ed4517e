package io.curie.bench.workload;

import io.curie.bench.measure.Phase;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.FieldPath;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The access patterns that the registry's mix lacks, one after another on the same cases. */
public final class PatternsWorkload implements Workload {
  private static final int BURST_SECONDS = 2;
  private static final int PAUSE_SECONDS = 3;

  private final WorkloadOptions options;

  public PatternsWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Registry registry = Steps.loadRegistry(run, options);
    Steps.runWarmup(run, registry::createRequest, options);
    Pacing pacing = options.getPacing();
    double rate =
        Steps.runTimedPhase(run, "mix", registry::createRequest, pacing, options.durationSeconds)
            .operationsPerSecond();
    int seconds = options.patternSeconds;
    Pacing halfRate = Pacing.createOpenLoop(Math.max(1, rate / 2));
    Steps.runTimedPhase(run, "half_rate", registry::createRequest, halfRate, seconds);
    Steps.runTimedPhase(run, "uniform", registry.createUniformSource(), pacing, seconds);
    runBursts(run, registry.createSource(List.of("write=9", "read=1")), seconds);
    Steps.runTimedPhase(
        run, "multi_get", registry.createSource(List.of("multi_get")), pacing, seconds);

    var expected = new DiseaseIndexModel();
    run.beginPhase("scan", true);
    run.scanAndCheck(expected::addRecord);
    run.endPhase();
    run.setAnswerCheck(expected::findFault);
    for (String name : List.of("range_page", "ordered_page", "grouped_count")) {
      Load.Source source = registry.createSource(List.of(name));
      Steps.runTimedPhase(run, name, source, pacing, seconds);
    }

    Phase build = run.beginPhase("index_build", true);
    run.defineIndex("by_onset_status", FieldPath.parseAll(List.of("onset_date", "status")));
    build.addOperations(expected.getRecordCount());

    run.beginPhase("verify", false);
    run.compareReplicas();
    run.endPhase();
  }

  /** Saturates the cluster from idle, repeatedly. The pauses are not part of the phase. */
  private void runBursts(Run run, Load.Source source, int seconds)
      throws IOException, InterruptedException {
    Phase phase = run.beginPhase("write_bursts", true);
    for (int elapsed = 0; elapsed < seconds; elapsed += BURST_SECONDS + PAUSE_SECONDS) {
      Steps.applyLoad(run, source, options.getPacing(), Math.min(BURST_SECONDS, seconds));
      Thread.sleep(Duration.ofSeconds(PAUSE_SECONDS));
      phase.excludeWork(PAUSE_SECONDS, 0);
    }
    run.endPhase();
    run.getConvergence().awaitAllSites();
  }
}
