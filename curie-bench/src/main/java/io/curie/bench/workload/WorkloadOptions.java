package io.curie.bench.workload;

import io.curie.bench.run.Pacing;
import io.curie.bench.run.ProcessSlot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of the built-in workloads. */
public final class WorkloadOptions {

  private static final int REUSED_SAMPLE_SIZE = 200_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Start N operations per second in an open loop (default: a closed loop).")
  double rate;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Requests in flight in a closed loop (default: ${DEFAULT-VALUE}).")
  int concurrency = 1000;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "Records to load (default: ${DEFAULT-VALUE}).")
  int recordCount = 200_000;

  @Option(
      names = "--reuse-table",
      description =
          "registry, heal, site: use the --table that an earlier run loaded with the same --records.")
  boolean reusesTable;

  @Option(
      names = "--checked-records",
      paramLabel = "N",
      description =
          "registry, heal, site: check the answers about this many cases (default: all; 200000 with --reuse-table).")
  @Nullable Integer checkedRecordCount;

  @Option(
      names = "--record-bytes",
      paramLabel = "N",
      description = "Size of a case, at least 848 (default: ${DEFAULT-VALUE}).")
  int recordBytes = 2048;

  @Option(names = "--uniform-keys", description = "Access all cases equally often.")
  boolean hasUniformKeys;

  @Option(
      names = "--skip-final-scan",
      description =
          "registry, heal, site: check the answers during the run, but do not read all records after it.")
  boolean skipsFinalScan;

  @Option(
      names = "--mix",
      paramLabel = "NAME[=WEIGHT]",
      split = ",",
      description =
          "Run only these operations: write, create, delete, indexed_edit, edit, read,"
              + " postcode_page, patient_page, count, multi_get, range_page, ordered_page,"
              + " grouped_count.")
  List<String> mix = new ArrayList<>();

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Length of the warm-up (default: ${DEFAULT-VALUE}).")
  int warmupSeconds = 15;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Length of each measured phase (default: ${DEFAULT-VALUE}).")
  int durationSeconds = 30;

  @Option(
      names = "--split",
      paramLabel = "SECONDS",
      description = "Length of the split; 0 for none (default: ${DEFAULT-VALUE}).")
  int splitSeconds = 20;

  @Option(
      names = "--find-rate",
      description = "Search for the highest open-loop rate within the latency limits.")
  boolean findsRate;

  @Option(
      names = "--p99-limit-ms",
      paramLabel = "MS",
      description = "The search's limit for writes, reads and pages (default: ${DEFAULT-VALUE}).")
  double p99LimitMillis = 10;

  @Option(
      names = "--changed-keys",
      paramLabel = "N",
      description = "heal: keys changed on both sides (default: all records).")
  int changedKeyCount;

  @Option(
      names = "--writes-per-key",
      paramLabel = "W",
      description = "heal: writes to each changed key on each side (default: ${DEFAULT-VALUE}).")
  int writesPerKey = 1;

  @Option(names = "--stop-load", description = "heal: apply --rate only before the split.")
  boolean stopsLoadAtSplit;

  @Option(
      names = "--evict-page-cache",
      description = "heal: keep the nodes' data files out of the page cache during the heal.")
  boolean evictsPageCache;

  @Option(
      names = "--elements",
      paramLabel = "N",
      description = "large-set: elements of the set (default: ${DEFAULT-VALUE}).")
  int elementCount = 100_000;

  @Option(
      names = "--pattern-duration",
      paramLabel = "SECONDS",
      description = "patterns: length of each phase after the mix (default: ${DEFAULT-VALUE}).")
  int patternSeconds = 10;

  @Option(
      names = "--extra-rates",
      paramLabel = "N[:SECONDS]",
      split = ",",
      converter = ExtraPhase.Converter.class,
      description = "registry, heal: after the steady phase, run one more at each of these rates.")
  List<ExtraPhase> extraPhases = new ArrayList<>();

  @Option(
      names = "--process-count",
      paramLabel = "N",
      description =
          "registry, heal, site: share the load among N processes, started with one --table.")
  int processCount = 1;

  @Option(
      names = "--process-index",
      paramLabel = "I",
      description = "The number of this process, from 0 to N - 1.")
  int processIndex;

  @Option(
      names = "--remote-process-count",
      paramLabel = "N",
      description = "site: the last N processes write in the other sites (default: all do both).")
  int remoteProcessCount;

  @Option(
      names = "--plan",
      paramLabel = "PERCENT:SECONDS",
      split = ",",
      description =
          "site: steps in percent of --rate. A step that is not held ends its ramp (default: 100 percent for --duration).")
  List<String> plan = new ArrayList<>();

  public List<String> getPlan() {
    return plan.isEmpty() ? List.of("100:" + durationSeconds) : plan;
  }

  public ProcessSlot getProcess() {
    return new ProcessSlot(processIndex, processCount, remoteProcessCount);
  }

  /** Describes the options that must be equal in all processes of a benchmark. */
  public String describeSharedOptions() {
    return "process-count=%d records=%d record-bytes=%d uniform-keys=%b mix=%s warmup=%d duration=%d"
            .formatted(
                processCount,
                recordCount,
                recordBytes,
                hasUniformKeys,
                mix,
                warmupSeconds,
                durationSeconds)
        + " rate=%s extra-rates=%s concurrency=%d find-rate=%b p99-limit-ms=%s"
            .formatted(rate, extraPhases, concurrency, findsRate, p99LimitMillis)
        + " split=%d changed-keys=%d writes-per-key=%d"
            .formatted(splitSeconds, changedKeyCount, writesPerKey)
        + " stop-load=%b remote-process-count=%d plan=%s"
            .formatted(stopsLoadAtSplit, remoteProcessCount, plan);
  }

  /** Returns the pacing of measured phases. */
  public Pacing getPacing() {
    return rate > 0 ? Pacing.createOpenLoop(rate) : Pacing.createClosedLoop(concurrency);
  }

  public boolean reusesTable() {
    return reusesTable;
  }

  /** Returns whether only some of the cases may be checked. */
  public boolean samplesCases() {
    return reusesTable || checkedRecordCount != null;
  }

  /** Returns how many of {@code caseCount} cases there are for each checked one. */
  int getCheckStride(int caseCount) {
    return Math.ceilDiv(caseCount, getCheckedRecordCount());
  }

  private int getCheckedRecordCount() {
    return Objects.requireNonNullElse(
        checkedRecordCount, reusesTable ? REUSED_SAMPLE_SIZE : recordCount);
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getWarmupSeconds() {
    return warmupSeconds;
  }

  public int getDurationSeconds() {
    return durationSeconds;
  }

  /** Returns the rate of an open loop, or 0 for a closed loop. */
  public double getRate() {
    return rate;
  }

  /** Throws {@link IllegalArgumentException} if an option is out of range. */
  public void validate() {
    checkRange("--rate", rate, 0, 1e9);
    checkRange("--concurrency", concurrency, 1, 1e6);
    checkRange("--records", recordCount, 1, 1e9);
    checkRange("--checked-records", getCheckedRecordCount(), 1, 1e9);
    checkRange("--record-bytes", recordBytes, 848, 4e6);
    checkRange("--warmup", warmupSeconds, 0, 1e6);
    checkRange("--duration", durationSeconds, 1, 1e6);
    checkRange("--pattern-duration", patternSeconds, 1, 1e6);
    checkRange("--split", splitSeconds, 0, 1e6);
    checkRange("--p99-limit-ms", p99LimitMillis, 0, 1e6);
    checkRange("--changed-keys", changedKeyCount, 0, recordCount);
    checkRange("--writes-per-key", writesPerKey, 1, 1e6);
    checkRange("--elements", elementCount, 1, 1e6);
    for (ExtraPhase extra : extraPhases) {
      checkRange("--extra-rates", (double) extra.rate(), 1, 1e9);
      checkRange("the seconds of --extra-rates", extra.durationSeconds().orElse(1), 1, 1e6);
    }
    checkRange("--process-count", processCount, 1, Math.clamp(recordCount / 20, 1, 500));
    checkRange("--process-index", processIndex, 0, processCount - 1);
    checkRange("--remote-process-count", remoteProcessCount, 0, processCount - 1);
    var _ = new Mix(mix);
  }

  /** Throws {@link IllegalArgumentException} unless {@code value} is within the bounds. */
  public static void checkRange(String option, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s is %.0f, but must be between %.0f and %.0f"
              .formatted(option, value, minimum, maximum));
    }
  }
}
