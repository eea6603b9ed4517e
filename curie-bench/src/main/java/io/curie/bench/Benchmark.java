package io.curie.bench;

import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.Run;
import io.curie.bench.run.Testbed;
import io.curie.bench.run.Workload;
import io.curie.bench.site.SiteWorkload;
import io.curie.bench.trace.TraceWorkload;
import io.curie.bench.workload.ClassesWorkload;
import io.curie.bench.workload.FailoverWorkload;
import io.curie.bench.workload.FeedWorkload;
import io.curie.bench.workload.HealWorkload;
import io.curie.bench.workload.HotRecordWorkload;
import io.curie.bench.workload.HotTermWorkload;
import io.curie.bench.workload.LargeSetWorkload;
import io.curie.bench.workload.MassDeleteWorkload;
import io.curie.bench.workload.NodeChangesWorkload;
import io.curie.bench.workload.PatternsWorkload;
import io.curie.bench.workload.RegistryWorkload;
import io.curie.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Runs the workload that the options select, and writes the report. */
public final class Benchmark {
  /** Checking all 100 keys of a page would cost more than the rest of the load generator. */
  private static final int SAMPLED_HITS_PER_PAGE = 8;

  private final BenchOptions options;
  private final Workload workload;
  private final long seed;
  private final String table;

  /** Throws {@link IllegalArgumentException} if the options are invalid. */
  public Benchmark(BenchOptions options) {
    this.options = options;
    options.workloadOptions.validate();
    WorkloadOptions.checkRange("--clients-per-site", options.sessionsPerSite, 1, 256);
    WorkloadOptions.checkRange("--bulks-in-flight", options.bulksInFlight, 1, 1e4);
    WorkloadOptions.checkRange("--convergence-timeout", options.timeoutSeconds, 1, 1e6);
    workload = createWorkload(options);
    boolean isScalable =
        workload instanceof RegistryWorkload
            || workload instanceof HealWorkload
            || workload instanceof SiteWorkload;
    if (options.hasSeveralProcesses() && (!isScalable || options.table == null)) {
      throw new IllegalArgumentException(
          "--process-count needs --table, and --workload registry, heal or site");
    }
    if (options.workloadOptions.samplesCases() && !isScalable) {
      throw new IllegalArgumentException(
          "--reuse-table and --checked-records need --workload registry, heal or site");
    }
    if (options.workloadOptions.reusesTable()
        && (options.table == null || (options.hasSeveralProcesses() && options.seed == null))) {
      throw new IllegalArgumentException(
          "--reuse-table needs --table, and with --process-count a new --seed that all processes share");
    }
    seed = Objects.requireNonNullElse(options.seed, ThreadLocalRandom.current().nextLong(1L << 48));
    table =
        Objects.requireNonNullElse(
            options.table,
            "bench_" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX));
  }

  /**
   * Runs the workload. The JSON file has the phases so far even if that fails.
   *
   * @param output receives the result of each phase
   * @param progress receives status lines, from any thread
   * @throws IOException if the run could not finish, or found a wrong result
   */
  public void execute(Testbed testbed, Consumer<String> output, Consumer<String> progress)
      throws IOException, InterruptedException {
    var report = new Report(seed, table, testbed.siteCount(), new ArrayList<>());
    // Fails before the run if the file cannot be written.
    writeReport(report);
    output.accept("seed %d, table %s, %d sites".formatted(seed, table, testbed.siteCount()));
    var settings =
        new Run.Settings(
            table,
            options.workloadOptions.reusesTable(),
            seed,
            options.sessionsPerSite,
            options.bulksInFlight,
            options.traceFile == null ? SAMPLED_HITS_PER_PAGE : Integer.MAX_VALUE,
            Duration.ofSeconds(options.timeoutSeconds),
            options.workloadOptions.getProcess(),
            options.workloadOptions.describeSharedOptions()
                + " faults="
                + (testbed.faultInjector() != null));
    Consumer<PhaseResult> resultListener =
        result -> {
          report.phases().add(result);
          output.accept(result.describe());
        };
    try (var run = new Run(testbed, settings, progress, resultListener)) {
      workload.checkPreconditions(run);
      run.start();
      workload.execute(run);
      // The phases include the counts of other processes.
      long wrongResultCount =
          Math.max(
              run.getWrongResultCount(),
              report.phases().stream().mapToLong(PhaseResult::wrongResultCount).sum());
      if (wrongResultCount > 0) {
        throw new IOException("wrong results: " + wrongResultCount);
      }
    } finally {
      writeReport(report);
    }
  }

  private static Workload createWorkload(BenchOptions options) {
    if ((options.workloadName == null) == (options.traceFile == null)) {
      throw new IllegalArgumentException("set either --workload or --trace");
    }
    WorkloadOptions workloadOptions = options.workloadOptions;
    if (options.traceFile != null) {
      return new TraceWorkload(options.traceFile, workloadOptions.getRate());
    }
    return switch (Objects.requireNonNull(options.workloadName)) {
      case "registry" -> new RegistryWorkload(workloadOptions);
      case "site" -> new SiteWorkload(workloadOptions);
      case "classes" -> new ClassesWorkload(workloadOptions);
      case "patterns" -> new PatternsWorkload(workloadOptions);
      case "heal" -> new HealWorkload(workloadOptions);
      case "hot-term" -> new HotTermWorkload(workloadOptions);
      case "feed" -> new FeedWorkload(workloadOptions);
      case "mass-delete" -> new MassDeleteWorkload(workloadOptions);
      case "node-changes" -> new NodeChangesWorkload(workloadOptions);
      case "failover" -> new FailoverWorkload(workloadOptions);
      case "hot-record" -> new HotRecordWorkload(workloadOptions);
      case "large-set" -> new LargeSetWorkload(workloadOptions);
      default ->
          throw new IllegalArgumentException(
              "--workload is %s, but must be registry, site, classes, patterns, heal, failover, hot-term, mass-delete, hot-record, large-set, feed or node-changes"
                  .formatted(options.workloadName));
    };
  }

  private void writeReport(Report report) throws IOException {
    if (options.jsonFile != null) {
      report.writeTo(options.jsonFile);
    }
  }
}
