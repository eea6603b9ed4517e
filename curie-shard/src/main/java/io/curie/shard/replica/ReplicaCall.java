package io.curie.shard.replica;

import io.curie.protocol.CurieException;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.InternalErrors;
import io.curie.runtime.Worker;
import io.curie.runtime.work.WorkClass;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.StoreException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request at its replica, and also its callback. A read that holds records beyond one event
 * first calls {@link #awaitMemory}, and takes each further step through this class. So its memory
 * is reserved, it ends once it is cancelled, and its exception fails no other request.
 */
public final class ReplicaCall implements Consumer<ReplicaReply> {
  private final ReadQueue queue;
  private final ReadQueue.Demand demand;
  private final BooleanSupplier isCancelled;
  private final Consumer<ReplicaReply> callback;
  private Runnable cleanup = () -> {};
  private ReadBatcher.@Nullable Replicas bundleReplicas;
  private boolean hasMemory;
  private boolean hasEnded;

  public ReplicaCall(
      ReadQueue queue,
      ReadQueue.Demand demand,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    this.queue = queue;
    this.demand = demand;
    this.isCancelled = isCancelled;
    this.callback = callback;
  }

  /** Returns the call of one item of this bundle, whose barrier has found {@code replicas}. */
  ReplicaCall createItemCall(ReadBatcher.Replicas replicas, Consumer<ReplicaReply> itemCallback) {
    var item = new ReplicaCall(queue, ReadQueue.Demand.NONE, isCancelled, itemCallback);
    item.bundleReplicas = replicas;
    return item;
  }

  /**
   * Returns null unless this is an item of a bundle. Such a call needs no barrier of its own, and
   * replies {@link ReplicaReply.Deferred} instead of waiting for one, or for further steps.
   */
  ReadBatcher.@Nullable Replicas findBundleReplicas() {
    return bundleReplicas;
  }

  public boolean isCancelled() {
    return isCancelled.getAsBoolean();
  }

  @Override
  public void accept(ReplicaReply reply) {
    hasEnded = true;
    cleanup.run();
    if (hasMemory) {
      hasMemory = false;
      queue.release(demand);
    }
    callback.accept(reply);
  }

  /** Makes {@code action} run before the reply, however the call ends. */
  void addCleanup(Runnable action) {
    Runnable earlier = cleanup;
    cleanup =
        () -> {
          earlier.run();
          action.run();
        };
  }

  /**
   * Runs {@code firstStep} once the call's memory is reserved, possibly at once, or else fails the
   * call. It follows the barrier, so that an unavailable partition occupies no memory. The step
   * must check that its replicas are still readable.
   */
  void awaitMemory(Runnable firstStep) {
    queue.acquire(
        demand,
        isCancelled,
        () -> {
          hasMemory = true;
          runStep(firstStep);
        },
        failure -> accept(new ReplicaReply.Failed(failure)));
  }

  /** Returns a task that continues the call with {@code step}, such as after a load. */
  Runnable createContinuation(Runnable step) {
    if (!hasMemory) {
      throw new IllegalStateException("a read spans steps without awaitMemory");
    }
    return () -> runStep(step);
  }

  /** Continues with {@code step} within the share of background work. */
  void submitStep(Runnable step) {
    queue.getWork().submit(WorkClass.LONG_REQUEST, createContinuation(step));
  }

  /** Continues with {@code step} after the shard's pending events. */
  void scheduleStep(Runnable step) {
    queue.getEnvironment().scheduler().schedule(Duration.ZERO, createContinuation(step));
  }

  /** See {@link NonBlockingReader#tryRead}. */
  <T> @Nullable T tryRead(NonBlockingReader reader, Supplier<@Nullable T> read, Runnable retry) {
    return reader.tryRead(read, createContinuation(retry));
  }

  /** Runs {@code read} on a reader thread of the store, and continues with {@code onRead}. */
  <T> void readOffThread(Supplier<T> read, Consumer<T> onRead) {
    submitStep(
        () ->
            queue
                .getWork()
                .<Supplier<T>>runOffThread(
                    WorkClass.LONG_REQUEST,
                    queue.getStore()::readInBackground,
                    () -> captureResult(read),
                    result -> runStep(() -> onRead.accept(result.get()))));
  }

  /** Replies with the result of {@code task}; see {@link Worker#computeResult}. */
  void computeReply(long inputBytes, Supplier<ReplicaReply> task) {
    Worker worker = queue.getEnvironment().worker();
    createContinuation(
            () ->
                worker.<Supplier<ReplicaReply>>computeResult(
                    inputBytes,
                    () -> captureResult(task),
                    result -> runStep(() -> accept(result.get()))))
        .run();
  }

  /**
   * Runs {@code computation}, which changes no replicated state, and turns its unexpected exception
   * into a {@link CurieException}. A failure of the store must still stop the node.
   */
  static <T extends @Nullable Object> T isolateFailure(Supplier<T> computation) {
    try {
      return computation.get();
    } catch (RuntimeException e) {
      boolean isForCaller = e instanceof StoreException || NonBlockingReader.isAbort(e);
      throw isForCaller ? e : InternalErrors.toRequestError(e);
    }
  }

  /** Returns the reply of {@code reader}, or its {@link CurieException} as a failure. */
  static ReplicaReply catchFailure(Supplier<ReplicaReply> reader) {
    try {
      return reader.get();
    } catch (CurieException e) {
      return new ReplicaReply.Failed(Failure.of(e));
    }
  }

  private static <T> Supplier<T> captureResult(Supplier<T> task) {
    try {
      T result = isolateFailure(task);
      return () -> result;
    } catch (CurieException e) {
      return () -> {
        throw e;
      };
    }
  }

  private void runStep(Runnable step) {
    if (isCancelled()) {
      accept(new ReplicaReply.Failed(CallClient.CANCELLED));
      return;
    }
    try {
      step.run();
    } catch (CurieException e) {
      if (hasEnded) {
        throw e; // It is from the receiver of the reply.
      }
      accept(new ReplicaReply.Failed(Failure.of(e)));
    }
  }
}
