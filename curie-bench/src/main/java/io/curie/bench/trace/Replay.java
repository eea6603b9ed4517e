package io.curie.bench.trace;

import io.curie.bench.measure.Clock;
import io.curie.bench.run.Run;
import io.curie.bench.run.Session;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs the lines of a trace. Each client, and the timed control lines, form a sequence that runs on
 * virtual threads, while the calling thread reads a bounded distance ahead.
 */
final class Replay implements AutoCloseable {
  private static final int READ_AHEAD_PERMITS = 1 << 17;
  private static final int GENERATED_BYTES_PER_PERMIT = 2048;
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private record Client(int site, int client) {}

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Run run;
  private final double rate;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore readAhead = new Semaphore(READ_AHEAD_PERMITS);
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
  private final Map<Client, CompletableFuture<Void>> lastTaskByClient = new HashMap<>();

  /** The last timed control line for each start time, so that equal times keep the file's order. */
  private final Map<Long, CompletableFuture<Void>> lastControlByStartNanos = new HashMap<>();

  /** The nodes that are killed or paused. Its monitor serializes faults and phase changes. */
  private final List<TraceLine.InjectFault> nodeFaults = new ArrayList<>();

  private long phaseStartNanos;
  private long pacingStartNanos;
  private long pacedCount;
  private boolean isVerified = true;

  Replay(Run run, double rate) {
    this.run = run;
    this.rate = rate;
  }

  /** Starts a line, or runs it to its end if it is a barrier. Errors name its {@code location}. */
  void submitLine(TraceLine line, String location) throws IOException, InterruptedException {
    boolean isBarrier = line.atNanos() == null && line.action() instanceof TraceLine.Control;
    if (!run.isPhaseOpen() && (!isBarrier || line.action() instanceof TraceLine.AwaitConvergence)) {
      beginPhase("trace", true);
    }
    switch (line.action()) {
      case TraceLine.Operation operation -> submitOperation(operation, line.atNanos(), location);
      case TraceLine.Control control when line.atNanos() != null ->
          submitTimedControl(control, phaseStartNanos + line.atNanos(), location);
      case TraceLine.Control control -> runBarrier(control, location);
    }
  }

