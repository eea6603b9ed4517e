package io.curie.peers;

import io.curie.bench.Report;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.workload.ClassesWorkload;
import io.curie.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options that the benchmarks of all other databases have. */
public final class PeerOptions {
  @Option(names = "--directory", description = "State directory of `cluster.sh up`.")
  public Path directory = Path.of(".");

  @Option(names = "--phases", split = ",", description = "The timed phases (default: all).")
  public List<String> phaseNames = ClassesWorkload.PHASE_NAMES;

  @Option(names = "--rounds", description = "Repetitions of the timed phases.")
  public int roundCount = 1;

  @Option(names = "--seed", description = "Seed of the data (default: random).")
  public long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  @Mixin public WorkloadOptions workload = new WorkloadOptions();

  @Option(names = "--json", required = true, description = "File for the results.")
  private Path jsonFile = Path.of("");

  /** Prints the seed, and returns a listener that prints each result and rewrites the report. */
  public Consumer<PhaseResult> startReport(int siteCount) {
    var report = new Report(seed, "cases", siteCount, new ArrayList<>());
    System.out.println("seed " + seed);
    return result -> {
      report.phases().add(result);
      System.out.println(result.describe());
      try {
        report.writeTo(jsonFile);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + jsonFile, e);
      }
    };
  }
}
