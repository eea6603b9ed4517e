package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import java.io.IOException;
import java.util.List;

/** The registry's mix, then each of its operation classes alone. */
public final class ClassesWorkload implements Workload {
  /** The name of the phase that runs all classes in their standard proportions. */
  public static final String MIX = "mix";

  /** The timed phases, in order. */
  public static final List<String> PHASE_NAMES =
      List.of(MIX, "read", "postcode_page", "patient_page", "count", "write");

  private static final int CLASS_WARMUP_SECONDS = 3;

  private final WorkloadOptions options;

  public ClassesWorkload(WorkloadOptions options) {
    this.options = options;
  }

  /** Returns the requests of one of {@link #PHASE_NAMES}. */
  public static Load.Source createSource(Registry registry, String phaseName) {
    return registry.createSource(phaseName.equals(MIX) ? List.of() : List.of(phaseName));
  }

  /** Returns the length of the untimed load that precedes each timed phase. */
  public static int getClassWarmupSeconds(WorkloadOptions options) {
    return Math.min(options.warmupSeconds, CLASS_WARMUP_SECONDS);
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Registry registry = Steps.loadRegistry(run, options);
    Steps.runWarmup(run, createSource(registry, MIX), options);
    for (String name : PHASE_NAMES) {
      Load.Source source = createSource(registry, name);
      runPhase(run, "warmup-" + name, false, source, getClassWarmupSeconds(options));
      runPhase(run, name, true, source, options.durationSeconds);
    }
    Steps.runVerification(run);
  }

  /** The phase ends at convergence, so it pays for all replicas of its writes. */
  private void runPhase(Run run, String name, boolean timed, Load.Source source, int seconds)
      throws IOException, InterruptedException {
    run.beginPhase(name, timed);
    Steps.applyLoad(run, source, options.getPacing(), seconds);
    run.getConvergence().awaitAllSites();
    run.endPhase();
  }
}
