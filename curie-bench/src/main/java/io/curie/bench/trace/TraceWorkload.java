package io.curie.bench.trace;

import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replays a trace file. The file is read twice: no line runs unless all are valid. */
public final class TraceWorkload implements Workload {
  private final Path file;
  private final double rate;

  /** Creates a replay that starts {@code rate} untimed operations per second, if that is not 0. */
  public TraceWorkload(Path file, double rate) {
    this.file = file;
    this.rate = rate;
  }

  @Override
  public void checkPreconditions(Run run) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException("--trace is " + file + ", which is not a regular file");
    }
    try (TraceReader reader = openReader(run)) {
      for (TraceLine line = reader.readLine(); line != null; line = reader.readLine()) {
        boolean isFault =
            line.action() instanceof TraceLine.Cut
                || line.action() instanceof TraceLine.InjectFault;
        if (isFault && run.getTestbed().faultInjector() == null) {
          throw new IllegalArgumentException(
              reader.getLocation() + ": faults need a cluster that `curie dev up` started");
        }
      }
    }
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    try (TraceReader reader = openReader(run);
        var replay = new Replay(run, rate)) {
      for (TraceLine line = reader.readLine(); line != null; line = reader.readLine()) {
        replay.submitLine(line, reader.getLocation());
      }
      replay.finish();
    }
  }

  private TraceReader openReader(Run run) throws IOException {
    return new TraceReader(file, run.getTable(), run.getSiteCount());
  }
}
