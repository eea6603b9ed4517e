package io.curie.bench.measure;

import io.curie.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Collects the measurements of one phase. Thread-safe; recording never blocks. */
public final class Phase {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long WINDOW_CHECK_INTERVAL_MILLIS = 50;
  private static final long PROGRESS_INTERVAL_MILLIS = 5000;

  private final String name;
  private final boolean timed;
  private final CpuAccount cpu;
  private final double startCpuSeconds;
  private final long startNanos;
  private final Map<OperationClass, Recorder> recorders = new EnumMap<>(OperationClass.class);
  private final Recorder visibility = new Recorder(Tally.SIGNIFICANT_DIGITS);
  private final Timeline timeline;
  private final LongAdder operationCount = new LongAdder();
  private final LongAdder wrongResultCount = new LongAdder();
  private final Map<ErrorCode, LongAdder> errorCounts = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Map<OperationClass, Histogram> totals = new EnumMap<>(OperationClass.class);
  private final List<PhaseResult.Window> windows = new ArrayList<>();
  private final Map<String, Object> figures = new LinkedHashMap<>();
  private Map<OperationClass, Double> referenceP99Millis = Map.of();
  private double excludedSeconds;
  private double excludedCpuSeconds;
  private long windowStartNanos;
  private long operationCountBeforeWindow;
  private long errorCountBeforeWindow;

  /** Starts the phase now. */
  public Phase(String name, boolean timed, CpuAccount cpu) {
    this.name = name;
    this.timed = timed;
    this.cpu = cpu;
    for (OperationClass type : OperationClass.values()) {
      recorders.put(type, new Recorder(Tally.SIGNIFICANT_DIGITS));
    }
    startCpuSeconds = cpu.readTotalSeconds();
    startNanos = Clock.getNanos();
    windowStartNanos = startNanos;
    timeline = new Timeline(startNanos, System.currentTimeMillis());
  }

  /** Lets {@code timer} end the windows of the current phase and report its progress. */
  public static void scheduleTasks(
      ScheduledExecutorService timer, Supplier<Phase> currentPhase, Consumer<String> progress) {
    repeat(timer, WINDOW_CHECK_INTERVAL_MILLIS, () -> currentPhase.get().advanceWindow());
    repeat(
        timer,
        PROGRESS_INTERVAL_MILLIS,
        () -> progress.accept(currentPhase.get().describeProgress()));
  }

