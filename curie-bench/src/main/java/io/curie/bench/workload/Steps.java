package io.curie.bench.workload;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.FaultInjector;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.ProcessSlot;
import io.curie.bench.run.Run;
import io.curie.protocol.Request;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The phases that several workloads have in common. */
public final class Steps {
  private static final int BULK_BYTES = 200_000;
  private static final int MAX_BULK_SIZE = 1000;

  /** The client splits a bulk by leader only if each gets several of its writes. */
  private static final int MIN_BULK_WRITES_PER_NODE = 10;

  private static final int WARMUP_STEP_COUNT = 5;

  /** Creates the write with a given number. */
  interface WriteFactory {
    Request.RecordWrite createWrite(long number, RandomGenerator random);
  }

  /** Calls {@link #healSplit} once, and adds figures to the current phase. */
  interface HealMeasurement {
    void execute() throws IOException, InterruptedException;
  }

  private Steps() {}

  /** Loads the registry's indexes and cases, unless an earlier run has. */
  public static Registry loadRegistry(Run run, WorkloadOptions options)
      throws IOException, InterruptedException {
    var registry = new Registry(run.getTable(), run.getSeed(), options);
    if (options.reusesTable) {
      ReusedTable.readSample(run, registry, options);
      return registry;
    }
    ProcessSlot process = run.getProcess();
    int stride = options.getCheckStride(options.recordCount);
    if (!process.isAlone() || stride > 1) {
      var sample = new CaseSample(run, registry.getPopulation(), stride, Integer.MAX_VALUE);
      restrictChecks(run, registry, sample, /* cohortNumber= */ 0);
    }
    Registry.defineIndexes(run);
    runBulkPhase(
        run,
        "load",
        process.countOwnedNumbers(options.recordCount),
        options.recordBytes,
        (position, random) -> registry.createCase(process.getOwnedNumber((int) position), random));
    return registry;
  }

  static void restrictChecks(Run run, Registry registry, CaseSample sample, int cohortNumber) {
    boolean ownsCohort = run.getProcess().isFirst();
    run.restrictCheckedKeys(
        key -> sample.containsKey(key) || (ownsCohort && Cohort.isMember(key, cohortNumber)));
    run.setAnswerCheck(registry::findSharedCaseFault);
  }

  /** Runs a phase that sends {@code writeCount} writes in bulks and ends at convergence. */
  static void runBulkPhase(
      Run run, String name, long writeCount, int writeBytes, WriteFactory factory)
      throws IOException, InterruptedException {
    Phase phase = run.beginPhase(name, false);
    sendBulks(run, createBulkSource(run, writeCount, writeBytes, factory));
    phase.addFigure("acknowledged_seconds", Clock.getSecondsSince(phase.getStartNanos()));
    run.getConvergence().awaitAllSites();
    recordDiskBytes(run);
    PhaseResult result = run.endPhase();
    long totalCount = run.sumOverProcesses(writeCount);
    if (result.errorCount() > totalCount / 100) {
      throw new IOException(
          "%d of the %d writes of phase %s failed"
              .formatted(result.errorCount(), totalCount, name));
    }
  }

  /** Returns a source of the writes numbered from 0 to {@code writeCount - 1}, in bulks. */
  static Load.Source createBulkSource(
      Run run, long writeCount, int writeBytes, WriteFactory factory) {
    int bulkSize = getBulkSize(writeBytes, run.readTopology(0).nodes().size());
    var nextNumber = new AtomicLong();
    return (_, random) -> {
      long first = nextNumber.getAndAdd(bulkSize);
      List<Request.RecordWrite> writes =
          LongStream.range(first, Math.min(first + bulkSize, writeCount))
              .mapToObj(number -> factory.createWrite(number, random))
              .toList();
      return writes.isEmpty() ? null : new Request.Bulk(run.getTable(), writes, null);
    };
  }

  /** A large site gets larger bulks, of up to ten times the bytes. */
  private static int getBulkSize(int writeBytes, int nodeCount) {
    int size = BULK_BYTES / writeBytes;
    return Math.clamp(
        Math.clamp((long) MIN_BULK_WRITES_PER_NODE * nodeCount, size, 10 * size), 1, MAX_BULK_SIZE);
  }

  static void sendBulks(Run run, Load.Source source) throws InterruptedException {
    run.startLoad(source, run.getBulkPacing()).awaitCompletion();
  }

  static void runWarmup(Run run, Load.Source source, WorkloadOptions options)
      throws IOException, InterruptedException {
    if (options.warmupSeconds > 0) {
      run.beginPhase("warmup", false);
      // Cold JVMs would fall so far behind the full rate that the warm-up could not recover.
      int stepSeconds = options.rate > 0 ? options.warmupSeconds / (WARMUP_STEP_COUNT + 1) : 0;
      for (int step = 1; step < WARMUP_STEP_COUNT && stepSeconds > 0; step++) {
        applyLoad(
            run,
            source,
            Pacing.createOpenLoop(options.rate * step / WARMUP_STEP_COUNT),
            stepSeconds);
      }
      int remainingSeconds = options.warmupSeconds - (WARMUP_STEP_COUNT - 1) * stepSeconds;
      applyLoad(run, source, options.getPacing(), remainingSeconds);
      run.getConvergence().awaitAllSites();
      run.endPhase();
    }
  }

