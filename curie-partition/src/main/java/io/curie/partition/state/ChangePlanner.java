package io.curie.partition.state;

import io.curie.crdt.ChangeCost;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.CurieException;
import io.curie.records.PlannedChange;
import io.curie.records.RecordStore;
import io.curie.runtime.Worker;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans a partition's next write and its next merge, on the worker if they are large. A plan holds
 * only results of pure functions, so it is no part of the replicated state.
 *
 * <p>A plan's record cannot change before the plan is used. A write is planned when it is the next
 * entry, and its key has no unmerged delta. Any other change of a key merges its deltas first. Only
 * the plan of an {@link EarlyPlanner} has to be compared with the record.
 */
final class ChangePlanner {
  /** The heap that decoded values take, as a multiple of their encoding. */
  private static final int EXPANSION_FACTOR = 8;

  private static final int MAX_LOADED_KEY_COUNT = 128;

  /** Reading fewer records takes less time than waiting for another thread. */
  private static final int MIN_LOADED_KEY_COUNT = 4;

  /** The deltas and the effect of a write, or its rejection, or neither if it was not evaluated. */
  record Evaluation(
      List<Delta> deltas, @Nullable PlannedChange change, @Nullable CurieException rejection) {
    static final Evaluation NONE = new Evaluation(List.of(), null, null);

    boolean isKnown() {
      return change != null || rejection != null;
    }
  }

  /** {@code before} is null for a small cached record, which the write reads itself. */
  record WritePlan(
      Command.Write command, int entryBytes, @Nullable CrdtRecord before, Evaluation evaluation)
      implements PlanPool.Plan {
    @Override
    public long estimateHeapBytes() {
      return (long) EXPANSION_FACTOR * entryBytes
          + (before == null ? 0 : 2L * before.getSizeBytes());
    }
  }

  record MergePlan(CrdtRecord before, List<Delta> deltas, @Nullable PlannedChange change)
      implements PlanPool.Plan {
    @Override
    public long estimateHeapBytes() {
      return EXPANSION_FACTOR * deltas.stream().mapToLong(Delta::estimateSize).sum()
          + 2L * before.getSizeBytes();
    }
  }

  private record MergeId(Dot firstDot, int deltaCount) {
    MergeId(List<Delta> deltas) {
      this(deltas.getFirst().getDot(), deltas.size());
    }
  }

  final DecodedCommands decodedCommands = new DecodedCommands();
  private final RecordStore records;
  private final int partition;
  private final Predicate<WriteId> hasOutcome;
  private final PlanPool.Slot<WritePlan> writeSlot = new PlanPool.Slot<>();
  private final PlanPool.Slot<MergePlan> mergeSlot = new PlanPool.Slot<>();
  private final PlanPool.Slot<WritePlan> earlySlot = new PlanPool.Slot<>();

  /** The evaluator of the plan in {@link #earlySlot}. */
  private @Nullable WriteEvaluator earlyEvaluator;

  private @Nullable RecordKey mergeKey;

  /** The number of merges that the last {@link #loadNextRecords} still covers. */
  private int checkedKeyCount;

  ChangePlanner(RecordStore records, int partition, Predicate<WriteId> hasOutcome) {
    this.hasOutcome = hasOutcome;
    this.records = records;
    this.partition = partition;
  }

  /** Returns whether the write {@code entry} is planned. Otherwise {@code onPlanned} runs later. */
  boolean planWrite(byte[] entry, WriteEvaluator evaluator, PlanPool pool, Runnable onPlanned) {
    if (writeSlot.isFor(entry)) {
      return true;
    }
    if (earlySlot.isFor(entry)) {
      WritePlan early = findEarlyPlan(entry, evaluator);
      earlySlot.clear();
      if (early != null) {
        pool.addPlan(writeSlot, entry, early);
        return true;
      }
    }
    if (!pool.isLarge(entry.length)) {
      var command = (Command.Write) decodedCommands.takeCommand(entry);
      Mutation mutation = command.write().mutation();
      long cachedBytes = records.getCachedBytes(partition, command.write().key());
      long deltaCount = Math.max(1, ChangeCost.estimateDeltaCount(mutation));
      CrdtRecord before =
          cachedBytes >= 0 && !pool.isLarge(deltaCount * (cachedBytes + entry.length))
              ? null
              : records.getForUpdate(partition, command.write().key());
      if (before == null || !isLargeWrite(before, mutation, entry.length, evaluator, pool)) {
        writeSlot.setPlan(entry, new WritePlan(command, entry.length, before, Evaluation.NONE));
        return true;
      }
    }
    pool.computePlan(
        writeSlot,
        entry,
        () -> createDecodingTask(entry),
        decoded -> createEvaluationTask(decoded, evaluator),
        onPlanned);
    return false;
  }

