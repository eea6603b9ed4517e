package io.curie.peers;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.OperationClass;
import io.curie.bench.measure.Phase;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.workload.Registry;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one phase's requests to {@link Store}s, with a generator thread for each. */
public final class StoreLoad {
  private final Phase phase;
  private final LongAdder rowCount = new LongAdder();
  private final AtomicReference<@Nullable Throwable> firstError = new AtomicReference<>();

  private final class Sender implements Load.Sender {
    private final int index;
    private final Store store;

    Sender(int index, Store store) {
      this.index = index;
      this.store = store;
    }

    @Override
    public int getSite() {
      return index;
    }

    @Override
    public CompletableFuture<?> execute(Request request, long intendedNanos) {
      return store
          .execute(request)
          .handle(
              (answerRowCount, exception) -> {
                if (exception == null) {
                  rowCount.add(answerRowCount);
                  phase.recordSuccess(
                      OperationClass.of(request), 1, Clock.getNanos() - intendedNanos);
                } else {
                  firstError.compareAndSet(null, exception);
                  phase.recordError(ErrorCode.INTERNAL);
                }
                return request;
              });
    }
  }

  public StoreLoad(Phase phase) {
    this.phase = phase;
  }

  /** Returns a source that creates the first {@code recordCount} cases, and is then exhausted. */
  public static Load.Source createCaseSource(Registry registry, int recordCount) {
    var nextId = new AtomicInteger();
    return (_, random) -> {
      int id = nextId.getAndIncrement();
      return id < recordCount ? registry.createCase(id, random) : null;
    };
  }

  /**
   * Sends requests, and waits for their answers.
   *
   * @param seconds null to run until {@code source} is exhausted
   */
  public void apply(
      List<? extends Store> stores,
      Load.Source source,
      Pacing pacing,
      SplittableRandom random,
      @Nullable Integer seconds)
      throws InterruptedException {
    List<Sender> senders =
        IntStream.range(0, stores.size())
            .mapToObj(index -> new Sender(index, stores.get(index)))
            .toList();
    try (var load = new Load(senders, source, pacing, random);
        var timer = Executors.newScheduledThreadPool(2)) {
      Phase.scheduleTasks(timer, () -> phase, System.err::println);
      if (seconds == null) {
        load.awaitCompletion();
      } else {
        TimeUnit.SECONDS.sleep(seconds);
      }
    }
  }

  /** Ends the phase, and adds the figures {@code rows_per_answer} and {@code first_error}. */
  public PhaseResult finishPhase() {
    PhaseResult result = phase.finish();
    result.figures().put("rows_per_answer", rowCount.doubleValue() / result.operationCount());
    if (firstError.get() != null) {
      result.figures().put("first_error", String.valueOf(firstError.get()));
    }
    return result;
  }
}