  /** Waits for all lines, and verifies what is unverified unless a fault is still in effect. */
  void finish() throws IOException, InterruptedException {
    awaitTasks();
    if (!isVerified
        && !run.hasCutLinks()
        && nodeFaults.stream().allMatch(fault -> fault.node() != null)) {
      run.verifyUnmeasured();
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void submitOperation(
      TraceLine.Operation operation, @Nullable Long atNanos, String location)
      throws IOException, InterruptedException {
    isVerified = false;
    Long intendedNanos = getIntendedNanos(atNanos);
    var client = new Client(operation.site(), operation.client());
    Session session = run.getSession(operation.site(), operation.client());
    int permits =
        (int)
            Math.min(
                READ_AHEAD_PERMITS, 1 + operation.generatedBytes() / GENERATED_BYTES_PER_PERMIT);
    Task task =
        () -> {
          long startNanos = intendedNanos == null ? Clock.getNanos() : intendedNanos;
          Clock.sleepUntil(startNanos);
          runOperation(operation, session, startNanos);
        };
    lastTaskByClient.put(
        client, submitTask(lastTaskByClient.getOrDefault(client, DONE), permits, task, location));
  }

  private @Nullable Long getIntendedNanos(@Nullable Long atNanos) {
    if (atNanos != null) {
      return phaseStartNanos + atNanos;
    }
    return rate > 0 ? pacingStartNanos + (long) (pacedCount++ * 1e9 / rate) : null;
  }

  private void submitTimedControl(TraceLine.Control control, long startNanos, String location)
      throws IOException, InterruptedException {
    if (control instanceof TraceLine.BeginPhase) {
      phaseStartNanos = startNanos;
    }
    Task task =
        () -> {
          Clock.sleepUntil(startNanos);
          runControl(control);
        };
    lastControlByStartNanos.put(
        startNanos,
        submitTask(lastControlByStartNanos.getOrDefault(startNanos, DONE), 1, task, location));
  }

  private void runBarrier(TraceLine.Control control, String location)
      throws IOException, InterruptedException {
    awaitTasks();
    var _ = submitTask(DONE, 1, () -> runControl(control), location);
    awaitTasks();
    if (control instanceof TraceLine.BeginPhase) {
      phaseStartNanos = run.getPhase().getStartNanos();
    } else if (control instanceof TraceLine.AwaitConvergence) {
      run.verifyUnmeasured();
      isVerified = true;
    }
    pacingStartNanos = Clock.getNanos();
    pacedCount = 0;
  }

  private void beginPhase(String name, boolean timed) {
    phaseStartNanos = run.beginPhase(name, timed).getStartNanos();
    pacingStartNanos = phaseStartNanos;
  }

  private void runControl(TraceLine.Control control) throws IOException, InterruptedException {
    switch (control) {
      case TraceLine.DefineIndex index -> run.defineIndex(index.name(), index.fields());
      case TraceLine.AwaitConvergence wait ->
          run.getPhase()
              .addFigure("convergence_seconds", run.getConvergence().awaitAllSites(wait.timeout()));
      case TraceLine.BeginPhase phase ->
          runExclusively(() -> run.beginPhase(phase.name(), phase.timed()));
      case TraceLine.Cut cut -> runExclusively(() -> run.cutLinks(cut.links()));
      case TraceLine.Heal _ -> runExclusively(run::healLinks);
      case TraceLine.InjectFault fault -> runExclusively(() -> injectFault(fault));
    }
  }

  private void runExclusively(Task task) throws IOException, InterruptedException {
    synchronized (nodeFaults) {
      task.run();
    }
  }

  private void injectFault(TraceLine.InjectFault fault) throws IOException {
    run.injectFault(fault.fault(), fault.site(), fault.node());
    switch (fault.fault()) {
      case KILL, PAUSE -> nodeFaults.add(fault);
      case RESTART, RESUME ->
          nodeFaults.removeIf(
              earlier ->
                  earlier.site() == fault.site()
                      && (fault.node() == null || fault.node().equals(earlier.node())));
      case WIPE -> {}
    }
  }

  private static void runOperation(
      TraceLine.Operation operation, Session session, long intendedNanos) {
    if (operation.readsFirst() && operation.request() instanceof Request.RecordWrite write) {
      Session.Answer read =
          session.execute(new Request.Get(write.table(), write.key(), null), intendedNanos).join();
      if (read.response() instanceof Response.Found(RecordData record)) {
        session.execute(addContext(write, record), intendedNanos, read.view()).join();
      } else if (read.response() instanceof Response.Failure failure
          && failure.code() == ErrorCode.NOT_FOUND) {
        session.execute(write, intendedNanos).join();
      }
      return;
    }
    Response response = session.execute(operation.request(), intendedNanos).join().response();
    for (int pageCount = 1;
        pageCount != operation.maxPageCount()
            && operation.request() instanceof Request.Query query
            && response instanceof Response.QueryPage page
            && page.cursor() != null;
        pageCount++) {
      var next =
          new Request.Query(
              query.table(),
              query.index(),
              query.where(),
              query.order(),
              query.limit(),
              page.cursor(),
              query.fields());
      response = session.execute(next, Clock.getNanos()).join().response();
    }
  }

  private static Request addContext(Request.RecordWrite write, RecordData record) {
    byte[] context = record.context();
    return write instanceof Request.UpdateRecord request
        ? new Request.UpdateRecord(
            write.table(),
            write.key(),
            new Update(request.update().edits(), false, context, Requirement.NONE),
            null)
        : new Request.DeleteRecord(write.table(), write.key(), context, null);
  }

  private CompletableFuture<Void> submitTask(
      CompletableFuture<Void> predecessor, int permits, Task task, String location)
      throws IOException, InterruptedException {
    checkNoFailure();
    readAhead.acquire(permits);
    return predecessor.thenRunAsync(
        () -> {
          try {
            if (failure.get() == null) {
              task.run();
            }
          } catch (IOException | InterruptedException | RuntimeException e) {
            failure.compareAndSet(null, new IOException(location + ": " + e.getMessage(), e));
          } finally {
            readAhead.release(permits);
          }
        },
        executor);
  }

  private void awaitTasks() throws IOException, InterruptedException {
    readAhead.acquire(READ_AHEAD_PERMITS);
    readAhead.release(READ_AHEAD_PERMITS);
    lastTaskByClient.clear();
    lastControlByStartNanos.clear();
    checkNoFailure();
  }

  private void checkNoFailure() throws IOException {
    IOException exception = failure.get();
    if (exception != null) {
      throw exception;
    }
  }
}
