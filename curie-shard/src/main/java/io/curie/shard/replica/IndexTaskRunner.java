package io.curie.shard.replica;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexQuery;
import io.curie.records.IndexStore;
import io.curie.records.IndexTask;
import io.curie.records.RecordStore;
import io.curie.runtime.Scheduler;
import io.curie.runtime.memory.MemoryPool;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplyBudget;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.ReplyLimits;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the index reads of requests. The first step reads the live index, and starts again after
 * each load from the disk. All further steps read a snapshot, on other threads. While snapshots
 * occupy their share of the heap, a read that needs another one waits, and then starts again.
 */
public final class IndexTaskRunner {
  /** A first step that needs more loads than this costs more than a snapshot. */
  private static final int MAX_ABORT_COUNT = 8;

  private static final int MAX_WAITING_COUNT = 256;
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * What a request reads.
   *
   * @param minEpoch see {@link ReadBatcher#await}
   * @param bundleReplicas see {@link ReplicaCall#findBundleReplicas}
   */
  record Selection(
      IndexDefinition index,
      Where where,
      BitSet partitions,
      long minEpoch,
      @Nullable Replicas bundleReplicas) {}

  /**
   * A complete and closed task.
   *
   * @param isDelayed whether the index may have changed since the task read it
   */
  record Result<T extends IndexTask>(
      T task, IndexQuery query, Replicas replicas, boolean isDelayed) {}

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final ReadBatcher readBatcher;
  private final Store store;
  private final IndexStore indexes;
  private final CatalogCache catalogs;
  private final ReplyBudget taskMemory;
  private final MemoryPool snapshotMemory;
  private final Queue<Run<?>> waitingRuns = new ArrayDeque<>();

  IndexTaskRunner(
      Scheduler scheduler,
      WorkScheduler work,
      ReadBatcher readBatcher,
      RecordStore records,
      CatalogCache catalogs,
      ReplyLimits limits) {
    this.scheduler = scheduler;
    this.work = work;
    this.readBatcher = readBatcher;
    this.catalogs = catalogs;
    store = records.getStore();
    indexes = records.getIndexes();
    indexes.setSortedHistoryLimit(limits.memory().getSortedHistoryBytes());
    taskMemory = new ReplyBudget(limits, limits.memory().getIndexReadLimit());
    snapshotMemory = new MemoryPool(limits.memory().getIndexSnapshotLimit());
  }

  /** Calls either {@code onFailure} or {@code onComplete}, once. */
  <T extends IndexTask> void runTask(
      Selection selection,
      Function<IndexQuery, T> starter,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> onFailure,
      Consumer<Result<T>> onComplete) {
    var run = new Run<>(selection, starter, isCancelled, onFailure, onComplete);
    if (isDefined(selection.index())) {
      run.awaitReplicas();
      return;
    }
    if (selection.bundleReplicas() != null) {
      onFailure.accept(new ReplicaReply.Deferred());
      return;
    }
    catalogs.refresh(
        isCurrent -> {
          if (isCurrent) {
            run.awaitReplicas();
          } else {
            onFailure.accept(new ReplicaReply.Unreadable(selection.partitions()));
          }
        });
  }

  /** Runs and closes {@code task}, which reads a snapshot. {@code onEnd} gets null on success. */
  void runSteps(
      IndexTask task, BooleanSupplier isCancelled, Consumer<Response.@Nullable Failure> onEnd) {
    new Steps(task, isCancelled, onEnd).continueTask(/* isComplete= */ false);
  }

  /** Returns a reservation for the hits of a complete task, while their records are awaited. */
  Reservation createReservation() {
    return taskMemory.createReservation();
  }

  private void resumeWaitingRuns() {
    while (!waitingRuns.isEmpty() && !snapshotMemory.isFull()) {
      Run<?> run = waitingRuns.remove();
      run.snapshotAccount.add(run.snapshotBytes);
      work.submit(WorkClass.LONG_REQUEST, run::awaitReplicas);
    }
  }

  private boolean isDefined(IndexDefinition index) {
    return index.equals(catalogs.get().findIndex(index.table(), index.name()));
  }

  private final class Run<T extends IndexTask> {
    final Selection selection;
    final Function<IndexQuery, T> starter;
    final BooleanSupplier isCancelled;
    final Consumer<ReplicaReply> onFailure;
    final Consumer<Result<T>> onComplete;
    final NonBlockingReader reader = new NonBlockingReader(store);
    final MemoryPool.Account snapshotAccount = snapshotMemory.openAccount();
    long snapshotBytes;

    Run(
        Selection selection,
        Function<IndexQuery, T> starter,
        BooleanSupplier isCancelled,
        Consumer<ReplicaReply> onFailure,
        Consumer<Result<T>> onComplete) {
      this.selection = selection;
      this.starter = starter;
      this.isCancelled = isCancelled;
      this.onFailure =
          reply -> {
            releaseSnapshotMemory();
            onFailure.accept(reply);
          };
      this.onComplete = onComplete;
    }

    void awaitReplicas() {
      Replicas bundleReplicas = selection.bundleReplicas();
      if (bundleReplicas == null) {
        readBatcher.await(selection.partitions(), selection.minEpoch(), onFailure, this::start);
      } else {
        start(bundleReplicas);
      }
    }

    void start(Replicas replicas) {
      ReplicaReply refusal = findRefusal(replicas);
      if (refusal != null) {
        onFailure.accept(refusal);
        return;
      }
      Result<T> result = reader.tryRead(() -> runFirstStep(replicas), () -> start(replicas));
      if (result == null) {
        return;
      }
      if (result.isDelayed() && selection.bundleReplicas() != null) {
        result.task().close();
        onFailure.accept(new ReplicaReply.Deferred());
        return;
      }
      snapshotBytes = result.query().getSnapshotBytes();
      if (snapshotAccount.getHeldBytes() > 0 || snapshotAccount.tryAdd(snapshotBytes)) {
        new Steps(result.task(), isCancelled, failure -> finish(result, failure))
            .continueTask(!result.isDelayed());
        return;
      }
      result.task().close();
      if (waitingRuns.size() < MAX_WAITING_COUNT) {
        waitingRuns.add(this);
        scheduler.schedule(WAIT_TIMEOUT, this::failIfWaiting);
      } else {
        onFailure.accept(new ReplicaReply.Failed(ReplyBudget.OVERLOADED));
      }
    }

    void failIfWaiting() {
      if (waitingRuns.remove(this)) {
        onFailure.accept(new ReplicaReply.Failed(ReplyBudget.OVERLOADED));
      }
    }

    void releaseSnapshotMemory() {
      snapshotAccount.shrinkTo(0);
      resumeWaitingRuns();
    }

    @Nullable ReplicaReply findRefusal(Replicas replicas) {
      IndexDefinition index = selection.index();
      BitSet unreadable = replicas.findUnreadable(selection.partitions());
      if (!unreadable.isEmpty()) {
        return new ReplicaReply.Unreadable(unreadable);
      }
      if (indexes.isReady(index)) {
        return null;
      }
      // The gateway may not know yet that the index was replaced.
      return catalogs.get().findIndex(index.table(), index.name()) != null
          ? new ReplicaReply.IndexBuilding()
          : new ReplicaReply.Failed(
              ErrorCode.UNKNOWN_INDEX, "index " + index.name() + " was dropped");
    }

    /** Returns null after it has reported a failure. */
    @Nullable Result<T> runFirstStep(Replicas replicas) {
      try {
        IndexQuery query =
            indexes.createQuery(selection.index(), selection.where(), selection.partitions());
        query.setMemoryLimit(taskMemory.getLimits().maxResponseBytes());
        if (reader.getAbortCount() < MAX_ABORT_COUNT) {
          query.setReader(reader);
        } else {
          query.switchToSnapshot();
        }
        T task = ReplicaCall.isolateFailure(() -> starter.apply(query));
        return new Result<>(task, query, replicas, query.hasSnapshot());
      } catch (CurieException e) {
        onFailure.accept(new ReplicaReply.Failed(Response.Failure.of(e)));
        return null;
      }
    }

    void finish(Result<T> result, Response.@Nullable Failure failure) {
      releaseSnapshotMemory();
      if (failure == null) {
        onComplete.accept(result);
      } else {
        onFailure.accept(new ReplicaReply.Failed(failure));
      }
    }
  }

  /** The steps of a task on other threads. */
  private final class Steps {
    final IndexTask task;
    final BooleanSupplier isCancelled;
    final Consumer<Response.@Nullable Failure> onEnd;
    final Reservation reservation = taskMemory.createBoundedReservation();

    /** Set by the step that has failed, before the shard's thread receives its result. */
    Response.@Nullable Failure failure;

    Steps(IndexTask task, BooleanSupplier isCancelled, Consumer<Response.@Nullable Failure> onEnd) {
      this.task = task;
      this.isCancelled = isCancelled;
      this.onEnd = onEnd;
    }

    void continueTask(boolean isComplete) {
      if (failure == null) {
        failure =
            isCancelled.getAsBoolean()
                ? CallClient.CANCELLED
                : reservation.tryResize(task.getHeldBytes());
      }
      if (failure == null && !isComplete) {
        work.<Boolean>submitOffThread(
            WorkClass.LONG_REQUEST, store::readInBackground, this::runStep, this::continueTask);
        return;
      }
      task.close();
      reservation.release();
      onEnd.accept(failure);
    }

    boolean runStep() {
      try {
        return ReplicaCall.isolateFailure(task::step);
      } catch (CurieException e) {
        failure = Response.Failure.of(e);
        return true;
      }
    }
  }
}
