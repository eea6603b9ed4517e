package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import java.io.IOException;

/** Compares edits that are spread over the cases with edits of which half go to one case. */
public final class HotRecordWorkload implements Workload {
  private static final int HOT_CASE = 0;

  private final WorkloadOptions options;

  public HotRecordWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Registry registry = Steps.loadRegistry(run, options);
    Load.Source spreadEdits =
        (_, random) -> registry.createUpdate(registry.drawCase(random), registry.drawEdits(random));
    Load.Source hotEdits =
        (site, random) ->
            random.nextBoolean()
                ? registry.createUpdate(HOT_CASE, registry.drawEdits(random))
                : spreadEdits.createRequest(site, random);
    Steps.runWarmup(run, spreadEdits, options);
    Steps.runTimedPhase(run, "spread", spreadEdits, options.getPacing(), options.durationSeconds);
    Steps.runTimedPhase(run, "hot", hotEdits, options.getPacing(), options.durationSeconds);
    Steps.runVerification(run);
  }
}
