package io.curie.shard.replica;

import io.curie.protocol.Response.Failure;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Bounds the memory of a shard's {@link ReplicaCall}s. A record's size is unknown until it is
 * loaded, so each read reserves the most that it can hold, and the others wait, holding nothing.
 */
public final class ReadQueue {
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The most that a read of {@code kind} holds between two events. With 0, it never waits. */
  public record Demand(Class<?> kind, long sizeBytes) {
    public static final Demand NONE = new Demand(Void.class, 0);
  }

  private final Environment environment;
  private final WorkScheduler work;
  private final Store store;
  private final long capacityBytes;
  private final WaitingReads waitingReads;

  private long reservedBytes;
  private boolean isStartScheduled;

  public ReadQueue(Environment environment, WorkScheduler work, Store store) {
    this.environment = environment;
    this.work = work;
    this.store = store;
    capacityBytes = environment.tuning().getMemory().getReplicaReadBytes();
    waitingReads = new WaitingReads(environment, MAX_DELAY, TIMEOUT);
  }

  Environment getEnvironment() {
    return environment;
  }

  WorkScheduler getWork() {
    return work;
  }

  Store getStore() {
    return store;
  }

  /** Calls one of the callbacks, possibly at once. Below the capacity, any size is admitted. */
  void acquire(
      Demand demand,
      BooleanSupplier isCancelled,
      Runnable onAcquired,
      Consumer<Failure> onFailure) {
    Runnable start =
        () -> {
          reservedBytes += demand.sizeBytes();
          onAcquired.run();
        };
    if (demand.sizeBytes() == 0 || (waitingReads.isEmpty() && reservedBytes < capacityBytes)) {
      start.run();
    } else {
      waitingReads.addRead(demand.kind(), isCancelled, start, onFailure);
    }
  }

  void release(Demand demand) {
    reservedBytes -= demand.sizeBytes();
    scheduleStart();
  }

  /** One read starts in each iteration, because its first step may render megabytes. */
  private void scheduleStart() {
    if (!isStartScheduled && !waitingReads.isEmpty() && reservedBytes < capacityBytes) {
      isStartScheduled = true;
      environment.scheduler().schedule(Duration.ZERO, this::startNextRead);
    }
  }

  private void startNextRead() {
    isStartScheduled = false;
    Runnable start = reservedBytes < capacityBytes ? waitingReads.pollNext() : null;
    if (start != null) {
      start.run();
      scheduleStart();
    }
  }
}
