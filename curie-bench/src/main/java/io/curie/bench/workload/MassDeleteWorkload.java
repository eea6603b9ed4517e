package io.curie.bench.workload;

import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.Request;
import java.io.IOException;
import java.time.Duration;

/** Deletes 90% of the cases, and measures the tombstones and the disk space that remain. */
public final class MassDeleteWorkload implements Workload {
  private static final int DELETE_BYTES = 20;

  private final WorkloadOptions options;

  public MassDeleteWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Steps.loadRegistry(run, options);
    waitForCompaction(run, "idle-after-load");
    Steps.runBulkPhase(
        run,
        "delete",
        options.recordCount / 10 * 9L,
        DELETE_BYTES,
        (number, _) ->
            new Request.DeleteRecord(
                run.getTable(), Registry.getKey((int) (number + number / 9)), null, null));
    waitForCompaction(run, "idle-after-delete");
    run.getPhase().addFigure("tombstone_count", run.countTombstones());
    Steps.runVerification(run);
  }

  private void waitForCompaction(Run run, String phase) throws InterruptedException {
    run.beginPhase(phase, false);
    Thread.sleep(Duration.ofSeconds(options.durationSeconds));
    Steps.recordDiskBytes(run);
  }
}