  /** See {@link EarlyPlanner#estimateLargeBytes}. */
  long estimateLargeBytes(byte[] entry, RecordKey key, int actor) {
    long recordBytes = records.estimateLargeBytes(key);
    if (entry.length >= Worker.LARGE_INPUT_BYTES
        || (recordBytes > 0 && !records.isInMemoryForUpdate(partition, key))) {
      return entry.length + recordBytes;
    }
    if (recordBytes == 0) {
      return 0;
    }
    Mutation mutation = ((Command.Write) Command.fromBytes(entry)).write().mutation();
    long decodedBytes =
        ChangeCost.estimateBytes(records.getForUpdate(partition, key), mutation, actor);
    return decodedBytes >= Worker.LARGE_INPUT_BYTES ? entry.length + recordBytes : 0;
  }

  /** See {@link EarlyPlanner#computePlan}. */
  void planEarly(
      byte[] entry, WriteEvaluator evaluator, PlanPool pool, Runnable onStarted, Runnable onDone) {
    earlyEvaluator = evaluator;
    earlySlot.setSubject(entry);
    Supplier<Supplier<WritePlan>> taskFactory =
        () -> {
          onStarted.run();
          return createDecodingTask(entry);
        };
    records.loadForUpdate(
        partition,
        List.of(Command.Write.readKey(entry)),
        () -> {
          if (earlySlot.isFor(entry)) {
            pool.computePlan(
                earlySlot,
                entry,
                taskFactory,
                decoded -> createEvaluationTask(decoded, evaluator),
                onDone);
          }
        });
  }

  /** Returns the early plan of {@code entry}, unless any of its inputs has changed since. */
  @Nullable WritePlan findEarlyPlan(byte[] entry, WriteEvaluator evaluator) {
    WritePlan plan = earlySlot.findPlan(entry);
    if (plan == null || !plan.evaluation().isKnown()) {
      return null;
    }
    WriteCommand write = plan.command().write();
    return Objects.requireNonNull(earlyEvaluator).isEquivalent(evaluator, write.mutation())
            && Objects.requireNonNull(plan.before())
                .hasSameEncoding(records.getForUpdate(partition, write.key()))
        ? plan
        : null;
  }

  void discardEarlyPlan() {
    earlySlot.clear();
  }

  @Nullable WritePlan takeWritePlan(byte[] entry) {
    return writeSlot.takePlan(entry);
  }

  /**
   * Like {@link #planWrite}, for the next {@code deltas} of {@code key}.
   *
   * @param admission has the deltas again, so that a waiting task does not hold them
   */
  boolean planMerge(
      RecordKey key,
      List<Delta> deltas,
      AdmittedDeltas admission,
      PlanPool pool,
      Runnable onPlanned) {
    var id = new MergeId(deltas);
    if (mergeSlot.isFor(id)) {
      return true;
    }
    mergeKey = key;
    checkedKeyCount = Math.max(0, checkedKeyCount - 1);
    // A small cached record needs no plan, so it is read only once, by its merge.
    int cachedBytes = records.getCachedBytes(partition, key);
    if (cachedBytes >= 0
        && !pool.isLarge(cachedBytes)
        && !isLargeMerge(CrdtRecord.EMPTY, deltas, pool::isLarge)) {
      mergeSlot.clear();
      return true;
    }
    if (checkedKeyCount == 0
        && !records.isInMemoryForUpdate(partition, key)
        && !loadNextRecords(admission, onPlanned)) {
      return false;
    }
    CrdtRecord before = records.getForUpdate(partition, key);
    if (!isLargeMerge(before, deltas, pool::isLarge)) {
      mergeSlot.setPlan(id, new MergePlan(before, deltas, null));
      return true;
    }
    pool.computePlan(
        mergeSlot, id, () -> createMergeTask(key, admission.getDeltas(key)), _ -> null, onPlanned);
    return false;
  }