  private static void repeat(ScheduledExecutorService timer, long intervalMillis, Runnable task) {
    var _ = timer.scheduleAtFixedRate(task, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  public long getStartNanos() {
    return startNanos;
  }

  public void recordSuccess(OperationClass type, int successCount, long latencyNanos) {
    operationCount.add(successCount);
    long latencyMicros = Math.max(0, latencyNanos / 1000);
    Objects.requireNonNull(recorders.get(type)).recordValue(latencyMicros);
    timeline.recordLatency(latencyMicros);
  }

  /** Counts operations that have no latency of their own, such as the records of a scan. */
  public void addOperations(long count) {
    operationCount.add(count);
  }

  public void recordError(ErrorCode code) {
    errorCounts.computeIfAbsent(code, _ -> new LongAdder()).increment();
  }

  public void recordWrongResult() {
    wrongResultCount.increment();
  }

  public void recordVisibilityDelay(long delayNanos) {
    visibility.recordValue(Math.max(0, delayNanos / 1000));
  }

  /** Adds a member, named in snake case, to the phase's result. */
  public synchronized void addFigure(String figure, Object value) {
    figures.put(figure, value);
  }

  /** Adds {@code worst_p99_ratio}: per class, the highest p99 of a window over the reference's. */
  public synchronized void setReference(PhaseResult reference) {
    referenceP99Millis = reference.p99Ms();
  }

  /** Leaves time and server CPU that did not serve the operations out of the result. */
  public synchronized void excludeWork(double seconds, double cpuSeconds) {
    excludedSeconds += seconds;
    excludedCpuSeconds += cpuSeconds;
  }

  /** Ends the current window if it is 10 s old, and the timeline's second. */
  private synchronized void advanceWindow() {
    timeline.advance(Clock.getNanos(), countErrors());
    if (Clock.getNanos() - windowStartNanos >= WINDOW_NANOS) {
      closeWindow();
      windowStartNanos += WINDOW_NANOS;
    }
  }

  private synchronized String describeProgress() {
    double seconds = Clock.getSecondsSince(startNanos);
    return String.format(
        Locale.ROOT,
        "[%s] %.0f s, %,d operations (%,.0f/s), %d errors, %d wrong%s",
        name,
        seconds,
        operationCount.sum(),
        operationCount.sum() / seconds,
        countErrors(),
        wrongResultCount.sum(),
        windows.isEmpty() || windows.getLast().p99Ms().isEmpty()
            ? ""
            : ", p99 ms " + windows.getLast().p99Ms());
  }

  /** Ends the phase. Later recordings are ignored. */
  public PhaseResult finish() {
    return finish(UnaryOperator.identity());
  }

  /** Like {@link #finish()}; {@code merger} adds the measurements of other processes. */
  public synchronized PhaseResult finish(UnaryOperator<Tally> merger) {
    Tally localTally = createTally();
    if (timed && !totals.isEmpty()) {
      figures.put("timeline", timeline.finish(Clock.getNanos(), countErrors()));
    }
    double cpuSeconds = cpu.readTotalSeconds() - startCpuSeconds - excludedCpuSeconds;
    Tally tally = merger.apply(localTally);
    Map<OperationClass, Double> p99Millis = new EnumMap<>(OperationClass.class);
    Map<OperationClass, Latency> latencies = new EnumMap<>(OperationClass.class);
    tally.latencies().forEach((type, buckets) -> latencies.put(type, buckets.summarize()));
    latencies.forEach((type, latency) -> p99Millis.put(type, latency.p99()));
    if (!referenceP99Millis.isEmpty()) {
      figures.put("worst_p99_ratio", computeWorstP99Ratios());
    }
    long successCount = tally.operationCount();
    return new PhaseResult(
        name,
        timed,
        tally.seconds(),
        successCount,
        successCount / tally.seconds(),
        cpuSeconds,
        successCount == 0 ? 0 : cpuSeconds * 1e6 / successCount,
        tally.wrongResultCount(),
        tally.errorCountByCode().values().stream().mapToLong(Long::longValue).sum(),
        tally.errorCountByCode(),
        p99Millis,
        latencies,
        tally.visibility().summarize(),
        tally.windows(),
        new LinkedHashMap<>(figures));
  }

  private Tally createTally() {
    double seconds = Clock.getSecondsSince(startNanos) - excludedSeconds;
    closeWindow();
    Map<OperationClass, Tally.Buckets> latencies = new EnumMap<>(OperationClass.class);
    totals.forEach((type, histogram) -> latencies.put(type, Tally.Buckets.of(histogram)));
    Map<String, Long> errorCountByCode = new TreeMap<>();
    errorCounts.forEach((code, count) -> errorCountByCode.put(code.getWireName(), count.sum()));
    return new Tally(
        seconds,
        operationCount.sum(),
        wrongResultCount.sum(),
        errorCountByCode,
        latencies,
        Tally.Buckets.of(visibility.getIntervalHistogram()),
        List.copyOf(windows));
  }

  private Map<OperationClass, Double> computeWorstP99Ratios() {
    Map<OperationClass, Double> ratios = new EnumMap<>(OperationClass.class);
    referenceP99Millis.forEach(
        (type, reference) -> {
          for (PhaseResult.Window window : windows) {
            double ratio = window.p99Ms().getOrDefault(type, 0.0) / reference;
            ratios.merge(type, Math.round(100 * ratio) / 100.0, Math::max);
          }
        });
    return ratios;
  }

  private void closeWindow() {
    Map<OperationClass, Double> p99Millis = new EnumMap<>(OperationClass.class);
    recorders.forEach(
        (type, recorder) -> {
          Histogram window = recorder.getIntervalHistogram();
          if (window.getTotalCount() > 0) {
            p99Millis.put(type, Latency.summarize(window).p99());
            totals.computeIfAbsent(type, _ -> new Histogram(Tally.SIGNIFICANT_DIGITS)).add(window);
          }
        });
    long windowOperationCount = operationCount.sum() - operationCountBeforeWindow;
    long windowErrorCount = countErrors() - errorCountBeforeWindow;
    operationCountBeforeWindow += windowOperationCount;
    errorCountBeforeWindow += windowErrorCount;
    windows.add(
        new PhaseResult.Window(
            (windowStartNanos - startNanos) / 1e9,
            windowOperationCount,
            windowErrorCount,
            p99Millis));
  }

  private long countErrors() {
    return errorCounts.values().stream().mapToLong(LongAdder::sum).sum();
  }
}
