package io.curie.bench.run;

import io.curie.bench.measure.Clock;
import io.curie.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generated requests in progress, with one generator thread for each session. */
public final class Load implements AutoCloseable {
  /** Generates requests. It is called by all generator threads, each with its own generator. */
  public interface Source {
    /** Returns the next request for {@code site}, or null if there is none left. */
    @Nullable Request createRequest(int site, RandomGenerator random);
  }

  /** Sends requests to one site and records their latency. */
  public interface Sender {
    int getSite();

    /** Starts a request. The future fails only if the benchmark itself has failed. */
    CompletableFuture<?> execute(Request request, long intendedNanos);
  }

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Source source;
  private final int maxInFlightPerSession;
  private final double meanIntervalNanos;
  private volatile boolean isStopped;

  /** Starts the generator threads. */
  public Load(
      List<? extends Sender> sessions, Source source, Pacing pacing, SplittableRandom random) {
    this.source = source;
    maxInFlightPerSession = Math.ceilDiv(pacing.maxInFlight(), sessions.size());
    meanIntervalNanos =
        pacing.isOpenLoop() ? 1e9 * sessions.size() / pacing.requestsPerSecond() : 0;
    for (Sender session : sessions) {
      SplittableRandom sessionRandom = random.split();
      threads.add(
          Thread.ofPlatform()
              .name("load-site" + session.getSite())
              .daemon()
              .uncaughtExceptionHandler((_, exception) -> fail(exception))
              .start(() -> generateRequests(session, sessionRandom)));
    }
  }

  /** Waits until the source has no request left and all are answered. */
  public void awaitCompletion() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    if (failure.get() != null) {
      throw new IllegalStateException("the load generator failed", failure.get());
    }
  }

  /** Stops generating. */
  public void stop() {
    isStopped = true;
    threads.forEach(LockSupport::unpark);
  }

  /** Stops generating, and waits for the unanswered requests. */
  @Override
  public void close() {
    stop();
    try {
      awaitCompletion();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void generateRequests(Sender session, RandomGenerator random) {
    var permits = new Semaphore(maxInFlightPerSession);
    long arrivalNanos = Clock.getNanos();
    while (!isStopped) {
      Request request = source.createRequest(session.getSite(), random);
      if (request == null) {
        break;
      }
      // Arrivals of an open loop are a Poisson process.
      arrivalNanos += (long) (random.nextExponential() * meanIntervalNanos);
      while (!isStopped && Clock.getNanos() < arrivalNanos) {
        LockSupport.parkNanos(arrivalNanos - Clock.getNanos());
      }
      permits.acquireUninterruptibly();
      long intendedNanos =
          Math.min(meanIntervalNanos > 0 ? arrivalNanos : Long.MAX_VALUE, Clock.getNanos());
      var _ =
          session
              .execute(request, intendedNanos)
              .whenComplete(
                  (_, exception) -> {
                    if (exception != null) {
                      fail(exception);
                    }
                    permits.release();
                  });
    }
    permits.acquireUninterruptibly(maxInFlightPerSession);
  }

  private void fail(Throwable exception) {
    failure.compareAndSet(null, exception);
    isStopped = true;
  }
}