  /**
   * Runs a measured phase, then waits for replication so that the next phase does not pay for it.
   */
  static PhaseResult runTimedPhase(
      Run run, String name, Load.Source source, Pacing pacing, int seconds)
      throws IOException, InterruptedException {
    run.beginPhase(name, true);
    applyLoad(run, source, pacing, seconds);
    PhaseResult result = run.endPhase();
    run.getConvergence().awaitAllSites();
    return result;
  }

  /** Runs the steady phase, whose result it returns, and one for each extra rate. */
  static PhaseResult runSteadyPhases(
      Run run, Load.Source source, Pacing pacing, WorkloadOptions options)
      throws IOException, InterruptedException {
    PhaseResult steady = runTimedPhase(run, "steady", source, pacing, options.durationSeconds);
    for (ExtraPhase extra : options.extraPhases) {
      runTimedPhase(
          run,
          "steady-" + extra.rate(),
          source,
          Pacing.createOpenLoop((double) extra.rate()),
          extra.durationSeconds().orElse(options.durationSeconds));
    }
    return steady;
  }

  static void applyLoad(Run run, Load.Source source, Pacing pacing, int seconds)
      throws InterruptedException {
    try (Load _ = run.startLoad(source, pacing)) {
      Thread.sleep(Duration.ofSeconds(seconds));
    }
  }

  /** Adds the size of the local nodes' data directories to the current phase. */
  static void recordDiskBytes(Run run) {
    List<Path> directories = run.getTestbed().dataDirectories();
    if (!directories.isEmpty()) {
      run.getPhase()
          .addFigure(
              "disk_bytes",
              directories.stream().mapToLong(directory -> sumFileBytes(directory.toFile())).sum());
    }
  }

  /** Unlike {@code Files.walk}, this skips files that a compaction deletes meanwhile. */
  private static long sumFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(Steps::sumFileBytes).sum();
  }

  static void checkCanSplit(Run run) {
    if (!canSplit(run)) {
      throw new IllegalArgumentException(
          "this workload needs two or more sites, and `curie dev up` or --fault-program");
    }
  }

  static boolean canSplit(Run run) {
    return run.getSiteCount() > 1 && run.getTestbed().faultInjector() != null;
  }

  /** Returns 0 for the smaller half of the sites and 1 for the rest: 2|3 for five sites. */
  static int getSide(Run run, int site) {
    return site < run.getSiteCount() / 2 ? 0 : 1;
  }

  static List<Integer> listSites(Run run, int side) {
    return IntStream.range(0, run.getSiteCount())
        .filter(site -> getSide(run, site) == side)
        .boxed()
        .toList();
  }

  static List<FaultInjector.Link> listSplitLinks(Run run) {
    return FaultInjector.Link.listBetween(List.of(listSites(run, 0), listSites(run, 1)));
  }

  /**
   * Runs {@code measurement} in the first process, so that only one polls the nodes. The others
   * wait for its end.
   */
  static void measureHealOnce(Run run, HealMeasurement measurement)
      throws IOException, InterruptedException {
    if (run.getProcess().isFirst()) {
      measurement.execute();
    } else {
      run.healLinks();
    }
    run.awaitProcesses();
  }

  /** Restores the links and waits for convergence; returns the bytes sent across the split. */
  static long healSplit(Run run) throws IOException, InterruptedException {
    Map<FaultInjector.Link, Long> bytesBefore = run.getFaultInjector().readLinkBytes();
    run.healLinks();
    run.getPhase().addFigure("convergence_seconds", run.getConvergence().awaitAllSites());
    Map<FaultInjector.Link, Long> bytes = new HashMap<>(run.getFaultInjector().readLinkBytes());
    bytesBefore.forEach((link, count) -> bytes.merge(link, -count, Long::sum));
    long splitBytes =
        listSplitLinks(run).stream().mapToLong(link -> bytes.getOrDefault(link, 0L)).sum();
    run.getPhase().addFigure("wire_bytes_across_split", splitBytes);
    run.getPhase()
        .addFigure("wire_bytes", bytes.values().stream().mapToLong(Long::longValue).sum());
    return splitBytes;
  }

  public static void runVerification(Run run, WorkloadOptions options)
      throws IOException, InterruptedException {
    if (!options.skipsFinalScan) {
      runVerification(run);
    } else if (run.isPhaseOpen()) {
      run.endPhase();
    }
  }

  static void runVerification(Run run) throws IOException, InterruptedException {
    run.beginPhase("verify", false)
        .addFigure("convergence_seconds", run.getConvergence().awaitAllSites());
    run.verify();
    run.endPhase();
  }
}
