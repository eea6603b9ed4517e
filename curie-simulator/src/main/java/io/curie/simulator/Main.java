package io.curie.simulator;

import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds in parallel, or one seed with a log of its faults and requests. */
public final class Main {
  private static final String USAGE =
      "usage: curie-simulator SEED | curie-simulator FIRST_SEED SEED_COUNT THREAD_COUNT";

  private static final long MAX_FAILURE_COUNT = Long.getLong("maxFailureCount", Long.MAX_VALUE);
  private static final Duration EVENT_TIMEOUT = Duration.ofSeconds(30);

  private final AtomicLong nextSeed;
  private final AtomicLong traceHash = new AtomicLong();
  private final AtomicLong runCount = new AtomicLong();
  private final long endSeed;
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong simulatedMillis = new AtomicLong();
  private final AtomicLong maxEventCount = new AtomicLong();

  private Main(long firstSeed, long seedCount) {
    nextSeed = new AtomicLong(firstSeed);
    endSeed = firstSeed + seedCount;
  }

  /** Exits with 0 if every seed passes, with 1 if one fails, and with 2 on invalid arguments. */
  public static void main(String[] arguments) {
    if ((arguments.length != 1 && arguments.length != 3)
        || !Arrays.stream(arguments).allMatch(argument -> argument.matches("[0-9]{1,18}"))) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long[] numbers = Arrays.stream(arguments).mapToLong(Long::parseLong).toArray();
    if (numbers.length == 1) {
      var simulation = new Simulation(numbers[0]);
      SimulatedCluster cluster = simulation.getCluster();
      cluster.setLog(System.out);
      if (Boolean.getBoolean("logMessages")) {
        cluster
            .getNetwork()
            .addObserver(
                (from, to, message) -> cluster.log(() -> from + " to " + to + " " + message));
      }
      simulation.run();
    } else {
      int threadCount = Math.clamp(numbers[2], 1, 1024);
      System.exit(new Main(numbers[0], numbers[1]).runSeeds(threadCount) ? 0 : 1);
    }
  }

  private boolean runSeeds(int threadCount) {

    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int thread = 0; thread < threadCount; thread++) {
        executor.execute(this::runRemainingSeeds);
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%d seeds, %d failed, %.1f simulated hours in %.0f s, at most %d events, trace hash %016x%n",
        runCount.get(),
        failureCount.get(),
        simulatedMillis.get() / 3.6e6,
        (System.nanoTime() - startNanos) / 1e9,
        maxEventCount.get(),
        traceHash.get());
    return failureCount.get() == 0;
  }

  private void runRemainingSeeds() {
    for (long seed; (seed = nextSeed.getAndIncrement()) < endSeed; ) {
      var simulation = new Simulation(seed);
      EventQueue events = simulation.getCluster().getEvents();
      long startNanos = System.nanoTime();
      Throwable failure =
          Watchdog.findFailure(simulation::run, events::getEventCount, EVENT_TIMEOUT);
      if (failure != null) {
        if (failureCount.incrementAndGet() >= MAX_FAILURE_COUNT) {
          nextSeed.set(endSeed);
        }
        System.out.printf(
            "seed %d failed: %.1500s%n",
            seed, failure instanceof Violation ? failure.getMessage() : failure);
      }
      if (Boolean.getBoolean("printCosts")) {
        System.out.printf(
            Locale.ROOT,
            "seed %d took %.1f s for %d events and %d writes%n",
            seed,
            (System.nanoTime() - startNanos) / 1e9,
            events.getEventCount(),
            simulation.getWriteCount());
      }
      runCount.incrementAndGet();
      traceHash.addAndGet(simulation.getCluster().getNetwork().getTraceHash());

      simulatedMillis.addAndGet(events.getNowNanos() / 1_000_000);
      maxEventCount.accumulateAndGet(events.getEventCount(), Math::max);
    }
  }
}
