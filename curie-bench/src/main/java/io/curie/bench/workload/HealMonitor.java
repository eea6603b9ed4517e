package io.curie.bench.workload;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.run.Run;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Pages and counts the {@link Cohort} in every site until it is closed, and checks each answer. */
final class HealMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** A query may miss remote changes that became visible less than this long ago. */
  static final long STALENESS_NANOS = Duration.ofSeconds(1).toNanos();

  private interface Task {
    void execute() throws IOException;
  }

  private final class SiteProbe implements Task {
    private final int site;
    private final int side;
    private long mergedNanos = Long.MAX_VALUE;

    SiteProbe(int site) {
      this.site = site;
      side = Steps.getSide(run, site);
    }

    @Override
    public void execute() {
      boolean mayBeSplit = Clock.getNanos() - STALENESS_NANOS < mergedNanos;
      Response page = send(cohort.createQuery());
      Response count = send(cohort.createCount());
      if (!(send(cohort.createMarkerRead(side)) instanceof Response.Found marker)) {
        return;
      }
      boolean isMerged = isOpen(marker);
      if (send(cohort.createLastMarkerRead(side)) instanceof Response.Found last && isOpen(last)) {
        mergedNanos = Math.min(mergedNanos, Clock.getNanos());
      }
      Cohort.Expectation expected = cohort.getExpectation(side, mayBeSplit, isMerged);
      if (page instanceof Response.QueryPage answer) {
        recordAnswer("page", expected.countWrongKeys(answer.keys()), maxWrongKeyCount);
      }
      if (count instanceof Response.Counts answer) {
        recordAnswer("count", expected.getCountError(answer.count()), maxCountError);
      }
    }

    private static boolean isOpen(Response.Found marker) {
      return Registry.OPEN.equals(marker.record().decodeBody().fields().get(Registry.STATUS));
    }

    private Response send(Request request) {
      return run.getSession(site, 0).execute(request, Clock.getNanos()).join().response();
    }

    private void recordAnswer(String kind, long error, AtomicLong maxError) {
      answerCount.incrementAndGet();
      maxError.accumulateAndGet(error, Math::max);
      if (error > 0) {
        run.reportWrongResult(
            "site %d: a %s of the cohort is wrong by %d keys".formatted(site, kind, error));
      }
    }
  }

  private final Run run;
  private final Cohort cohort;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private final AtomicLong answerCount = new AtomicLong();
  private final AtomicLong maxWrongKeyCount = new AtomicLong();
  private final AtomicLong maxCountError = new AtomicLong();
  private volatile boolean isClosed;

  /**
   * Starts the probes, in the first process. Each side must hold all of its own changes to {@code
   * cohort}.
   */
  HealMonitor(Run run, Cohort cohort) {
    this.run = run;
    this.cohort = cohort;
    if (run.getProcess().isFirst()) {
      for (int site = 0; site < run.getSiteCount(); site++) {
        repeat(new SiteProbe(site));
      }
    }
  }

  /** Also evicts the nodes' data files from the page cache, twice a second. */
  void startEviction() {
    if (run.getProcess().isFirst()) {
      repeat(() -> run.getFaultInjector().evictPageCache(run.getTestbed().dataDirectories()));
    }
  }

  /** Stops the probes, and adds their figures to the current phase. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    executor.close();
    for (Future<?> task : tasks) {
      if (task.state() == Future.State.FAILED) {
        throw new IOException(
            "cannot monitor the heal: " + task.exceptionNow(), task.exceptionNow());
      }
    }
    Phase phase = run.getPhase();
    phase.addFigure("cohort_answer_count", answerCount.get());
    phase.addFigure("max_wrong_key_count", maxWrongKeyCount.get());
    phase.addFigure("max_count_error", maxCountError.get());
  }

  private void repeat(Task task) {
    tasks.add(
        executor.submit(
            () -> {
              while (!isClosed) {
                task.execute();
                Thread.sleep(INTERVAL);
              }
              return task;
            }));
  }
}
