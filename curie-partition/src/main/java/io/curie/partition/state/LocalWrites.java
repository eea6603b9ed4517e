package io.curie.partition.state;

import io.curie.control.api.Epoch;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.state.ChangePlanner.Evaluation;
import io.curie.partition.state.ChangePlanner.WritePlan;
import io.curie.partition.state.OutcomeGroup.Outcome;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the writes of the partition's own site. Part of the replicated state. */
final class LocalWrites {
  private static final int MIN_RETAINED_RESTART_COUNT = 256;

  @Encoded
  record Saved(long lastWriteEpoch, long restartSequence, SortedMap<Long, Long> restartEpochs) {}

  private final PartitionState state;
  private final DeltaLog deltas;
  private final AdmittedDeltas admittedDeltas;
  private final StagedRows rows;
  private final IdempotencyTable idempotency;
  private final AppliedBranches branches;
  private final EvaluationGuard guard;
  private final PurgeTrigger purges;
  private long lastWriteEpoch;

  /** The plan of the next write. It is not saved. */
  private @Nullable WritePlan writePlan;

  /**
   * The start of the last branch that may follow a rollback. No counter run continues across it.
   */
  private long restartSequence;

  /** The epochs of the latest branches that may follow a rollback, by their first sequences. */
  private final NavigableMap<Long, Long> restartEpochs = new TreeMap<>();

  LocalWrites(
      PartitionState state,
      DeltaLog deltas,
      AdmittedDeltas admittedDeltas,
      StagedRows rows,
      IdempotencyTable idempotency,
      AppliedBranches branches,
      EvaluationGuard guard,
      PurgeTrigger purges) {
    this.state = state;
    this.deltas = deltas;
    this.admittedDeltas = admittedDeltas;
    this.rows = rows;
    this.idempotency = idempotency;
    this.branches = branches;
    this.guard = guard;
    this.purges = purges;
  }

  Saved save() {
    return new Saved(lastWriteEpoch, restartSequence, restartEpochs);
  }

  void load(@Nullable Saved saved) {
    if (saved != null) {
      lastWriteEpoch = saved.lastWriteEpoch();
      restartSequence = saved.restartSequence();
      restartEpochs.putAll(saved.restartEpochs());
    }
  }

  long getLastWriteEpoch() {
    return lastWriteEpoch;
  }

  long getRestartSequence() {
    return restartSequence;
  }

  boolean hasRestartedWithin(long sequence, long lastEpoch) {
    Map.Entry<Long, Long> restart = restartEpochs.higherEntry(sequence);
    return restart != null && restart.getValue() <= lastEpoch;
  }

  void pruneRestarts(long acknowledgedSequence) {
    while (restartEpochs.size() > MIN_RETAINED_RESTART_COUNT
        && restartEpochs.firstKey() <= acknowledgedSequence) {
      restartEpochs.pollFirstEntry();
    }
  }

  void setPlan(@Nullable WritePlan plan) {
    writePlan = plan;
  }

  ApplyResult applyWrite(WriteCommand write, long timestampMillis) {
    WritePlan plan = writePlan;
    writePlan = null;
    admittedDeltas.mergeKey(write.key());
    WriteId id = idempotency.resolveId(write.id(), () -> isRecordAccessible(write));
    Outcome outcome = idempotency.findOutcome(id);
    if (id.equals(write.id().findUnscopedId()) && !borrowRecord(write.key()).isPresent()) {
      // Another caller's result would confirm a guess of a deleted record of any region.
      outcome = IdempotencyTable.KEY_REUSED;
    }
    if (outcome == null) {
      ReadContext context = write.context();
      CrdtRecord before =
          plan == null || plan.before() == null
              ? rows.borrowForEvaluation(write.key())
              : rows.readForUpdate(write.key(), plan.before());
      CurieException refusal = findContextRefusal(write, before);
      if (refusal != null) {
        purges.purgeIfErased(write.key(), before);
        // Not recorded, so that a retry succeeds once the changes have arrived.
        return new ApplyResult.Rejected(refusal);
      }
      outcome =
          Outcome.of(
              id.bodyDigest(),
              evaluate(
                  write.key(),
                  before,
                  write.mutation(),
                  context,
                  timestampMillis,
                  plan == null ? Evaluation.NONE : plan.evaluation()));
      idempotency.addOutcome(id, outcome, this::getWriteVersion);
      if (Mutation.isLegacy(write.mutation())) {
        idempotency.markVersion2Outcomes();
      }
    } else {
      purges.purgeIfErased(write.key());
    }
    return createResult(id, outcome, write);
  }

  /** Access is checked before the reuse of a key, as before every other cause of a refusal. */
  ApplyResult createResult(WriteId id, Outcome outcome, @Nullable WriteCommand write) {
    Mutation.Restricted restricted =
        write == null ? null : Mutation.findRestricted(write.mutation());
    if (write != null && restricted != null && outcome.equals(IdempotencyTable.KEY_REUSED)) {
      CrdtRecord record = borrowRecord(write.key());
      CurieException refusal =
          new RecordAccess(restricted.restriction()).findRefusal(record, record);
      if (refusal != null) {
        return new ApplyResult.Rejected(refusal);
      }
    }
    return createResult(id, outcome);
  }

  WriteVersion getWriteVersion() {
    return new WriteVersion(state.getVersion(), state.findLocalTip());
  }

