package io.curie.bench.site;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.OperationClass;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.ProcessSlot;
import io.curie.bench.run.Run;
import io.curie.bench.run.Session;
import io.curie.bench.workload.Registry;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;

/** This process's part of the load of one step, which runs until it is closed. */
final class SiteTraffic implements AutoCloseable {
  static final int MEASURED_SITE = 0;

  /** Each of four other sites has as many writes as the measured one: a fifth of its requests. */
  static final double REMOTE_WRITES_PER_REQUEST = 0.8;

  /** Only the process that writes a case can check it, so it reads some in the measured site. */
  private static final double READS_PER_REMOTE_WRITE = 0.005;

  /** The responses of one kind. Thread-safe. */
  private static final class Counter {
    final LongAdder successCount = new LongAdder();
    final LongAdder failureCount = new LongAdder();
    double rate;

    StepOutcome.Counts getCounts(double seconds) {
      return new StepOutcome.Counts(rate * seconds, successCount.sum(), failureCount.sum());
    }
  }

  private final Run run;
  private final SplittableRandom random;
  private final List<Load> loads = new ArrayList<>();
  private final Counter local = new Counter();
  private final Counter remote = new Counter();
  private final long startNanos = Clock.getNanos();
  private double seconds;

  /** Starts the load. All processes together send {@code siteRate} requests a second to site 0. */
  SiteTraffic(Run run, Registry registry, double siteRate, SplittableRandom random) {
    this.run = run;
    this.random = random;
    ProcessSlot process = run.getProcess();
    if (!process.isRemote()) {
      local.rate = siteRate / (process.count() - process.remoteCount());
      startLoad(
          registry::createRequest, local.rate, site -> site == MEASURED_SITE, this::recordLocal);
    }
    if (run.getSiteCount() > 1 && (process.isRemote() || process.remoteCount() == 0)) {
      int writerCount = process.isRemote() ? process.remoteCount() : process.count();
      remote.rate = REMOTE_WRITES_PER_REQUEST * siteRate / writerCount;
      startLoad(
          registry.createSource(List.of("write")),
          remote.rate,
          site -> process.isRemote() ? site == run.getHomeSite() : site != MEASURED_SITE,
          (request, response, _) -> countResponse(remote, request, response));
    }
    if (process.isRemote()) {
      startLoad(
          registry.createSource(List.of("read")),
          READS_PER_REMOTE_WRITE * remote.rate,
          site -> site == MEASURED_SITE,
          (request, response, _) -> countResponse(local, request, response));
    }
  }

  private void startLoad(
      Load.Source source, double rate, IntPredicate includesSite, Session.Recorder recorder) {
    List<Session> sessions =
        run.listSessions(includesSite).stream().map(each -> each.withRecorder(recorder)).toList();
    loads.add(new Load(sessions, source, Pacing.createOpenLoop(rate), random.split()));
  }

  private void recordLocal(Request request, Response response, long latencyNanos) {
    if (countResponse(local, request, response)) {
      OperationClass type =
          Registry.isLookup(request) ? OperationClass.LOOKUP : OperationClass.of(request);
      run.getPhase().recordSuccess(type, 1, latencyNanos);
    }
  }

  /** Returns whether {@code request} has succeeded. */
  private boolean countResponse(Counter counter, Request request, Response response) {
    List<Response.Failure> failures = Session.listFailures(request, response);
    failures.forEach(run::reportError);
    (failures.isEmpty() ? counter.successCount : counter.failureCount).increment();
    return failures.isEmpty();
  }

  /** Returns for how long requests have been started. */
  double getSeconds() {
    return seconds > 0 ? seconds : Clock.getSecondsSince(startNanos);
  }

  StepOutcome.Counts getLocalCounts() {
    return local.getCounts(getSeconds());
  }

  StepOutcome.Counts getRemoteCounts() {
    return remote.getCounts(getSeconds());
  }

  /** Stops generating, and waits for the unanswered requests. */
  @Override
  public void close() {
    seconds = getSeconds();
    loads.forEach(Load::stop);
    loads.forEach(Load::close);
  }
}