  /**
   * Returns true if the next merges need not wait. Otherwise {@code onLoaded} runs later. A {@link
   * CommandLoader} misses their records if the replica applies entries long after their arrival.
   */
  private boolean loadNextRecords(AdmittedDeltas admission, Runnable onLoaded) {
    List<RecordKey> keys = admission.listNextKeys(MAX_LOADED_KEY_COUNT);
    checkedKeyCount = keys.size() + 1;
    List<RecordKey> missingKeys = records.listKeysOnDisk(partition, keys);
    if (missingKeys.size() < MIN_LOADED_KEY_COUNT) {
      return true;
    }
    // This call and the load both end on the shard's thread, in either order.
    int[] pendingCount = {2};
    records.loadForUpdate(
        partition,
        missingKeys,
        () -> {
          if (--pendingCount[0] == 0) {
            onLoaded.run();
          }
        });
    return --pendingCount[0] == 0;
  }

  /** Returns whether merging {@code deltas} would stall the shard. It reads no small record. */
  boolean needsWorker(RecordKey key, List<Delta> deltas) {
    CrdtRecord before =
        records.estimateLargeBytes(key) > 0
            ? records.getForUpdate(partition, key)
            : CrdtRecord.EMPTY;
    return isLargeMerge(before, deltas, sizeBytes -> sizeBytes >= Worker.LARGE_INPUT_BYTES);
  }

  /** Must precede each merge. A read may merge any key while another one is being planned. */
  @Nullable MergePlan takeMergePlan(RecordKey key, List<Delta> deltas) {
    return Objects.equals(key, mergeKey) ? mergeSlot.takePlan(new MergeId(deltas)) : null;
  }

  void cancelPlans() {
    writeSlot.clear();
    mergeSlot.clear();
    earlySlot.clear();
  }

  private static boolean isLargeWrite(
      CrdtRecord before,
      Mutation mutation,
      int entryBytes,
      WriteEvaluator evaluator,
      PlanPool pool) {
    long deltaCount = ChangeCost.estimateDeltaCount(mutation);
    return deltaCount > 1
        ? pool.isLarge(deltaCount * (before.getSizeBytes() + entryBytes))
        : pool.isLarge(before.getSizeBytes())
            && pool.isLarge(ChangeCost.estimateBytes(before, mutation, evaluator.dot().actor()));
  }

  private static boolean isLargeMerge(
      CrdtRecord before, List<Delta> deltas, LongPredicate isLarge) {
    boolean isRecordLarge = isLarge.test(before.getSizeBytes());
    long sizeBytes = 0;
    for (Delta delta : deltas) {
      sizeBytes += isRecordLarge ? ChangeCost.estimateBytes(before, delta) : delta.estimateSize();
      if (isLarge.test(sizeBytes)) {
        return true;
      }
    }
    return false;
  }

  private Supplier<WritePlan> createDecodingTask(byte[] entry) {
    CrdtRecord before = records.getForUpdate(partition, Command.Write.readKey(entry));
    return () ->
        new WritePlan(
            (Command.Write) Command.fromBytes(entry), entry.length, before, Evaluation.NONE);
  }

  /** Returns null for a retry, which only needs its first outcome. */
  private @Nullable Supplier<WritePlan> createEvaluationTask(
      WritePlan decoded, WriteEvaluator evaluator) {
    Command.Write command = decoded.command();
    if (hasOutcome.test(command.write().id())) {
      return null;
    }
    CrdtRecord before = Objects.requireNonNull(decoded.before());
    Function<List<Delta>, PlannedChange> planner =
        records.createPlanner(partition, command.write().key(), before);
    return () -> {
      Evaluation evaluation;
      try {
        WriteCommand write = command.write();
        List<Delta> deltas =
            evaluator.evaluateMutation(
                before, write.mutation(), write.context(), command.timestampMillis());
        EvaluationGuard.checkHistory(deltas);
        evaluation = new Evaluation(deltas, planner.apply(Delta.withoutHistory(deltas)), null);
      } catch (CurieException rejection) {
        evaluation = new Evaluation(List.of(), null, rejection);
      } catch (RuntimeException _) {
        // The context has not been checked yet. If it passes, EvaluationGuard decides.
        evaluation = Evaluation.NONE;
      }
      return new WritePlan(command, decoded.entryBytes(), before, evaluation);
    };
  }

  private Supplier<MergePlan> createMergeTask(RecordKey key, List<Delta> deltas) {
    CrdtRecord before = records.getForUpdate(partition, key);
    Function<List<Delta>, PlannedChange> planner = records.createPlanner(partition, key, before);
    return () -> new MergePlan(before, deltas, planner.apply(deltas));
  }
}