  /**
   * Returns whether the record of the restricted {@code write} is absent or within its restriction.
   */
  boolean isRecordAccessible(WriteCommand write) {
    Mutation.Restricted restricted = Mutation.findRestricted(write.mutation());
    if (restricted == null) {
      return false;
    }
    CrdtRecord record = borrowRecord(write.key());
    return new RecordAccess(restricted.restriction()).findRefusal(record, record) == null;
  }

  private ApplyResult createResult(WriteId id, Outcome outcome) {
    CurieException error = outcome.getError();
    return error == null
        ? new ApplyResult.Applied(
            id.isNamed() ? idempotency.openGroup(id.group()).findVersion(id.slot()) : null)
        : new ApplyResult.Rejected(error);
  }

  /** Returns the current record, which is valid until the next call. */
  CrdtRecord borrowRecord(RecordKey key) {
    admittedDeltas.mergeKey(key);
    return rows.borrowForEvaluation(key);
  }

  /** Returns the error that {@code write} would get now, or null. It changes no record. */
  @Nullable CurieException findRejection(
      WriteCommand write, CrdtRecord before, long timestampMillis) {
    CurieException refusal = findContextRefusal(write, before);
    if (refusal != null) {
      return refusal;
    }
    // A restart before the commit makes each increment start a run, which enlarges the record.
    WriteEvaluator next = createEvaluator();
    var evaluator = new WriteEvaluator(next.dot(), state.getLocalSequence(), next.sequences());
    return guard
        .evaluateWrite(evaluator, before, write.mutation(), write.context(), timestampMillis)
        .rejection();
  }

  /**
   * Applies {@code write}, whose record has not changed since {@link #findRejection} passed it.
   * Returns false if it is rejected nevertheless, which is a bug.
   */
  boolean applyChecked(WriteCommand write, long timestampMillis) {
    CrdtRecord before = borrowRecord(write.key());
    return evaluate(
            write.key(),
            before,
            write.mutation(),
            write.context(),
            timestampMillis,
            Evaluation.NONE)
        == null;
  }

  private @Nullable CurieException findContextRefusal(WriteCommand write, CrdtRecord before) {
    if (write.mutation() instanceof Mutation.Refuse(CurieException error)
        && (error.getCode() == ErrorCode.SITE_BEHIND || error.getCode() == ErrorCode.NO_QUORUM)) {
      return error;
    }
    ReadContext context = write.context();
    if (context != null && before.isBehind(context, deltas.getAppliedSequences())) {
      return new CurieException(
          ErrorCode.SITE_BEHIND,
          "context has changes to this record that this site has not received");
    }
    if (context != null && branches.hasDivergedFrom(context, write.mutation())) {
      return new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "context is from another branch of a rolled-back site; read the record again");
    }
    return null;
  }

  void startBranch(Command.StartBranch start, int partition, int partitionCount) {
    var branch = new BranchHistory.Branch(state.getLocalSequence() + 1, start.id());
    int actor = state.getEpoch().actor();
    RecordKey key =
        start.isSinglePage()
            ? BranchHistory.getKey(actor, 0, partition, partitionCount)
            : branches.findNextPageKey(actor);
    admittedDeltas.mergeKey(key);
    CrdtRecord before = rows.readForUpdate(key);
    evaluate(
        key, before, BranchHistory.fromRecord(before).append(branch), null, 0, Evaluation.NONE);
    if (start.mayFollowRollback()) {
      restartSequence = branch.firstSequence();
      state.getBatches().recordRestart(branch, partition, partitionCount);
      restartEpochs.put(restartSequence, state.getEpochNumber());
    }
  }

  WriteEvaluator createEvaluator() {
    var dot = new Dot(state.getEpoch().actor(), state.getLocalSequence() + 1);
    long runStart = Math.max(restartSequence, state.getBatches().getRestartedSequence());
    return new WriteEvaluator(dot, runStart, deltas.getAppliedSequences());
  }

  /** Turns {@code mutation} into deltas and applies them; returns the error if it is rejected. */
  private @Nullable CurieException evaluate(
      RecordKey key,
      CrdtRecord before,
      Mutation mutation,
      @Nullable ReadContext context,
      long timestampMillis,
      Evaluation planned) {
    Epoch current = state.getEpoch();
    Evaluation evaluation =
        planned.isKnown()
            ? planned
            : guard.evaluateWrite(createEvaluator(), before, mutation, context, timestampMillis);
    if (evaluation.rejection() != null) {
      purges.purgeIfErased(key, before);
      return evaluation.rejection();
    }
    List<Delta> written = evaluation.deltas();
    if (!written.isEmpty()) {
      written.forEach(delta -> rows.recordDelta(key, delta.getDot()));
      if (state
          .getMerger()
          .applyDeltas(key, before, Delta.withoutHistory(written), evaluation.change())) {
        state.getFeed().append(key);
      }
      if (written.getLast().isHistory()) {
        state.getHistory().addDelta(key, written.getLast());
      }
      // Other sites admit whole epochs, so they show all of these deltas or none.
      for (Delta delta : written) {
        deltas.appendLocal(
            new StreamEntry(current.number(), current.vector().getSum(), key, delta));
        // The names of internal tables, such as the history's, start with an underscore.
        if (key.toBytes()[0] != '_') {
          branches.extendBranch(delta.getDot());
        }
      }
      lastWriteEpoch = current.number();
    }
    return null;
  }
}
